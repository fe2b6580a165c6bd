"""Marks the tests of open bugs. README.md lists each under "Known issues"."""

import pytest


def mark_known_issue(reason, is_race=False, timeout_s=180):
    """Expects the test to fail within timeout_s. Unless is_race is set, a pass is an error."""
    def apply_marks(test):
        test = pytest.mark.timeout(timeout_s, func_only=True)(test)
        return pytest.mark.xfail(reason=reason, strict=not is_race)(test)

    return apply_marks
