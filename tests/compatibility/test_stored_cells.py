"""This build opens the cell, backup repository and dump of every release."""

import json
import tarfile
from pathlib import Path

import pytest

from support.cell import run_cellfs
from support.deployment import initialize_cell, run_nodes
from support.stored_cell import NODES, describe_cell, describe_volume, prepare_cell

DIRECTORY = Path(__file__).parent


@pytest.fixture(params=sorted(DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def stored_cell(request, tmp_path, start_mount):
    """Depends on start_mount, which skips the test without FUSE."""
    with prepare_cell(tmp_path / "cell") as cell, tarfile.open(request.param) as archive:
        archive.extractall(cell.directory)
        yield cell


@pytest.fixture
def expected(stored_cell):
    return json.loads((stored_cell.directory / "expected.json").read_text())


def test_current_version_has_a_stored_cell():
    assert (DIRECTORY / f"{run_cellfs('--version').stdout.decode().strip()}.tar.xz").exists()


def test_cell_opens_whole_and_accepts_changes(stored_cell, expected):
    repository = ("--repository", stored_cell.directory / "repository")
    with run_nodes(stored_cell) as cell:
        assert describe_cell(cell) == expected
        assert cell.run_json("check", "run")["damaged"] == []
        cell.run("volume", "restore", "dumped", "--input", cell.directory / "volume.dump")
        assert describe_volume(cell, "dumped") == expected["volumes"]["user.ada"]

        cell.write_file("user.ada:/new", b"new")
        cell.run("volume", "release", "user.ada")
        cell.run("backup", "run", *repository)
        cell.run("backup", "restore", "user.ada", "--as", "restored", *repository)
        assert describe_volume(cell, "restored") == describe_volume(cell, "user.ada.readonly")
        assert cell.read_file("restored:/new") == b"new"


def test_repository_rebuilds_the_cell(stored_cell, expected, tmp_path):
    repository = ("--repository", stored_cell.directory / "repository")
    with run_nodes(initialize_cell(tmp_path / "new", NODES), "--new-cell") as cell:
        cell.run("backup", "verify", *repository)
        cell.run("backup", "restore-cell", *repository)
        assert describe_volume(cell, "user.ada") == expected["volumes"]["user.ada.backup"]
        assert cell.run_json("group", "show", "physics")["members"] == expected["members"]
