"""Appends that the kernel splits into two WRITEs, near the quota."""

import errno
import mmap
import os

from support.mount import expect_errno

MIB = 1 << 20


def test_no_append_is_accepted_beyond_the_quota(cell, start_mount):
    volume = cell.create_volume("--quota", "4MiB")
    descriptor = os.open(start_mount(cell, volume).path / "log",
                         os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    unaligned_buffer = memoryview(mmap.mmap(-1, MIB + 1))[1:]
    accepted_byte_count = 0
    with expect_errno(errno.EDQUOT):
        for _ in range(100):
            accepted_byte_count += os.write(descriptor, unaligned_buffer)
    os.close(descriptor)
    assert accepted_byte_count == len(cell.read_file(f"{volume}:/log"))
