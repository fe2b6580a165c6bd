#!/usr/bin/env python3
"""Times backup, check and restore on one idle file server."""

import argparse
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from bench_cell import BenchCell, start_cell

DATA_SETS = ((1200, 40, 4096), (5000, 40, 4096), (4, 64, 8 << 20))


def measure_nights(cell: BenchCell, names: list[str], bytes_per_volume: int) -> None:
    """A full night, then a night after writing 1% as much data into 1% of the volumes."""
    repository = cell.directory / "repository"
    first = cell.run_json("backup", "run", "--repository", repository)
    changed_names = names[::100]
    changed_bytes = bytes_per_volume * len(names) // 100 // len(changed_names)
    for name in changed_names:
        cell.run("file", "put", "-", f"{name}:/changed", stdin=os.urandom(changed_bytes))
    second = cell.run_json("backup", "run", "--repository", repository)
    print(
        f"  first night {first['total_s']:.2f} s (clone {first['clone_s']:.3f} s), "
        f"{first['bytes_written'] / first['total_s'] / 1e6:.0f} MB/s; "
        f"second night {second['total_s']:.3f} s (clone {second['clone_s']:.3f} s), "
        f"{second['total_s'] / first['total_s']:.1%} of the time, "
        f"{second['bytes_written'] / first['bytes_written']:.1%} of the bytes; "
        f"check {cell.time_command('check', 'run'):.2f} s", flush=True)


def measure_restore(cell: BenchCell, names: list[str], bytes_per_volume: int) -> None:
    def restore_volume(name: str) -> float:
        return cell.time_command("backup", "restore", name, "--as", f"{name}.copy",
                                 "--repository", cell.directory / "repository")

    with ThreadPoolExecutor(len(names)) as pool:
        seconds = max(pool.map(restore_volume, names))
    print(f"  restore of {len(names)}: {len(names) * bytes_per_volume / seconds / 1e6:.0f} MB/s")
    for name in names:
        cell.run("volume", "remove", f"{name}.copy", "--purge")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    for volume_count, file_count, file_size in DATA_SETS:
        print(f"{volume_count} volumes of {file_count} files of {file_size} bytes", flush=True)
        with start_cell() as cell:
            names = cell.fill_volumes(volume_count, file_count, file_size)
            for _ in range(options.repeat_count):
                measure_nights(cell, names, file_count * file_size)
                if volume_count == 4:
                    measure_restore(cell, names[:1], file_count * file_size)
                    measure_restore(cell, names, file_count * file_size)
                shutil.rmtree(cell.directory / "repository")


if __name__ == "__main__":
    main()
