"""No history of a volume keeps it from being copied to another server."""

import random

import pytest

from support.checkpoints import wait_for_checkpoint
from support.volumes import (
    damage_largest_table, get_tree, list_snapshot_names, put_random_tree, show_volume,
)


def test_volume_moves_after_a_restore_has_turned_a_file_into_a_directory(cell):
    name, template = (cell.create_volume("--server", "file-0") for _ in range(2))
    cell.write_file(f"{name}:/video", random.randbytes(16 << 20))
    cell.run("volume", "snapshot", name, "before")
    cell.run("file", "mkdir", f"{template}:/directory")
    cell.write_file(f"{template}:/directory/file", b"contents")
    dump = cell.run("volume", "dump", template, "--output", "-").stdout
    cell.run("volume", "restore", name, "--input", "-", stdin=dump)
    cell.run("volume", "move", name, "file-1")
    assert cell.read_file(f"{name}:/directory/file") == b"contents"
    assert "before" in list_snapshot_names(cell, name)


@pytest.mark.parametrize("transfer", ["move", "switchover", "drain", "restore"])
def test_snapshots_from_before_a_repair_of_lost_metadata_follow_their_volume(start_cell, tmp_path,
                                                                             transfer):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "release", name)
    cell.run("volume", "snapshot", name, "before")
    cell.write_file(f"{name}:/file", b"only in the snapshot")
    cell.run("volume", "snapshot", name)
    cell.write_file(f"{name}:/file", b"current")
    put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 2000, max_bytes=10)
    cell.run("volume", "snapshot", name, "damaged")
    wait_for_checkpoint(cell, "file-0")
    cell.run("server", "stop", "file-0")
    damage_largest_table(cell, "file-0")
    for command in ("start", "restart"):
        cell.run("server", command, "file-0")
        cell.run("check", "run", status=None)
    assert "repair" in list_snapshot_names(cell, name)
    files = get_tree(cell, f"{name}:/tree", tmp_path / "tree")

    if transfer == "switchover":
        cell.run("volume", "add-standby", name, "--timeout", 60)
    if transfer == "restore":
        dump = cell.run("volume", "dump", name, "--output", "-").stdout
        cell.run("volume", "restore", name, "--input", "-", stdin=dump)
    elif transfer == "drain":
        cell.run("server", "drain", "file-0")
    else:
        cell.run("volume", "move", name, "file-1")
    assert {"before", "damaged"} <= set(list_snapshot_names(cell, name))
    assert cell.read_file(f"{name}.backup:/file") == b"only in the snapshot"
    assert cell.read_file(f"{name}:/file") == b"current"
    assert get_tree(cell, f"{name}:/tree", tmp_path / "tree") == files
    if transfer != "restore":
        assert show_volume(cell, name)["server"] == "file-1"
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
    assert cell.run_json("check", "run")["damaged"] == []
