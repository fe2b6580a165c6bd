"""RWF_APPEND, which FUSE reports as a plain write, and the size that queued appends give a file."""

import contextlib
import ctypes
import errno
import mmap
import os
import platform
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.mount import LIBC, call_libc, read_with_sendfile

RECORD_COUNT = 100
IO_SETUP, IO_DESTROY, IO_SUBMIT, IO_GETEVENTS = (
    (206, 207, 209, 208) if platform.machine() == "x86_64" else (0, 1, 2, 4))
IOCB_CMD_PWRITE = 1
RWF_NOAPPEND = 0x20


@contextlib.contextmanager
def open_on_each_mount(roots, flags):
    with contextlib.ExitStack() as stack:
        descriptors = [os.open(root / "file", flags | os.O_CREAT) for root in roots]
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        yield descriptors


def append_with_flag(descriptor, data):
    assert os.pwritev(descriptor, [data], -1, os.RWF_APPEND) == len(data)


def write_with_aio(descriptor, data, offset, flags):
    context, event = ctypes.c_ulong(), (ctypes.c_int64 * 4)()
    buffer = ctypes.create_string_buffer(data)
    control_block = ctypes.c_char_p(struct.pack(
        "QIIHhIQQq16x", 0, 0, flags, IOCB_CMD_PWRITE, 0, descriptor, ctypes.addressof(buffer),
        len(data), offset))
    count = ctypes.c_long(1)
    call_libc("syscall", IO_SETUP, count, ctypes.byref(context))
    for _ in range(2):  # The first attempt at a former end of the file can be interrupted.
        assert LIBC.syscall(IO_SUBMIT, context, count, ctypes.byref(control_block)) == 1
        assert LIBC.syscall(IO_GETEVENTS, context, count, count, event, None) == 1
        if event[2] != -errno.EINTR:
            break
    call_libc("syscall", IO_DESTROY, context)
    assert event[2] == len(data)


@pytest.mark.parametrize("flags, record_bytes", [
    (os.O_WRONLY | os.O_DIRECT, 512), (os.O_RDWR | os.O_DIRECT, 512),
    (os.O_WRONLY | os.O_TRUNC, 8), (os.O_RDWR, mmap.PAGESIZE + 1000)],
    ids=["direct", "direct_read_write", "truncated", "page_crossing"])
def test_racing_appends_stay_whole(mount_pair, flags, record_bytes):
    records = [b"%04d" % index * (record_bytes // 4) for index in range(2 * RECORD_COUNT)]

    def append_records(descriptor, first_index):
        for record in records[first_index::2]:
            append_with_flag(descriptor, record)
            os.fsync(descriptor)

    with open_on_each_mount(mount_pair, flags) as descriptors, ThreadPoolExecutor() as executor:
        writers = [executor.submit(append_records, descriptor, index)
                   for index, descriptor in enumerate(descriptors)]
        while not writers[0].done():
            os.fstat(descriptors[0])  # Sends what is queued.
        for writer in writers:
            writer.result()
    contents = (mount_pair[0] / "file").read_bytes()
    assert sorted(contents[start:start + record_bytes]
                  for start in range(0, len(contents), record_bytes)) == records


def test_large_direct_append_keeps_the_order_of_its_parts(mount_pair):
    data = os.urandom(8 << 20)
    with open_on_each_mount(mount_pair[:1], os.O_RDWR | os.O_DIRECT) as [descriptor]:
        append_with_flag(descriptor, data)
    assert (mount_pair[1] / "file").read_bytes() == data


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["RWF_APPEND", "O_APPEND"])
def test_large_direct_aio_append_keeps_the_order_of_its_parts(mount_pair, flags):
    data = os.urandom(8 << 20)
    with open_on_each_mount(mount_pair[:1], os.O_RDWR | os.O_DIRECT | flags) as [descriptor]:
        write_with_aio(descriptor, data, 0, os.RWF_APPEND)
        write_with_aio(descriptor, data[::-1], 0, os.RWF_APPEND)
    assert (mount_pair[1] / "file").read_bytes() == data + data[::-1]


def test_direct_aio_overwrites_its_own_data(mount_pair):
    data = os.urandom(3 << 20)
    with open_on_each_mount(mount_pair[:1], os.O_RDWR | os.O_DIRECT) as [descriptor]:
        for contents in (bytes(len(data)), data):
            write_with_aio(descriptor, contents, 0, 0)
    assert (mount_pair[1] / "file").read_bytes() == data


def test_no_append_flag_overrides_the_descriptor(mount_pair):
    with open_on_each_mount(mount_pair[:1], os.O_WRONLY | os.O_APPEND) as [descriptor]:
        os.write(descriptor, b"a-c")
        try:
            os.pwritev(descriptor, [b"b"], 1, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EOPNOTSUPP
            pytest.skip("requires Linux 6.9")
    assert (mount_pair[1] / "file").read_bytes() == b"abc"


def test_first_append_after_a_plain_write_overwrites_nothing(mount_pair):
    with open(mount_pair[0] / "file", "xb", 0) as first:
        first.write(b"-")
        os.fsync(first)
        with open(mount_pair[1] / "file", "ab", 0) as second:
            append_with_flag(first.fileno(), b"a")
            second.write(b"b")
    assert (mount_pair[1] / "file").read_bytes() in (b"-ab", b"-ba")


@pytest.mark.parametrize("flags", [0, os.O_TRUNC], ids=["plain", "truncated"])
def test_aio_append_is_atomic_or_refused_and_saved(cell, start_mount, flags):
    volume = cell.create_volume()
    mount, other = start_mount(cell, volume), start_mount(cell, volume)
    with open(other.path / "file", "ab", 0) as second:
        try:
            with open_on_each_mount([mount.path], os.O_WRONLY | flags) as [descriptor]:
                write_with_aio(descriptor, b"a", 0, os.RWF_APPEND)
                second.write(b"b")
                os.fsync(second)
            saved_data = b""
        except OSError as error:
            assert error.errno == errno.EIO
            [saved_data] = [path.read_bytes()
                            for path in mount.cache_directory.glob("failed-writes/*/0*")]
    assert (other.path / "file").read_bytes() + saved_data in (b"ab", b"ba")


def test_aio_write_fills_a_hole_and_overwrites_acknowledged_data(mount_pair):
    with open_on_each_mount(mount_pair, os.O_WRONLY) as (first, second):
        write_with_aio(first, b"a", 0, 0)
        os.pwrite(second, b"-c", 1)
        os.fsync(second)
        write_with_aio(first, b"b", 1, 0)
    assert (mount_pair[1] / "file").read_bytes() == b"abc"


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["RWF_APPEND", "O_APPEND"])
def test_sendfile_sees_a_queued_append_after_a_remote_extension(mount_pair, flags):
    with open_on_each_mount(mount_pair, os.O_RDWR | flags) as (first, second):
        for index in range(20):
            append_with_flag(first, b"a")
            append_with_flag(second, b"bb")
            os.fsync(second)
            assert read_with_sendfile(first, 10, 3 * index) in (b"abb", b"bba")
