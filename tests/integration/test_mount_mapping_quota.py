"""A program that maps a file never exits with 0 while the quota loses its stores."""

import signal
import subprocess
import sys

import pytest

from support.mappings import list_failed_writes, map_file
from support.mount import requires_shared_mappings

pytestmark = requires_shared_mappings

MIB = 1 << 20
QUOTA_BYTES = 8 * MIB
MAX_EXCESS_BYTES = 10 * MIB
# It checks no result that a mapping can give: neither that of msync, nor that of a later close.
FILL_SCRIPT = """
import mmap, os, sys
path, size, preparation = sys.argv[1], int(sys.argv[2]), sys.argv[3]
with open(path, "w+b") as file:
    file.truncate(size)
    mapping = mmap.mmap(file.fileno(), size)
if preparation == "read":
    assert mapping[:] == bytes(size)
mapping[:] = b"x" * size
os._exit(0)
"""


@pytest.fixture
def volume(cell):
    return cell.create_volume("--quota", f"{QUOTA_BYTES // MIB}M")


def fill_file(path, size, preparation="none"):
    return subprocess.run([sys.executable, "-c", FILL_SCRIPT, path, str(size), preparation])


def test_stores_slightly_beyond_the_quota_are_kept_or_raise_sigbus(cell, volume, start_mount):
    mount = start_mount(cell, volume)
    size = QUOTA_BYTES + MIB
    status = fill_file(mount.path / "file", size).returncode
    assert status == -signal.SIGBUS or (
        status == 0 and cell.read_file(f"{volume}:/file") == b"x" * size)
    assert not list_failed_writes(mount)


@pytest.mark.parametrize("preparation", ["none", "read"])
def test_stores_far_beyond_the_quota_raise_sigbus(cell, volume, start_mount, preparation):
    mount = start_mount(cell, volume)
    assert fill_file(mount.path / "file", 8 * QUOTA_BYTES, preparation).returncode == -signal.SIGBUS
    stored_count = (mount.path / "file").read_bytes().count(b"x")
    assert QUOTA_BYTES - MIB <= stored_count <= QUOTA_BYTES + MAX_EXCESS_BYTES
    assert not list_failed_writes(mount)


def test_sparse_file_beyond_the_quota_can_be_read_and_sparsely_changed(cell, volume, start_mount):
    path = start_mount(cell, volume).path / "file"
    size = 8 * QUOTA_BYTES
    with path.open("wb") as file:
        file.truncate(size)
    with map_file(path) as (_, mapping):
        assert mapping[:] == bytes(size)
        for offset in range(0, size, MIB):
            mapping[offset] = 1
    assert cell.read_file(f"{volume}:/file").count(1) == size // MIB


def test_data_in_a_full_volume_can_be_changed(cell, volume, start_mount):
    path = start_mount(cell, volume).path / "file"
    with path.open("wb") as file:
        file.write(b"o" * 2 * MIB)
        file.truncate(QUOTA_BYTES)
    cell.run("volume", "set", volume, "--quota", "1M")
    with map_file(path) as (_, mapping):
        mapping[:2 * MIB] = b"x" * 2 * MIB
    assert cell.read_file(f"{volume}:/file").rstrip(b"\0") == b"x" * 2 * MIB
