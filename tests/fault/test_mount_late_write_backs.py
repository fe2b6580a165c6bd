"""A dirty mapped page that is written back after more remote writes than the server lists."""

import errno
import fcntl
import mmap
import os

import pytest

from support.cell import wait_until
from support.mount import expect_errno

REMOTE_WRITE_COUNT = 400
PAGE_BYTES = mmap.PAGESIZE


@pytest.mark.parametrize("store_offset, is_locked, is_refused", [
    (1, False, True), (1, True, False), (PAGE_BYTES, False, False)],
    ids=["same_page", "locked_byte", "other_page"])
def test_write_back_undoes_no_remote_write(start_cell, start_mount, store_offset, is_locked,
                                           is_refused):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    expected = bytearray(b"-" * 3 * PAGE_BYTES)
    cell.write_file(f"{volume}:/file", bytes(expected))
    local, remote = (start_mount(cell, volume) for _ in range(2))
    mapper = os.open(local.path / "file", os.O_RDWR)
    if is_locked:
        fcntl.lockf(mapper, fcntl.LOCK_EX, 1, store_offset)
    with (mmap.mmap(mapper, 0) as mapping,
          open(os.open(remote.path / "file", os.O_WRONLY), "wb") as writer):
        mapping[store_offset] = expected[store_offset] = ord("m")
        with local.freeze():
            for index in range(REMOTE_WRITE_COUNT):
                offset = index % 2 * 2 * PAGE_BYTES + index
                os.pwrite(writer.fileno(), b"w", offset)
                expected[offset] = ord("w")
            os.fsync(writer)
        if is_refused:
            with expect_errno(errno.EIO):
                mapping.flush()
    if is_refused:
        with expect_errno(errno.EIO):
            os.close(mapper)
        expected[store_offset] = ord("-")
        wait_until(lambda: any(path.read_bytes().startswith(b"-m-")
                               for path in local.cache_directory.glob("**/failed-writes/*/*")))
    else:
        os.close(mapper)
    assert cell.read_file(f"{volume}:/file") == expected
