"""An expected failure accepts its own check and nothing else."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

TEST_TEMPLATE = """
import errno, os, time
import pytest
from support.cell import wait_until
from support.known_issues import check_known_issue

@pytest.fixture
def resource():
    {setup}
    yield
    {teardown}

@pytest.mark.known_issue("an example", is_race={is_race}, timeout_s={timeout_s})
def test_example(resource):
    {preparation}
    with check_known_issue(errno.EBADF):
        {check}
"""
DEFAULTS = dict(setup="pass", teardown="pass", preparation="pass", check="assert 1 == 2",
                is_race=True, timeout_s=180)


@pytest.mark.parametrize("changes, expected_outcome, expected_status", [
    ({}, "1 xfailed", 0),
    ({"check": "os.close(-1)"}, "1 xfailed", 0),
    ({"check": "pass"}, "1 xpassed", 0),
    ({"check": "pass", "is_race": False}, "1 failed", 1),
    ({"check": "os.stat('absent')"}, "1 failed", 1),
    ({"check": "assert wait_until(bool, timeout_s=0)"}, "1 failed", 1),
    ({"check": "time.sleep(60)", "timeout_s": 0.1}, "1 failed", 1),
    ({"preparation": "assert False"}, "1 failed", 1),
    ({"setup": "assert False"}, "1 error", 1),
    ({"teardown": "assert False"}, "1 error", 1),
], ids=str)
def test_outcome(tmp_path, changes, expected_outcome, expected_status):
    (tmp_path / "test_example.py").write_text(TEST_TEMPLATE.format(**DEFAULTS | changes))
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-p", "conftest", "test_example.py"], cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])},
        capture_output=True, text=True)
    assert expected_outcome in result.stdout.splitlines()[-1], result.stdout + result.stderr
    assert result.returncode == expected_status
