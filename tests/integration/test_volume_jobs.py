"""Snapshots, releases, moves and placement on a healthy cell."""

import random
import re

from support.cell import REPOSITORY_ROOT, wait_until
from support.volumes import (
    count_stored_copies, get_tree, list_snapshot_names, put_random_tree, show_volume,
    wait_for_replicas, write_continuously,
)

SERVERS = [f"file-{index}" for index in range(4)]


def test_code_that_takes_claims_cannot_reach_the_location_database():
    root = REPOSITORY_ROOT / "src/fileserver"
    sources = {path.relative_to(root): path.read_text() for path in root.rglob("*.[ch]*")}
    callers = {path for path, text in sources.items()
               if re.search(r'#include "(client/|fileserver/controller/)', text)}
    holders = {path for path, text in sources.items() if re.search(r"acquire_\w*claim", text)}
    assert {path.parts[0] for path in callers} == {"controller", "file_server.cc"}
    assert holders and not holders & callers


def test_snapshots_are_refreshed_named_listed_and_deleted(cell):
    name = cell.create_volume()
    for contents in (b"one", b"two"):
        cell.write_file(f"{name}:/file", contents)
        cell.run("volume", "snapshot", name)
        cell.write_file(f"{name}:/file", b"later")
        assert cell.read_file(f"{name}.backup:/file") == contents
    cell.run("volume", "snapshot", name, "draft")
    assert b"exists" in cell.run("volume", "snapshot", name, "draft", status=1).stderr
    assert b"letters" in cell.run("volume", "snapshot", name, "a/b", status=1).stderr
    for reserved_name in ("nightly-1", "backup"):
        assert b"reserved" in cell.run("volume", "snapshot", name, reserved_name, status=1).stderr
    assert list_snapshot_names(cell, name) == ["draft", f"{name}.backup"]
    cell.run("volume", "delete-snapshot", name, "draft")
    cell.run("volume", "delete-snapshot", name, "draft", status=1)
    assert list_snapshot_names(cell, name) == [f"{name}.backup"]


def test_diff_shows_what_a_release_publishes(cell):
    name = cell.create_volume()
    for directory in ("a", "a/b", "old"):
        cell.run("file", "mkdir", f"{name}:/{directory}")
    for path in ("a/b/changed", "a/b/same", "old/file"):
        cell.write_file(f"{name}:/{path}", b"1")
    assert len(cell.run_json("volume", "diff", name)) == 6
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/a/b/changed", b"2")
    cell.run("file", "mv", f"{name}:/old", f"{name}:/new")
    assert {row["path"]: row["change"] for row in cell.run_json("volume", "diff", name)} == {
        "/a/b/": "modified", "/a/b/changed": "modified", "/new/": "added", "/new/file": "added",
        "/old/": "removed", "/old/file": "removed",
    }
    cell.run("volume", "release", name)
    assert cell.run_json("volume", "diff", name) == []


def test_rollback_republishes_a_retained_release(cell):
    name = cell.create_volume()
    cell.run("volume", "add-replica", name, *SERVERS[:3])
    for release in range(1, 4):
        cell.write_file(f"{name}:/file", b"%d" % release)
        assert len(cell.run_json("volume", "release", name)["updated_replicas"]) == 3
        assert cell.read_file(f"{name}.readonly:/file") == b"%d" % release
    cell.run("volume", "add-replica", name, SERVERS[3])
    wait_for_replicas(cell, name)
    assert cell.run_json("volume", "rollback", name)["release"] == 4
    wait_for_replicas(cell, name)
    assert cell.read_file(f"{name}.readonly:/file") == b"2"
    assert cell.read_file(f"{name}:/file") == b"3"
    cell.run("volume", "release", name)
    assert cell.read_file(f"{name}.readonly:/file") == b"3"


def test_moves_under_writes_keep_contents_snapshots_and_releases(cell, tmp_path):
    name = cell.create_volume("--server", "file-0")
    tree = put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 300)
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/file", b"backed up")
    cell.run("volume", "snapshot", name)
    cell.run("volume", "snapshot", name, "draft")
    cell.write_file(f"{name}:/file", b"live")
    snapshots = cell.run_json("volume", "list-snapshots", name)
    with write_continuously(cell, f"{name}:/log") as written:
        for server in ("file-1", "file-0", "file-2", "file-3"):
            cell.run("volume", "move", name, server)
            assert show_volume(cell, name)["server"] == server
    assert get_tree(cell, f"{name}:/log", tmp_path / "log") == written
    assert get_tree(cell, f"{name}:/tree", tmp_path / "tree") == tree
    assert cell.run_json("volume", "list-snapshots", name) == snapshots
    assert cell.read_file(f"{name}.backup:/file") == b"backed up"
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
    cell.run("volume", "release", name)
    assert cell.read_file(f"{name}.readonly:/file") == b"live"


