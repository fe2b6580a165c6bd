"""A volume can be restored after the loss of its own disk and that of its in-sync standby."""

import pytest

from support.cell import wait_until
from support.volumes import create_pair, replace_disk, save_disk, wait_for_jobs, wait_for_standby


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3, location_servers=1)


def create_backed_up_pair(cell, repository):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"in the backup")
    cell.run("backup", "run", "--repository", repository)
    return name


def replace_both_disks(cell, saved_standby_directory=None):
    cell.pause_node("location-0")  # Neither server can end the term.
    replace_disk(cell, "file-1")
    replace_disk(cell, "file-2", saved_standby_directory)
    cell.resume_node("location-0")
    cell.start_node("file-1")
    cell.start_node("file-2")


def restore_server(cell, repository, name):
    command = ["backup", "restore-server", "file-1", "--repository", repository]
    wait_until(lambda: cell.run(*command, status=None).returncode == 0)
    assert cell.read_file(f"{name}:/file") == b"in the backup"
    wait_for_standby(cell, name)


def test_restore_server_after_both_disks_are_replaced(cell, tmp_path):
    name = create_backed_up_pair(cell, tmp_path)
    replace_both_disks(cell)
    restore_server(cell, tmp_path, name)


def test_restore_that_the_term_blocks_leaves_no_job(cell, tmp_path):
    name = create_backed_up_pair(cell, tmp_path)
    replace_both_disks(cell)
    cell.run("backup", "restore", name, "--repository", tmp_path, status=1)
    wait_for_jobs(cell)


def test_restore_server_after_a_retirement_with_a_rolled_back_standby(cell, tmp_path):
    name = create_backed_up_pair(cell, tmp_path / "repository")
    (partition,) = cell.run_json("partition", "list", "file-1")
    save_disk(cell, "file-2", tmp_path / "saved")
    cell.write_file(f"{name}:/later", b"ends the term of the saved disk")
    wait_for_standby(cell, name)
    replace_both_disks(cell, tmp_path / "saved")
    cell.run("partition", "retire", "file-1", partition["store"])
    restore_server(cell, tmp_path / "repository", name)
