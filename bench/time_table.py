#!/usr/bin/env python3
"""Shows where the machines' time goes in a run of `sharded_run.py`.

Run `record` on every machine, and then `report` on the outputs and the run's result.
"""

import argparse
import collections
import contextlib
import glob
import itertools
import json
import os
import statistics
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Counters = dict[str, float]

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
MIN_THREAD_CORE_COUNT = 0.03
STALL_ROW_COUNT = 10


def read_thread_times() -> dict[tuple[int, str], float]:
    """Returns each thread's seconds on a CPU and in the run queue, by thread ID and counter."""
    times = {}
    for task in map(Path, glob.glob("/proc/[0-9]*/task/*")):
        with contextlib.suppress(OSError):  # The thread has exited.
            # A kernel worker's name changes after the slash.
            program, thread = ((path / "comm").read_text().strip().partition("/")[0]
                               for path in (task.parents[1], task))
            name = f"{program}/{thread.rstrip('0123456789')}".removesuffix(f"/{program}")
            run_ns, wait_ns, _ = map(int, (task / "schedstat").read_text().split())
            times[int(task.name), f"thread {name}"] = run_ns / 1e9
            times[int(task.name), "run queue"] = wait_ns / 1e9
    return times


def read_machine_counters(interface: str) -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {field: int(count) / TICKS_PER_S for field, count in zip(CPU_FIELDS, ticks)}
    for name in ("rx_bytes", "tx_bytes", "rx_packets", "tx_packets"):
        counters[name] = int(Path("/sys/class/net", interface, "statistics", name).read_text())
    for device in Path("/sys/block").glob("*/device"):
        fields = (device.parent / "stat").read_text().split()
        counters["disk_busy"] = counters.get("disk_busy", 0) + int(fields[9]) / 1000
        counters["disk_bytes"] = (counters.get("disk_bytes", 0) +
                                  512 * (int(fields[2]) + int(fields[6])))
    return counters


def record(options: argparse.Namespace) -> None:
    """Prints the counters' increments of each second, as lines of JSON."""
    previous, previous_threads = read_machine_counters(options.interface), read_thread_times()
    while True:
        time.sleep(1 - time.time() % 1)
        current, threads = read_machine_counters(options.interface), read_thread_times()
        increments = collections.defaultdict(float, {
            name: value - previous[name] for name, value in current.items()})
        for key, seconds in threads.items():
            increments[key[1]] += seconds - previous_threads.get(key, 0)
        print(json.dumps({"role": options.role, "time": time.time(), "counters": {
            name: round(value, 3) for name, value in increments.items() if value >= 0.001}}),
            flush=True)
        previous, previous_threads = current, threads


def print_row(cells: Iterable[object]) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_header(*columns: str) -> None:
    print()
    print_row(columns)
    print("|---" * len(columns) + "|")


def find_finish_time(server: Any, end_s: int) -> int:
    """Returns the second in which the server had dumped and checked 99% of its bytes."""
    totals = list(itertools.accumulate(
        second["maintenance_bytes"] for second in server["by_second"][:end_s]))
    return next(index + 1 for index, total in enumerate(totals) if total >= 0.99 * totals[-1])


def print_maintenance(result: Any) -> None:
    end_s = 1 + int(max(event["finished_s"] for event in result["events"]
                        if event["action"] in ("backup", "check")))
    servers = sorted((find_finish_time(server, end_s), name, server["maintenance_bytes"] / 1e6)
                     for name, server in result["servers"].items() if name.startswith("file"))
    print_header("Backup and check", "Finished at, s", "Server", "Its MB")
    for label, fraction in (("Half", 0.5), ("90%", 0.9), ("Last", 1)):
        finish_s, name, size_mb = servers[max(round(fraction * len(servers)), 1) - 1]
        print_row((label, finish_s, name, f"{size_mb:.0f}"))


def print_machines(samples: list[Any]) -> None:
    print_header("Role", "User, %", "Kernel, %", "Steal, %", "Idle on disk, %", "Idle, %",
                 "Threads in the run queue", "Disk busy, %", "Disk, MB/s", "Network, MB/s",
                 "Packets, 1000/s", "Cores by thread")
    for role in sorted({sample["role"] for sample in samples}):
        rows = [sample["counters"] for sample in samples if sample["role"] == role]
        means = collections.defaultdict(float, {
            name: statistics.fmean(row.get(name, 0) for row in rows)
            for name in set().union(*rows)})
        cpu_count = sum(means[field] for field in CPU_FIELDS)
        shares = (sum(means[field] for field in fields) / cpu_count for fields in (
            ("user", "nice"), ("system", "irq", "softirq"), ("steal",), ("iowait",), ("idle",)))
        threads = sorted(((cores, name.removeprefix("thread ")) for name, cores in means.items()
                          if name.startswith("thread ") and cores >= MIN_THREAD_CORE_COUNT),
                         reverse=True)
        print_row((role, *(f"{100 * share:.0f}" for share in shares), f"{means['run queue']:.1f}",
                   f"{100 * means['disk_busy']:.0f}", f"{means['disk_bytes'] / 1e6:.0f}",
                   f"{(means['rx_bytes'] + means['tx_bytes']) / 1e6:.0f}",
                   f"{(means['rx_packets'] + means['tx_packets']) / 1e3:.0f}",
                   ", ".join(f"{name} {cores:.2f}" for cores, name in threads)))


def print_stalls(samples_by_path: dict[Path, list[Any]]) -> None:
    """Lists the machines that most lacked a CPU, which the cell cannot help."""
    rows = []
    for path, samples in samples_by_path.items():
        steal_s, total_s = (sum(sample["counters"].get(field, 0) for sample in samples
                                for field in fields) for fields in (["steal"], CPU_FIELDS))
        gap_s = max(end["time"] - start["time"] for start, end in itertools.pairwise(samples))
        rows.append((round(100 * steal_s / total_s), round(gap_s, 1), str(path)))
    print_header("Steal, %", "Longest time between samples, s", "Machine")
    for row in sorted(rows, reverse=True)[:STALL_ROW_COUNT]:
        print_row(row)


def report(options: argparse.Namespace) -> None:
    if options.result:
        print_maintenance(json.loads(options.result.read_text()))
    samples_by_path = {
        path: [sample for sample in map(json.loads, path.read_text().splitlines())
               if options.start_time < sample["time"] <= options.end_time]
        for path in options.paths}
    print_machines(list(itertools.chain(*samples_by_path.values())))
    print_stalls({path: samples for path, samples in samples_by_path.items() if len(samples) > 1})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("record", help="print this machine's counters until killed")
    command.set_defaults(function=record)
    command.add_argument("role", help="the report averages the machines that have the same role")
    command.add_argument("interface", help="the network interface that carries the cell's traffic")
    command = commands.add_parser("report", help="summarize the outputs of record")
    command.set_defaults(function=report)
    command.add_argument("paths", nargs="+", type=Path)
    command.add_argument("--result", type=Path, help="written by cellfs-load")
    command.add_argument("--start-time", type=float, default=0, help="Unix time")
    command.add_argument("--end-time", type=float, default=time.time(), help="Unix time")
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
