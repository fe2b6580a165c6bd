"""A volume's release stays readable when its contents are restored."""

import subprocess

import pytest

from support.backup import BackedUpVolume
from support.cell import BIN_DIRECTORY, wait_until
from support.volumes import (list_snapshot_names, lose_database, replace_disk, retire_server,
                             show_volume, wait_for_replicas, wait_for_state)


@pytest.mark.parametrize("options", [[], ["--discard-current"]])
def test_release_without_copies_outlasts_a_restore(cell, tmp_path, options):
    volume = BackedUpVolume(cell, tmp_path)
    released_files = dict(volume.files)
    cell.run("volume", "release", volume.name)
    volume.write_file("small", b"not released")
    volume.back_up()
    for _ in range(2):
        volume.run_backup("restore", volume.name, *options)
        assert volume.read_volume(f"{volume.name}.readonly") == released_files
        assert volume.read_volume(volume.name) == volume.files


def test_release_without_copies_outlasts_an_accepted_loss(cell):
    name = cell.create_volume()
    cell.run("file", "mkdir", f"{name}:/released")
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/damaged", b"x" * 100_000)
    cell.run("volume", "damage", name)
    cell.run("volume", "accept-loss", name)
    listing = cell.run("file", "ls", f"{name}.readonly:/").stdout
    assert b"released" in listing and b"damaged" not in listing


def test_restore_releases_nothing_while_a_copy_has_the_release(cell, tmp_path):
    volume = BackedUpVolume(cell, tmp_path)
    cell.run("volume", "add-replica", volume.name, "file-1")
    cell.run("volume", "release", volume.name)
    wait_for_replicas(cell, volume.name)
    volume.back_up()
    volume.run_backup("restore", volume.name)
    assert show_volume(cell, volume.name)["release"] == 1


