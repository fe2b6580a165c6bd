"""A standby keeps what its damaged or lost primary had, also while it is out of sync."""

import random

import pytest

from support.backup import read_tree
from support.cell import wait_until
from support.checkpoints import wait_for_checkpoint
from support.identity import create_user
from support.volumes import (
    create_pair, damage_largest_table, get_tree, list_snapshot_names, put_random_tree,
    retire_server, show_volume, wait_for_jobs, wait_for_standby,
)


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3, location_servers=1)


def evict_standby(cell, name):
    wait_for_standby(cell, name)
    cell.kill_node("file-2")
    wait_until(lambda: not show_volume(cell, name)["standby"]["is_in_sync"])


def start_file_server(cell, node):
    cell.start_node(node)
    wait_until(lambda: not cell.run_json("partition", "list", node)[0]["problem"])


def list_user_snapshots(cell, name):
    return sorted(row["name"] for row in cell.run_json("volume", "list-snapshots", name)
                  if row["kind"] in ("named", "backup"))


def put_checkpointed_tree(cell, name, directory):
    files = put_random_tree(cell, directory, f"{name}:/tree", 2000, max_bytes=10)
    wait_for_checkpoint(cell, "file-1")
    return files


def lose_metadata(cell):
    """Leaves the volumes of file-1 marked for repair."""
    cell.kill_node("file-1")
    damage_largest_table(cell, "file-1")
    start_file_server(cell, "file-1")
    cell.run("check", "run", status=None)  # Finds the damage, which the next start salvages.
    cell.kill_node("file-1")
    start_file_server(cell, "file-1")


@pytest.mark.parametrize("command", ["promote", "restore-server"])
def test_recovery_from_a_standby_keeps_its_snapshots_and_release(cell, tmp_path, command):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "release", name)
    cell.run("backup", "run", "--repository", tmp_path)
    cell.write_file(f"{name}:/file", b"in the snapshots")
    cell.run("volume", "snapshot", name)
    cell.run("volume", "snapshot", name, "named")
    cell.write_file(f"{name}:/file", b"current")
    evict_standby(cell, name)
    retire_server(cell, "file-1")
    start_file_server(cell, "file-2")
    if command == "promote":
        cell.run("volume", "promote", name)
    else:
        cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    assert "named" in list_snapshot_names(cell, name)
    assert cell.read_file(f"{name}:/file") == b"current"
    assert cell.read_file(f"{name}.backup:/file") == b"in the snapshots"
    assert cell.read_file(f"{name}.readonly:/file") == b"released"


def promote_standby_of_repaired_volume(cell, tmp_path):
    name = cell.create_volume("--server", "file-1")
    cell.write_file(f"{name}:/file", b"only in the snapshot")
    cell.run("volume", "snapshot", name, "named")
    cell.run("volume", "snapshot", name)
    cell.run("volume", "release", name)
    cell.run("file", "rm", f"{name}:/file")
    put_checkpointed_tree(cell, name, tmp_path / "tree")
    lose_metadata(cell)
    cell.run("check", "run", status=None)
    assert "repair" in list_snapshot_names(cell, name)
    cell.write_file(f"{name}:/later", b"after the repair")
    cell.run("volume", "add-standby", name, "file-2")
    evict_standby(cell, name)
    retire_server(cell, "file-1")
    start_file_server(cell, "file-2")
    cell.run("volume", "promote", name, "file-0")
    return name


def test_recovery_from_a_standby_keeps_the_snapshots_from_before_a_repair(cell, tmp_path):
    name = promote_standby_of_repaired_volume(cell, tmp_path)
    assert "named" in list_snapshot_names(cell, name)
    assert cell.read_file(f"{name}.backup:/file") == b"only in the snapshot"
    assert cell.read_file(f"{name}.readonly:/file") == b"only in the snapshot"
    assert cell.read_file(f"{name}:/later") == b"after the repair"
    wait_for_standby(cell, name)


def test_recovery_from_a_standby_keeps_the_repair_snapshot(cell, tmp_path):
    name = promote_standby_of_repaired_volume(cell, tmp_path)
    assert "repair" in list_snapshot_names(cell, name)


