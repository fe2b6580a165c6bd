#!/usr/bin/env python3
"""Measures the file server's speed targets, and prints one line for each.

Latencies are read/mutation. FAILED marks a search in which no trial was valid and within 20 ms.
Set CELLFS_BIN_DIRECTORY to measure another build. docs/internals/performance.md describes the rows.
"""

import argparse
import json
import os
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

from bench_cell import BIN_DIRECTORY, start_cell
from file_transfer import create_large_file
from load_runs import Workload, add_search_options, find_capacity, load_workload, run_workload

Options = argparse.Namespace

STREAM_MIB = 2048
READ_THREAD_COUNT = 32


def format_capacity(workload: Workload, options: Options, cpu_count: int = 4) -> str:
    return find_capacity(workload, options.rate * cpu_count / 4, options.trial_count,
                         "--server-cpus", cpu_count).format_summary()


def measure_night(options: Options) -> str:
    return format_capacity(load_workload("night_capacity"), options)


def load_connected_night() -> Workload:
    """Near capacity, the example's warm-up can end before all handshakes have."""
    return load_workload("night_capacity") | {"warmup_s": 10}


def measure_night_connected(options: Options) -> str:
    return format_capacity(load_connected_night(), options)


def measure_no_maintenance(options: Options) -> str:
    workload = load_connected_night()
    workload["events"] = [event for event in workload["events"] if "repeat" not in event]
    return format_capacity(workload, options)


def measure_many_clients(options: Options) -> str:
    workload = load_connected_night()
    workload["client_groups"][0]["count"] = 18_900  # With the tools, under 19,000 connections.
    workload["warmup_s"] = 20
    return format_capacity(workload, options)


def measure_one_volume(options: Options) -> str:
    workload = load_connected_night()
    workload["volume_groups"][0].update(
        count=1, files_per_volume={"distribution": "fixed", "value": 50_000})
    return format_capacity(workload, options)


def measure_eight_cores(options: Options) -> str:
    return format_capacity(load_workload("night_capacity"), options, cpu_count=8)


def format_campus_latency(workload: Workload, *load_options: str) -> str:
    result = run_workload(workload, *load_options)
    text = ", ".join(f"{name} p99 {result.format_p99(name)}" for name in ("interactive", "desktop"))
    return text if result.values["is_valid"] else f"{text}, INVALID"


def measure_campus(_: Options) -> str:
    return format_campus_latency(load_workload("campus_night"))


def measure_campus_kill(_: Options) -> str:
    workload = load_workload("campus_night")
    workload["events"] += [{"at_s": 20, "action": "kill", "node": "file-1"},
                           {"at_s": 30, "action": "start", "node": "file-1"}]
    workload["events"].sort(key=lambda event: event["at_s"])
    return format_campus_latency(workload)


def measure_campus_small_cache(_: Options) -> str:
    """The server's caches get a quarter of the data's size. The page cache is not limited."""
    return format_campus_latency(load_workload("campus_night"),
                                 "--server-setting", 'cache_size = "430M"')


def measure_stream(_: Options) -> str:
    with start_cell() as cell:
        source = cell.directory / "large"
        create_large_file(source, STREAM_MIB)
        cell.run("volume", "create", "stream")
        write_s = cell.time_command("file", "put", source, "stream:/large")
        read_s = cell.time_command("file", "get", "stream:/large", os.devnull)
    return f"read {STREAM_MIB / read_s:.0f} MiB/s, write {STREAM_MIB / write_s:.0f} MiB/s"


def measure_many_files(options: Options) -> str:
    """The storage layer alone, with caches for a memory limit of a tenth of the data's size."""
    with tempfile.TemporaryDirectory(prefix="cellfs-bench-") as directory:
        output = subprocess.check_output(
            [BIN_DIRECTORY / "cellfs-storage-bench", "scale", "--directory", Path(directory, "p"),
             f"--volumes={options.file_count // 1000}", "--files-per-volume=1000",
             "--median-file-bytes=400", f"--cache={options.file_count * 40}",
             f"--threads={READ_THREAD_COUNT}", "--seconds=10", "--rate=3000",
             f"--write-seconds={options.write_seconds}"], text=True)
        fio_output = subprocess.check_output(
            ["fio", "--name=disk", f"--filename={directory}/disk", "--size=1G", "--rw=randread",
             "--direct=1", f"--numjobs={READ_THREAD_COUNT}", "--runtime=3", "--group_reporting",
             "--output-format=json"])
    figures = {name: float(value) for name, value in map(str.split, output.splitlines())}
    disk_rate = json.loads(fio_output)["jobs"][0]["read"]["iops"]
    return (f"{figures['random_reads_per_s']:.0f} reads/s, disk {disk_rate:.0f}/s, "
            f"longest write {figures['overwrite_p100_ms']:.0f} ms")


ROWS: dict[str, Callable[[Options], str]] = {
    function.__name__.removeprefix("measure_"): function for function in (
        measure_night, measure_night_connected, measure_no_maintenance, measure_many_clients,
        measure_one_volume, measure_eight_cores, measure_campus, measure_campus_kill,
        measure_campus_small_cache, measure_stream, measure_many_files)
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--file-count", type=int, default=10_000_000, help="for many_files")
    parser.add_argument("--write-seconds", type=int, default=1800, help="for many_files")
    add_search_options(parser)
    options = parser.parse_args()
    for name in options.rows:
        print(f"{name}: {ROWS[name](options)}", flush=True)


if __name__ == "__main__":
    main()
