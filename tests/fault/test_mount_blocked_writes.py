"""A write stores the caller's bytes, and an append stays whole, also if the call blocks."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from support.cell import wait_until
from support.mount import call_libc, get_kernel_size, requires_shared_mappings

OLD_DATA = b"old"
SOURCE_DATA = b"b" * mmap.PAGESIZE
FIRST_PART = b"a" * (mmap.PAGESIZE - len(OLD_DATA))  # It ends at a page boundary of the file.
BUFFER_COUNT = 255  # With SOURCE_DATA, the most that one WRITE has.
WRITER_SCRIPT = """
import fcntl, mmap, os, sys
source_path, path, prefix, options = sys.argv[1:]
source = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
buffers = [prefix.encode(), source]
descriptor = os.open(path, os.O_RDWR)
os.pwrite(descriptor, b"o", 0)  # Caches the quota, so that the next write needs no server.
os.fsync(descriptor)
if "mapping" in options:
    mapping = mmap.mmap(descriptor, 0)
    mapping[:1] = b"O"
if "vectored" in options:
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    buffers = [byte.encode() for byte in prefix] + [source]
if "F_SETFL" in options:
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
print("ready", flush=True)
sys.stdin.readline()
print(os.pwritev(descriptor, buffers, -1, os.RWF_APPEND * ("RWF_APPEND" in options)), flush=True)
sys.stdin.readline()
os.close(descriptor)
"""

# Its second write has the address and the length of the first, which the limit has shortened.
LIMITED_WRITER_SCRIPT = """
import mmap, os, resource, sys
descriptor, data = int(sys.argv[1]), bytes(5000) + b"b" * 5000
os.lseek(descriptor, 2 * mmap.PAGESIZE, os.SEEK_SET)
resource.setrlimit(resource.RLIMIT_FSIZE, (2 * mmap.PAGESIZE + 5000, -1))
assert os.write(descriptor, data) == 5000
resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))
os.fsync(descriptor)
os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
assert os.write(descriptor, data) == len(data)
"""

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


class BlockedWrite:
    """A write that blocks in a page fault: its last buffer maps a file of a frozen mount."""

    def __init__(self, cell, start_mount):
        self.cell = cell
        self.volume = cell.create_volume()
        cell.write_file(f"{self.volume}:/file", OLD_DATA)
        cell.write_file(f"{self.volume}:/source", SOURCE_DATA)
        self.mount, self.remote_mount, self.source_mount = (
            start_mount(cell, self.volume) for _ in range(3))
        self.path = self.mount.path / "file"
        self.writer = None

    @contextlib.contextmanager
    def start_writer(self, prefix, options):
        """The writer writes `prefix` and SOURCE_DATA, and closes the file after the block."""
        arguments = [self.source_mount.path / "source", self.path, prefix, options]
        with subprocess.Popen([sys.executable, "-c", WRITER_SCRIPT, *arguments], text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as self.writer:
            assert self.writer.stdout.readline() == "ready\n"
            yield
        assert self.writer.returncode == 0

    @contextlib.contextmanager
    def block_writer(self):
        wait_channel_path = Path(f"/proc/{self.writer.pid}/wchan")
        with self.source_mount.freeze():
            print(file=self.writer.stdin, flush=True)
            wait_until(lambda: wait_channel_path.read_text().startswith("folio_wait"))
            yield

    def read_byte_count(self):
        return int(self.writer.stdout.readline())

    def append_remotely(self, data):
        with open(self.remote_mount.path / "file", "ab") as file:
            file.write(data)

    def read_stored_file(self):
        return self.cell.read_file(f"{self.volume}:/file")


@pytest.fixture
def write(start_cell, start_mount):
    return BlockedWrite(start_cell(location_servers=1), start_mount)


def check_blocked_append(write, prefix, options):
    record = prefix + SOURCE_DATA
    with write.start_writer(prefix, options):
        with write.block_writer():
            write.append_remotely(b"remote")
        assert write.read_byte_count() == len(record)
    assert write.read_stored_file() == OLD_DATA + b"remote" + record
    assert write.path.read_bytes() == OLD_DATA + b"remote" + record


def check_write_during_size_change(write):
    """Another mount lowers the kernel's size into the range that the writer is copying."""
    prefix = b"a" * mmap.PAGESIZE
    with write.start_writer(prefix, ""), write.path.open("rb") as file:
        with write.block_writer():
            os.truncate(write.remote_mount.path / "file", 1)
            assert os.fstat(file.fileno()).st_size == get_kernel_size(file.fileno()) == 1
        assert write.read_byte_count() == len(prefix + SOURCE_DATA)
    assert write.read_stored_file() == prefix + SOURCE_DATA
    assert write.path.read_bytes() == prefix + SOURCE_DATA


@pytest.mark.parametrize("prefix, options", [
    (FIRST_PART, "F_SETFL"), (FIRST_PART, "RWF_APPEND"), (b"a", "F_SETFL"),
    (b"a" * BUFFER_COUNT, "vectored")], ids=["F_SETFL", "RWF_APPEND", "within_page", "vectored"])
