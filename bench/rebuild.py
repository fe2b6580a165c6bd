#!/usr/bin/env python3
"""Times the fill of standbys on an idle local cell, beside the disk's sequential write rate.

All servers share one disk, from which the primary also reads what the page cache lacks.
"""

import argparse
import os
import time
from pathlib import Path

from bench_cell import BenchCell, start_cell

SHAPES = {  # Volumes, files in each, and bytes in each file.
    "large_files": (16, 16, 8 << 20),
    "homes": (100, 200, 64 << 10),
    "small_files": (16, 8000, 4096),
    "small_volumes": (5000, 10, 4096),
}
PROBE_BLOCK_BYTES = 4 << 20
PROBE_BLOCK_COUNT = 256


def measure_write_rate(directory: Path) -> float:
    """Returns bytes per second."""
    block = os.urandom(PROBE_BLOCK_BYTES)
    path = directory / "probe"
    os.sync()
    start_time = time.monotonic()
    with path.open("wb", buffering=0) as file:
        for _ in range(PROBE_BLOCK_COUNT):
            file.write(block)
        os.fdatasync(file.fileno())
    duration_s = time.monotonic() - start_time
    path.unlink()
    os.sync()
    return PROBE_BLOCK_COUNT * PROBE_BLOCK_BYTES / duration_s


def wait_for_standbys(cell: BenchCell) -> None:
    while any(volume["standby_state"] != "in_sync" for volume in cell.run_json("volume", "list")):
        time.sleep(0.1)


def measure_shape(shape: str, options: argparse.Namespace) -> None:
    volume_count, file_count, file_size_bytes = SHAPES[shape]
    volume_count *= options.scale
    with start_cell(1 + options.target_count) as cell:
        cell.fill_volumes(volume_count, file_count, file_size_bytes)
        disk_rate = measure_write_rate(cell.directory)
        start_time = time.monotonic()
        cell.run("volume", "default-standby", "on")
        wait_for_standbys(cell)
        duration_s = time.monotonic() - start_time
        rate = volume_count * file_count * file_size_bytes / duration_s
        print(f"{shape}: {duration_s:.2f} s, {volume_count / duration_s:.0f} volumes/s, "
              f"{volume_count * file_count / duration_s:.0f} files/s, {rate / 1e6:.0f} MB/s, "
              f"{rate / disk_rate:.0%} of the disk's {disk_rate / 1e6:.0f} MB/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--target-count", type=int, default=1, help="servers that get standbys")
    parser.add_argument("--scale", type=int, default=1, help="multiplies the number of volumes")
    options = parser.parse_args()
    for shape in options.shapes:
        measure_shape(shape, options)


if __name__ == "__main__":
    main()
