"""A restore does not discard a replaced standby that is newer than the backup."""

import pytest

from support.cell import wait_until
from support.volumes import retire_server, show_volume, wait_for_jobs, wait_for_standby


def lose_primary_and_replace_standby(cell, repository):
    """Returns a volume whose last write is only on its former standby, file-2, which is down."""
    name = cell.create_volume("--server", "file-1")
    cell.run("volume", "add-standby", name, "file-2")
    cell.write_file(f"{name}:/file", b"in the backup")
    cell.run("backup", "run", "--repository", repository)
    cell.write_file(f"{name}:/file", b"acknowledged")
    wait_for_standby(cell, name)
    cell.kill_node("file-2")
    wait_until(lambda: not show_volume(cell, name)["standby"]["is_in_sync"])
    retire_server(cell, "file-1")
    # The new standby stays empty, as after a primary that fails while filling it.
    cell.run("volume", "add-standby", name, "file-3", "--timeout", 2, status=None)
    wait_until(lambda: show_volume(cell, name)["standby"]["server"] == "file-3")
    return name


def start_former_standby(cell):
    cell.start_node("file-2")
    wait_until(lambda: cell.run_json("partition", "list", "file-2", status=None)[0]["volume_count"])


@pytest.mark.parametrize("target", ["file-0", "file-2", "file-3"])
def test_restore_server_continues_from_a_former_standby(start_cell, tmp_path, target):
    cell = start_cell(file_servers=4, location_servers=1)
    name = lose_primary_and_replace_standby(cell, tmp_path)
    start_former_standby(cell)
    cell.run("backup", "restore-server", "file-1", "--to", target, "--repository", tmp_path)
    wait_for_jobs(cell)
    assert cell.read_file(f"{name}:/file") == b"acknowledged"


def test_restore_refuses_to_discard_a_former_standby(start_cell, tmp_path):
    cell = start_cell(file_servers=4, location_servers=1)
    name = lose_primary_and_replace_standby(cell, tmp_path)
    restore = ["backup", "restore", name, "--server", "file-0", "--repository", tmp_path]
    result = cell.run(*restore, "--timeout", 5, status=None)
    assert result.returncode != 0 and b"a standby on file-2 may be newer" in result.stderr
    start_former_standby(cell)
    assert b"on file-2 is newer than this backup" in cell.run(*restore, status=1).stderr
    cell.run("volume", "promote", name)
    wait_for_jobs(cell)
    assert cell.read_file(f"{name}:/file") == b"acknowledged"