def test_append_stays_whole_while_its_writer_is_blocked(write, prefix, options):
    check_blocked_append(write, prefix, options)


@requires_root
def test_untraced_append_stays_whole_while_its_writer_is_blocked(write):
    write.mount.restart_as_nobody()
    check_blocked_append(write, FIRST_PART, "F_SETFL")


def test_read_does_not_wait_for_a_blocked_append(write):
    with write.start_writer(FIRST_PART, "F_SETFL"), write.path.open("rb", 0) as file:
        with write.block_writer():
            assert file.read() == OLD_DATA
            # Before Linux 6.16, a child's close of `file` would wait for the writer's inode lock.
            assert (write.remote_mount.path / "file").read_bytes() == OLD_DATA
        assert write.read_byte_count() == len(FIRST_PART + SOURCE_DATA)
        assert file.read() == FIRST_PART + SOURCE_DATA


@requires_shared_mappings
def test_append_stays_whole_during_the_write_back_of_a_mapping(write):
    with write.start_writer(b"a", "F_SETFL,mapping"):
        with write.block_writer():
            for _ in range(2):  # The first append causes the write-back.
                write.append_remotely(b"remote")
                wait_until(lambda: write.read_stored_file().startswith(b"O"))
        assert write.read_byte_count() == len(b"a" + SOURCE_DATA)
    assert write.read_stored_file() == b"Old" + 2 * b"remote" + b"a" + SOURCE_DATA


def test_blocked_append_that_ends_early_is_stored(write):
    with write.start_writer(FIRST_PART, "F_SETFL"):
        with write.block_writer():
            write.source_mount.process.kill()  # The page fault fails.
        assert write.read_byte_count() == len(FIRST_PART)
        wait_until(lambda: write.read_stored_file() == OLD_DATA + FIRST_PART)
        assert write.path.read_bytes() == OLD_DATA + FIRST_PART


def test_write_has_no_zeros_after_a_size_change(write):
    check_write_during_size_change(write)


@requires_root
def test_untraced_write_has_no_zeros_after_a_size_change(write):
    write.mount.restart_as_nobody()
    check_write_during_size_change(write)


@pytest.mark.parametrize("added_flags", [0, os.O_APPEND], ids=["write", "append"])
def test_written_zeros_are_stored(mount_pair, added_flags):
    path, remote_path = (root / "file" for root in mount_pair)
    generator = random.Random(0)
    lengths = [1, 100, mmap.PAGESIZE, 3 * mmap.PAGESIZE, 600_000]
    with path.open("w+b", 0) as file:
        remote_path.write_bytes(OLD_DATA)
        expected_data = bytearray(file.read())
        fcntl.fcntl(file, fcntl.F_SETFL, added_flags)
        for _ in range(60):
            buffers = [b"a" * (-len(expected_data) % mmap.PAGESIZE)] + [
                generator.choice([b"\0", b"\0", b"b"]) * generator.choice(lengths)
                for _ in range(generator.randrange(1, 4))]
            data = b"".join(buffers)
            is_vectored = generator.random() < 0.5
            byte_count = os.writev(file.fileno(), buffers) if is_vectored else file.write(data)
            assert byte_count == len(data)
            expected_data += data
    assert remote_path.read_bytes() == expected_data


@requires_shared_mappings
def test_zeros_from_a_mapping_of_the_written_file_are_stored(mount_pair):
    path, remote_path = (root / "file" for root in mount_pair)
    data = bytes(3 * mmap.PAGESIZE) + SOURCE_DATA
    with path.open("w+b", 0) as file:
        remote_path.write_bytes(b"h" * mmap.PAGESIZE + data)
        with (mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
              memoryview(mapping) as view):
            assert bytes(view).endswith(data)
            assert os.pwrite(file.fileno(), view[mmap.PAGESIZE:], 0) == len(data)
    assert remote_path.read_bytes() == data + SOURCE_DATA


def test_zeros_are_stored_after_a_write_that_the_size_limit_has_shortened(mount_pair):
    path, remote_path = (root / "file" for root in mount_pair)
    with path.open("w+b", 0) as file:
        remote_path.write_bytes(OLD_DATA)
        subprocess.run([sys.executable, "-c", LIMITED_WRITER_SCRIPT, str(file.fileno())],
                       pass_fds=[file.fileno()], check=True)
    assert remote_path.read_bytes()[2 * mmap.PAGESIZE:] == bytes(10_000) + b"b" * 5000


def test_zeros_are_stored_after_a_write_that_unreadable_memory_has_shortened(mount_pair):
    path, remote_path = (root / "file" for root in mount_pair)
    part_bytes = 1 << 20
    with path.open("w+b", 0) as file, mmap.mmap(-1, 2 * part_bytes) as data:
        remote_path.write_bytes(OLD_DATA)
        data[:] = bytes(part_bytes) + b"b" * part_bytes
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(data)) + part_bytes)
        call_libc("mprotect", address, part_bytes, 0)
        assert file.write(data) == part_bytes
        call_libc("mprotect", address, part_bytes, mmap.PROT_READ)
        assert file.write(data) == len(data)
    assert remote_path.read_bytes().count(0) == 2 * part_bytes
