#!/usr/bin/env python3
"""Times `cellfs file put` and `get` of one large file and of a tree of small files.

Starts a cell with one file server in a temporary directory, and verifies every copy.
"""

import argparse
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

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


def time_command(*arguments: str | Path) -> float:
    start_time = time.monotonic()
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - start_time


def measure_transfers(cellfs: Path, source: Path, amount: int, unit: str) -> None:
    cell_path = f"transfer:/{source.name}"
    copy = source.with_suffix(".copy")
    seconds = {"put": time_command(cellfs, "file", "put", source, cell_path)}
    if source.is_file():
        seconds["get to /dev/null"] = time_command(cellfs, "file", "get", cell_path, "-")
    seconds["get"] = time_command(cellfs, "file", "get", cell_path, copy)
    subprocess.run(["diff", "--recursive", "--brief", source, copy], check=True)
    (shutil.rmtree if copy.is_dir() else os.remove)(copy)
    time_command(cellfs, "file", "rm", "--recursive", cell_path)
    rates = [f"{step} {amount / duration:.0f} {unit}" for step, duration in seconds.items()]
    print(f"{source.name}: {', '.join(rates)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cellfs", type=Path, default=Path("build/release/bin/cellfs"))
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--file-count", type=int, default=20000)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="cellfs-transfer-") as directory_name:
        directory = Path(directory_name)
        create_large_file(directory / "large", options.size_mib)
        create_tree(directory / "tree", options.file_count)
        time_command(options.cellfs, "cluster", "up", directory / "cell", "--file-servers", "1")
        try:
            os.environ["CELLFS_CONFIG"] = str(directory / "cell/admin.toml")
            time_command(options.cellfs, "volume", "create", "transfer")
            for _ in range(options.repeat_count):
                measure_transfers(options.cellfs, directory / "large", options.size_mib, "MiB/s")
                measure_transfers(options.cellfs, directory / "tree", options.file_count, "files/s")
        finally:
            time_command(options.cellfs, "cluster", "down", directory / "cell")


if __name__ == "__main__":
    main()
