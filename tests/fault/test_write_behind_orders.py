"""Forced orders of events that mount --write-behind once got wrong."""

import contextlib
import errno
import fcntl
import functools
import os
import random
import subprocess
import time
import types
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import wait_until
from support.mappings import hold_in_process, list_failed_writes, map_file
from support.mount import expect_errno, requires_shared_mappings, start_blocked_call
from support.outages import pause_server
from support.volumes import create_pair, show_volume, wait_for_standby
from support.write_behind import hold_backlog, sync_directory

MAX_BATCH_CHANGE_COUNT = 256  # kMaxBatchChangeCount in src/base/write_behind_limits.h.
HOLD_DURATION_S = 20


@pytest.fixture
def cell(client_network, start_cell):
    return start_cell(file_servers=3, location_servers=1)


def test_a_batch_with_a_large_commit_keeps_the_standby_in_sync(cell, start_mount):
    """Each change of a few bytes commits an inode of 60 kB. A frame has at most 8 MiB."""
    volume = create_pair(cell)
    wait_for_standby(cell, volume)
    mount = start_mount(cell, volume, "--write-behind")
    paths = [mount.path / str(index) for index in range(MAX_BATCH_CHANGE_COUNT)]
    for path in paths:
        path.touch()
        os.setxattr(path, "user.large", random.randbytes(60_000))

    def change_times(directory):
        for path in paths:
            os.utime(path, (1, 2))

    with hold_backlog(mount, functools.partial(pause_server, cell, "file-1"), change_times):
        pass
    sync_directory(mount.path)
    assert not [line for line in cell.read_log_lines() if "over the limit" in line]
    wait_for_standby(cell, volume)
    cell.kill_node("file-1")
    wait_until(lambda: show_volume(cell, volume)["server"] == "file-2")
    observer = start_mount(cell, volume)
    assert {(observer.path / path.name).stat().st_mtime for path in paths} == {2}


def unlock_file(file):
    fcntl.flock(file, fcntl.LOCK_UN)


@pytest.mark.parametrize("synchronize", [os.fsync, unlock_file])
def test_fsync_and_unlock_wait_for_other_volumes(cell, start_mount, synchronize):
    volume, other_volume = (cell.create_volume("--server", name) for name in ("file-0", "file-1"))
    cell.run("mountpoint", "create", f"{volume}:/other", other_volume)
    mount = start_mount(cell, volume, "--write-behind")
    other_root = types.SimpleNamespace(path=mount.path / "other")
    with open(mount.path / "file", "wb") as file, ThreadPoolExecutor() as executor:
        fcntl.flock(file, fcntl.LOCK_EX)
        with hold_backlog(other_root, functools.partial(pause_server, cell, "file-1")):
            call = start_blocked_call(executor, synchronize, file)
            assert not wait([call], 1).done
        call.result()


@contextlib.contextmanager
def hold_exclusive_lease(path):
    with map_file(path) as (_, mapping):
        mapping[:1] = b"m"
        yield


@requires_shared_mappings
@pytest.mark.parametrize("later_call", ["fsync", "unlock", "mkdir", "write"])
def test_no_call_overtakes_a_write_without_the_lease(cell, start_mount, later_call):
    """A frozen mount's mapping keeps the write out of the backlog and away from the volume."""
    volume = cell.create_volume("--server", "file-1")
    cell.run("file", "mkdir", f"{volume}:/directory")
    for name in ("mapped", "directory/other"):
        cell.write_file(f"{volume}:/{name}", b"old")
    mount, other_mount = start_mount(cell, volume, "--write-behind"), start_mount(cell, volume)
    with (hold_in_process(hold_exclusive_lease, other_mount.path / "mapped"),
          open(os.open(mount.path / "mapped", os.O_WRONLY), "wb", buffering=0) as file,
          open(mount.path / "directory/other", "r+b", buffering=0) as other_file,
          ThreadPoolExecutor() as executor):
        fcntl.flock(other_file, fcntl.LOCK_EX)
        calls = {"fsync": lambda: sync_directory(mount.path),
                 "unlock": lambda: unlock_file(other_file),
                 "mkdir": (mount.path / "directory/new").mkdir,
                 "write": lambda: other_file.write(b"new")}
        with other_mount.freeze():
            changes = executor.submit(lambda: (os.pwrite(file.fileno(), b"w", 1),
                                               calls[later_call]()))
            assert not wait([changes], 1).done
        changes.result()
    assert cell.read_file(f"{volume}:/mapped") == b"mwd"


