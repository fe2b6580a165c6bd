"""Locks that a mount grants without a call, because it is the file's only locker."""

import contextlib
import errno
import fcntl
import mmap
import os
import sqlite3
import struct
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.known_issues import check_known_issue
from support.mappings import load_bytes, map_file
from support.mount import expect_errno, requires_shared_mappings, start_blocked_call, try_lock

FLOCK_FORMAT = "hhqqi4x"


def obtain_delegation(file, offset=1000):
    """A mount requests it with the file's second lock."""
    for _ in range(2):
        fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
        fcntl.lockf(file, fcntl.LOCK_UN, 1, offset)


def set_description_lock(file, lock_type, offset, length, command=fcntl.F_OFD_SETLK):
    """Returns the type, offset and length of the result."""
    argument = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, offset, length, 0)
    result = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(file, command, argument))
    return result[0], result[2], result[3]


def find_conflict(file, offset=0):
    return set_description_lock(file, fcntl.F_WRLCK, offset, 0, fcntl.F_OFD_GETLK)


def count_calls(cell):
    metrics = cell.run_json("server", "status", "file-0")["metrics"]
    return next(metric["value"] for metric in metrics
                if metric["name"] == "cellfs_rpc_received_calls_total")


def wait_for_call_count(cell, run_operation, max_call_count, repeat_count=50):
    """Renewals are calls too, so a stalled machine can exceed the limit."""
    def is_within_limit():
        previous_count = count_calls(cell)
        for _ in range(repeat_count):
            run_operation()
        return count_calls(cell) - previous_count < (max_call_count + 0.5) * repeat_count

    wait_until(is_within_limit, timeout_s=120)


@pytest.fixture
def own_cell(start_cell):
    return start_cell(file_servers=1, location_servers=1)


@pytest.fixture
def paths(mount_pair):
    (mount_pair[0] / "file").write_bytes(b"old")
    return [path / "file" for path in mount_pair]


@pytest.mark.parametrize("journal_mode, max_call_count", [
    ("DELETE", 5), pytest.param("WAL", 2, marks=requires_shared_mappings)])
def test_sqlite_transaction_makes_no_call_for_locks(own_cell, start_mount, journal_mode,
                                                    max_call_count):
    path = start_mount(own_cell, own_cell.create_volume()).path / "database"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.executescript(f"PRAGMA journal_mode = {journal_mode}; CREATE TABLE item (value)")
        wait_for_call_count(own_cell, lambda: database.execute("INSERT INTO item VALUES (1)"),
                            max_call_count)


def test_another_machine_sees_exactly_the_current_locks(paths):
    with open(paths[0], "r+b") as holder, open(paths[1], "r+b") as other:
        fcntl.lockf(holder, fcntl.LOCK_EX, 10, 0)
        fcntl.lockf(holder, fcntl.LOCK_EX, 10, 10)
        fcntl.lockf(holder, fcntl.LOCK_UN, 15, 0)
        set_description_lock(holder, fcntl.F_RDLCK, 100, 5)
        fcntl.flock(holder, fcntl.LOCK_SH)
        assert find_conflict(other, 20) == (fcntl.F_RDLCK, 100, 5)
        set_description_lock(other, fcntl.F_WRLCK, 0, 15)
        with expect_errno(errno.EAGAIN):
            set_description_lock(other, fcntl.F_RDLCK, 15, 1)
        assert not try_lock(other)
        with expect_errno(errno.EAGAIN):
            fcntl.lockf(holder, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 0)


def test_many_locks_all_reach_the_server(paths):
    with open(paths[0], "r+b") as holder, open(paths[1], "r+b") as other:
        offsets = range(0, 600, 2)
        for offset in offsets:
            fcntl.lockf(holder, fcntl.LOCK_EX, 1, offset)
        for offset in offsets:
            assert set_description_lock(other, fcntl.F_WRLCK, offset, 2, fcntl.F_OFD_GETLK) \
                == (fcntl.F_WRLCK, offset, 1)


@pytest.mark.parametrize("is_recalled", [False, True])
def test_owners_on_one_mount_exclude_and_wake_each_other(paths, is_recalled):
    with (ThreadPoolExecutor() as executor, open(paths[0], "r+b") as waiter,
          open(paths[0], "r+b") as holder, open(paths[1], "r+b") as other):
        obtain_delegation(holder)
        for offset in (0, 10):
            set_description_lock(holder, fcntl.F_WRLCK, offset, 10)
        assert find_conflict(waiter) == (fcntl.F_WRLCK, 0, 20)
        with expect_errno(errno.EAGAIN):
            set_description_lock(waiter, fcntl.F_RDLCK, 19, 1)
        acquisition = start_blocked_call(executor, set_description_lock, waiter, fcntl.F_WRLCK, 5,
                                         1, fcntl.F_OFD_SETLKW)
        if is_recalled:
            assert find_conflict(other) == (fcntl.F_WRLCK, 0, 20)
        assert not acquisition.done()
        set_description_lock(holder, fcntl.F_UNLCK, 0, 0)
        acquisition.result()
        assert find_conflict(other) == (fcntl.F_WRLCK, 5, 1)


