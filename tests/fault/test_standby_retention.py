"""A standby's copy is kept until another copy has everything that it holds."""

import contextlib
import os
import random
import subprocess
import time

import pytest

from support.cell import wait_until
from support.faulty_disk import FaultyDisk
from support.mount import try_lock
from support.volumes import (
    count_stored_copies, create_pair, get_tree, put_random_tree, replace_disk,
    replace_with_second_partition, retire_server, show_volume, wait_for_jobs, wait_for_standby,
    wait_for_state,
)


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3, location_servers=1)


def evict_standby(cell, name):
    cell.kill_node("file-2")
    wait_until(lambda: not show_volume(cell, name)["standby"]["is_in_sync"])


def read_surviving_file(cell, name):
    """Requires that the store of file-1 is retired. An in-sync standby needs no command."""
    def has_recovered():
        return (show_volume(cell, name)["server"] != "file-1"
                or cell.run("volume", "promote", name, status=None).returncode == 0)

    wait_until(has_recovered, timeout_s=30, description="a surviving copy")
    return cell.read_file(f"{name}:/file")


@pytest.mark.parametrize("is_in_sync", [False, True])
@pytest.mark.parametrize("command", [
    "server drain file-2", "volume add-standby {} file-0", "volume remove-standby {}",
    "volume move {} file-2"])
def test_command_keeps_the_standby_of_a_lost_primary(cell, command, is_in_sync):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"acknowledged")
    (partition,) = cell.run_json("partition", "list", "file-1")
    if not is_in_sync:
        evict_standby(cell, name)
    cell.kill_node("file-1")
    if not is_in_sync:
        cell.start_node("file-2")
    cell.run(*command.format(name).split(), "--timeout", 3, status=None)
    cell.run("partition", "retire", "file-1", partition["store"])
    assert read_surviving_file(cell, name) == b"acknowledged"
    wait_until(lambda: sum(count_stored_copies(cell, node) for node in ("file-0", "file-2")) <= (
        3 if show_volume(cell, name)["standby"] else 2), description="the removal of old copies")


def make_unfillable(cell, name):
    """Damaged data on the primary ends every fill before its stream is complete."""
    cell.write_file(f"{name}:/large", random.randbytes(4 << 20))
    cell.run("volume", "damage", name, "--seed", 1)


def wait_for_failed_fill(cell):
    wait_until(lambda: any("cannot fill the standby" in line and "unreadable" in line
                           for line in cell.read_log_lines()), description="a failed fill")


@pytest.mark.parametrize("fill", ["difference", "full", "other_server"])
def test_unfinished_fill_keeps_what_the_standby_had(cell, fill):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"acknowledged")
    if fill == "full":  # The standby cannot add a snapshot that began before its eviction.
        make_unfillable(cell, name)
        cell.write_file(f"{name}:/later", b"prevents the reuse of an earlier snapshot")
        cell.pause_node("file-2")
        cell.run("volume", "snapshot", name, "during")
    evict_standby(cell, name)
    if fill != "full":
        make_unfillable(cell, name)
    if fill == "other_server":
        cell.run("volume", "add-standby", name, "file-0", "--timeout", 1, status=None)
    cell.start_node("file-2")
    wait_for_failed_fill(cell)
    retire_server(cell, "file-1")
    assert read_surviving_file(cell, name) == b"acknowledged"


def test_catch_up_replaces_changes_that_both_copies_made_after_their_base(cell, tmp_path):
    name = cell.create_volume("--server", "file-1")
    files = put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 12, max_bytes=300_000)
    cell.run("volume", "add-standby", name, "file-2")

    def change_files(removed_names, written_names):
        for file_name in removed_names:
            cell.run("file", "rm", f"{name}:/tree/{file_name}")
            del files[file_name]
        for file_name in written_names:
            files[file_name] = random.randbytes(random.randrange(300_000))
            cell.write_file(f"{name}:/tree/{file_name}", files[file_name])

    change_files(["0", "1"], ["2", "3", "4", "a", "b", "c"])
    evict_standby(cell, name)
    change_files(["2", "5", "a"], ["0", "3", "6", "b", "d"])
    cell.start_node("file-2")
    wait_for_standby(cell, name)
    assert [line for line in cell.read_log_lines() if "needs a full copy" in line] == []
    cell.kill_node("file-1")
    assert get_tree(cell, f"{name}:/tree", tmp_path / "tree") == files
    assert cell.run_json("check", "run", "--volume", name, status=None)["damaged"] == []