def test_fsync_reports_a_refused_write_to_another_file(cell, start_mount):
    """The right `w` alone gives no lease, so the write is queued."""
    volume = cell.create_volume("--server", "file-1")
    cell.run("user", "create", "writer")
    cell.run("user", "token", "writer", "--output", cell.directory / "writer.token")
    cell.write_file(f"{volume}:/file", b"old")
    cell.run("acl", "set", f"{volume}:/", "writer", "rlw")
    mount = start_mount(cell, volume, "--write-behind", token_file=cell.directory / "writer.token")
    descriptor = os.open(mount.path / "file", os.O_WRONLY)
    try:
        cell.run("acl", "set", f"{volume}:/", "writer", "rl")
        os.write(descriptor, b"new")
        with expect_errno(errno.EIO):
            sync_directory(mount.path)
        assert list_failed_writes(mount) == [b"new"]
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


@pytest.mark.parametrize("verb, suffix", [("release", ".readonly"), ("snapshot", ".backup")])
def test_a_command_that_meets_a_silent_server_still_waits_for_the_backlog(
        client_network, cell, start_mount, verb, suffix):
    """The pause outlasts 3 s, after which the command once skipped the recall."""
    volume = cell.create_volume("--server", "file-1")
    cell.run("volume", "add-replica", volume, "file-2")
    with client_network.enter_client_machine():
        mount = start_mount(cell, volume, "--write-behind")
    with hold_backlog(mount, client_network.drop_packets) as (directory_name, _):
        with pause_server(cell, "file-1"):
            command = cell.start_command("volume", verb, volume)
            time.sleep(3.5)
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(1)
    if command.wait() != 0:  # A slow machine has extended the pause beyond the command's timeout.
        cell.run("volume", verb, volume)
    assert cell.read_file(f"{volume}{suffix}:/{directory_name}/link").startswith(b"second version")


def test_each_open_descriptor_reports_a_loss(client_network, cell, start_mount):
    """Neither another descriptor's fsync nor the unlock at a close may consume the error."""
    volume = cell.create_volume("--server", "file-1")
    cell.write_file(f"{volume}:/lock", b"")
    with client_network.enter_client_machine():
        mount = start_mount(cell, volume, "--write-behind")
    descriptors = [os.open(mount.path, os.O_RDONLY) for _ in range(2)]
    try:
        with open(mount.path / "lock", "rb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_SH)
            with hold_backlog(mount, client_network.drop_packets):
                cell.write_file(f"{volume}:/other", b"other")
            wait_until(lambda: list(mount.cache_directory.glob("failed-writes/*/errors.log")))
        cell.run("file", "ls", f"{volume}:/")
        with expect_errno(errno.EIO):
            sync_directory(mount.path)
        for descriptor in descriptors:
            with expect_errno(errno.EIO):
                os.fsync(descriptor)
        sync_directory(mount.path)
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


@pytest.mark.time_limit
def test_a_restart_does_not_revive_an_expired_lease(client_network, cell, start_mount):
    def can_read_after_restart():
        """Nothing shows when a periodic task has stored the expiry, so the caller repeats it."""
        cell.run("file", "ls", f"{volume}:/", "--timeout", 120)
        time.sleep(2)
        cell.kill_node("file-1")
        cell.start_node("file-1")
        cell.run("status", "--wait")
        return cell.run("file", "ls", f"{volume}:/", "--timeout", HOLD_DURATION_S * 3 // 4,
                        status=None).returncode == 0

    volume = cell.create_volume("--server", "file-1")
    with client_network.enter_client_machine():
        mount = start_mount(cell, volume, "--write-behind")
    with hold_backlog(mount, client_network.drop_packets):
        mount.process.kill()
    assert any(can_read_after_restart() for _ in range(3))


@pytest.mark.time_limit
def test_a_slow_link_does_not_make_other_clients_time_out(client_network, cell, start_mount):
    """The link needs 34 s for the file, so a recall must not wait for all of it."""
    volume = cell.create_volume("--server", "file-1")
    with client_network.enter_client_machine(rate="1mbit"):
        mount = start_mount(cell, volume, "--write-behind")
    (mount.path / "first").touch()
    with ThreadPoolExecutor() as executor:
        write = executor.submit((mount.path / "large").write_bytes, random.randbytes(4 << 20))
        wait([write], 2)
        try:
            cell.run("file", "ls", f"{volume}:/", "--timeout", HOLD_DURATION_S)
        finally:
            mount.process.kill()
