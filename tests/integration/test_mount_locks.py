"""Locks between two mounts."""

import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import wait_until
from support.mount import expect_errno, requires_shared_mappings, start_blocked_call, try_lock

FLOCK_FORMAT = "hhqqi4x"
DESCRIPTOR_CHECK_DURATION_S = 0.6  # Two of the daemon's checks.
WAITER_COUNT = 100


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


@pytest.mark.parametrize("lock", [fcntl.lockf, lock_description])
def test_only_a_description_lock_lasts_while_a_duplicate_is_open(paths, lock):
    """A child's inherited descriptor is such a duplicate."""
    with open(paths[1], "r+b") as writer, open(paths[0], "rb") as reader:
        duplicate = os.dup(reader.fileno())
        lock(duplicate, fcntl.LOCK_SH)
        time.sleep(DESCRIPTOR_CHECK_DURATION_S)
        assert not try_lock(writer, fcntl.lockf)
        os.close(duplicate)
        if lock is fcntl.lockf:
            wait_until(lambda: try_lock(writer, fcntl.lockf), timeout_s=20)
        else:
            time.sleep(DESCRIPTOR_CHECK_DURATION_S)
            assert not try_lock(writer, fcntl.lockf)


def test_waiters_of_one_mount_take_turns(cell, start_mount):
    """If each waiter had a call at the server, the traffic would be quadratic in their number."""
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"")
    mounts = [start_mount(cell, volume) for _ in range(2)]
    paths = [mount.path / "file" for mount in mounts]
    order = []

    def take_lock(index, file):
        with file:
            fcntl.flock(file, fcntl.LOCK_EX)
            order.append(index)

    with ThreadPoolExecutor(WAITER_COUNT) as executor, open(paths[1], "rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        for index in range(WAITER_COUNT):
            start_blocked_call(executor, take_lock, index, open(paths[0], "rb"))
    assert order == list(range(WAITER_COUNT))
    assert mounts[0].count_received_bytes() < WAITER_COUNT * 2000


def test_lock_on_a_directory_excludes_only_its_own_mount(mount_pair):
    descriptors = [os.open(mount_pair[index], os.O_RDONLY) for index in (0, 0, 1)]
    try:
        assert [try_lock(descriptor) for descriptor in descriptors] == [True, False, True]
    finally:
        for descriptor in descriptors:
            os.close(descriptor)


def test_signal_interrupts_a_waiter_and_leaves_no_lock(paths):
    with open(paths[0], "rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        assert subprocess.run(["flock", "--timeout", "0.2", paths[1], "true"]).returncode == 1
        killed = subprocess.run(["timeout", "--signal=KILL", "0.3", "flock", paths[1], "true"])
        assert killed.returncode == -signal.SIGKILL
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert try_lock(holder)


@requires_shared_mappings
def test_read_write_open_without_a_mapping_costs_no_call(start_cell, start_mount):
    cell = start_cell(file_servers=1)
    cell.run("volume", "create", "objects")
    first, second = (start_mount(cell, "objects").path for _ in range(2))
    file_count = 300

    def count_calls():
        metrics = cell.run_json("server", "status", "file-0")["metrics"]
        return next(metric["value"] for metric in metrics
                    if metric["name"] == "cellfs_rpc_received_calls_total")

    # Renewals are calls too, so a stalled machine can exceed the limit.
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