def test_recovery_takes_the_snapshot_names_of_the_last_backup(cell, tmp_path):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"older")
    for snapshot_name in ([], ["kept"], ["deleted"]):
        cell.run("volume", "snapshot", name, *snapshot_name)
    evict_standby(cell, name)
    cell.write_file(f"{name}:/file", b"newer")
    cell.run("volume", "snapshot", name, "later")
    cell.run("backup", "run", "--repository", tmp_path, status=None)
    cell.run("volume", "delete-snapshot", name, "deleted")
    cell.run("backup", "run", "--repository", tmp_path, status=None)  # It finds no changed file.
    expected_names = list_user_snapshots(cell, name)
    retire_server(cell, "file-1")
    start_file_server(cell, "file-2")
    cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    assert list_user_snapshots(cell, name) == expected_names
    assert cell.read_file(f"{name}.backup:/file") == b"newer"


def test_recovery_keeps_a_snapshot_that_was_created_after_the_backup(cell, tmp_path):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("backup", "run", "--repository", tmp_path)
    cell.run("volume", "snapshot", name, "later")
    evict_standby(cell, name)
    retire_server(cell, "file-1")
    start_file_server(cell, "file-2")
    cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    assert "later" in list_snapshot_names(cell, name)


def test_recovery_omits_a_snapshot_that_was_deleted_before_the_backup(cell, tmp_path):
    name = create_pair(cell)
    cell.run("volume", "snapshot", name, "deleted")
    evict_standby(cell, name)
    cell.run("volume", "delete-snapshot", name, "deleted")
    cell.write_file(f"{name}:/later", b"only in the backup")
    cell.run("backup", "run", "--repository", tmp_path, status=None)
    retire_server(cell, "file-1")
    start_file_server(cell, "file-2")
    cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    assert cell.read_file(f"{name}:/later") == b"only in the backup"
    assert "deleted" not in list_snapshot_names(cell, name)


@pytest.mark.parametrize("has_earlier_backup", [False, True])
def test_recovery_omits_a_deleted_snapshot_of_an_unchanged_volume(cell, tmp_path,
                                                                  has_earlier_backup):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"contents")
    if has_earlier_backup:
        cell.run("backup", "run", "--repository", tmp_path)
    for snapshot_name in ("kept", "deleted"):
        cell.run("volume", "snapshot", name, snapshot_name)
    evict_standby(cell, name)
    cell.run("volume", "delete-snapshot", name, "deleted")
    cell.run("backup", "run", "--repository", tmp_path, status=None)
    dumps = cell.run_json("backup", "list", name, "--repository", tmp_path)
    cell.run("backup", "run", "--repository", tmp_path, status=None)
    assert cell.run_json("backup", "list", name, "--repository", tmp_path) == dumps
    expected_names = list_user_snapshots(cell, name)
    assert "kept" in expected_names and "deleted" not in expected_names
    retire_server(cell, "file-1")
    start_file_server(cell, "file-2")
    cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    assert list_user_snapshots(cell, name) == expected_names


def test_recovery_has_the_snapshots_of_its_recovery_point(cell, tmp_path):
    """No surviving disk records a deletion after both the eviction and the last backup."""
    name = create_pair(cell)
    cell.run("volume", "snapshot", name, "deleted")
    cell.run("backup", "run", "--repository", tmp_path)
    evict_standby(cell, name)
    cell.run("volume", "delete-snapshot", name, "deleted")
    retire_server(cell, "file-1")
    start_file_server(cell, "file-2")
    cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    assert "deleted" in list_snapshot_names(cell, name)


