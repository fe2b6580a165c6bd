"""A write of up to 256 pages is one request, and so one atomic call. A longer one is split."""

import collections
import fcntl
import functools
import os
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.mount import CHANGE_COUNT, follow_file, run_program

# The kernel puts at most 256 pages into one request, and a buffer can cross a page boundary.
BUFFER_COUNT = 128
LARGE_RECORD_BYTES = 600_000


@pytest.mark.parametrize("open_flags, added_flags", [
    (os.O_WRONLY | os.O_APPEND, 0), (os.O_WRONLY | os.O_APPEND | os.O_DSYNC, 0),
    (os.O_RDWR, os.O_APPEND), (os.O_RDWR, os.O_APPEND | os.O_DIRECT)],
    ids=["append", "synchronous", "F_SETFL", "direct"])
def test_racing_vectored_appends_stay_whole(mount_pair, open_flags, added_flags):
    lines = [b"%09d\n" % index for index in range(CHANGE_COUNT // 3)]

    def append_records(descriptor, own_lines):
        for line in own_lines:
            assert os.writev(descriptor, [line] * BUFFER_COUNT) == len(line) * BUFFER_COUNT

    descriptors = [os.open(root / "file", open_flags | os.O_CREAT) for root in mount_pair]
    with ThreadPoolExecutor() as executor:
        writers = []
        for index, descriptor in enumerate(descriptors):
            fcntl.fcntl(descriptor, fcntl.F_SETFL, open_flags | added_flags)
            writers.append(executor.submit(append_records, descriptor, lines[index::2]))
        while not writers[0].done():
            os.fstat(descriptors[0])  # Sends the queued writes.
    for writer, descriptor in zip(writers, descriptors):
        writer.result()
        os.close(descriptor)
    contents = (mount_pair[0] / "file").read_bytes()
    record_bytes = len(lines[0]) * BUFFER_COUNT
    records = [contents[start:start + record_bytes]
               for start in range(0, len(contents), record_bytes)]
    assert len(records) == len(lines)
    assert len(set(records) - {line * BUFFER_COUNT for line in lines}) == 0


def test_vectored_appends_beside_a_reader_stay_whole(mount_pair):
    path, remote_path = (root / "file" for root in mount_pair)
    record_count = CHANGE_COUNT // 3

    def append_records():
        with path.open("ab") as file:
            for _ in range(record_count):
                assert os.writev(file.fileno(), [b"l"] * BUFFER_COUNT) == BUFFER_COUNT
                os.fsync(file)

    path.touch()
    with follow_file(path), ThreadPoolExecutor() as executor, remote_path.open("ab", 0) as remote:
        writer = executor.submit(append_records)
        while not writer.done():
            remote.write(b"r")
            os.fsync(remote)
        writer.result()
    contents = path.read_bytes()
    assert contents.count(b"l") == record_count * BUFFER_COUNT
    assert [len(run) for run in contents.split(b"r") if len(run) % BUFFER_COUNT != 0] == []


@pytest.mark.parametrize("flags, buffer_count", [(os.O_RDWR, 1), (os.O_WRONLY, 50)],
                         ids=["plain", "vectored"])
def test_server_never_has_part_of_a_write(mount_pair, flags, buffer_count):
    """Two records exceed one call. A crash of the writer's machine could keep any observed size."""
    buffers = [b"n" * (LARGE_RECORD_BYTES // buffer_count)] * buffer_count
    descriptor = os.open(mount_pair[0] / "file", flags | os.O_CREAT)
    sizes = set()

    def has_size(expected_size):
        sizes.add((mount_pair[1] / "file").stat().st_size)
        return expected_size in sizes

    for start in range(0, 6 * LARGE_RECORD_BYTES, 2 * LARGE_RECORD_BYTES):
        for offset in (start, start + LARGE_RECORD_BYTES):
            assert os.pwritev(descriptor, buffers, offset) == LARGE_RECORD_BYTES
        wait_until(functools.partial(has_size, start + 2 * LARGE_RECORD_BYTES))
    os.close(descriptor)
    assert [size for size in sizes if size % LARGE_RECORD_BYTES != 0] == []


@pytest.mark.parametrize("flags, call_flags", [(os.O_APPEND, 0), (0, os.RWF_APPEND)],
                         ids=["O_APPEND", "RWF_APPEND"])
def test_racing_appends_of_several_requests_overwrite_nothing(mount_pair, flags, call_flags):
    buffer_count, record_count = 600, CHANGE_COUNT // 3

    def append_records(root, byte):
        with open(os.open(root / "file", os.O_WRONLY | os.O_CREAT | os.O_DSYNC | flags),
                  "wb") as file:
            for _ in range(record_count):
                assert os.pwritev(file.fileno(), [byte] * buffer_count, -1,
                                  call_flags) == buffer_count

    with ThreadPoolExecutor() as executor:
        list(executor.map(append_records, mount_pair, [b"a", b"b"]))
    assert collections.Counter((mount_pair[0] / "file").read_text()) == dict.fromkeys(
        "ab", record_count * buffer_count)


@pytest.mark.parametrize("size_limit", [2000, 2560, 2700],
                         ids=["first_part", "between_parts", "second_part"])
def test_shortened_synchronous_write_is_durable(cell, start_mount, size_limit):
    volume = cell.create_volume()
    mount = start_mount(cell, volume)
    script = f"""
import os, resource
descriptor = os.open("{mount.path}/file", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
resource.setrlimit(resource.RLIMIT_FSIZE, ({size_limit}, {size_limit}))
print(os.writev(descriptor, [b"0123456789"] * 300), flush=True)
os.kill({mount.process.pid}, 9)
"""
    assert int(run_program(sys.executable, "-c", script)) == size_limit
    assert len(cell.read_file(f"{volume}:/file")) == size_limit
