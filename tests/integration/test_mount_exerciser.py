"""Random changes and reads of one open file through two mounts, by every system call for data."""

import ctypes
import mmap
import os
import random

import pytest

from support.mount import CHANGE_COUNT, HAS_SHARED_MAPPINGS, call_libc, read_with_sendfile

MAX_OFFSET = 300_000
MAX_LENGTH = 50_000  # Fits a pipe.
PUNCH_HOLE_AND_KEEP_SIZE = 3


def read_with_mapping(descriptor, length, offset):
    flags = mmap.MAP_SHARED if HAS_SHARED_MAPPINGS else mmap.MAP_PRIVATE
    with mmap.mmap(descriptor, 0, flags, mmap.PROT_READ) as mapping:
        return mapping[offset:offset + length]


def change_file(generator, descriptor, expected):
    """Applies one change to the file and to `expected`. Neither becomes empty."""
    offset, length = generator.randrange(1, MAX_OFFSET), generator.randrange(1, MAX_LENGTH)
    data = generator.randbytes(length)
    operation = generator.choice(["write", "store", "copy", "punch", "allocate", "truncate"])
    if operation in ("store", "punch"):
        offset %= len(expected)
        data = data[:len(expected) - offset]
    if operation == "write" or (operation == "store" and not HAS_SHARED_MAPPINGS):
        os.pwrite(descriptor, data, offset)
    elif operation == "store":
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[offset:offset + len(data)] = data
            mapping.flush()
    elif operation == "copy":
        data = expected[:os.copy_file_range(descriptor, descriptor, min(length, offset), 0, offset)]
    elif operation == "punch":
        data = bytes(len(data))
        call_libc("fallocate", descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_int64(offset),
                  ctypes.c_int64(length))
    elif operation == "allocate":
        data = b""
        os.posix_fallocate(descriptor, 0, offset)
    else:
        data = b""
        os.ftruncate(descriptor, offset)
        del expected[offset:]
    expected.extend(bytes(max(offset - len(expected), 0)))
    expected[offset:offset + len(data)] = data


def check_range(generator, descriptor, expected):
    read_range = generator.choice([os.pread, read_with_sendfile, read_with_mapping])
    offset, length = generator.randrange(len(expected)), generator.randrange(1, MAX_LENGTH)
    is_equal = read_range(descriptor, length, offset) == expected[offset:offset + length]
    assert is_equal, f"{read_range.__name__} of {length} bytes at {offset} of {len(expected)}"


@pytest.mark.parametrize("seed", range(2))
def test_every_read_matches_a_model(mount_pair, seed):
    generator = random.Random(seed)
    first, second = (path / "file" for path in mount_pair)
    expected = bytearray(b"initial")
    first.write_bytes(expected)
    with open(first, "r+b") as writer, open(second, "rb") as reader:
        for _ in range(CHANGE_COUNT):
            change_file(generator, writer.fileno(), expected)
            if generator.random() < 0.2:
                with open(generator.choice([first, second]), "ab", buffering=0) as appender:
                    os.fsync(writer)
                    expected += b"appended"
                    appender.write(b"appended")
            check_range(generator, writer.fileno(), expected)
            if generator.random() < 0.5:
                os.fsync(writer)
                check_range(generator, reader.fileno(), expected)
    assert first.read_bytes() == second.read_bytes() == expected


def test_sendfile_sees_an_unflushed_write_through_another_descriptor(mount_pair):
    path = mount_pair[0] / "file"
    path.write_bytes(b"old")
    with open(path, "rb") as reader:
        for flags, data, expected in [(0, b"new", b"new"), (os.O_APPEND, b"er", b"newer")]:
            read_with_sendfile(reader.fileno(), 10, 0)
            with open(os.open(path, os.O_WRONLY | flags), "wb", buffering=0) as writer:
                writer.write(data)
                assert read_with_sendfile(reader.fileno(), 10, 0) == expected
