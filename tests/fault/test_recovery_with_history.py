"""Recovery of a cell whose names have changed."""

import pytest

from support.cell import wait_until
from support.volumes import lose_database, show_volume, wait_for_jobs


def restore_database(cell, repository):
    lose_database(cell)
    wait_until(lambda: cell.run_json("partition", "list"))
    for _ in range(2):
        cell.run("backup", "restore-cell", "--repository", repository)
        wait_for_jobs(cell)


def create_named_volumes(cell, *names):
    for name in names:
        cell.run("volume", "create", name)
        cell.write_file(f"{name}:/file", name.encode())


def test_exchanged_names_outlast_the_loss_of_the_database(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "web", "next")
    cell.run("backup", "run", "--repository", tmp_path)
    for old_name, new_name in (("web", "temporary"), ("next", "web"), ("temporary", "next")):
        cell.run("volume", "rename", old_name, new_name)
    restore_database(cell, tmp_path)
    assert cell.read_file("web:/file") == b"next"
    assert cell.read_file("next:/file") == b"web"


@pytest.mark.parametrize("is_purged", [False, True])
def test_recreated_volume_keeps_its_name(start_cell, tmp_path, is_purged):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "scratch")
    old_id = show_volume(cell, "scratch")["id"]
    cell.run("backup", "run", "--repository", tmp_path)
    cell.run("volume", "remove", "scratch", *(["--purge"] if is_purged else []))
    cell.run("volume", "create", "scratch")
    cell.write_file("scratch:/file", b"after the backup")
    restore_database(cell, tmp_path)
    assert cell.read_file("scratch:/file") == b"after the backup"
    if is_purged:
        assert cell.read_file(f"recovered.{old_id}:/file") == b"scratch"


@pytest.mark.parametrize("keeps_first_root", [True, False])
@pytest.mark.parametrize("has_survived", [False, True])
def test_cell_with_a_replaced_root_is_restored(
        start_cell, tmp_path, keeps_first_root, has_survived):
    cell = start_cell(location_servers=1)
    cell.write_file("root.cell:/file", b"first root")
    cell.run("volume", "rename", "root.cell", "root.old")
    create_named_volumes(cell, "root.cell")
    if not keeps_first_root:
        cell.run("volume", "remove", "root.old")
    cell.run("backup", "run", "--repository", tmp_path)
    if has_survived:
        restore_database(cell, tmp_path)
    else:
        cell = start_cell(location_servers=1)
        for _ in range(2):
            cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file("root.cell:/file") == b"root.cell"
    if keeps_first_root:
        assert cell.read_file("root.old:/file") == b"first root"


@pytest.mark.parametrize("shard_order", [(0, 1), (1, 0)])
def test_shards_with_different_exports_are_restored(start_cell, tmp_path, shard_order):
    cell = start_cell(location_servers=1)
    names = [f"home.{index}" for index in range(5)]  # Each scratch is in its export's shard.
    create_named_volumes(cell, *names, "scratch")
    cell.run("user", "create", "eve")
    cell.run("backup", "run", "--repository", tmp_path / "1")
    cell.run("volume", "remove", "scratch")
    cell.run("user", "delete", "eve")
    create_named_volumes(cell, "scratch")
    cell.run("user", "create", "eve")
    cell.run("backup", "run", "--repository", tmp_path / "0")
    cell = start_cell(location_servers=1)
    for index in shard_order:
        cell.run("backup", "restore-cell", "--repository", tmp_path / str(index),
                 "--shard-index", index, "--shard-count", 2)
    for name in names:
        assert cell.read_file(f"{name}:/file") == name.encode()
    for name in ("scratch", "recovered.7" if shard_order == (0, 1) else "recovered.8"):
        assert cell.read_file(f"{name}:/file") == b"scratch"