def test_unlock_makes_the_writes_under_it_visible(paths):
    with open(paths[0], "r+b", buffering=0) as holder:
        obtain_delegation(holder)
        for data in (b"one", b"two"):
            fcntl.lockf(holder, fcntl.LOCK_EX)
            os.pwrite(holder.fileno(), data, 0)
            fcntl.lockf(holder, fcntl.LOCK_UN)
            assert paths[1].read_bytes() == data


def test_local_lock_survives_a_crash_of_the_server(own_cell, start_mount):
    volume = own_cell.create_volume()
    paths = [start_mount(own_cell, volume).path / "file" for _ in range(2)]
    with open(paths[0], "w+b") as holder, open(paths[1], "r+b") as other:
        obtain_delegation(holder)
        fcntl.lockf(holder, fcntl.LOCK_EX, 10, 0)
        own_cell.kill_node("file-0")
        own_cell.start_node("file-0")
        assert find_conflict(other) == (fcntl.F_WRLCK, 0, 10)
        fcntl.lockf(holder, fcntl.LOCK_UN)
        assert try_lock(other, fcntl.lockf)


def test_frozen_holder_loses_a_local_lock_and_grants_no_other(cell, start_mount):
    """A holder without a lock has lost nothing."""
    volume = cell.create_volume()
    frozen, survivor = (start_mount(cell, volume) for _ in range(2))
    with contextlib.ExitStack() as stack:
        holder, idler, successor, other_successor = (
            stack.enter_context(open(mount.path / name, "a+b", buffering=0))
            for mount in (frozen, survivor) for name in ("held", "idle"))
        obtain_delegation(holder)
        obtain_delegation(idler)
        fcntl.lockf(holder, fcntl.LOCK_EX)
        with frozen.freeze():
            fcntl.lockf(successor, fcntl.LOCK_EX)
            fcntl.lockf(other_successor, fcntl.LOCK_EX)
        assert not try_lock(idler, fcntl.lockf)
        with expect_errno(errno.EIO):
            holder.write(b"stale")
            os.fsync(holder)
        with contextlib.suppress(OSError):
            holder.close()
        idler.write(b"data")
        os.fsync(idler)
    assert (survivor.path / "held").read_bytes() == b""
    assert (survivor.path / "idle").read_bytes() == b"data"


@requires_shared_mappings
def test_local_locks_survive_the_lease_of_a_mapping(paths):
    with open(paths[0], "r+b") as holder, open(paths[1], "r+b", buffering=0) as other:
        obtain_delegation(holder)
        fcntl.lockf(holder, fcntl.LOCK_EX, 10, 0)
        with mmap.mmap(holder.fileno(), 0) as mapping:
            mapping[:1] = b"n"
            os.pwrite(other.fileno(), b"e", 1)
            os.fsync(other)
            assert os.pread(other.fileno(), 3, 0) == b"ned"
            assert find_conflict(other) == (fcntl.F_WRLCK, 0, 10)


@requires_shared_mappings
def test_file_that_only_resembles_a_sqlite_index_is_not_changed(cell, start_mount):
    """It has the size of an index, and its delegation begins with SQLite's connection lock."""
    volume, contents = cell.create_volume(), b"x" * (32 << 10)
    cell.write_file(f"{volume}:/file", contents)
    frozen, survivor = (start_mount(cell, volume) for _ in range(2))
    with map_file(frozen.path / "file") as (descriptor, mapping):
        load_bytes(mapping, 0, 1)
        obtain_delegation(descriptor, offset=128)
        with frozen.freeze(), open(survivor.path / "file", "r+b") as successor:
            fcntl.lockf(successor, fcntl.LOCK_EX)
            assert successor.read() == contents


@pytest.mark.known_issue("a mount without a token cannot return a delegation", is_race=True)
def test_logout_without_a_lock_delays_no_other_machine(cell, start_mount):
    token_file = create_user(cell, "leaving")
    volume = cell.create_volume("--owner", "leaving")
    leaving, staying = start_mount(cell, volume, token_file=token_file), start_mount(cell, volume)
    with (open(leaving.path / "file", "w+b") as idler, open(staying.path / "file", "r+b") as other,
          ThreadPoolExecutor() as executor):
        obtain_delegation(idler)
        cell.run("logout", token_file=token_file)
        wait_until(lambda: not os.access(leaving.path, os.R_OK))
        acquisition = executor.submit(fcntl.lockf, other, fcntl.LOCK_EX)
        with check_known_issue():
            assert wait([acquisition], timeout=10).done


def test_repeated_mode_and_owner_of_a_new_file_cost_no_call(own_cell, start_mount):
    directory = start_mount(own_cell, own_cell.create_volume()).path

    def create_file():
        descriptor, path = tempfile.mkstemp(dir=directory)
        os.fchmod(descriptor, 0o600)
        os.fchown(descriptor, os.geteuid(), os.getegid())
        os.close(descriptor)
        return path

    wait_for_call_count(own_cell, create_file, 1)
    path = create_file()
    change_time_ns = os.stat(path).st_ctime_ns
    time.sleep(1)
    os.chmod(path, 0o600)
    assert os.stat(path).st_ctime_ns > change_time_ns
