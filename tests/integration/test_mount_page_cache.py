"""Uses of the page cache in which kernel versions differ: `scripts/test_kernel.sh --short`."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lmdb
import pytest

from support.cell import wait_until
from support.mount import (HAS_SHARED_MAPPINGS, KERNEL_VERSION, Mount, call_libc,
                           count_cached_pages, expect_errno, read_with_sendfile,
                           requires_shared_mappings, start_blocked_call, try_lock)

RECORD_BYTES = 4
BACKLOG_REQUEST_COUNT = 500
SYNC_FILE_RANGE_WRITE = 2
WRITE_FLAGS = {"write_only": os.O_WRONLY, "read_write": os.O_RDWR,
               "synchronous": os.O_WRONLY | os.O_DSYNC}

pytestmark = [
    pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="requires /dev/fuse"),
    pytest.mark.xdist_group("page_cache")]


@pytest.fixture(scope="module")
def mounts(start_module_cell, tmp_path_factory):
    """Shared by all tests, because programs start slowly under emulation."""
    cell = start_module_cell(location_servers=1)
    mounts = [Mount(cell, tmp_path_factory.mktemp("client"), (), None) for _ in range(2)]
    with contextlib.ExitStack() as stack:
        for mount in mounts:
            mount.start()
            stack.callback(mount.stop)
        yield mounts


@pytest.fixture
def paths(mounts):
    """The paths of one unused name in each mount."""
    name = uuid.uuid4().hex
    return [mount.path / name for mount in mounts]


@pytest.fixture
def open_descriptor():
    with contextlib.ExitStack() as stack:
        def open_path(path, flags):
            descriptor = os.open(path, flags)
            stack.callback(os.close, descriptor)
            return descriptor

        yield open_path


@pytest.mark.parametrize("writer_index", [0, 1], ids=["same_mount", "other_mount"])
@pytest.mark.parametrize("mode", WRITE_FLAGS)
@pytest.mark.parametrize("method", ["pread", "private_mapping", "sendfile",
                                    pytest.param("shared_mapping", marks=requires_shared_mappings)])
def test_open_reader_sees_a_synced_write(paths, open_descriptor, method, mode, writer_index):
    paths[0].write_bytes(bytes(2 * mmap.PAGESIZE))
    reader = open_descriptor(paths[0], os.O_RDONLY)
    writer = open_descriptor(paths[writer_index], WRITE_FLAGS[mode])
    flags = mmap.MAP_SHARED if method == "shared_mapping" else mmap.MAP_PRIVATE
    with mmap.mmap(reader, 0, flags, mmap.PROT_READ) as mapping:
        read_record = {"pread": lambda: os.pread(reader, RECORD_BYTES, 0),
                       "sendfile": lambda: read_with_sendfile(reader, RECORD_BYTES, 0),
                       }.get(method, lambda: mapping[:RECORD_BYTES])
        assert read_record() == bytes(RECORD_BYTES)
        for record in (b"1111", b"2222", b"3333"):
            os.pwrite(writer, record, 0)
            os.fsync(writer)
            assert read_record() == record


def read_with_splice(descriptor, length, offset):
    read_end, write_end = os.pipe()
    with open(read_end, "rb") as reader, open(write_end, "wb"):
        return reader.read(os.splice(descriptor, write_end, length, offset_src=offset))


@pytest.mark.parametrize("writer_index", [0, 1], ids=["same_mount", "other_mount"])
@pytest.mark.parametrize("method", ["sendfile", "splice", "copy_file_range"])
def test_copy_in_the_kernel_sees_each_acknowledged_change(paths, open_descriptor, method,
                                                          writer_index):
    def read_with_copy(descriptor, length, offset):
        return os.pread(target, os.copy_file_range(descriptor, target, length, offset, 0), 0)

    def check_contents(expected):
        os.fsync(writer)
        assert read_range(reader, 1 << 20, 0) == expected

    read_range = {"sendfile": read_with_sendfile, "splice": read_with_splice,
                  "copy_file_range": read_with_copy}[method]
    paths[0].write_bytes(b"old")
    reader = open_descriptor(paths[0], os.O_RDONLY)
    target = open_descriptor(paths[0].with_suffix(".copy"), os.O_RDWR | os.O_CREAT)
    writer = open_descriptor(paths[writer_index], os.O_WRONLY)
    check_contents(b"old")
    os.write(writer, b"new")
    check_contents(b"new")
    os.write(writer, b"+" * 10_000)
    check_contents(b"new" + b"+" * 10_000)
    os.ftruncate(writer, 2)
    check_contents(b"ne")
    os.pwrite(writer, b"xt", 2)
    check_contents(b"next")


def test_copy_of_several_calls_has_queued_writes_and_is_stored(paths, open_descriptor):
    data, copy_paths = os.urandom(2_500_000), [path.with_suffix(".copy") for path in paths]
    source = open_descriptor(paths[0], os.O_RDWR | os.O_CREAT)
    os.write(source, data)
    with copy_paths[0].open("wb") as target:
        assert os.copy_file_range(source, target.fileno(), 1 << 30, 5, 1) == len(data) - 5
    assert copy_paths[1].read_bytes() == b"\0" + data[5:]


def test_shared_mapping_works_or_the_mount_names_a_newer_kernel(mounts, paths, open_descriptor):
    paths[0].write_bytes(b"data")
    descriptor = open_descriptor(paths[0], os.O_RDWR)
    assert ("linux-image-6.12-" in mounts[0].log_path.read_text()) != HAS_SHARED_MAPPINGS
    with contextlib.nullcontext() if HAS_SHARED_MAPPINGS else expect_errno(errno.ENODEV):
        mmap.mmap(descriptor, 0).close()


@pytest.mark.skipif(KERNEL_VERSION < (6, 5), reason="requires cachestat")
@pytest.mark.parametrize("suffix, mode, is_elf", [
    ("", 0o755, True), (".so.1", 0o644, True), (".sh", 0o755, False), (".txt", 0o444, False)])
def test_only_programs_and_libraries_are_read_from_the_page_cache(paths, open_descriptor, suffix,
                                                                  mode, is_elf):
    data = Path("/bin/true").read_bytes() if is_elf else b"#!/bin/sh\n" * 100
    path, remote_path = (path.with_suffix(suffix) for path in paths)
    remote_path.write_bytes(data)
    remote_path.chmod(mode)
    descriptor = open_descriptor(path, os.O_RDONLY)
    assert os.pread(descriptor, 100, 0) == data[:100]
    assert (count_cached_pages(descriptor) > 0) == is_elf


def test_program_that_another_mount_has_rewritten_runs(paths):
    for program, status in (("/bin/true", 0), ("/bin/false", 1), ("/bin/true", 0)):
        shutil.copy(program, paths[1])
        assert subprocess.call([paths[0]]) == status


@requires_shared_mappings
@pytest.mark.parametrize("mode", WRITE_FLAGS)
def test_dirty_page_keeps_a_later_write_of_its_mount(paths, open_descriptor, mode):
    paths[0].write_bytes(b"--")
    with mmap.mmap(open_descriptor(paths[0], os.O_RDWR), 0) as mapping:
        mapping[:1] = b"m"
        writer = open_descriptor(paths[0], WRITE_FLAGS[mode])
        os.pwrite(writer, b"w", 1)
        os.fsync(writer)
        mapping.flush()
    assert [path.read_bytes() for path in paths] == [b"mw"] * 2


@pytest.mark.parametrize("mode", WRITE_FLAGS)
def test_end_of_file_is_current_under_a_lock(paths, open_descriptor, mode):
    descriptors = [open_descriptor(path, WRITE_FLAGS[mode] | os.O_CREAT) for path in paths]
    for index, descriptor in enumerate(descriptors * 5):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert os.lseek(descriptor, 0, os.SEEK_END) == index
        os.write(descriptor, b"%d" % index)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    assert paths[0].read_bytes() == b"0123456789"


@requires_shared_mappings
def test_lmdb_keeps_every_commit(paths):
    """LMDB commits through a write-only descriptor, and reads through a mapping."""
    expected = {b"%02d" % index: os.urandom(100) for index in range(50)}
    with lmdb.open(str(paths[0])) as database:
        for key, value in expected.items():
            with database.begin(write=True) as transaction:
                transaction.put(key, value)
    with (lmdb.open(str(paths[1]), readonly=True, lock=False) as database,
          database.begin() as transaction):
        assert dict(transaction.cursor()) == expected


@requires_shared_mappings
@pytest.mark.parametrize("has_directory", [True, False])
def test_lmdb_has_readers_on_two_mounts_or_a_writer_on_one(paths, has_directory):
    def open_database(index, **options):
        return lmdb.open(str(paths[index]), subdir=has_directory, **options)

    def try_write(value):
        with (contextlib.suppress(lmdb.Error), open_database(0) as database,
              database.begin(write=True) as transaction):
            return transaction.put(b"key", value)

    def try_open_reader():
        with contextlib.suppress(lmdb.Error):
            return open_database(1, readonly=True)

    assert try_write(b"old")
    with open_database(0), pytest.raises(lmdb.Error, match="No such device"):
        open_database(1, readonly=True)
    with open_database(0, readonly=True):
        database = wait_until(try_open_reader)  # The writer's lock ends just after its close.
    with database, database.begin() as transaction:
        assert not try_write(b"refused")
        assert transaction.get(b"key") == b"old"
    wait_until(lambda: try_write(b"new"))


@requires_shared_mappings
@pytest.mark.parametrize("has_directory", [True, False])
def test_lmdb_writer_on_a_second_mount_gets_an_error(paths, has_directory):
    with lmdb.open(str(paths[0]), subdir=has_directory) as database:
        with database.begin(write=True) as transaction:
            with pytest.raises(lmdb.Error, match="No such device"):
                lmdb.open(str(paths[1]), subdir=has_directory)
            transaction.put(b"key", b"value")


def test_lock_file_of_another_program_opens_on_two_mounts(paths):
    with open(f"{paths[0]}-lock", "w+b") as first, open(f"{paths[1]}-lock", "r+b") as second:
        assert [try_lock(first), try_lock(second)] == [True, False]


@requires_shared_mappings
def test_unlock_writes_a_dirty_page_before_the_next_holder_changes_it(paths, open_descriptor):
    paths[0].write_bytes(b"--")
    mapper, writer = open_descriptor(paths[0], os.O_RDWR), open_descriptor(paths[1], os.O_WRONLY)
    with mmap.mmap(mapper, 0) as mapping:
        fcntl.flock(mapper, fcntl.LOCK_EX)
        mapping[:1] = b"m"
        fcntl.flock(mapper, fcntl.LOCK_UN)
        fcntl.flock(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"w", 1)
        fcntl.flock(writer, fcntl.LOCK_UN)
        mapping.flush()
    assert [path.read_bytes() for path in paths] == [b"mw"] * 2


def start_write_back(descriptor):
    """Does what the kernel's flusher thread may do at any time."""
    call_libc("sync_file_range", descriptor, ctypes.c_int64(0), ctypes.c_int64(0),
              SYNC_FILE_RANGE_WRITE)


