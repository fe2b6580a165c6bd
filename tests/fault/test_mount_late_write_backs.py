"""A dirty mapped page whose write-back many remote writes would overtake."""

import fcntl
import mmap
import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.mappings import list_failed_writes, map_file
from support.mount import requires_shared_mappings

REMOTE_WRITE_COUNT = 400
PAGE_BYTES = mmap.PAGESIZE


@requires_shared_mappings
@pytest.mark.parametrize("store_offset, is_locked", [(1, False), (1, True), (PAGE_BYTES, False)],
                         ids=["same_page", "locked_byte", "other_page"])
def test_write_back_undoes_no_remote_write(cell, start_mount, store_offset, is_locked):
    volume = cell.create_volume()
    expected = bytearray(b"-" * 3 * PAGE_BYTES)
    cell.write_file(f"{volume}:/file", bytes(expected))
    local, remote = (start_mount(cell, volume) for _ in range(2))

    def write_bytes():
        with open(os.open(remote.path / "file", os.O_WRONLY), "wb") as writer:
            for index in range(REMOTE_WRITE_COUNT):
                offset = index % 2 * 2 * PAGE_BYTES + index
                os.pwrite(writer.fileno(), b"w", offset)
                expected[offset] = ord("w")

    with map_file(local.path / "file") as (mapper, mapping), ThreadPoolExecutor() as executor:
        if is_locked:
            fcntl.lockf(mapper, fcntl.LOCK_EX, 1, store_offset)
        mapping[store_offset] = expected[store_offset] = ord("m")
        with local.freeze():
            writes = executor.submit(write_bytes)
            assert not wait([writes], timeout=1).done
        writes.result()
    assert cell.read_file(f"{volume}:/file") == expected
    assert not list_failed_writes(local)