def test_returning_disk_of_the_former_primary_keeps_the_newer_standby(cell, tmp_path):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"old")
    with replace_with_second_partition(cell, "file-1", tmp_path / "second"):
        wait_until(lambda: show_volume(cell, name)["server"] == "file-2")
        assert wait_for_standby(cell, name)["standby"]["server"] == "file-1"
        cell.write_file(f"{name}:/file", b"new")
        for node in ("location-0", "file-2", "file-1"):
            cell.kill_node(node)
    for node in ("location-0", "file-1"):
        cell.start_node(node)
    assert cell.read_file(f"{name}:/file") == b"new"


def test_failover_keeps_a_release_whose_label_the_standby_lacks(cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = cell.create_volume("--server", "file-2")
    cell.run("volume", "add-standby", name, "file-1")
    cell.write_file(f"{name}:/file", b"released")
    disk.write_settings(sync_delay_us=400_000)
    with cell.start_command("volume", "release", name, stderr=subprocess.DEVNULL) as release:
        wait_until(lambda: release.poll() is not None or cell.run_json("job", "list"))
        cell.pause_node("location-0")
        time.sleep(1)  # In which the standby stores the snapshot.
        cell.pause_node("file-1")
        cell.resume_node("location-0")
        wait_for_jobs(cell)
        cell.kill_node("file-2")
        release.kill()
    disk.restart_server()
    if not show_volume(cell, name)["standby"]["is_in_sync"]:  # The eviction came first.
        cell.start_node("file-2")
    assert cell.read_file(f"{name}.readonly:/file") == b"released"


def test_former_primary_gets_back_a_snapshot_whose_deletion_was_not_mirrored(cell):
    name = create_pair(cell)
    for snapshot_name in ("first", "second"):
        cell.write_file(f"{name}:/file", snapshot_name.encode())
        cell.run("volume", "snapshot", name, snapshot_name)
    cell.pause_node("file-2")
    with cell.start_command("volume", "delete-snapshot", name, "first") as deletion:
        time.sleep(0.5)  # In which the primary syncs it, and the standby's lease lasts.
        cell.pause_node("file-1")
        deletion.kill()
    for node in ("file-1", "file-2"):
        cell.kill_node(node)
    cell.start_node("file-2")
    wait_until(lambda: not show_volume(cell, name)["standby"]["is_in_sync"])
    cell.pause_node("file-2")
    cell.start_node("file-1")
    time.sleep(3)  # In which it reclaims the snapshot.
    cell.resume_node("file-2")
    assert wait_for_standby(cell, name)["standby"]["server"] != "file-0"


def test_move_to_the_standby_keeps_serving_without_a_majority(cell, start_mount):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"contents")
    reader, frozen = (start_mount(cell, name, "--outage-timeout", "20s") for _ in range(2))
    for mount in (reader, frozen):
        (mount.path / "file").read_bytes()
    # The move first waits 5 s for the lease of the frozen mount.
    with frozen.freeze(), cell.start_command("volume", "move", name, "file-2", "--timeout", 8):
        wait_until(lambda: cell.run_json("job", "list"))
        cell.kill_node("location-0")
    (reader.path / "file").write_bytes(b"later")


def test_move_to_the_standby_keeps_serving_if_its_commit_loses_the_majority(cell, start_mount):
    name = create_pair(cell)
    path = start_mount(cell, name, "--outage-timeout", "5s").path / "file"
    for attempt_index in range(40):
        target = wait_for_standby(cell, name)["standby"]["server"]
        with cell.start_command("volume", "move", name, target):
            time.sleep(0.003 * attempt_index)
            cell.pause_node("location-0")
            try:
                time.sleep(0.1)
                path.write_bytes(b"contents")
            finally:
                cell.resume_node("location-0")
        assert path.read_bytes() == b"contents"


