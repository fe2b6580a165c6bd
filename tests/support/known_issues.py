"""Expected failures, for the open bugs in docs/known-issues.md.

    @pytest.mark.known_issue("the cause", is_race=False, timeout_s=180)
    def test_...():
        ...
        with check_known_issue():
            assert actual == expected

Only a failure in that block is expected. Unless is_race is set, a pass is an error too.
"""

import contextlib

import pytest


class KnownIssueError(AssertionError):
    """The failure of a check_known_issue block."""


@contextlib.contextmanager
def check_known_issue(*error_numbers):
    """Accepts a failed assert statement of the block itself, or an OSError in error_numbers.

    An assertion in a function that the block calls, such as wait_until, remains a failure.
    """
    try:
        yield
    except AssertionError as error:
        block_traceback = error.__traceback__.tb_next
        if block_traceback.tb_next:
            raise
        raise KnownIssueError(error) from error
    except OSError as error:
        if error.errno not in error_numbers:
            raise
        raise KnownIssueError(error) from error


def expand_known_issue_marker(item):
    def add_markers(reason, is_race=False, timeout_s=180):
        item.add_marker(pytest.mark.timeout(timeout_s, func_only=True))
        item.add_marker(
            pytest.mark.xfail(reason=reason, strict=not is_race, raises=KnownIssueError))

    if marker := item.get_closest_marker("known_issue"):
        add_markers(*marker.args, **marker.kwargs)
