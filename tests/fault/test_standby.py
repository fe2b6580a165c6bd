"""Volumes with a synchronous standby."""

import contextlib
import fcntl
import os
import random
import shutil
import subprocess

import pytest

from support.backup import BackedUpVolume
from support.cell import wait_until
from support.faulty_disk import FaultyDisk
from support.monitoring import fetch_metrics
from support.mount import try_lock
from support.volumes import (
    count_stored_copies, create_pair, get_tree, list_snapshot_names, replace_disk, retire_server,
    show_volume, wait_for_jobs, wait_for_replicas, wait_for_standby, write_continuously,
)


def get_filled_bytes(cell, node):
    def get_value():
        return fetch_metrics(cell, node).get("cellfs_standby_filled_bytes_total")

    return wait_until(get_value, description=f"a fill of {node}")


def forget_positions(cell, node):
    """As a reboot does."""
    for path in cell.directory.glob(f"nodes/{node}/run/position-*"):
        path.unlink()


def assert_unavailable(cell, name):
    cell.run("file", "get", f"{name}:/file", "-", "--timeout", 3, status=1)


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3, location_servers=1)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("node", ["file-1", "file-2"])
def test_writes_continue_when_either_server_fails(cell, tmp_path, fault, node):
    name = create_pair(cell)
    with write_continuously(cell, f"{name}:/directory") as files:
        wait_until(lambda: len(files) > 3)
        cell.kill_node(node) if fault == "kill" else cell.pause_node(node)
        file_count = len(files)
        wait_until(lambda: len(files) > file_count + 3)
        assert show_volume(cell, name)["standby"] == {"server": node, "is_in_sync": False}
        cell.start_node(node) if fault == "kill" else cell.resume_node(node)
        survivor = wait_for_standby(cell, name)["server"]
    cell.kill_node(survivor)
    assert get_tree(cell, f"{name}:/directory", tmp_path / "tree") == files
    assert show_volume(cell, name)["server"] == node
    assert cell.run_json("check", "run", "--volume", name)["damaged"] == []


def test_snapshots_quota_and_backup_chain_survive_and_catch_up_by_difference(cell, tmp_path):
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-1", "--quota", "8M")
    cell.run("volume", "snapshot", volume.name, "before")
    cell.run("volume", "add-standby", volume.name, "file-2")
    volume.back_up()
    volume.write_file("small", b"changed")
    cell.run("volume", "snapshot", volume.name, "after")
    snapshot_names = list_snapshot_names(cell, volume.name)
    for node in ("file-1", "file-2"):
        cell.kill_node(node)
        volume.write_file(node, random.randbytes(1000))
        cell.start_node(node)
        assert wait_for_standby(cell, volume.name)["standby"]["server"] == node
        assert get_filled_bytes(cell, node) < 100_000
        assert list_snapshot_names(cell, volume.name) == snapshot_names
    assert volume.back_up()["bytes_written"] < 100_000
    assert volume.read_backup() == volume.files
    assert b"quota" in cell.write_file(f"{volume.name}:/big", bytes([1]) * (4 << 20),
                                       status=1).stderr


def test_many_standbys_catch_up_by_difference_at_once(cell):
    cell.run("volume", "default-standby", "on")
    names = [f"home{index}" for index in range(200)]
    cell.run("volume", "create", *names, "--server", "file-0")

    def count_in_sync():
        return sum(row["standby_state"] == "in_sync" and row["name"] in names
                   for row in cell.run_json("volume", "list"))

    wait_until(lambda: count_in_sync() == len(names))
    cell.kill_node("file-1")
    wait_until(lambda: count_in_sync() < len(names))
    cell.start_node("file-1")
    wait_until(lambda: count_in_sync() == len(names))
    assert [line for line in cell.read_log_lines() if "needs a full copy" in line] == []


def test_client_connects_to_the_standby_before_its_promotion(start_cell):
    cell = start_cell(file_servers=3)
    name = create_pair(cell)
    for node in ("location-0", "location-1", "file-0", "file-1"):
        cell.kill_node(node)
    wait_until(lambda: fetch_metrics(cell, "file-2")["cellfs_rpc_connections"] == 0)
    with cell.start_command("file", "ls", f"{name}:/") as listing:
        try:
            wait_until(lambda: fetch_metrics(cell, "file-2")["cellfs_rpc_connections"] == 1)
        finally:
            listing.kill()