def test_move_does_not_promote_a_standby_that_failed_while_the_majority_was_lost(cell, start_mount):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"contents")
    frozen = start_mount(cell, name)
    (frozen.path / "file").read_bytes()
    # The move first waits 5 s for the lease of the frozen mount.
    with frozen.freeze(), cell.start_command("volume", "move", name, "file-2") as move:
        wait_until(lambda: cell.run_json("job", "list"))
        cell.create_volume("--server", "file-1")  # Waits until the server has the job.
        cell.pause_node("location-0")
        try:
            time.sleep(7)
            cell.pause_node("file-2")
        finally:
            cell.resume_node("location-0")
            move.kill()
    try:
        wait_until(lambda: not show_volume(cell, name)["standby"]["is_in_sync"])
        assert show_volume(cell, name)["server"] == "file-1"
        assert cell.read_file(f"{name}:/file") == b"contents"
    finally:
        cell.resume_node("file-2")
    wait_for_jobs(cell)
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_replacement_of_a_standby_does_not_cancel_its_takeover(cell):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"contents")
    wait_for_standby(cell, name)
    cell.kill_node("file-1")
    cell.run("volume", "add-standby", name, "file-0", "--timeout", 3, status=None)
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_open_file_survives_its_removal_if_the_majority_starts_last(cell, start_mount):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"contents")
    holder = start_mount(cell, name)
    # If this process had the file open, each command's exec would wait for the frozen mount.
    with subprocess.Popen(["sh", "-c", 'exec 3<"$0"; echo; read _; cat <&3', holder.path / "file"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        assert reader.stdout.readline() == b"\n"
        for node in ("location-0", "file-1", "file-2"):
            cell.kill_node(node)
        for node in ("file-1", "file-2"):
            cell.run("cluster", "start", cell.directory, node, "--timeout", 1, status=None)
        time.sleep(22)  # Longer than the grace period of a start.
        with holder.freeze():
            cell.start_node("location-0")
            cell.run("file", "rm", f"{name}:/file")
        assert reader.communicate()[0] == b"contents"


def test_promotion_of_a_release_waits_for_a_standby_that_is_down(cell):
    name = create_pair(cell)
    cell.run("volume", "add-replica", name, "file-0")
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/file", b"acknowledged")
    wait_for_standby(cell, name)
    evict_standby(cell, name)
    retire_server(cell, "file-1")
    assert b"start file-2" in cell.run("volume", "promote", name, status=1).stderr
    cell.start_node("file-2")
    assert read_surviving_file(cell, name) == b"acknowledged"


def test_empty_volume_does_not_replace_a_surviving_standby(cell):
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"acknowledged")
    wait_for_standby(cell, name)
    evict_standby(cell, name)
    replace_disk(cell, "file-1")
    cell.get_data_directory("file-1").mkdir()
    cell.start(file_servers=3, location_servers=1)
    wait_for_state(cell, name, "offline")
    assert b"promote" in cell.run("volume", "accept-loss", name, "--empty", status=1).stderr
    cell.run("volume", "promote", name, "file-1")
    assert cell.read_file(f"{name}:/file") == b"acknowledged"


def test_lock_of_a_dead_mount_is_free_at_the_first_request_after_a_restart(cell, start_mount):
    name = create_pair(cell)
    dead, live, contender = (start_mount(cell, name) for _ in range(3))
    descriptor = os.open(dead.path / "dead", os.O_RDONLY | os.O_CREAT)
    try:
        assert try_lock(descriptor)
        dead.process.kill()
        dead.process.wait()
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    with (live.path / "live").open("wb") as live_file:
        assert try_lock(live_file)
        cell.run("server", "restart", "file-1")
        cell.write_file(f"{name}:/file", b"waits until the volume serves")
        wait_for_standby(cell, name)
        time.sleep(22)  # Longer than a hold.
        for file_name in ("dead", "live"):
            with (contender.path / file_name).open("rb") as file:
                assert try_lock(file) == (file_name == "dead")
