"""A volume can be restored after the loss of its own disk and that of its in-sync standby."""

import pytest

from support.backup import read_tree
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


def wait_for_empty_partitions(cell, *nodes):
    for node in nodes:
        wait_until(lambda node=node: any(
            not row["problem"] for row in cell.run_json("partition", "list", node)))


def restore_server(cell, repository, name):
    command = ["backup", "restore-server", "file-1", "--repository", repository]
    wait_until(lambda: cell.run(*command, status=None).returncode == 0)
    assert cell.read_file(f"{name}:/file") == b"in the backup"
    wait_for_standby(cell, name)


def test_restore_server_after_both_disks_are_replaced(cell, tmp_path):
    name = create_backed_up_pair(cell, tmp_path)
    replace_both_disks(cell)
    restore_server(cell, tmp_path, name)


@pytest.mark.parametrize("command", ["backup restore", "volume restore", "promote", "accept-loss"])
def test_single_volume_is_recovered_after_both_disks_are_replaced(cell, tmp_path, command):
    name = create_backed_up_pair(cell, tmp_path / "repository")
    cell.run("volume", "dump", name, "--output", tmp_path / "dump")
    cell.run("volume", "add-replica", name, "file-0")
    cell.run("volume", "release", name)
    replace_both_disks(cell)
    wait_for_empty_partitions(cell, "file-1", "file-2")
    cell.run(*{
        "backup restore": ("backup", "restore", name, "--repository", tmp_path / "repository"),
        "volume restore": ("volume", "restore", name, "--input", tmp_path / "dump"),
        "promote": ("volume", "promote", name, "file-1"),
        "accept-loss": ("volume", "accept-loss", name, "--empty"),
    }[command])
    cell.run("file", "get", f"{name}:/", tmp_path / "output")
    expected_files = {} if command == "accept-loss" else {"file": b"in the backup"}
    assert read_tree(tmp_path / "output") == expected_files
    wait_for_standby(cell, name)


def test_restore_that_the_term_blocks_leaves_no_job(cell, tmp_path):
    name = create_backed_up_pair(cell, tmp_path)
    cell.write_file(f"{name}:/file", b"only on the standby")
    cell.pause_node("location-0")  # Neither server can end the term.
    cell.kill_node("file-2")
    replace_disk(cell, "file-1")
    cell.resume_node("location-0")
    cell.start_node("file-1")
    wait_for_empty_partitions(cell, "file-1")
    cell.run("backup", "restore", name, "--repository", tmp_path, status=1)
    wait_for_jobs(cell)
    cell.run("volume", "accept-loss", name, "--timeout", 60, status=1)
    wait_for_jobs(cell)
    cell.start_node("file-2")
    assert cell.read_file(f"{name}:/file") == b"only on the standby"


def test_restore_server_after_a_retirement_with_a_rolled_back_standby(cell, tmp_path):
    name = create_backed_up_pair(cell, tmp_path / "repository")
    (partition,) = cell.run_json("partition", "list", "file-1")
    save_disk(cell, "file-2", tmp_path / "saved")
    cell.write_file(f"{name}:/later", b"ends the term of the saved disk")
    wait_for_standby(cell, name)
    replace_both_disks(cell, tmp_path / "saved")
    cell.run("partition", "retire", "file-1", partition["store"])
    restore_server(cell, tmp_path / "repository", name)
