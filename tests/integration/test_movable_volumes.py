"""No history of a volume keeps it from being copied to another server."""

import random

from support.cell import wait_until
from support.volumes import damage_largest_table, list_snapshot_names, put_random_tree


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


def test_volume_gets_a_standby_and_moves_after_the_repair_of_lost_metadata(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "snapshot", name, "before")
    put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 2000, max_bytes=10)
    tables = cell.get_data_directory("file-0") / "tables"
    wait_until(lambda: any(path.stat().st_size > 50_000 for path in tables.glob("mirror/*.copy")))
    cell.run("server", "stop", "file-0")
    damage_largest_table(cell, "file-0")
    for command in ("start", "restart"):
        cell.run("server", command, "file-0")
        cell.run("check", "run", status=None)
    assert "repair" in list_snapshot_names(cell, name)
    cell.run("volume", "add-standby", name, "--timeout", 60)
    assert b"delete-snapshot" in cell.run("volume", "move", name, "file-1", status=1).stderr
    cell.run("volume", "remove-standby", name)
    assert b"delete-snapshot" in cell.run("volume", "move", name, "file-1", status=1).stderr
    cell.run("volume", "delete-snapshot", name, "before")
    cell.run("volume", "move", name, "file-1")
