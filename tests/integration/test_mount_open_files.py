"""What programs see of open files while the mount's path, their size or their pages change."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from support.cell import wait_until
from support.mount import (CHANGE_COUNT, LIBC, Mount, call_libc, get_kernel_size,
                           read_with_sendfile, requires_shared_mappings, start_blocked_call)

FILE_BYTES = 4 << 20
MNT_DETACH = 2


@pytest.fixture
def volume(cell):
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"old")
    return name


def wait_for_held_root(mount):
    def has_root():
        with contextlib.suppress(FileNotFoundError):
            return mount.path in map(Path.readlink, Path(f"/proc/{mount.process.pid}/fd").iterdir())

    wait_until(has_root, timeout_s=30)


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
@pytest.mark.parametrize("change", ["rename", "detach"])
def test_size_stays_current_after_the_mount_loses_its_path(cell, volume, start_mount, change):
    mount, writer = start_mount(cell, volume), start_mount(cell, volume)
    directory = mount.path.parent
    with open(mount.path / "file", "r+b") as file:
        assert read_with_sendfile(file.fileno(), 10, 0) == b"old"
        if change == "rename":
            directory.rename(directory.with_suffix(".renamed"))
        else:
            wait_for_held_root(mount)
            call_libc("umount2", bytes(mount.path), MNT_DETACH)
        try:
            with open(writer.path / "file", "ab") as appender:
                appender.write(b"new")
            assert get_kernel_size(file.fileno()) == 6
            assert read_with_sendfile(file.fileno(), 10, 0) == b"oldnew"
        finally:
            if change == "rename":
                directory.with_suffix(".renamed").rename(directory)


@requires_shared_mappings
@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_unmount_keeps_the_stores_of_an_ended_mapping(cell, volume, start_mount):
    """On Linux 6.12, neither munmap nor umount waits for the write-backs."""
    mount = start_mount(cell, volume)
    descriptor = os.open(mount.path / "file", os.O_RDWR)
    os.ftruncate(descriptor, FILE_BYTES)
    map_file = ctypes.CDLL(None).mmap
    map_file.restype = ctypes.c_void_p
    # The mmap module would keep a descriptor, and closing that waits.
    address = ctypes.c_void_p(map_file(None, FILE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE,
                                       mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
    os.close(descriptor)
    ctypes.memset(address, ord("x"), FILE_BYTES)
    call_libc("munmap", address, FILE_BYTES)
    wait_until(lambda: LIBC.umount2(bytes(mount.path), 0) == 0)
    assert mount.process.wait(timeout=60) == 0
    assert cell.read_file(f"{volume}:/file").count(b"x") == FILE_BYTES


@requires_shared_mappings
def test_unlock_does_not_wait_for_the_outer_mount(cell, volume, start_mount, tmp_path):
    outer = start_mount(cell, cell.create_volume())
    inner = Mount(cell, tmp_path, ("--volume", volume), None)
    inner.path = outer.path / "inner"
    inner.path.mkdir()
    inner.start()
    try:
        with (open(inner.path / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
              ThreadPoolExecutor() as executor):
            wait_for_held_root(inner)
            fcntl.flock(file, fcntl.LOCK_EX)
            mapping[:] = b"new"
            with outer.freeze():
                time.sleep(5)  # The kernel's entry for the inner directory expires.
                executor.submit(fcntl.flock, file, fcntl.LOCK_UN).result(timeout=30)
    finally:
        inner.stop()


@requires_shared_mappings
def test_file_with_only_dirty_pages_has_a_block(cell, volume, start_mount):
    """`tar --sparse` reads nothing of a file without blocks."""
    with open(start_mount(cell, volume).path / "sparse", "w+b") as file:
        file.truncate(FILE_BYTES)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:1] = b"m"
            assert os.fstat(file.fileno()).st_blocks > 0


def test_stat_during_a_truncation_shows_an_acknowledged_append(cell, volume, start_mount):
    writer, truncator, frozen = (start_mount(cell, volume) for _ in range(3))
    assert os.stat(truncator.path / "file").st_size == 3
    with open(writer.path / "file", "ab") as file:
        file.write(b"+")
    os.stat(frozen.path / "file")
    # The truncation waits for the frozen mount's lease.
    with ThreadPoolExecutor() as executor, frozen.freeze():
        truncation = start_blocked_call(executor, os.truncate, truncator.path / "file", 5)
        assert os.stat(truncator.path / "file").st_size in (4, 5)
    truncation.result()


@pytest.mark.parametrize("remote_size", [1, 4])
def test_stat_directly_before_a_truncation_shows_a_remote_resize(cell, volume, start_mount,
                                                                 remote_size):
    """The daemon reads GETATTR before SETATTR, but the kernel has already begun the truncation.

    Linux 7.3 then hides a larger size. The mount relies on the kernel to report a smaller one.
    """
    writer, truncator, frozen = (start_mount(cell, volume) for _ in range(3))
    descriptor = os.open(truncator.path / "file", os.O_PATH)
    path = Path(f"/proc/self/fd/{descriptor}")  # Its resolution sends no LOOKUP.
    try:
        # After a cached write, the kernel sends no GETXATTR before the truncation's SETATTR.
        with open(path, "r+b", buffering=0) as file:
            file.write(b"new")
        time.sleep(0.2)  # The daemon finishes the RELEASE. Only the failure depends on it.
        os.truncate(writer.path / "file", remote_size)
        os.access(path, os.R_OK)  # Caches the status in the daemon, but not in the kernel.
        os.stat(frozen.path / "file")
        with ThreadPoolExecutor() as executor, frozen.freeze():
            with truncator.freeze():
                status = start_blocked_call(executor, os.fstat, descriptor)
                truncation = start_blocked_call(executor, os.truncate, path, 5)
            wait([status], timeout=0.5)  # Only the failure depends on it.
        truncation.result()
        assert status.result().st_size in (remote_size, 5)
    finally:
        os.close(descriptor)


def test_page_that_is_read_again_during_a_write_gets_that_write(start_cell, start_mount):
    """The write waits for the quota, and meanwhile the unlock purges its page."""
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    with open(start_mount(cell, volume).path / "file", "r+b") as file:
        descriptor = file.fileno()
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, b"old", 0)
        os.fsync(descriptor)
        time.sleep(1.2)  # The known quota expires.
        assert os.pread(descriptor, 3, 0) == b"old"
        with ThreadPoolExecutor(3) as executor:
            cell.pause_node("file-0")
            try:
                calls = [start_blocked_call(executor, os.pwrite, descriptor, b"new", 0),
                         start_blocked_call(executor, fcntl.flock, descriptor, fcntl.LOCK_UN)]
                time.sleep(0.3)  # Only the failure depends on it.
                calls.append(executor.submit(read_with_sendfile, descriptor, 3, 0))
                wait(calls[-1:], timeout=0.3)
            finally:
                cell.resume_node("file-0")
        for call in calls:
            call.result()
        os.fsync(descriptor)
        assert read_with_sendfile(descriptor, 3, 0) == b"new"


def test_read_does_not_mix_two_remote_writes(mount_pair):
    record_bytes = 256 << 10
    (mount_pair[0] / "file").write_bytes(bytes(record_bytes))

    def write_records():
        with open(mount_pair[0] / "file", "r+b", buffering=0) as file:
            for index in range(CHANGE_COUNT):
                os.pwrite(file.fileno(), bytes([index % 256]) * record_bytes, 0)
                os.fsync(file)

    with open(mount_pair[1] / "file", "rb") as reader, ThreadPoolExecutor() as executor:
        writer = executor.submit(write_records)
        while not writer.done():
            record = os.pread(reader.fileno(), record_bytes, 0)
            assert record.count(record[:1]) == record_bytes
