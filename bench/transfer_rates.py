#!/usr/bin/env python3
"""Times the fill of a standby and a move, without and with snapshots, beside the disk's rate.

Both servers use the disk of $TMPDIR, so a transfer reads from the disk that it writes to, unless
the data is cached.
"""

import argparse
import mmap
import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench_cell import BenchCell, start_cell

MIB = 1 << 20
TREE_FILE_COUNT = 100_000  # One local tree is uploaded repeatedly.
DIRECTORY_FILE_COUNT = 100


def measure_write_rate(path: Path, size_mib: int) -> float:
    """In MB/s, of synced 4 MiB writes that bypass the page cache, as those of a segment do."""
    block = mmap.mmap(-1, 4 * MIB)
    block.write(os.urandom(len(block)))
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    start_time = time.monotonic()
    for _ in range(size_mib // 4):
        os.write(descriptor, block)
        os.fdatasync(descriptor)
    rate = size_mib * MIB / 1e6 / (time.monotonic() - start_time)
    os.close(descriptor)
    path.unlink()
    return rate


def write_files(root: Path, paths: list[str], size_bytes: int) -> None:
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_bytes(os.urandom(size_bytes))


class Benchmark(BenchCell):
    def __init__(self, cell: BenchCell, file_count: int, size_bytes: int) -> None:
        super().__init__(cell.directory)
        self.size_bytes = size_bytes
        tree_file_count = min(file_count, TREE_FILE_COUNT, max(256 * MIB // max(size_bytes, 1), 1))
        self.paths = [f"directory{index // DIRECTORY_FILE_COUNT}/file{index}"
                      for index in range(tree_file_count)]
        self.tree_count = file_count // tree_file_count
        self.file_count = self.tree_count * tree_file_count
        self.server, self.other_server = "file-0", "file-1"

    def fill_volume(self) -> None:
        tree = self.directory / "tree"
        write_files(tree, self.paths, self.size_bytes)
        self.run("volume", "create", "data", "--server", self.server)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda index: self.run("file", "put", tree, f"data:/tree{index}"),
                              range(self.tree_count)))
        shutil.rmtree(tree)

    def add_snapshots(self, snapshot_count: int, change_fraction: float) -> None:
        """Rewrites random files after each."""
        changes = self.directory / "changes"
        for index in range(snapshot_count):
            self.run("volume", "snapshot", "data", f"snapshot{index}")
            write_files(changes,
                        [f"tree{random.randrange(self.tree_count)}/{random.choice(self.paths)}"
                         for _ in range(int(self.file_count * change_fraction))], self.size_bytes)
            self.run("file", "put", changes, "data:/")
            shutil.rmtree(changes)

    def wait_for_deletion(self) -> None:
        """Of the former copy, so that it does not compete with the next transfer."""
        while self.run_json("partition", "list", self.other_server)[0]["volume_count"] > 1:
            time.sleep(0.1)
        time.sleep(2 + self.file_count / 400_000)

    def time_fill(self) -> float:
        duration_s = self.time_command("volume", "add-standby", "data", self.other_server,
                                       "--timeout", "1h")
        self.run("volume", "remove-standby", "data")
        self.wait_for_deletion()
        return duration_s

    def time_move(self) -> tuple[float, float]:
        """Also returns the longest time in which the job showed no progress."""
        change_time = time.monotonic()
        done_bytes, idle_s = 0, 0.0
        with ThreadPoolExecutor(1) as executor:
            move = executor.submit(self.time_command, "volume", "move", "data", self.other_server)
            while not move.done():
                time.sleep(0.25)
                idle_s = max(idle_s, time.monotonic() - change_time)
                for job in self.run_json("job", "list"):
                    if job["done_bytes"] != done_bytes:
                        done_bytes, change_time = job["done_bytes"], time.monotonic()
        self.server, self.other_server = self.other_server, self.server
        self.wait_for_deletion()
        return move.result(), idle_s

    def print_times(self, label: str, repeat_count: int) -> None:
        for _ in range(repeat_count):
            fill_s = self.time_fill()
            move_s, idle_s = self.time_move()
            print(f"{label}: fill {fill_s:.2f} s ({self.file_count / fill_s:.0f} files/s, "
                  f"{self.file_count * self.size_bytes / 1e6 / fill_s:.0f} MB/s), "
                  f"move {move_s:.2f} s, without progress {idle_s:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=2_000_000)
    parser.add_argument("--file-size-bytes", type=int, default=48)
    parser.add_argument("--snapshot-count", type=int, default=16)
    parser.add_argument("--change-fraction", type=float, default=0.005,
                        help="of the files, between two snapshots")
    parser.add_argument("--repeat-count", type=int, default=1)
    options = parser.parse_args()
    with start_cell(2) as cell:
        print(f"disk: {measure_write_rate(cell.directory / 'probe', 1024):.0f} MB/s", flush=True)
        benchmark = Benchmark(cell, options.file_count, options.file_size_bytes)
        benchmark.fill_volume()
        label = f"{benchmark.file_count} files of {options.file_size_bytes} bytes"
        benchmark.print_times(label, options.repeat_count)
        if options.snapshot_count > 0:
            benchmark.add_snapshots(options.snapshot_count, options.change_fraction)
            benchmark.print_times(f"with {options.snapshot_count} snapshots", options.repeat_count)


if __name__ == "__main__":
    main()
