"""Fixtures that start real cells."""

import shutil
import tempfile
from pathlib import Path

import pytest

from support.cell import Cell
from support.client_network import client_network  # noqa: F401
from support.load_process import start_load  # noqa: F401
from support.mount import mount_pair, start_mount  # noqa: F401


def manage_cells():
    """Yields a function that starts a cell, then stops the cells and prints their warnings."""
    directory = Path(tempfile.mkdtemp(prefix="cellfs-test-"))
    cells = []

    def start(file_servers=1, location_servers=3):
        cells.append(Cell(directory / f"cell-{len(cells)}"))
        cells[-1].start(file_servers, location_servers)
        return cells[-1]

    yield start
    for started_cell in cells:
        started_cell.stop()
    log_lines = [line for started_cell in cells for line in started_cell.read_log_lines()]
    shutil.rmtree(directory)
    print("\n".join([line for line in log_lines if "level=info" not in line][-200:]))
    for marker in ("invariant failed", "Sanitizer", "runtime error:", "terminate called"):
        assert not any(marker in line for line in log_lines), f"a server log contains '{marker}'"


@pytest.fixture
def start_cell():
    """start_cell(file_servers=1, location_servers=3) starts a cell for this test alone."""
    yield from manage_cells()


@pytest.fixture(scope="module")
def start_module_cell():
    """The same, for fixtures that last for a module."""
    yield from manage_cells()


@pytest.fixture(scope="module")
def cell(start_module_cell):
    """A cell with four file servers, shared by a module's tests that inject no fault."""
    return start_module_cell(file_servers=4)
