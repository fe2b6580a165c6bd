"""Fixtures that start real cells."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.cell import Cell
from support.client_network import client_network  # noqa: F401
from support.known_issues import expand_known_issue_marker
from support.load_process import start_load  # noqa: F401
from support.mount import mount_pair, start_mount  # noqa: F401
from support.project import project, project_tokens  # noqa: F401
from support.scheduling import schedule_tests

LOCATION_SERVER_COUNT = int(os.environ.get("CELLFS_LOCATION_SERVER_COUNT", 3))
CRASH_SIGNALS = (signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV)
CRASH_MARKERS = ("invariant failed", "Sanitizer", "runtime error:", "terminate called",
                 *(f"exited with status {128 + number}" for number in CRASH_SIGNALS))


def pytest_itemcollected(item):
    expand_known_issue_marker(item)


@pytest.hookimpl(tryfirst=True)  # Before pytest-xdist appends the groups to the test IDs.
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        schedule_tests(items)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Removes the tmp_path of a test that passed. A whole run would otherwise leave 9 GB."""
    if call.when == "setup":
        item.removable_path = item.funcargs.get("tmp_path")
    if (yield).get_result().failed:
        item.removable_path = None
    if call.when == "teardown" and item.removable_path:
        shutil.rmtree(item.removable_path, ignore_errors=True)


def manage_cells(parent_directory=None):
    """Yields a function that starts a cell, then stops the cells and prints their logs."""
    directory = Path(tempfile.mkdtemp(prefix="cellfs-test-", dir=parent_directory))
    cells = []

    def start(file_servers=1, location_servers=LOCATION_SERVER_COUNT):
        cells.append(Cell(directory / f"cell-{len(cells)}"))
        cells[-1].start(file_servers, location_servers)
        return cells[-1]

    yield start
    for started_cell in cells:
        started_cell.stop()
    log_lines = [line for started_cell in cells for line in started_cell.read_log_lines()]
    shutil.rmtree(directory)
    log_lines.sort(key=lambda line: line.partition(" time=")[2])
    warnings = [line for line in log_lines[:-100] if "level=info" not in line]
    print("\n".join(warnings[-200:] + log_lines[-100:]))
    for marker in CRASH_MARKERS:
        assert not any(marker in line for line in log_lines), f"a server log contains '{marker}'"


@pytest.fixture
def start_cell():
    """start_cell(file_servers=1, location_servers=3) starts a cell for this test alone."""
    yield from manage_cells()


@pytest.fixture
def start_isolated_cell():
    """The same on a file system whose free space depends on neither the host nor other tests."""
    if os.geteuid() != 0:
        pytest.skip("requires root")
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "cell", directory], check=True)
        try:
            yield from manage_cells(directory)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.fixture(scope="module")
def start_module_cell():
    """The same, for fixtures that last for a module."""
    yield from manage_cells()


@pytest.fixture(scope="module")
def cell(start_module_cell):
    """A cell with four file servers, shared by a module's tests that inject no fault."""
    return start_module_cell(file_servers=4)
