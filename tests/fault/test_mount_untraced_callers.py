"""Callers whose system calls the daemon may not read: it runs as nobody, and they run as root."""

import errno
import fcntl
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.mount import CHANGE_COUNT, LIBC, follow_file, start_blocked_call, try_lock

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")

# The kernel puts at most 256 pages into one request, and a buffer can cross a page boundary.
BUFFER_COUNT = 128
LINE_BYTES = 100


@pytest.fixture
def paths(start_cell, start_mount):
    """The paths of one empty file on two mounts of nobody."""
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"")
    mounts = [start_mount(cell, volume) for _ in range(2)]
    for mount in mounts:
        mount.restart_as_nobody()
    return [mount.path / "file" for mount in mounts]


def check_racing_appends(paths, flags):
    def append_records(path, own_lines):
        with open(os.open(path, os.O_WRONLY | os.O_APPEND | flags), "ab") as file:
            for line in own_lines:
                assert os.writev(file.fileno(), [line] * BUFFER_COUNT) == record_bytes

    record_bytes = LINE_BYTES * BUFFER_COUNT
    lines = [b"%0*d" % (LINE_BYTES, index) for index in range(CHANGE_COUNT)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(append_records, 2 * paths, [lines[index::4] for index in range(4)]))
    contents = paths[0].read_bytes()
    records = [contents[start:start + record_bytes]
               for start in range(0, len(contents), record_bytes)]
    assert sum(record != record[:LINE_BYTES] * BUFFER_COUNT for record in records) == 0
    assert sorted(record[:LINE_BYTES] for record in records) == lines


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["buffered", "direct"])
def test_racing_vectored_appends_stay_whole(paths, flags):
    check_racing_appends(paths, flags)


def test_vectored_appends_beside_a_reader_stay_whole(paths):
    with follow_file(paths[0]):
        check_racing_appends(paths, 0)


def test_racing_synchronous_vectored_appends_stay_whole(paths):
    check_racing_appends(paths, os.O_DSYNC)


def test_racing_appends_with_a_hidden_flag_are_stored_or_refused(paths):
    def append_records(path, records):
        """Returns those that were acknowledged."""
        stored_records = []
        for record in records:
            try:
                with open(os.open(path, os.O_WRONLY), "wb") as file:
                    os.pwritev(file.fileno(), [record], -1, os.RWF_APPEND)
                stored_records.append(record)
            except OSError as error:
                assert error.errno == errno.EIO
        return stored_records

    records = [b"%09d\n" % index for index in range(CHANGE_COUNT)]
    with ThreadPoolExecutor() as executor:
        stored_records = sum(executor.map(append_records, paths, [records[::2], records[1::2]]), [])
    assert stored_records
    assert sorted(paths[0].read_bytes().splitlines(keepends=True)) == sorted(stored_records)


def test_append_with_a_hidden_flag_and_a_former_size_overwrites_nothing(paths, start_mount, cell):
    """The append reads the size, and then waits for its buffer in a frozen mount."""
    source_mount = start_mount(cell, cell.create_volume())
    (source_mount.path / "source").write_bytes(b"local")
    with (open(source_mount.path / "source", "rb") as source, paths[0].open("r+b") as file,
          mmap.mmap(source.fileno(), 0, access=mmap.ACCESS_COPY) as buffer,
          ThreadPoolExecutor() as executor):
        with source_mount.freeze():
            append = start_blocked_call(executor, os.pwritev, file.fileno(), [buffer], -1,
                                        os.RWF_APPEND, wait_channel="folio_wait")
            with paths[1].open("ab") as remote_file:
                remote_file.write(b"remote,")
        assert append.result() == len(b"local")
    assert paths[1].read_bytes() == b"remote,local"


def test_overwrite_of_a_remote_extension_under_a_lock_is_not_interrupted(paths):
    with paths[0].open("r+b") as file:
        paths[1].write_bytes(b"remote")
        fcntl.flock(file, fcntl.LOCK_EX)
        assert LIBC.write(file.fileno(), b"R", 1) == 1  # os.write would repeat it after EINTR.
    assert paths[1].read_bytes() == b"Remote"


def test_appends_are_sent_without_a_close(paths):
    is_stopped = threading.Event()

    def append_until_stopped(file):
        while not is_stopped.wait(0.001):
            file.write(b"x" * 300)

    with paths[0].open("ab", 0) as file, ThreadPoolExecutor() as executor:
        writer = executor.submit(append_until_stopped, file)
        try:
            wait_until(lambda: paths[1].stat().st_size > 0)
        finally:
            is_stopped.set()
        writer.result()
        wait_until(lambda: paths[1].stat().st_size == file.tell())


def test_process_lock_ends_while_a_duplicate_is_open(paths):
    """A child's inherited descriptor is such a duplicate."""
    with paths[1].open("r+b") as writer, paths[0].open("rb") as reader:
        duplicate = os.dup(reader.fileno())
        fcntl.lockf(duplicate, fcntl.LOCK_SH)
        os.close(duplicate)
        wait_until(lambda: try_lock(writer, fcntl.lockf), timeout_s=3)