def test_open_files_and_locks_survive_a_failover(cell, start_mount):
    name = create_pair(cell)
    first, second = start_mount(cell, name).path, start_mount(cell, name).path
    with open(first / "locked", "wb", 0) as locked, open(first / "removed", "w+b", 0) as removed:
        fcntl.flock(locked, fcntl.LOCK_EX)
        removed.write(b"open")
        os.fsync(removed)
        (first / "removed").unlink()
        assert (second / "locked").read_bytes() == b""
        cell.pause_node("file-1")
        for file in (locked, removed):
            file.write(b" later")
            os.fsync(file)
        cell.resume_node("file-1")
        assert (second / "locked").read_bytes() == b" later"
        assert os.pread(removed.fileno(), 100, 0) == b"open later"
        with open(second / "locked", "rb") as other:
            assert not try_lock(other)


@pytest.mark.parametrize("rolled_back_role", ["primary", "standby"])
def test_rolled_back_disk_loses_nothing_when_both_machines_reboot(cell, tmp_path, rolled_back_role):
    name = create_pair(cell)
    node, other = ("file-1", "file-2")[::1 if rolled_back_role == "primary" else -1]
    cell.write_file(f"{name}:/file", b"old")
    shutil.copytree(cell.get_data_directory(node), tmp_path / "disk")  # The server is idle.
    cell.write_file(f"{name}:/file", b"new")
    cell.kill_node("location-0")
    cell.kill_node(other)
    replace_disk(cell, node, tmp_path / "disk")
    for rebooted in (node, other):
        forget_positions(cell, rebooted)
    cell.start_node("location-0")
    cell.start_node(node)
    assert_unavailable(cell, name)
    cell.kill_node(node)  # A second start is no proof either.
    cell.start_node(node)
    assert_unavailable(cell, name)
    cell.start_node(other)
    assert cell.read_file(f"{name}:/file") == b"new"
    wait_for_standby(cell, name)


def test_rebooted_standby_takes_over_once_the_lost_store_is_retired(cell):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"kept")
    (partition,) = cell.run_json("partition", "list", "file-1")
    for node in ("location-0", "file-1", "file-2"):
        cell.kill_node(node)
    forget_positions(cell, "file-2")
    for node in ("location-0", "file-2"):
        cell.start_node(node)
    cell.run("partition", "retire", "file-1", partition["store"])
    assert cell.read_file(f"{name}:/file") == b"kept"


def test_out_of_sync_standby_is_not_promoted(cell):
    name = create_pair(cell)
    cell.kill_node("file-2")
    cell.write_file(f"{name}:/file", b"only on the primary")
    wait_until(lambda: b"out of sync" in cell.run("status", status=None).stdout)
    cell.kill_node("file-1")
    cell.start_node("file-2")
    assert_unavailable(cell, name)
    cell.start_node("file-1")
    assert cell.read_file(f"{name}:/file") == b"only on the primary"


def test_pair_needs_no_majority_while_both_servers_run(start_cell):
    cell = start_cell(file_servers=3)
    name = create_pair(cell)
    for node in ("location-0", "location-1"):
        cell.kill_node(node)
    cell.write_file(f"{name}:/file", b"first")
    cell.pause_node("file-2")
    assert cell.run("file", "mkdir", f"{name}:/a", "--timeout", 2, status=None).returncode != 0
    assert_unavailable(cell, name)
    cell.resume_node("file-2")
    cell.write_file(f"{name}:/file", b"second")


def test_move_restore_release_and_drain_keep_the_standby(cell, tmp_path):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"dumped")
    cell.run("volume", "dump", name, "--output", tmp_path / "dump")
    cell.run("volume", "move", name, "file-2")
    assert wait_for_standby(cell, name)["standby"]["server"] == "file-1"
    cell.write_file(f"{name}:/file", b"replaced")
    cell.run("volume", "restore", name, "--input", tmp_path / "dump")
    wait_for_standby(cell, name)
    cell.run("volume", "add-replica", name, "file-2")
    cell.run("volume", "release", name)
    cell.run("server", "drain", "file-1")
    assert show_volume(cell, name)["standby"] == {"server": "file-0", "is_in_sync": True}
    wait_until(lambda: count_stored_copies(cell, "file-1") == 0)
    cell.kill_node("file-2")
    assert cell.read_file(f"{name}:/file") == b"dumped"
    assert cell.read_file(f"{name}.readonly:/file") == b"dumped"


