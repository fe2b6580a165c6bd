"""A write that waits for an earlier one fails if the server refuses that one."""

import contextlib
import errno
import mmap
import os

import pytest

from support.cell import wait_until
from support.mount import expect_errno

STORED_DATA = b"." * mmap.PAGESIZE  # The kernel splits a write that starts inside a page.
REFUSED_DATA = b"A" * 56_000
# A mount checks the quota every second, so a slow machine must write this in less time.
FILLER_DATA = b"x" * 100_000


def write_behind_refused_write(mount, other_mount, flags, byte_count):
    """False if `mount` learned too early of the quota's remainder to queue REFUSED_DATA."""
    filler_path = other_mount.path / "filler"
    filler_path.write_bytes(b"")
    descriptor = os.open(mount.path / "file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | flags)
    try:
        os.write(descriptor, STORED_DATA)
        os.fsync(descriptor)
        filler_path.write_bytes(FILLER_DATA)
        try:
            assert os.pwrite(descriptor, REFUSED_DATA, len(STORED_DATA)) == len(REFUSED_DATA)
        except OSError as error:
            assert error.errno == errno.EDQUOT
            return False
        # Both sizes make the write wait for the queue: only the smaller one is synchronous.
        with expect_errno(errno.EDQUOT):
            os.pwritev(descriptor, [b"B" * byte_count], len(STORED_DATA),
                       os.RWF_DSYNC if byte_count < 100 else 0)
        return True
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


@pytest.mark.parametrize("flags, byte_count",
                         [(0, 12_500), (os.O_APPEND, 12_500), (os.O_APPEND, 10)],
                         ids=["overwrite", "append", "synchronous-append"])
def test_write_does_not_overtake_a_refused_write(cell, start_mount, flags, byte_count):
    volume = cell.create_volume("--quota", "128KiB")
    mount, other_mount = start_mount(cell, volume), start_mount(cell, volume)
    wait_until(lambda: write_behind_refused_write(mount, other_mount, flags, byte_count))
    assert cell.read_file(f"{volume}:/file") == STORED_DATA
    saved_paths = mount.cache_directory.glob("failed-writes/*/0*")
    assert [path.read_bytes() for path in saved_paths] == [REFUSED_DATA]
