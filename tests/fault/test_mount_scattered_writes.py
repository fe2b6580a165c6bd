"""Writes that a mount sends as the extents of one call."""

import os
import random

from support.volumes import create_pair, wait_for_standby

CHUNK_BYTES = 64 << 10
EXTENT_COUNT = 256
# Each write splits an extent, and the server rewrites a chunk that has over 16.
ROUND_COUNT = 10


def test_rewrites_of_many_chunks_keep_the_standby_in_sync(start_cell, start_mount):
    cell = start_cell(file_servers=3, location_servers=1)
    volume = create_pair(cell)
    contents = bytearray(random.randbytes(EXTENT_COUNT * CHUNK_BYTES))
    cell.write_file(f"{volume}:/file", bytes(contents))
    wait_for_standby(cell, volume)
    with open(start_mount(cell, volume).path / "file", "r+b", buffering=0) as file:
        for round_index in range(ROUND_COUNT):
            for offset in range(1000 * (round_index + 1), len(contents), CHUNK_BYTES):
                contents[offset] ^= 0xFF
                os.pwrite(file.fileno(), contents[offset:offset + 1], offset)
            os.fsync(file)
    assert not [line for line in cell.read_log_lines() if "over the limit" in line]
    wait_for_standby(cell, volume)
    cell.run("volume", "move", volume, "file-2")
    assert cell.read_file(f"{volume}:/file") == contents