def test_recovery_fails_if_the_standby_stops_before_it_has_sent_its_snapshots(cell, tmp_path):
    name = create_pair(cell)
    cell.run("volume", "snapshot", name, "named")
    evict_standby(cell, name)
    cell.write_file(f"{name}:/later", b"only in the backup")
    cell.run("backup", "run", "--repository", tmp_path, status=None)
    retire_server(cell, "file-1")
    start_file_server(cell, "file-2")
    command = ("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    cell.pause_node("file-0")
    with cell.start_command(*command) as recovery:
        try:
            wait_until(lambda: show_volume(cell, name)["server"] == "file-0")
            cell.kill_node("file-2")
        finally:
            cell.resume_node("file-0")
    assert recovery.returncode != 0
    start_file_server(cell, "file-2")
    wait_for_jobs(cell)
    cell.run(*command)
    assert cell.read_file(f"{name}:/later") == b"only in the backup"
    assert "named" in list_snapshot_names(cell, name)


def test_damaged_data_is_repaired_from_an_evicted_standby(cell):
    name = create_pair(cell)
    contents = random.randbytes(300_000)
    cell.write_file(f"{name}:/file", contents)
    evict_standby(cell, name)
    cell.run("volume", "damage", name)
    start_file_server(cell, "file-2")
    cell.run("check", "run")
    assert cell.read_file(f"{name}:/file") == contents
    wait_for_standby(cell, name)


def test_damaged_structure_is_repaired_from_an_evicted_standby(cell, tmp_path):
    name = create_pair(cell)
    files = put_checkpointed_tree(cell, name, tmp_path / "tree")
    evict_standby(cell, name)
    lose_metadata(cell)
    start_file_server(cell, "file-2")
    assert b"restored from the standby" in cell.run("check", "run").stdout
    assert get_tree(cell, f"{name}:/tree", tmp_path / "tree") == files


def test_standby_from_before_a_repair_becomes_a_removed_volume(cell, tmp_path):
    name = create_pair(cell)
    files = put_checkpointed_tree(cell, name, tmp_path / "tree")
    evict_standby(cell, name)
    cell.write_file(f"{name}:/later", b"only on the primary")
    lose_metadata(cell)
    start_file_server(cell, "file-2")
    cell.run("check", "run", status=None)
    (removed,) = wait_until(lambda: cell.run_json("volume", "list", "--removed"))
    cell.run("volume", "undelete", removed["name"])
    assert get_tree(cell, f"{removed['name']}:/tree", tmp_path / "tree") == files


def test_damaged_structure_is_repaired_from_a_standby_that_is_behind(cell, tmp_path):
    name = create_pair(cell)
    files = put_checkpointed_tree(cell, name, tmp_path / "tree")
    evict_standby(cell, name)
    cell.write_file(f"{name}:/later", b"only on the primary")
    lose_metadata(cell)
    start_file_server(cell, "file-2")
    cell.run("check", "run", status=None)
    assert cell.read_file(f"{name}:/later") == b"only on the primary"
    assert get_tree(cell, f"{name}:/tree", tmp_path / "tree") == files


@pytest.mark.parametrize("remedy", ["start", "remove-standby"])
def test_repair_of_lost_metadata_waits_for_a_standby_that_is_down(cell, tmp_path, remedy):
    name = create_pair(cell)
    files = put_checkpointed_tree(cell, name, tmp_path / "tree")
    evict_standby(cell, name)
    lose_metadata(cell)
    result = cell.run("check", "run", "--volume", name, status=None)
    assert result.returncode != 0 and b"remove-standby" in result.stdout + result.stderr
    if remedy == "start":
        start_file_server(cell, "file-2")
    else:
        cell.run("volume", "remove-standby", name)
    cell.run("check", "run", "--volume", name, status=None)
    repaired_files = get_tree(cell, f"{name}:/tree", tmp_path / "tree")
    assert repaired_files == files if remedy == "start" else len(repaired_files) > 1000


def test_repair_gives_no_name_the_older_contents_of_the_standby(cell, tmp_path, start_mount):
    name = create_pair(cell)
    older_files = put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 2000, max_bytes=10)
    evict_standby(cell, name)
    mount = start_mount(cell, name)
    for file_name in older_files:
        with (mount.path / "tree" / file_name).open("r+b") as file:
            file.write(b"newer contents")
    wait_for_checkpoint(cell, "file-1")
    lose_metadata(cell)
    start_file_server(cell, "file-2")
    cell.run("check", "run", status=None)
    cell.run("file", "get", f"{name}:/", tmp_path / "repaired")
    files = read_tree(tmp_path / "repaired/tree")
    assert set(files.values()) == {b"newer contents"}
    found_names = {path.split("-")[2] for path in read_tree(tmp_path / "repaired/lost+found")}
    assert files.keys() | found_names == older_files.keys()


def test_operator_repairs_damaged_structure_from_an_evicted_standby(cell, tmp_path):
    token_file = create_user(cell, "checker")
    cell.run("group", "add", "system:operators", "checker")
    name = create_pair(cell)
    files = put_checkpointed_tree(cell, name, tmp_path / "tree")
    evict_standby(cell, name)
    lose_metadata(cell)
    start_file_server(cell, "file-2")
    cell.run("check", "run", token_file=token_file, status=None)
    assert get_tree(cell, f"{name}:/tree", tmp_path / "tree") == files


