"""Write-backs and late replies that overlap another change of the same file."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from support.cell import stop_process, wait_until
from support.mappings import list_failed_writes, map_file, store_bytes
from support.mount import (CHANGE_COUNT, KERNEL_VERSION, LIBC, call_libc, expect_errno,
                           get_kernel_size, read_with_sendfile, requires_shared_mappings,
                           start_blocked_call)

PAGE_BYTES = mmap.PAGESIZE
PUNCH_HOLE = 0x03
ZERO_RANGE = 0x10
SYNC_FILE_RANGE_WRITE = 2
ISOLATION_TIMEOUT_S = 3
CALLBACK_LEASE_DURATION_S = 5


@pytest.fixture
def cell(start_cell):
    return start_cell(location_servers=1)


@pytest.fixture
def volume(cell):
    return cell.create_volume()


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def pause_process(process_id):
    stop_process(process_id)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


@contextlib.contextmanager
def delay_first_reply(cell, exempt_path):
    """A mount holds the first reply of an isolated file server while it confirms the location.

    The mount of `exempt_path` has done so before the block.
    """
    with pause_process(cell.get_pid("location-0")):
        time.sleep(ISOLATION_TIMEOUT_S + 1)
        exempt_path.with_name("other").touch()
        yield


def start_write_back(descriptor):
    """Unlike msync, it takes no inode lock."""
    call_libc("sync_file_range", descriptor, ctypes.c_long(0), ctypes.c_long(0),
              SYNC_FILE_RANGE_WRITE)


def zero_range(descriptor, mode, offset, length):
    call_libc("fallocate", descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length))


def truncate_by_open(path):
    os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))


@requires_shared_mappings
def test_write_back_does_not_undo_a_truncating_open(cell, volume, start_mount):
    cell.write_file(f"{volume}:/file", b"o" * PAGE_BYTES)
    path = start_mount(cell, volume).path / "file"
    server_id = cell.get_pid("file-0")
    with (open_descriptor(path, os.O_RDWR) as mapper, mmap.mmap(mapper, 0) as mapping,
          ThreadPoolExecutor() as executor):
        mapping[:] = b"m" * PAGE_BYTES
        with pause_process(server_id):
            replacement = start_blocked_call(executor, path.write_bytes, b"new")
            start_write_back(mapper)
        replacement.result()
    assert cell.read_file(f"{volume}:/file") == b"new"


def test_append_during_a_truncating_open_is_visible(cell, volume, start_mount):
    path, remote_path = (start_mount(cell, volume).path / "log" for _ in range(2))
    path.touch()
    with (open_descriptor(path, os.O_RDONLY) as reader,
          open_descriptor(path, os.O_WRONLY | os.O_APPEND) as appender,
          ThreadPoolExecutor() as executor):
        for index in range(CHANGE_COUNT // 2):
            truncation = executor.submit(truncate_by_open, path)
            time.sleep(index % 40 * 1e-5)
            os.write(appender, b"line")
            os.fsync(appender)
            truncation.result()
            assert read_with_sendfile(reader, 100, 0) == remote_path.read_bytes()


def test_truncating_open_of_a_name_that_another_mount_has_just_created(cell, volume, start_mount):
    local, remote = (start_mount(cell, volume).path for _ in range(2))
    with ThreadPoolExecutor() as executor:
        for index in range(CHANGE_COUNT // 3):
            source, target = f"source-{index}", f"target-{index}"
            (remote / source).write_bytes(b"old contents")
            with contextlib.ExitStack() as stack:
                if index % 2 == 0:
                    stack.enter_context(open_descriptor(local / source, os.O_RDWR))
                link = executor.submit(os.link, remote / source, remote / target)
                time.sleep(index % 25 * 2e-5)
                descriptor = stack.enter_context(
                    open_descriptor(local / target, os.O_RDWR | os.O_CREAT | os.O_TRUNC))
                assert get_kernel_size(descriptor) == 0
                with contextlib.suppress(FileExistsError):
                    link.result()
                assert (remote / target).read_bytes() == b""


@pytest.mark.parametrize("mode", [PUNCH_HOLE, ZERO_RANGE], ids=["punch_hole", "zero_range"])
@requires_shared_mappings
def test_write_back_does_not_undo_fallocate(cell, volume, start_mount, mode):
    cell.write_file(f"{volume}:/file", b"oooooo")
    path = start_mount(cell, volume).path / "file"
    server_id = cell.get_pid("file-0")
    with (open_descriptor(path, os.O_RDWR) as mapper, mmap.mmap(mapper, 0) as mapping,
          ThreadPoolExecutor() as executor):
        assert mapping[:] == b"oooooo"
        with pause_process(server_id):
            call = start_blocked_call(executor, zero_range, mapper, mode, 2, 2)
            store = executor.submit(store_bytes, mapping, 0, b"m")
            wait([store], timeout=1)
            start_write_back(mapper)
        call.result()
        store.result()
        assert mapping[:] == b"mo\0\0oo"
    assert cell.read_file(f"{volume}:/file") == b"mo\0\0oo"


@pytest.mark.parametrize("overwrite", [
    lambda descriptor: zero_range(descriptor, ZERO_RANGE, 0, 1 << 30),
    lambda descriptor: os.pwrite(descriptor, b"w" * (1 << 19), 0)], ids=["zero_range", "write"])
@requires_shared_mappings
def test_refused_overwrite_loses_no_store(cell, start_mount, overwrite):
    volume = cell.create_volume("--quota", "256K")
    path, remote_path = (start_mount(cell, volume).path / "file" for _ in range(2))
    path.write_bytes(b"old")
    server_id = cell.get_pid("file-0")
    with (open_descriptor(path, os.O_RDWR) as mapper, mmap.mmap(mapper, 0) as mapping,
          open_descriptor(path, os.O_WRONLY) as writer, ThreadPoolExecutor() as executor):
        assert mapping[:] == b"old"
        with pause_process(server_id):
            call = start_blocked_call(executor, overwrite, writer)
            store = executor.submit(store_bytes, mapping, 0, b"new")
            wait([store], timeout=1)
            start_write_back(mapper)
        with expect_errno(errno.EDQUOT):
            call.result()
        store.result()
        mapping.flush()
        assert mapping[:] == remote_path.read_bytes() == b"new"


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
@pytest.mark.parametrize("flags", [0, os.O_TRUNC], ids=["ftruncate", "open"])
def test_untraceable_thread_overwrites_its_bytes_after_a_truncation(cell, volume, start_mount,
                                                                    flags):
    mount = start_mount(cell, volume)
    mount.restart_as_nobody()
    path = mount.path / "file"

    def write_contents(descriptor):
        os.write(descriptor, b"......body")
        os.pwrite(descriptor, b"header", 0)

    with ThreadPoolExecutor() as executor:
        for _ in range(20):
            path.write_bytes(b"old")
            with open_descriptor(path, os.O_WRONLY | flags) as descriptor:
                if flags == 0:
                    os.ftruncate(descriptor, 0)
                executor.submit(write_contents, descriptor).result()
            assert path.read_bytes() == b"headerbody"


@pytest.mark.parametrize("expected, seeks_first", [(b"BBBB", False), (b"B", False), (b"B", True)],
                         ids=["overwrite", "truncation", "seek"])
def test_write_with_a_late_reply_hides_no_later_change(cell, volume, start_mount, expected,
                                                       seeks_first):
    cell.write_file(f"{volume}:/file", b"oooo")
    path, remote_path = (start_mount(cell, volume).path / "file" for _ in range(2))
    assert remote_path.read_bytes() == b"oooo"
    with (open_descriptor(path, os.O_WRONLY) as writer,
          open_descriptor(path, os.O_RDONLY) as reader, delay_first_reply(cell, remote_path)):
        os.pwrite(writer, b"AAAA", 0)
        wait_until(lambda: remote_path.read_bytes() == b"AAAA")
        remote_path.write_bytes(expected)
        if seeks_first:
            assert os.lseek(reader, 0, os.SEEK_END) == len(expected)
        assert read_with_sendfile(reader, 10, 0) == expected
        os.fsync(writer)
        assert os.pread(reader, 10, 0) == expected


@requires_shared_mappings
def test_write_back_does_not_undo_a_truncation_before_a_remote_extension(cell, volume, start_mount):
    check_truncation_before_extension(cell, volume, start_mount, starts_write_back=False)


@requires_shared_mappings
def test_withheld_write_back_does_not_undo_a_truncation(cell, volume, start_mount):
    check_truncation_before_extension(cell, volume, start_mount, starts_write_back=True)


@requires_shared_mappings
def test_withheld_write_back_does_not_undo_a_remote_write(cell, volume, start_mount):
    def write_remotely(remote_path):
        with open_descriptor(remote_path, os.O_WRONLY) as writer:
            os.pwrite(writer, b"R-R", 1)

    check_truncation_before_extension(cell, volume, start_mount, True, write_remotely, b"mR-R")


@requires_shared_mappings
def test_withheld_write_back_is_kept_after_a_remote_lock(cell, volume, start_mount):
    def lock_remotely(remote_path):
        with open_descriptor(remote_path, os.O_RDONLY) as reader:
            fcntl.flock(reader, fcntl.LOCK_SH)

    check_truncation_before_extension(cell, volume, start_mount, True, lock_remotely, b"mo")


def check_truncation_before_extension(cell, volume, start_mount, starts_write_back,
                                      extend_file=lambda path: os.truncate(path, 4),
                                      expected=b"mo\0\0"):
    cell.write_file(f"{volume}:/file", b"oooo")
    local, remote = (start_mount(cell, volume) for _ in range(2))
    remote_path = remote.path / "file"
    assert remote_path.read_bytes() == b"oooo"
    # An older kernel lets the lease return before the write-back, which a change then outdates.
    may_be_refused = starts_write_back and len(expected) > 2 and KERNEL_VERSION < (6, 16)
    mapper = os.open(local.path / "file", os.O_RDWR)
    with (mmap.mmap(mapper, 0) as mapping, ThreadPoolExecutor() as executor,
          contextlib.ExitStack() as stack):
        stack.callback(LIBC.close, mapper)  # It repeats a refusal.
        mapping[:1] = b"m"  # The lease's reply must not be the delayed one.
        with delay_first_reply(cell, remote_path):
            truncation = executor.submit(os.ftruncate, mapper, 2)
            wait_until(lambda: remote_path.stat().st_size == 2)
            if starts_write_back:
                start_write_back(mapper)
            extend_file(remote_path)
            truncation.result()
        try:
            mapping.flush()
        except OSError as error:
            assert may_be_refused and error.errno == errno.EIO
            assert remote_path.read_bytes() == b"o" + expected[1:]
            assert list_failed_writes(local) == [b"mo"]
            return
        assert remote_path.read_bytes() == mapping[:len(expected)] == expected
        mapping[1:len(expected)] = b"+" * (len(expected) - 1)
    assert cell.read_file(f"{volume}:/file") == b"m".ljust(len(expected), b"+")


def find_watchdog(mount):
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            process_id, name, _, parent_id = path.read_bytes().split()[:4]
            if name == b"(cellfs-watchdog)" and int(parent_id) == mount.process.pid:
                return int(process_id)
    raise LookupError(f"process {mount.process.pid} has no watchdog")


@requires_shared_mappings
@pytest.mark.parametrize("dirty_pages, freezes_watchdog", [
    ([], True), ([0], False), (range(0, 1001, 50), False), (range(0, 6000, 8), False)],
    ids=["frozen_watchdog", "clean", "dirty", "many_dirty"])
def test_frozen_daemon_keeps_a_store_after_a_remote_write(cell, volume, start_mount, dirty_pages,
                                                          freezes_watchdog):
    """The remote write waits for the daemon, even after its callbacks have expired."""
    offset = max(1000, *dirty_pages, 0) * PAGE_BYTES
    expected = bytearray(b"o" * (offset + PAGE_BYTES))
    cell.write_file(f"{volume}:/file", bytes(expected))
    local, remote = (start_mount(cell, volume) for _ in range(2))
    with (map_file(local.path / "file") as (_, mapping),
          open_descriptor(remote.path / "file", os.O_WRONLY) as writer,
          ThreadPoolExecutor() as executor):
        assert mapping[:] == expected
        for page_index in dirty_pages:
            mapping[page_index * PAGE_BYTES] = expected[page_index * PAGE_BYTES] = ord("d")
        with local.freeze(), contextlib.ExitStack() as stack:
            if freezes_watchdog:
                stack.enter_context(pause_process(find_watchdog(local)))
            os.pwrite(writer, b"OLDER write of 20 B.", offset)
            sync = executor.submit(os.fsync, writer)
            assert not wait([sync], timeout=CALLBACK_LEASE_DURATION_S + 1).done
        sync.result()
        mapping[offset:offset + 11] = b"newer store"
    expected[offset:offset + 20] = b"newer store of 20 B."
    assert cell.read_file(f"{volume}:/file") == expected
