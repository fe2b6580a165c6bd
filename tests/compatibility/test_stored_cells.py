"""This build opens the cell, user caps, repository, dump and client caches of every release."""

import errno
import fcntl
import json
import os
from pathlib import Path

import pytest

from support.cell import run_cellfs, wait_until
from support.deployment import initialize_cell, run_nodes
from support.mount import Mount, expect_errno, try_lock
from support.stored_cell import (CACHED_VOLUMES, HOST, NODES, describe_cell, describe_entries,
                                 describe_tree, describe_volume, get_cache_options,
                                 get_cache_token_path, mount_volume, prepare_cell)

DIRECTORY = Path(__file__).parent

pytestmark = pytest.mark.xdist_group("stored_cells")  # They share one address.


@pytest.fixture(params=sorted(DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def stored_cell(request, tmp_path, start_mount):
    """Depends on start_mount, which skips the test without FUSE."""
    with prepare_cell(tmp_path / "cell", request.param) as cell:
        yield cell


@pytest.fixture
def expected(stored_cell):
    description = json.loads((stored_cell.directory / "expected.json").read_text())
    # Before 0.5.0, `volume show` printed 0 for the limit on files that a quota on bytes implies.
    for volume in description["entries"]["volume"]:
        if volume["quota_bytes"] and not volume["quota_files"]:
            volume["quota_files"] = max(100_000, volume["quota_bytes"] // 1024)
    return description


def drop_new_keys(actual, expected):
    """A later release may add keys to its JSON objects."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: drop_new_keys(actual[key], expected[key]) for key in actual if key in expected}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(drop_new_keys, actual, expected))
    return actual


def test_current_version_has_a_stored_cell():
    assert (DIRECTORY / f"{run_cellfs('--version').stdout.decode().strip()}.tar.xz").exists()


def test_cell_opens_whole_and_accepts_changes(stored_cell, expected):
    repository = ("--repository", stored_cell.directory / "repository")
    with run_nodes(stored_cell) as cell:
        assert drop_new_keys(describe_cell(cell), expected) == expected
        assert cell.run_json("check", "run")["damaged"] == []
        cell.run("volume", "restore", "dumped", "--input", cell.directory / "volume.dump")
        assert describe_volume(cell, "dumped") == expected["volumes"]["user.ada"]
        for prefix in ("snapshot", "log"):
            cell.run("volume", "undelete", f"{prefix}.removed")
            assert cell.read_file(f"{prefix}.removed:/file") == prefix.encode()
            for state, status in [("valid", 0), ("revoked", 1)]:
                cell.run("file", "ls", f"{prefix}.software:/", status=status,
                         token_file=cell.directory / "issued" / f"{prefix}-{state}")
        for noun, entries in expected["entries"].items():
            cell.run(noun, "create", f"new-{noun}")
            used_ids = {abs(entry["id"]) for entry in entries if entry["name"] != "anonymous"}
            assert abs(cell.run_json(noun, "show", f"new-{noun}")["id"]) > max(used_ids)

        cell.run("volume", "move", "user.ada", "file-1")
        cell.write_file("user.ada:/new", b"new")
        cell.run("volume", "release", "user.ada")
        cell.run("backup", "run", *repository)
        cell.run("backup", "restore", "user.ada", "--as", "restored", *repository)
        assert describe_volume(cell, "restored") == describe_volume(cell, "user.ada.readonly")
        assert cell.read_file("restored:/new") == b"new"


def test_repository_rebuilds_the_cell(stored_cell, expected, tmp_path):
    repository = ("--repository", stored_cell.directory / "repository")
    with run_nodes(initialize_cell(tmp_path / "new", NODES), "--new-cell") as cell:
        cell.run("backup", "verify", *repository)
        # These have changed since their last release, which no disk has.
        drafts = {"user.ada", "snapshot.software", "log.software"}
        report = cell.run_json("backup", "restore-cell", *repository, status=3)
        assert {failure["volume"] for failure in report["failures"]} == drafts
        for name in drafts:
            cell.run("volume", "release", name)
        cell.run("backup", "restore-cell", *repository)
        assert describe_volume(cell, "user.ada") == expected["volumes"]["user.ada.backup"]
        for noun in ("user", "group"):
            entries = expected["entries"][noun]
            assert drop_new_keys(describe_entries(cell, noun), entries) == entries


def test_locks_and_orphans_of_a_dead_mount_remain_until_they_expire(stored_cell):
    def count_files():
        return cell.run_json("volume", "show", "held")["file_count"]

    with (run_nodes(stored_cell) as cell, mount_volume(cell, "held") as root,
          open(root / "locked", "r+b") as file):
        assert count_files() == 3
        assert not try_lock(file) and not try_lock(file, fcntl.lockf)
        wait_until(lambda: try_lock(file) and try_lock(file, fcntl.lockf) and count_files() == 2)


def test_client_caches_keep_their_data_and_minimum_release(stored_cell, expected):
    with run_nodes(stored_cell) as cell:
        token_path = get_cache_token_path(cell) if get_cache_token_path(cell).exists() else None
        for volume in CACHED_VOLUMES:
            mount = Mount(cell, cell.directory / volume, ("--volume", volume), token_path)
            _, mount.cache_directory = get_cache_options(cell, volume)
            mount.start()
            try:
                assert describe_tree(mount.path) == expected["volumes"][volume]["files"]
                cached_bytes = (mount.path / "large").stat().st_size
                assert mount.count_received_bytes() < cached_bytes / 2
            finally:
                mount.stop()
            segments = list(mount.cache_directory.glob("*/*.data"))
            assert segments and all(bytes(range(251)) not in path.read_bytes() for path in segments)

        volume = "advanced.readonly"
        options = (*get_cache_options(cell, volume), "--outage-timeout", "2s")
        with mount_volume(cell, volume, *options) as root, expect_errno(errno.ETIMEDOUT):
            os.listdir(root)


@pytest.mark.parametrize("stored_cell", [DIRECTORY / "0.2.0.tar.xz"], indirect=True)
def test_undelete_selects_no_volume_that_was_removed_before_the_upgrade(stored_cell):
    with run_nodes(stored_cell) as cell:
        volume_id = cell.run_json("volume", "show", "snapshot.undeleted")["id"]
        cell.run("volume", "rename", "snapshot.undeleted", "log.removed")
        cell.run("volume", "remove", "log.removed")
        assert cell.run_json("volume", "undelete", "log.removed")["id"] == volume_id
        cell.run("volume", "remove", "log.removed")
        cell.run("server", "drain", "file-0", status=3)  # One read-only copy has no other server.
        assert b"give an ID" in cell.run("volume", "undelete", "log.removed", status=1).stderr
        assert cell.run_json("volume", "undelete", volume_id)["name"] == "log.removed"


@pytest.mark.parametrize("stored_cell", [DIRECTORY / "0.1.0.tar.xz"], indirect=True)
def test_upgrade_step_finds_no_conflict_with_imported_users(stored_cell):
    with run_nodes(stored_cell) as cell:
        # Until the users are imported again, nothing says that they are from OpenAFS.
        conflicts = cell.run_json("cell", "reserve-afs-ids", status=3)["conflicts"]
        assert {"id": 1001, "holder": "student", "volumes": ["imported"]} in conflicts
        cell.run("user", "import-afs", DIRECTORY.parent / "data/openafs/protection.txt")
        assert cell.run_json("cell", "reserve-afs-ids")["conflicts"] == []


def test_upgrade_step_charges_the_hard_links_of_an_early_volume(tmp_path):
    """The first builds of 0.1.0 did not count hard links and long ACLs as usage."""
    initialize_cell(tmp_path, NODES, HOST)  # The archive has no secrets.
    with prepare_cell(tmp_path, DIRECTORY / "early/0.1.0.tar.xz") as cell, run_nodes(cell):
        assert b"the recorded usage differs" in cell.run("check", "run", status=3).stdout
        wait_until(lambda: cell.run("check", "run", status=None).returncode == 0)
        for name in cell.run("file", "ls", "user.ada:/").stdout.decode().splitlines():
            cell.run("file", "rm", "--recursive", f"user.ada:/{name}")
        wait_until(lambda: cell.run_json("volume", "show", "user.ada")["used_bytes"] == 0, 120)
        cell.write_file("user.ada:/new", b"new")
