#!/usr/bin/env python3
"""Times listings of a directory of mount points and of a huge directory, through a mount."""

import argparse
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench_cell import BenchCell, start_cell


def create_directories(cell: BenchCell, mount_point_count: int, entry_count: int) -> None:
    """The mount points' server ends up stopped, so a listing that contacts it fails."""
    cell.run("volume", "create", "top", "--server", "file-0")
    cell.run("volume", "create", "home", "--server", "file-1")
    cell.run("file", "mkdir", "top:/users")
    with ThreadPoolExecutor() as executor:
        list(executor.map(
            lambda index: cell.run("mountpoint", "create", f"top:/users/user{index}", "home"),
            range(mount_point_count),
        ))
    source = cell.directory / "source"
    source.mkdir()
    for index in range(entry_count):
        (source / f"file{index}").touch(exist_ok=False)
    cell.run("file", "put", source, "top:/files")
    cell.run("cluster", "kill", cell.cell_directory, "file-1")


def time_listing(directory: Path, option: str, name_prefix: str, expected_count: int) -> None:
    start_time = time.monotonic()
    output = subprocess.check_output(["ls", option, directory], text=True)
    elapsed_s = time.monotonic() - start_time
    if output.count(name_prefix) != expected_count:
        raise RuntimeError(f"{directory} does not list {expected_count} entries")
    print(f"ls {option} {directory.name} ({expected_count} entries): {elapsed_s:.2f} s", flush=True)


def time_disk_usage(directory: Path) -> None:
    """du lists the directory first, and then looks the names up in inode order."""
    start_time = time.monotonic()
    subprocess.check_output(["du", "--summarize", directory])
    print(f"du {directory.name}: {time.monotonic() - start_time:.2f} s", flush=True)


def time_changes(directory: Path, change_count: int = 200) -> None:
    start_time = time.monotonic()
    for index in range(change_count):
        (directory / f"added{index}").touch(exist_ok=False)
    elapsed_ms = (time.monotonic() - start_time) * 1000
    print(f"create in {directory.name}: {elapsed_ms / change_count:.2f} ms each", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mount-points", type=int, default=30_000)
    parser.add_argument("--entries", type=int, default=1_000_000)
    options = parser.parse_args()
    with start_cell(file_server_count=2) as cell:
        create_directories(cell, options.mount_points, options.entries)
        root = cell.directory / "mount"
        root.mkdir()
        cell.run("mount", root, "--volume", "top", "--cache-directory", cell.directory / "cache")
        try:
            for option in ("-f", "-f", "-lnU"):
                time_listing(root / "users", option, "user", options.mount_points)
                time_listing(root / "files", option, "file", options.entries)
            time_disk_usage(root / "files")
            time_changes(root / "files")
        finally:
            cell.run("unmount", root, "--force")


if __name__ == "__main__":
    main()