def test_removal_is_undone_or_frees_every_copy(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    counts = [count_stored_copies(cell, server) for server in SERVERS[:2]]
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"kept")
    cell.run("volume", "add-replica", name, *SERVERS[:2])
    cell.run("volume", "release", name)
    cell.run("volume", "remove", name)
    cell.run("file", "get", f"{name}:/file", "-", status=1)
    cell.run("volume", "undelete", name)
    assert cell.read_file(f"{name}:/file") == cell.read_file(f"{name}.readonly:/file") == b"kept"
    cell.run("volume", "remove", name, "--purge")
    wait_until(lambda: [count_stored_copies(cell, server) for server in SERVERS[:2]] == counts)


def test_balance_spreads_volumes_and_drain_empties_a_server(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    contents = {cell.create_volume("--server", "file-0"): random.randbytes(100_000)
                for _ in range(6)}
    for name, data in contents.items():
        cell.write_file(f"{name}:/file", data)
    assert len(cell.run_json("balance", "--dry-run")) == 4
    assert len(cell.run_json("balance")) == 4
    assert sorted(show_volume(cell, name)["server"] for name in contents) == sorted(SERVERS[:3] * 2)
    assert cell.run_json("balance") == []

    cell.run("volume", "add-replica", name, "file-0")
    cell.run("volume", "release", name)
    cell.run("server", "drain", "file-0")
    wait_until(lambda: count_stored_copies(cell, "file-0") == 0)
    assert show_volume(cell, cell.create_volume())["server"] != "file-0"
    cell.kill_node("file-0")
    assert {name: cell.read_file(f"{name}:/file") for name in contents} == contents
    assert [replica["release"] for replica in show_volume(cell, name)["replicas"]] == [1]


def test_damaged_data_is_not_released_until_its_loss_is_accepted(cell):
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", random.randbytes(1000))
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "damage", name)
    assert b"unreadable" in cell.run("volume", "release", name, status=1).stderr
    ranges = cell.run_json("volume", "accept-loss", name)["zeroed_ranges"]
    assert ranges == [{"path": "/file", "offset": 0, "length": 1000}]
    cell.run("volume", "release", name)
    assert cell.read_file(f"{name}.readonly:/file") == bytes(1000)


def test_damaged_volume_moves_only_after_its_repair(cell):
    name = cell.create_volume("--server", "file-0")
    contents = random.randbytes(1000)
    cell.write_file(f"{name}:/file", contents)
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    cell.run("volume", "damage", name)
    assert b"unreadable" in cell.run("volume", "move", name, "file-2", status=1).stderr
    assert cell.run_json("check", "run", "--volume", name)["repaired"] == [name]
    cell.run("volume", "move", name, "file-2")
    assert cell.read_file(f"{name}:/file") == contents


def test_drain_without_a_target_is_partly_done(start_cell):
    cell = start_cell(location_servers=1)
    cell.run("server", "drain", "file-0", "--dry-run", status=1)
    assert b"--cancel" in cell.run("server", "drain", "file-0", status=3).stderr


def test_drain_moves_removed_volumes_without_serving_them(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-2")
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("volume", "add-replica", name, "file-2")
    cell.run("volume", "release", name)
    retained_until = cell.run_json("volume", "remove", name)["retained_until"]

    cell.run("server", "drain", "file-2")
    (row,) = cell.run_json("volume", "list", "--removed")
    assert row["server"] != "file-2" and row["retained_until"] == retained_until
    assert cell.run_json("backup", "run", "--repository", tmp_path)["volume_count"] == 1
    cell.kill_node("file-2")
    cell.run("server", "remove", "file-2")

    cell.run("volume", "undelete", name)
    wait_for_replicas(cell, name)
    assert cell.read_file(f"{name}:/file") == b"contents"
    assert cell.read_file(f"{name}.readonly:/file") == b"contents"


def test_undelete_by_name_selects_the_newest_volume_after_a_drain(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    for server in "file-0", "file-1":
        cell.run("volume", "create", "project", "--server", server)
        cell.write_file("project:/file", server.encode())
        cell.run("volume", "remove", "project")
    cell.run("server", "drain", "file-0")
    cell.run("volume", "undelete", "project")
    assert cell.read_file("project:/file") == b"file-1"


def test_undelete_brings_back_the_volume_that_was_removed_last(start_cell):
    cell = start_cell(location_servers=1)
    older_name = cell.create_volume()
    cell.write_file(f"{older_name}:/file", b"removed last")
    cell.run("volume", "create", "project")
    cell.write_file("project:/file", b"removed first")
    cell.run("volume", "remove", "project")
    cell.run("volume", "rename", older_name, "project")
    cell.run("volume", "remove", "project", "--retain", "1d")
    cell.run("volume", "undelete", "project")
    assert cell.read_file("project:/file") == b"removed last"