def test_damaged_data_is_repaired_from_the_standby(cell, tmp_path):
    volume = BackedUpVolume(cell, tmp_path)
    cell.run("volume", "add-standby", volume.name)
    volume.write_file("large", random.randbytes(1 << 20))
    cell.run("volume", "damage", volume.name, "--seed", 1)
    assert cell.run_json("check", "run", "--volume", volume.name)["repaired"] == [volume.name]
    assert volume.read_volume(volume.name) == volume.files


def test_damaged_standby_is_found_and_filled_again(cell, tmp_path):
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-1")
    cell.run("volume", "add-standby", volume.name, "file-2")
    cell.run("volume", "damage", volume.name, "--seed", 1)
    cell.run("volume", "move", volume.name, "file-2")  # The damaged copy becomes the standby.
    wait_for_standby(cell, volume.name)
    report = cell.run_json("check", "run", "--volume", volume.name, status=None)
    assert report["damaged"] == [f"{volume.name}.standby@file-1"]
    wait_until(lambda: get_filled_bytes(cell, "file-1") > len(volume.files["large"]))
    wait_for_standby(cell, volume.name)
    cell.kill_node("file-2")
    assert volume.read_volume(volume.name) == volume.files


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_writes_continue_when_a_disk_hangs(cell, tmp_path, role):
    disk = FaultyDisk(cell, tmp_path)
    primary, standby = ("file-1", "file-2")[::1 if role == "primary" else -1]
    name = cell.create_volume("--server", primary)
    cell.write_file(f"{name}:/file", b"before")
    cell.run("volume", "add-standby", name, standby)
    disk.write_settings(is_stuck=1)
    try:
        cell.write_file(f"{name}:/file", b"during")
        assert show_volume(cell, name)["standby"] == {"server": "file-1", "is_in_sync": False}
        cell.run("volume", "add-standby", name, "file-0")  # The stuck fill must not delay this one.
    finally:
        disk.write_settings()
    wait_until(lambda: count_stored_copies(cell, "file-1") == 0)
    wait_for_standby(cell, name)
    cell.kill_node("file-2")
    assert cell.read_file(f"{name}:/file") == b"during"


def test_standby_takes_over_during_a_move(cell):
    name = create_pair(cell)
    cell.pause_node("file-0")
    with cell.start_command("volume", "move", name, "file-0", stderr=subprocess.PIPE) as move:
        wait_until(lambda: cell.run_json("job", "list"))
        cell.write_file(f"{name}:/file", b"during the move")
        wait_for_standby(cell, name)
        replace_disk(cell, "file-1")
        cell.resume_node("file-0")
        assert b"failed over" in move.stderr.read()
    assert cell.read_file(f"{name}:/file") == b"during the move"


@contextlib.contextmanager
def stall_restore(cell, name, dump):
    """Yields the claim of a restore that never gets the end of its input."""
    with cell.start_command("volume", "restore", name, "--input", "-",
                            stdin=subprocess.PIPE) as restore:
        restore.stdin.write(dump[:-100])
        restore.stdin.flush()
        (claim,) = wait_until(lambda: cell.run_json("claim", "list"))
        yield claim
    wait_for_jobs(cell)


def make_large_dump(cell, name):
    cell.write_file(f"{name}:/file", random.randbytes(3 << 20))
    return cell.run("volume", "dump", name, "--output", "-").stdout


def test_standby_takes_over_during_a_restore_and_fencing_numbers_rise(cell, tmp_path):
    FaultyDisk(cell, tmp_path).write_settings(clock_offset_s=600)  # The numbers start from it.
    cell.kill_node("file-1")
    cell.start_node("file-1")
    name = create_pair(cell)
    dump = make_large_dump(cell, name)
    cell.write_file(f"{name}:/file", b"current")
    with stall_restore(cell, name, dump) as first_claim:
        wait_until(lambda: show_volume(cell, name)["standby"]["is_in_sync"])
        replace_disk(cell, "file-1")
        assert cell.read_file(f"{name}:/file") == b"current"
        cell.start_node("file-1")
    with stall_restore(cell, name, dump) as second_claim:
        assert second_claim["fencing_number"] > first_claim["fencing_number"]
    cell.run("volume", "remove-standby", name)
    cell.kill_node("file-2")
    cell.start_node("file-2")
    with stall_restore(cell, name, dump) as third_claim:
        assert third_claim["fencing_number"] > second_claim["fencing_number"]


