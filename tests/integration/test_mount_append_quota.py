"""Appends that the kernel splits into two WRITEs, near the quota."""

import contextlib
import errno
import mmap
import os

from support.known_issues import mark_known_issue
from support.mount import expect_errno

MIB = 1 << 20


def measure_excess_bytes(cell, start_mount):
    """Appends until EDQUOT. Returns the number of bytes that were accepted but not stored."""
    volume = cell.create_volume("--quota", "4MiB")
    descriptor = os.open(start_mount(cell, volume).path / "log",
                         os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    unaligned_buffer = memoryview(mmap.mmap(-1, MIB + 1))[1:]
    accepted_byte_count = 0
    with expect_errno(errno.EDQUOT):
        for _ in range(100):
            accepted_byte_count += os.write(descriptor, unaligned_buffer)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    return accepted_byte_count - len(cell.read_file(f"{volume}:/log"))


def test_at_most_one_append_is_accepted_beyond_the_quota(cell, start_mount):
    assert 0 <= measure_excess_bytes(cell, start_mount) <= MIB


@mark_known_issue("the first part is accepted before the server has checked the whole append")
def test_no_append_is_accepted_beyond_the_quota(cell, start_mount):
    assert measure_excess_bytes(cell, start_mount) == 0