def test_repair_from_a_standby_keeps_the_newer_backup_snapshot(cell, tmp_path):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"older")
    cell.run("volume", "snapshot", name)
    cell.write_file(f"{name}:/file", b"newer")
    put_checkpointed_tree(cell, name, tmp_path / "tree")
    evict_standby(cell, name)
    cell.run("volume", "snapshot", name)
    lose_metadata(cell)
    start_file_server(cell, "file-2")
    cell.run("check", "run", status=None)
    assert cell.read_file(f"{name}.backup:/file") == b"newer"


def test_repair_from_a_standby_follows_later_changes_of_snapshots(cell, tmp_path):
    name = create_pair(cell)
    for snapshot_name in ("kept", "deleted"):
        cell.run("volume", "snapshot", name, snapshot_name)
    files = put_checkpointed_tree(cell, name, tmp_path / "tree")
    evict_standby(cell, name)
    cell.run("volume", "delete-snapshot", name, "deleted")
    cell.run("volume", "snapshot", name, "later")
    cell.run("backup", "run", "--repository", tmp_path / "repository", status=None)
    expected_names = list_user_snapshots(cell, name)
    lose_metadata(cell)
    start_file_server(cell, "file-2")
    assert b"restored from the standby" in cell.run("check", "run").stdout
    assert list_user_snapshots(cell, name) == expected_names
    assert get_tree(cell, f"{name}.backup:/tree", tmp_path / "tree") == files


def test_failover_keeps_the_snapshots_from_before_a_repair(cell, tmp_path):
    def read_files(source):
        directory = tmp_path / f"output-{random.getrandbits(64)}"
        cell.run("file", "get", f"{source}:/", directory, status=None)
        return read_tree(directory)

    name = cell.create_volume("--server", "file-1")
    contents = random.randbytes(3 << 20)
    cell.write_file(f"{name}:/file", contents)
    cell.run("volume", "snapshot", name)
    cell.run("file", "rm", f"{name}:/file")
    put_checkpointed_tree(cell, name, tmp_path / "tree")
    lose_metadata(cell)
    cell.run("check", "run", status=None)
    snapshot_names = list_snapshot_names(cell, name)
    assert "repair" in snapshot_names
    files = read_files(name)
    assert len(files) > 1000

    cell.run("volume", "add-standby", name, "file-2")
    cell.kill_node("file-1")
    wait_until(lambda: show_volume(cell, name)["server"] == "file-2")
    assert read_files(name) == files
    assert list_snapshot_names(cell, name) == snapshot_names
    assert cell.read_file(f"{name}.backup:/file") == contents
    cell.start_node("file-1")
    wait_for_standby(cell, name)
    assert cell.run_json("check", "run")["damaged"] == []


def test_repair_reports_its_restore_although_it_cannot_release(cell, tmp_path):
    token_file = create_user(cell, "checker")
    cell.run("group", "add", "system:backup", "checker")
    name = create_pair(cell)
    files = put_checkpointed_tree(cell, name, tmp_path / "tree")
    cell.run("volume", "release", name)
    evict_standby(cell, name)
    lose_metadata(cell)
    start_file_server(cell, "file-2")
    result = cell.run("check", "run", token_file=token_file)
    assert b"cannot restore" not in result.stderr
    assert f"cellfs volume release {name}".encode() in result.stderr
    assert b"restored from the standby" in result.stdout
    assert get_tree(cell, f"{name}:/tree", tmp_path / "tree") == files


def test_nightly_run_dumps_a_volume_again_after_its_repair(cell, tmp_path):
    with cell.config_path.open("a") as config:
        config.write(f'\n[nightly]\nrepository = "{tmp_path}"\n')
    cell.run("backup", "init", "--repository", tmp_path)
    name = create_pair(cell)
    contents = random.randbytes(300_000)
    cell.write_file(f"{name}:/file", contents)
    cell.run("volume", "damage", name)
    assert cell.run_json("nightly", "run")["backup"]["damaged"] == [name]
    cell.run("backup", "restore", name, "--as", "copy", "--repository", tmp_path)
    assert cell.read_file("copy:/file") == contents
