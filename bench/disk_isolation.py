#!/usr/bin/env python3
"""Measures what a faulty, busy disk costs the volumes on another disk of its server. Needs root.

The faulty disk is the server's first one, which also holds its state files. One user loads it with
writes through a mount and with moves and releases, and uses the healthy disk at the same time.
"""

import argparse
import contextlib
import errno
import multiprocessing
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from bench_cell import BenchCell, start_cell

from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk

FAULTS: dict[str, dict[str, int]] = {
    "none": {}, "full": {}, "slow": {"sync_delay_us": 400_000, "read_delay_us": 100_000},
    "stuck": {"is_stuck": 1}, "failed": {"sync_errno": errno.EIO}}
WRITER_COUNT = 64
JOB_COUNT = 24  # Of each kind. A server runs fewer at once.
BLOCK = os.urandom(1 << 20)


@contextlib.contextmanager
def mount_faulty_disk(cell: BenchCell) -> Iterator[FaultyDisk]:
    path = cell.cell.get_data_directory(FAULTY_SERVER)
    cell.cell.kill_node(FAULTY_SERVER)
    shutil.copytree(path, cell.directory / "data")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "faulty", path], check=True)
    try:
        shutil.copytree(cell.directory / "data", path, dirs_exist_ok=True)
        disk = FaultyDisk(cell.cell, cell.directory)
        yield disk
        disk.kill_server()
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


@contextlib.contextmanager
def mount_cell(cell: BenchCell, name: str) -> Iterator[Path]:
    path = cell.directory / name
    path.mkdir()
    cell.run("mount", path, "--cache-directory", f"{path}.cache")
    try:
        yield path
    finally:
        cell.run("unmount", path, "--force")


def write_blocks(path: Path) -> None:
    while True:
        with contextlib.suppress(OSError), path.open("wb", buffering=0) as file:
            file.write(BLOCK)
            os.fsync(file.fileno())
        time.sleep(0.2)


def run_writers(directory: Path) -> None:
    """In a process of its own, because a new child would wait for the close of its files."""
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        executor.map(write_blocks, [directory / str(index) for index in range(WRITER_COUNT)])


def time_appends(path: Path, duration_s: float) -> str:
    times_ms = []
    end_time = time.monotonic() + duration_s
    with path.open("ab", buffering=0) as file:
        while (start_time := time.monotonic()) < end_time:
            file.write(BLOCK[:4096])
            os.fsync(file.fileno())
            times_ms.append(1000 * (time.monotonic() - start_time))
            time.sleep(0.005)
    times_ms.sort()
    return f"p99 {times_ms[len(times_ms) * 99 // 100]:.1f} ms, longest {times_ms[-1]:.0f} ms"


def read_resident_mib(cell: BenchCell) -> int:
    statm = Path(f"/proc/{cell.cell.get_pid(FAULTY_SERVER)}/statm").read_text()
    return int(statm.split()[1]) * 4096 >> 20


def create_volumes(cell: BenchCell) -> None:
    names = [f"job{index}" for index in range(2 * JOB_COUNT)]
    cell.run("volume", "create", "faulty", *names, "--server", FAULTY_SERVER)
    for name in names:
        cell.run("file", "put", "-", f"{name}:/file", stdin=BLOCK)
        cell.run("volume", "add-replica", name, HEALTHY_SERVER)
    (cell.directory / "healthy").mkdir()
    cell.run("partition", "add", FAULTY_SERVER, cell.directory / "healthy")
    for name in ("healthy", "moved"):
        cell.run("volume", "create", name, "--server", HEALTHY_SERVER)
        cell.run("volume", "move", name, FAULTY_SERVER, "--partition", cell.directory / "healthy")
    for name in ("faulty", "healthy"):
        cell.run("mountpoint", "create", f"root.cell:/{name}", name)


def time_job(cell: BenchCell, *arguments: str) -> str:
    start_time = time.monotonic()
    status = cell.cell.run("volume", *arguments, "--timeout", "20s", status=None).returncode
    return f"{arguments[0]} {time.monotonic() - start_time:.2f} s{' (failed)' if status else ''}"


def measure_fault(fault: str, duration_s: float) -> None:
    with contextlib.ExitStack() as stack:
        cell = stack.enter_context(start_cell(2))
        cell.run("volume", "move", "root.cell", HEALTHY_SERVER)
        disk = stack.enter_context(mount_faulty_disk(cell))
        create_volumes(cell)
        executor = stack.enter_context(ProcessPoolExecutor(2))
        busy, idle = (stack.enter_context(mount_cell(cell, name)) for name in ("busy", "idle"))
        writers = multiprocessing.Process(target=run_writers, args=[busy / "faulty"])
        writers.start()
        stack.callback(disk.restart_server)  # Or the mount would wait with its queued writes.
        stack.callback(writers.kill)
        time.sleep(2)
        initial_mib = read_resident_mib(cell)
        disk.write_settings(**FAULTS[fault])
        if fault == "full":
            with (disk.path / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk.path).free - 1)
        for index in range(JOB_COUNT):
            for arguments in (("move", f"job{index}", HEALTHY_SERVER),
                              ("release", f"job{JOB_COUNT + index}")):
                stack.callback(stack.enter_context(cell.cell.start_command(
                    "volume", *arguments, stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL)).kill)
        appends = [executor.submit(time_appends, mount / "healthy" / mount.name, duration_s)
                   for mount in (busy, idle)]
        time.sleep(1)
        jobs = [time_job(cell, "release", "moved"), time_job(cell, "move", "moved", HEALTHY_SERVER)]
        time.sleep(duration_s + 2)
        status = cell.cell.run_json("status", status=None)
        is_named = any(str(disk.path) in problem["description"] for problem in status["problems"])
        growth_mib = read_resident_mib(cell) - initial_mib
        disk.write_settings()
        print(f"{fault}: same mount {appends[0].result()}; other mount {appends[1].result()}; "
              f"{', '.join(jobs)}; server grows by {growth_mib} MiB; "
              f"status {'names' if is_named else 'does not name'} the disk", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--duration-s", type=float, default=10)
    options = parser.parse_args()
    for fault in options.faults:
        measure_fault(fault, options.duration_s)


if __name__ == "__main__":
    main()
