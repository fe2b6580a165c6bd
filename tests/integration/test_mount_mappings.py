"""The write-back of a mapped page must keep the other bytes that were written to that page."""

import contextlib
import ctypes
import fcntl
import mmap
import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.mount import CHANGE_COUNT, call_libc, requires_shared_mappings

pytestmark = requires_shared_mappings

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2


@pytest.fixture
def open_file(mount_pair):
    """open_file(mount_index, flags) returns a descriptor of a file that contains b"--"."""
    (mount_pair[0] / "file").write_bytes(b"--")
    with contextlib.ExitStack() as stack:
        def open_descriptor(mount_index, flags):
            descriptor = os.open(mount_pair[mount_index] / "file", flags)
            stack.callback(os.close, descriptor)
            return descriptor

        yield open_descriptor


def check_locked_neighbors(mapping, open_file, offset=0):
    """Mount 0 has locked the byte at `offset`. Mount 1 locks and writes the next byte."""
    writer = open_file(1, os.O_WRONLY)
    fcntl.lockf(writer, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset + 1)
    mapping[offset:offset + 1] = b"m"
    os.pwrite(writer, b"w", offset + 1)
    os.fsync(writer)
    mapping.flush()
    assert os.pread(open_file(1, os.O_RDONLY), 2, offset) == b"mw"


def punch_hole(descriptor, offset, length):
    call_libc("fallocate", descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              ctypes.c_int64(offset), ctypes.c_int64(length))


def test_store_after_a_punched_hole_keeps_a_remote_write(open_file):
    mapper = open_file(0, os.O_RDWR)
    fcntl.lockf(mapper, fcntl.LOCK_EX, 1, 0)
    with mmap.mmap(mapper, 0) as mapping:
        assert mapping[:] == b"--"
        punch_hole(mapper, 0, 2)
        check_locked_neighbors(mapping, open_file)


def test_store_of_the_old_value_into_a_punched_hole_is_written(open_file):
    mapper = open_file(0, os.O_RDWR)
    fcntl.lockf(mapper, fcntl.LOCK_EX, 1, 0)
    with mmap.mmap(mapper, 0) as mapping:
        assert mapping[:] == b"--"
        punch_hole(mapper, 0, 1)
        mapping[:1] = b"-"
        mapping.flush()
    assert os.pread(open_file(1, os.O_RDONLY), 2, 0) == b"--"


@pytest.mark.parametrize("is_downgraded", [False, True])
def test_store_after_a_partial_unlock_keeps_a_remote_write(open_file, is_downgraded):
    mapper = open_file(0, os.O_RDWR)
    fcntl.lockf(mapper, fcntl.LOCK_EX)
    with mmap.mmap(mapper, 0) as mapping:
        assert mapping[:] == b"--"
        if is_downgraded:
            fcntl.lockf(mapper, fcntl.LOCK_SH, 0, 1)
        fcntl.lockf(mapper, fcntl.LOCK_UN, 0, 1)
        check_locked_neighbors(mapping, open_file)


def test_store_under_a_lock_from_before_the_open_keeps_a_remote_write(open_file):
    assert os.pread(open_file(0, os.O_RDONLY), 2, 0) == b"--"
    fcntl.lockf(open_file(0, os.O_WRONLY), fcntl.LOCK_EX, 1, 0)
    with mmap.mmap(open_file(0, os.O_RDWR), 0) as mapping:
        check_locked_neighbors(mapping, open_file)


@pytest.mark.parametrize("change, expected", [
    (lambda descriptor: os.pwrite(descriptor, b"w", 1), b"mw"),
    (lambda descriptor: os.pwrite(descriptor, b"w", 2), b"m-w"),
    (lambda descriptor: punch_hole(descriptor, 1, 1), b"m\0"),
    (lambda descriptor: os.ftruncate(descriptor, 1), b"m")],
    ids=["overwrite", "extension", "hole", "truncation"])
def test_store_without_a_lock_keeps_a_remote_change(open_file, change, expected):
    writer = open_file(1, os.O_WRONLY)
    with mmap.mmap(open_file(0, os.O_RDWR), 0) as mapping:
        mapping[:1] = b"m"
        change(writer)
        os.fsync(writer)
        mapping.flush()
        assert [os.pread(open_file(index, os.O_RDONLY), 9, 0) for index in (0, 1)] == [expected] * 2
        mapping[:] = b"no"
        mapping.flush()
        expected = (b"no" + expected[2:])[:len(expected)]
        assert os.pread(open_file(1, os.O_RDONLY), 9, 0) == expected


def test_racing_stores_and_remote_writes_to_one_page_are_all_kept(open_file):
    """Mount 0 also overwrites each of mount 1's bytes, once that is acknowledged."""
    mapper, writer = open_file(0, os.O_RDWR), open_file(1, os.O_WRONLY)
    os.ftruncate(mapper, 0)
    os.ftruncate(mapper, 3 * CHANGE_COUNT)
    with mmap.mmap(mapper, 0) as mapping, ThreadPoolExecutor() as executor:
        def write_bytes(offset):
            os.pwrite(writer, b"ww", offset)
            os.fsync(writer)

        for offset in range(0, len(mapping), 3):
            write = executor.submit(write_bytes, offset)
            while True:
                mapping[offset + 2:offset + 3] = b"m"
                if offset % 2 == 0:
                    os.fsync(mapper)
                if wait([write], timeout=0.001).done:
                    break
            write.result()
            mapping[offset + 1:offset + 2] = b"o"
    os.fsync(mapper)
    assert os.pread(open_file(1, os.O_RDONLY), 1 << 20, 0) == b"wom" * CHANGE_COUNT


def test_store_to_a_mapping_keeps_a_direct_write_of_its_mount(open_file):
    mapper, writer = open_file(0, os.O_RDWR), open_file(0, os.O_RDWR | os.O_DIRECT)
    os.ftruncate(mapper, mmap.PAGESIZE)
    is_running = True

    def store_counters(mapping):
        # memset releases the interpreter's lock, so its page faults overlap the writes.
        first_byte = ctypes.c_char.from_buffer(mapping)
        while is_running:
            ctypes.memset(ctypes.addressof(first_byte), 1, 1)

    with mmap.mmap(mapper, 0) as mapping, ThreadPoolExecutor() as executor:
        stores = executor.submit(store_counters, mapping)
        try:
            for index in range(CHANGE_COUNT):
                os.pwrite(writer, b"%04d" % index, 512)
                os.fsync(writer)
                assert os.pread(writer, 4, 512) == b"%04d" % index
        finally:
            is_running = False
        stores.result()
