"""Mounts while servers and other mounts are killed, frozen, restarted or moved."""

import errno
import fcntl
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import BIN_DIRECTORY, wait_until
from support.mount import (expect_errno, is_mounted, open_on_ending_mount, read_with_sendfile,
                           try_lock)

LEASE_S = 5


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=2)


@pytest.fixture
def volume(cell):
    name = cell.create_volume("--server", "file-1")
    cell.write_file(f"{name}:/file", b"old")
    return name


@pytest.mark.parametrize("event", ["restart", "move"])
def test_open_files_locks_and_coherence_survive(cell, volume, start_mount, event):
    first, second = (start_mount(cell, volume).path for _ in range(2))
    with (open(first / "file", "r+b", buffering=0) as writer, open(second / "file", "rb") as reader,
          open(first / "orphan", "w+b", buffering=0) as orphan):
        fcntl.flock(writer, fcntl.LOCK_EX)
        (first / "orphan").unlink()
        assert reader.read() == b"old" and not (second / "added").exists()
        if event == "restart":
            cell.kill_node("file-1")
            cell.start_node("file-1")
        else:
            cell.run("volume", "move", volume, "file-0")
        for file in (writer, orphan):
            file.write(b"new")
            os.fsync(file.fileno())
        (first / "added").touch()
        assert os.pread(reader.fileno(), 10, 0) == b"new" and (second / "added").exists()
        assert not try_lock(reader)


def test_frozen_mount_loses_its_lock_and_serves_nothing_stale(cell, volume, start_mount):
    frozen, other = start_mount(cell, volume), start_mount(cell, volume)
    with open(frozen.path / "file", "r+b", buffering=0) as holder:
        fcntl.lockf(holder, fcntl.LOCK_EX)
        assert holder.read() == b"old" and not (frozen.path / "added").exists()
        with frozen.freeze():
            with open(other.path / "file", "r+b", buffering=0) as successor:
                fcntl.lockf(successor, fcntl.LOCK_EX)
                successor.write(b"new")
            (other.path / "added").touch()
        assert (frozen.path / "added").exists()
        with expect_errno(errno.EIO), holder:
            os.pwrite(holder.fileno(), b"bad", 0)
    assert (frozen.path / "file").read_bytes() == cell.read_file(f"{volume}:/file") == b"new"


def test_calls_wait_out_an_outage_and_can_be_interrupted(cell, volume, start_mount):
    root = start_mount(cell, volume).path
    cell.kill_node("file-1")
    with ThreadPoolExecutor() as executor:
        read = executor.submit((root / "file").read_bytes)
        assert subprocess.run(["timeout", "-sINT", "0.5", "cat", root / "other"]).returncode == 124
        assert not wait([read], timeout=0.1).done
        cell.start_node("file-1")
        assert read.result() == b"old"


def test_read_times_out_instead_of_using_the_cache_of_a_frozen_server(cell, volume, start_mount):
    root = start_mount(cell, volume, "--outage-timeout", 1).path
    with open(root / "file", "rb", buffering=0) as file:
        assert file.read() == b"old"
        cell.pause_node("file-1")
        time.sleep(LEASE_S)
        with expect_errno(errno.ETIMEDOUT):
            os.pread(file.fileno(), 10, 0)
        cell.resume_node("file-1")


def test_cached_software_works_with_every_server_down(cell, volume, start_mount):
    cell.run("volume", "add-replica", volume, "file-0", "file-1")
    cell.run("volume", "release", volume)
    root = start_mount(cell, f"{volume}.readonly").path
    assert os.listdir(root) == ["file"] and (root / "file").read_bytes() == b"old"
    for node in cell.get_nodes():
        cell.kill_node(node)
    time.sleep(LEASE_S)
    assert os.listdir(root) == ["file"] and (root / "file").read_bytes() == b"old"


def test_damaged_disk_cache_costs_only_time(cell, volume, start_mount):
    contents = os.urandom(3_000_000)
    cell.write_file(f"{volume}:/file", contents)
    mount = start_mount(cell, volume)
    assert (mount.path / "file").read_bytes() == contents
    mount.stop()
    segment_path, = mount.cache_directory.rglob("*.data")
    with segment_path.open("r+b") as segment:
        assert len(segment.read()) >= len(contents)
        segment.seek(500)
        segment.write(bytes(100))
    mount.start()
    assert (mount.path / "file").read_bytes() == contents


def test_terminated_daemon_saves_queued_writes_and_unmounts(cell, volume, start_mount):
    mount = start_mount(cell, volume)
    with expect_errno(errno.ENOTCONN), open(mount.path / "file", "wb", buffering=0) as file:
        file.write(b"queued")
        mount.process.terminate()
        assert mount.process.wait(timeout=60) == 0
    assert not is_mounted(mount.path)
    assert cell.read_file(f"{volume}:/file") == b"queued"


@pytest.mark.parametrize("command", ["unmount", "mount"])
def test_mount_of_a_killed_daemon_can_be_removed_or_replaced(cell, start_mount, command):
    mount = start_mount(cell)
    with os.scandir(mount.path):
        mount.process.kill()
        mount.process.wait()
        cell.run(command, mount.path)
    assert is_mounted(mount.path) == (command == "mount")
    assert os.listdir(mount.path) == []


def test_daemon_killed_inside_a_notification_exits(cell, volume, start_mount):
    killed, frozen, writer = (start_mount(cell, volume) for _ in range(3))
    assert os.listdir(frozen.path) == ["file"]
    frozen.pause()
    # The killed mount's mkdir holds the directory's lock while it waits for the frozen mount. The
    # writer's mkdir then invalidates a name that the killed mount caches, which needs the lock.
    script = (f"import os, threading; os.path.exists('{killed.path}/remote'); "
              f"threading.Timer(0.2, os.mkdir, ['{writer.path}/remote']).start(); "
              f"os.mkdir('{killed.path}/local')")
    with subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.DEVNULL):
        wait_until(lambda: b"remote" in cell.run("file", "ls", f"{volume}:/").stdout)
        killed.process.kill()
        assert killed.process.wait(timeout=60) == -signal.SIGKILL
        frozen.resume()


def test_read_fails_if_the_daemon_is_killed_during_a_purge_by_its_watchdog(cell, volume,
                                                                           start_mount):
    mount = start_mount(cell, volume)
    with ThreadPoolExecutor() as executor, open_on_ending_mount(mount.path / "file") as file:
        mount.pause()
        # The read locks a page, for which the purge at the end of the lease waits.
        read = executor.submit(read_with_sendfile, file.fileno(), 3, 0)
        time.sleep(LEASE_S)
        mount.process.kill()
        with expect_errno(errno.ENOTCONN, errno.ECONNABORTED):
            read.result()


def test_forced_unmount_succeeds_if_the_daemon_unmounts_first(cell, volume, start_mount):
    mount = start_mount(cell, volume)
    command = ["strace", "--trace=umount2", "--inject=umount2:delay_enter=2s",
               BIN_DIRECTORY / "cellfs", "unmount", "--force", mount.path]
    # LeakSanitizer fails in a traced process.
    environment = cell.get_environment() | {"ASAN_OPTIONS": "detect_leaks=0"}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE) as unmount:
        assert unmount.stderr.read(7) == b"umount2"
        mount.process.terminate()
        errors = unmount.stderr.read()
    assert unmount.returncode == 0, errors
