#!/usr/bin/env python3
"""Times `cellfs file put` and `get` of one large file and of a tree of small files.

Starts a cell with one file server in a temporary directory, and verifies every copy.
"""

import argparse
import os
import random
import subprocess
from pathlib import Path

from bench_cell import BenchCell, start_cell

MIB = 1 << 20
FILES_PER_DIRECTORY = 50


def create_large_file(path: Path, size_mib: int) -> None:
    with path.open("wb") as output:
        for _ in range(size_mib):
            output.write(os.urandom(MIB))
        os.fsync(output.fileno())


def create_tree(root: Path, file_count: int) -> None:
    generator = random.Random(1)
    for index in range(file_count):
        path = root / f"directory{index // FILES_PER_DIRECTORY}" / f"file{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(int(3000 * generator.lognormvariate(0, 1.4))))


def measure_transfers(cell: BenchCell, source: Path, amount: int, unit: str) -> None:
    cell_path = f"transfer:/{source.name}"
    copy = source.with_suffix(".copy")
    seconds = {"put": cell.time_command("file", "put", source, cell_path)}
    if source.is_file():
        seconds["get to /dev/null"] = cell.time_command("file", "get", cell_path, os.devnull)
    seconds["get"] = cell.time_command("file", "get", cell_path, copy)
    subprocess.run(["diff", "--recursive", "--brief", source, copy], check=True)
    subprocess.run(["rm", "--recursive", copy], check=True)
    cell.run("file", "rm", "--recursive", cell_path)
    rates = [f"{step} {amount / duration:.0f} {unit}" for step, duration in seconds.items()]
    print(f"{source.name}: {', '.join(rates)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--file-count", type=int, default=20000)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    with start_cell() as cell:
        create_large_file(cell.directory / "large", options.size_mib)
        create_tree(cell.directory / "tree", options.file_count)
        cell.run("volume", "create", "transfer")
        for _ in range(options.repeat_count):
            measure_transfers(cell, cell.directory / "large", options.size_mib, "MiB/s")
            measure_transfers(cell, cell.directory / "tree", options.file_count, "files/s")


if __name__ == "__main__":
    main()
