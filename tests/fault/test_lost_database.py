"""Every location disk is lost, and the file servers survive."""

import shutil
import subprocess

import pytest

from support.cell import BIN_DIRECTORY, wait_until
from support.volumes import list_snapshot_names, show_volume, wait_for_jobs


def list_volume_names(cell, *options):
    return {row["name"] for row in cell.run_json("volume", "list", *options)}


@pytest.mark.parametrize("restarts_file_servers", [False, True])
def test_import_brings_back_the_surviving_volumes(start_cell, tmp_path, restarts_file_servers):
    cell = start_cell(file_servers=2, location_servers=1)
    released, moved, removed = (cell.create_volume("--server", "file-0") for _ in range(3))
    cell.run("volume", "add-replica", released, "file-1")
    cell.write_file(f"{removed}:/file", b"after the backup")
    cell.run("volume", "remove", removed)
    cell.run("backup", "run", "--repository", tmp_path)
    cell.write_file(f"{released}:/file", b"released")
    cell.run("volume", "release", released)
    cell.run("volume", "snapshot", moved, "draft")
    cell.run("volume", "move", moved, "file-1")
    created = cell.create_volume()
    for name in (released, moved, created):
        cell.write_file(f"{name}:/file", b"after the backup")

    cell.kill_node("location-0")
    shutil.rmtree(cell.get_data_directory("location-0"))
    subprocess.run([BIN_DIRECTORY / "cellfs-locationd", "--initialize", "--config",
                    cell.get_node_config_path("location-0")], check=True)
    cell.start_node("location-0")
    for server in ("file-0", "file-1") if restarts_file_servers else ():
        cell.kill_node(server)
        cell.start_node(server)
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    assert cell.run_json("backup", "restore-cell", "--repository", tmp_path)["restored_count"] == 0

    assert cell.read_file(f"{released}:/file") == b"after the backup"
    wait_until(lambda: created in list_volume_names(cell))
    wait_until(lambda: list_volume_names(cell, "--removed") == {removed})
    wait_until(lambda: show_volume(cell, moved)["server"] == "file-1")
    wait_for_jobs(cell)
    cell.run("volume", "undelete", removed)
    for name in (moved, created, removed):
        assert cell.read_file(f"{name}:/file") == b"after the backup"
    assert "draft" in list_snapshot_names(cell, moved)
    assert cell.read_file(f"{released}.readonly:/file") == b"released"
    cell.run("volume", "release", released)
    assert cell.read_file(f"{released}.readonly:/file") == b"after the backup"
    assert cell.run_json("backup", "run", "--repository", tmp_path)["volume_count"] == 5