@requires_shared_mappings
def test_unlock_waits_for_a_write_back_in_the_request_queue(mounts, paths, open_descriptor):
    paths[0].write_bytes(b"--")
    mapper, writer = open_descriptor(paths[0], os.O_RDWR), open_descriptor(paths[1], os.O_WRONLY)
    backlog = open_descriptor(paths[0].with_suffix(".backlog"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(backlog, BACKLOG_REQUEST_COUNT * mmap.PAGESIZE)
    with mmap.mmap(mapper, 0) as mapping, ThreadPoolExecutor() as executor:
        fcntl.flock(mapper, fcntl.LOCK_EX)
        mapping[:1] = b"m"
        with mounts[0].freeze():
            unlock = start_blocked_call(executor, fcntl.flock, mapper, fcntl.LOCK_UN)
            for index in range(BACKLOG_REQUEST_COUNT):
                os.posix_fadvise(backlog, index * mmap.PAGESIZE, 1, os.POSIX_FADV_WILLNEED)
            start_write_back(mapper)
        unlock.result()
        fcntl.flock(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"w", 1)
        fcntl.flock(writer, fcntl.LOCK_UN)
        mapping.flush()
    assert [path.read_bytes() for path in paths] == [b"mw"] * 2


@requires_shared_mappings
def test_seek_finds_data_in_a_dirty_page(paths, open_descriptor):
    mapper = open_descriptor(paths[0], os.O_RDWR | os.O_CREAT)
    os.ftruncate(mapper, 256 * mmap.PAGESIZE)
    with mmap.mmap(mapper, 0) as mapping:
        reader = open_descriptor(paths[0], os.O_RDONLY)
        mapping[:1] = b"m"
        assert os.lseek(reader, 0, os.SEEK_DATA) == 0


@requires_shared_mappings
def test_dirty_page_keeps_bytes_under_another_mounts_lock(paths, open_descriptor):
    paths[0].write_bytes(b"--")
    mapper, writer = open_descriptor(paths[0], os.O_RDWR), open_descriptor(paths[1], os.O_WRONLY)
    with mmap.mmap(mapper, 0) as mapping:
        assert mapping[:] == b"--"
        fcntl.lockf(mapper, fcntl.LOCK_EX, 1, 0)
        fcntl.lockf(writer, fcntl.LOCK_EX, 1, 1)
        for expected in (b"ab", b"-c", b"a-"):
            mapping[:1] = expected[:1]
            os.pwrite(writer, expected[1:], 1)
            os.fsync(writer)
            mapping.flush()
            assert mapping[:] == expected
    assert paths[1].read_bytes() == expected


@pytest.mark.parametrize("mode", ["write_only", "read_write"])
def test_append_flag_of_pwritev_overwrites_nothing(paths, open_descriptor, mode):
    descriptors = [open_descriptor(path, WRITE_FLAGS[mode] | os.O_CREAT) for path in paths]
    for index, descriptor in enumerate(descriptors * 5):
        os.pwritev(descriptor, [b"%d" % index], -1, os.RWF_APPEND)
    for descriptor in descriptors:
        os.fsync(descriptor)
    assert [bytes(sorted(path.read_bytes())) for path in paths] == [b"0123456789"] * 2