def test_damaged_release_costs_a_restore_no_intact_snapshot(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-0")
    cell.run("volume", "add-replica", volume.name, "file-1")
    cell.run("volume", "release", volume.name)
    wait_for_replicas(cell, volume.name)
    cell.run("volume", "damage", volume.name)
    for name in list(volume.files):
        volume.write_file(name, b"rewritten")
    cell.kill_node("file-0")  # Empties the cache.
    cell.start_node("file-0")
    wait_for_state(cell, volume.name, "online")
    cell.run("volume", "snapshot", volume.name, "intact")
    volume.back_up()
    result = cell.run("backup", "restore", volume.name, "--repository", volume.repository)
    assert "intact" in list_snapshot_names(cell, volume.name), result.stderr


def test_release_of_a_lost_disk_is_made_again(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    cell.write_file("root.cell:/file", b"contents")
    cell.run("volume", "add-replica", "root.cell", "file-0")
    cell.run("volume", "release", "root.cell")
    cell.run("backup", "run", "--repository", tmp_path)
    replace_disk(cell, "file-0")
    cell.get_data_directory("file-0").mkdir()
    cell.start()
    cell.run("backup", "restore-server", "file-0", "--repository", tmp_path)
    assert cell.read_file("root.cell.readonly:/file") == b"contents"


def back_up_unreleased_change(cell, repository):
    """Returns a volume on file-0 whose only read-only copy is on file-1."""
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    wait_for_replicas(cell, name)
    cell.write_file(f"{name}:/file", b"not released")
    cell.run("backup", "run", "--repository", repository)
    return name


def start_cell_with_rebuilt_volume(start_cell, repository, file_server_count):
    """Returns the cell, and a volume whose release is left only on file-1."""
    cell = start_cell(file_servers=file_server_count, location_servers=1)
    name = back_up_unreleased_change(cell, repository)
    replace_disk(cell, "file-0")
    cell.get_data_directory("file-0").mkdir()
    cell.start(file_servers=file_server_count, location_servers=1)
    cell.run("backup", "restore-server", "file-0", "--repository", repository)
    return cell, name


def test_release_outlasts_a_restore_and_the_loss_of_its_copy(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = back_up_unreleased_change(cell, tmp_path)
    cell.run("backup", "restore", name, "--repository", tmp_path)
    retire_server(cell, "file-1")
    cell.run("server", "remove", "file-1")
    cell.run("backup", "restore-server", "file-0", "--repository", tmp_path)
    assert cell.read_file(f"{name}.readonly:/file") == b"released"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_release_outlasts_the_loss_of_its_source_and_then_of_the_database(start_cell, tmp_path,
                                                                          is_restarted):
    cell, name = start_cell_with_rebuilt_volume(start_cell, tmp_path, file_server_count=2)
    cell.run("backup", "run", "--repository", tmp_path)
    lose_database(cell)
    for node in ("file-0", "file-1") if is_restarted else ():
        cell.kill_node(node)
        cell.start_node(node)
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
    cell.run("volume", "release", name)
    wait_for_replicas(cell, name)
    assert cell.read_file(f"{name}.readonly:/file") == b"not released"


def test_release_of_a_rebuilt_volume_outlasts_the_database_on_a_new_copy(start_cell, tmp_path):
    cell, name = start_cell_with_rebuilt_volume(start_cell, tmp_path, file_server_count=3)
    cell.run("volume", "add-replica", name, "file-2")
    wait_for_replicas(cell, name)
    cell.run("volume", "remove-replica", name, "file-1")
    lose_database(cell)
    wait_until(lambda: len(cell.run_json("partition", "list")) == 3)
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file(f"{name}.readonly:/file") == b"released"


def test_restore_cell_waits_for_a_registered_server_that_is_silent(start_cell, tmp_path):
    cell, name = start_cell_with_rebuilt_volume(start_cell, tmp_path, file_server_count=2)
    lose_database(cell)
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    cell.kill_node("file-1")
    result = cell.run("backup", "restore-cell", "--repository", tmp_path, status=1)
    assert b"a release may survive" in result.stderr and b"file-1" in result.stderr
    cell.start_node("file-1")
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file(f"{name}.readonly:/file") == b"released"


def test_release_outlasts_the_loss_of_its_source_together_with_the_database(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = back_up_unreleased_change(cell, tmp_path)
    replace_disk(cell, "file-0")
    cell.get_data_directory("file-0").mkdir()
    lose_database(cell)
    subprocess.run([BIN_DIRECTORY / "cellfs-fileserver", "--initialize", "--config",
                    cell.get_node_config_path("file-0")], check=True)
    cell.start_node("file-0")
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file(f"{name}:/file") == b"not released"
    assert cell.read_file(f"{name}.readonly:/file") == b"released"


def test_restore_cell_releases_no_draft_in_place_of_a_lost_release(start_cell, tmp_path):
    name = back_up_unreleased_change(start_cell(file_servers=2, location_servers=1), tmp_path)
    cell = start_cell(file_servers=2, location_servers=1)
    for _ in range(2):
        report = cell.run_json("backup", "restore-cell", "--repository", tmp_path, status=3)
        (failure,) = report["failures"]
        assert f"cellfs volume release {name}" in failure["reason"]
    assert show_volume(cell, name)["release"] == 0
    cell.run("volume", "release", name)
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file(f"{name}.readonly:/file") == b"not released"


def test_release_of_a_dead_server_is_made_again_after_its_removal(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-1")
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    cell.run("backup", "run", "--repository", tmp_path)
    retire_server(cell, "file-1")
    result = cell.run("backup", "restore-server", "file-1", "--to", "file-2", "--repository",
                      tmp_path, status=3)
    assert b"cellfs server remove" in result.stdout
    cell.run("server", "remove", "file-1")
    cell.run("backup", "restore-server", "file-2", "--repository", tmp_path)
    assert cell.read_file(f"{name}.readonly:/file") == b"released"


def test_release_stays_readable_through_a_restore_while_its_copy_is_down(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = back_up_unreleased_change(cell, tmp_path)
    cell.kill_node("file-1")
    cell.run("backup", "restore", name, "--repository", tmp_path)
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
    cell.kill_node("file-0")
    cell.start_node("file-0")
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
    cell.start_node("file-1")
    cell.run("volume", "release", name)
    cell.kill_node("file-1")
    assert cell.read_file(f"{name}.readonly:/file") == b"not released"


def test_diff_compares_a_restored_volume_with_its_last_release(cell, tmp_path):
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1")
    for path in ("unchanged", "modified", "added"):
        cell.write_file(f"{name}:/{path}", b"old")
    cell.run("volume", "dump", name, "--output", tmp_path / "dump")
    for path in ("modified", "removed"):
        cell.write_file(f"{name}:/{path}", b"new")
    cell.run("file", "rm", f"{name}:/added")
    cell.run("volume", "release", name)
    cell.run("volume", "restore", name, "--input", tmp_path / "dump")
    assert cell.run_json("volume", "diff", name) == [
        {"change": change, "path": f"/{change}"} for change in ("added", "modified", "removed")]


def test_new_copy_gets_the_release_from_a_restored_volume(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    name = back_up_unreleased_change(cell, tmp_path)
    cell.run("backup", "restore", name, "--repository", tmp_path)
    cell.kill_node("file-1")
    cell.run("volume", "remove-replica", name, "file-1")
    cell.run("volume", "add-replica", name, "file-2")
    wait_for_replicas(cell, name)
    cell.kill_node("file-0")
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
