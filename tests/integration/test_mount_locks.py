"""Locks between two mounts."""

import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import wait_until
from support.mount import expect_errno, try_lock

FLOCK_FORMAT = "hhqqi4x"


@pytest.fixture
def paths(mount_pair):
    (mount_pair[0] / "file").write_bytes(b"old")
    return [path / "file" for path in mount_pair]


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_waiter_gets_the_lock_and_the_data(paths, lock):
    with (ThreadPoolExecutor() as executor, open(paths[1], "r+b", buffering=0) as waiter,
          open(paths[0], "r+b", buffering=0) as holder):
        assert waiter.read() == b"old"
        lock(holder, fcntl.LOCK_EX)
        assert not try_lock(waiter, lock, fcntl.LOCK_SH)
        acquisition = executor.submit(lock, waiter, fcntl.LOCK_EX)
        assert not wait([acquisition], timeout=0.2).done
        holder.write(b"new")
        lock(holder, fcntl.LOCK_UN)
        acquisition.result()
        assert os.pread(waiter.fileno(), 10, 0) == b"new"


def test_byte_ranges_conflict_only_where_they_overlap(paths):
    with open(paths[0], "r+b") as first, open(paths[1], "r+b") as second:
        fcntl.lockf(first, fcntl.LOCK_EX, 10, 20)
        fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 20, 0)
        with expect_errno(errno.EAGAIN):
            fcntl.lockf(second, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 29)
        query = struct.pack(FLOCK_FORMAT, fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
        conflict = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(second, fcntl.F_GETLK, query))
        assert conflict[:4] == (fcntl.F_WRLCK, os.SEEK_SET, 20, 10)
        # Closing any descriptor of the file releases the process's locks.
        paths[0].read_bytes()
        assert try_lock(second, fcntl.lockf)


def lock_description(file, _operation):
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack(FLOCK_FORMAT, fcntl.F_RDLCK, 0, 0, 0, 0))


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf, lock_description])
def test_close_releases_a_shared_lock(paths, lock):
    conflicting_lock = fcntl.flock if lock is fcntl.flock else fcntl.lockf
    with open(paths[1], "r+b") as writer:
        with open(paths[0], "rb") as reader:
            lock(reader, fcntl.LOCK_SH)
            assert try_lock(writer, conflicting_lock, fcntl.LOCK_SH)
            assert not try_lock(writer, conflicting_lock)
        wait_until(lambda: try_lock(writer, conflicting_lock))


def test_signal_interrupts_a_waiter_and_leaves_no_lock(paths):
    with open(paths[0], "rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        assert subprocess.run(["flock", "--timeout", "0.2", paths[1], "true"]).returncode == 1
        killed = subprocess.run(["timeout", "--signal=KILL", "0.3", "flock", paths[1], "true"])
        assert killed.returncode == -signal.SIGKILL
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert try_lock(holder)


def test_later_changes_carry_the_releases_of_mapping_locks(start_cell, start_mount):
    cell = start_cell(file_servers=1)
    cell.run("volume", "create", "objects")
    first, second = (start_mount(cell, "objects").path for _ in range(2))
    file_count = 300

    def count_calls():
        metrics = cell.run_json("server", "status", "file-0")["metrics"]
        return next(metric["value"] for metric in metrics
                    if metric["name"] == "cellfs_rpc_received_calls_total")

    # Each release finds a mutation, unless the machine stalls the mount for the whole delay.
    def has_one_call_per_file():
        directory = tempfile.mkdtemp(dir=first)
        previous_count = count_calls()
        for index in range(file_count):
            open(f"{directory}/{index}", "x+b").close()
        return file_count <= count_calls() - previous_count < 1.5 * file_count

    wait_until(has_one_call_per_file)
    for path in next(second.iterdir()).iterdir():
        with open(path, "r+b") as file:
            file.truncate(1)
            mmap.mmap(file.fileno(), 0).close()