def test_move_waits_for_the_activation_of_a_promoted_standby(cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = cell.create_volume("--server", "file-2")
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("volume", "add-standby", name, "file-1")
    cell.kill_node("file-2")
    disk.write_settings(sync_delay_us=1_000_000)  # Prolongs the activation.
    wait_until(lambda: any((row["name"], row["server"]) == (name, "file-1")
                           for row in cell.run_json("volume", "list")))
    cell.run("volume", "move", name, "file-0")
    disk.write_settings()
    assert show_volume(cell, name)["server"] == "file-0"
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_move_to_the_standby_exchanges_the_roles_without_copying(cell, tmp_path, start_mount):
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-1")
    cell.run("volume", "add-standby", volume.name, "file-2")
    cached = start_mount(cell, volume.name).path / "small"
    assert cached.read_bytes() == volume.files["small"]
    with write_continuously(cell, f"{volume.name}:/directory") as files:
        wait_until(lambda: files)
        wait_for_standby(cell, volume.name)
        cell.run("volume", "move", volume.name, "file-2")
        volume.write_file("small", b"changed")
        assert cached.read_bytes() == b"changed"
        assert wait_for_standby(cell, volume.name)["standby"]["server"] == "file-1"
    wait_until(lambda: fetch_metrics(cell, "file-2").get("cellfs_standby_failovers_total"))
    assert fetch_metrics(cell, "file-1")["cellfs_standby_filled_bytes_total"] < 1 << 20
    cell.kill_node("file-2")
    assert get_tree(cell, f"{volume.name}:/directory", tmp_path / "tree") == files


@pytest.mark.parametrize("is_release_newer", [False, True])
def test_lost_volume_is_rebuilt_from_its_out_of_sync_standby(cell, is_release_newer):
    name = create_pair(cell)
    cell.run("volume", "add-replica", name, "file-0")
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/file", b"standby")
    wait_for_standby(cell, name)
    cell.kill_node("file-2")
    cell.write_file(f"{name}:/file", b"release")
    if is_release_newer:
        cell.run("volume", "release", name)
    wait_for_replicas(cell, name)
    retire_server(cell, "file-1")
    cell.start_node("file-2")
    cell.run("volume", "promote", name)
    assert cell.read_file(f"{name}:/file") == (b"release" if is_release_newer else b"standby")


def test_default_spreads_standbys_and_removal_frees_them(cell):
    assert cell.run_json("volume", "default-standby") == {"default_standby": False}
    existing_names = ["root.cell", cell.create_volume("--server", "file-0")]
    assert show_volume(cell, existing_names[1])["standby"] is None
    cell.run("volume", "default-standby", "on")
    for name in existing_names:
        wait_for_standby(cell, name)
    names = [f"home{index}" for index in range(8)]
    cell.run("volume", "create", *names, "--server", "file-0")
    servers = {wait_for_standby(cell, name)["standby"]["server"] for name in names}
    assert servers == {"file-1", "file-2"}
    assert b"another server" in cell.run("volume", "add-standby", names[0], "file-0",
                                         status=None).stderr
    cell.run("volume", "remove", names[0], "--purge")
    for name in names[1:] + existing_names:
        cell.run("volume", "remove-standby", name)
    wait_until(lambda: not any(count_stored_copies(cell, server) for server in servers))
    cell.write_file(f"{names[1]}:/file", b"alone")


def test_standby_of_a_lost_server_is_replaced_without_a_command(cell):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"kept")
    retire_server(cell, "file-1")
    wait_until(lambda: show_volume(cell, name)["standby"] == {"server": "file-0",
                                                              "is_in_sync": True})
    cell.kill_node("file-2")
    assert cell.read_file(f"{name}:/file") == b"kept"
