#!/usr/bin/env python3
"""Runs the main job on every testbed, and prints one table. Requires root.

docs/internals/load.md explains the testbeds and the columns.
"""

import argparse
import json
import sys
import tomllib
from pathlib import Path
from typing import Any

from load_runs import Workload, load_workload, remove_heavy_users, run_workload

NETWORKS = ("loopback", "ten_gigabit", "gigabit", "packet_limited")
TESTBED_OPTIONS = {**{name: ("--network", name) for name in NETWORKS},
                   "slow_disk": ("--disk", "slow")}
DEFAULT_ROWS = [*(f"{workload}:{network}" for workload in ("campus_night", "mixed_overload")
                  for network in NETWORKS), "cold_server:slow_disk"]
WITHOUT_HEAVY_USERS = "without_heavy"
COLUMNS = ("Run", "Others' p99, ms", "Worst second", "Mounts' p99", "Failed",
           "First response, ms: others / heavy", "Heavy, 1000/s: offered / sent / completed",
           "Refused, 1000/s: server / local", "Heavy MB/s", "Maintenance MB/s: mean / worst window",
           "Control, ms", "Verdict")


def format_pair(first: float, second: float) -> str:
    return " / ".join(f"{value:,.{1 if value < 100 else 0}f}" for value in (first, second))


def format_latencies(group: dict[str, Any] | None, key: str = "p99_ms") -> str:
    return format_pair(group["read"][key], group["mutation"][key]) if group else "-"


def format_maintenance(result: dict[str, Any]) -> str:
    """The rate of file-0 while a backup or check runs, and its minimum in any window."""
    events = [event for event in result["events"] if event["action"] in ("backup", "check")]
    rates = [second["maintenance_bytes"] / 1e6
             for time_s, second in enumerate(result["servers"]["file-0"]["by_second"])
             if any(round(event["started_s"]) <= time_s < event["finished_s"] for event in events)]
    if not rates:
        return "-"
    length = min(result["window_s"], len(rates))
    worst_sum = min(sum(rates[start:start + length]) for start in range(len(rates) - length + 1))
    return format_pair(sum(rates) / len(rates), worst_sum / length)


def print_row(name: str, result: dict[str, Any]) -> None:
    others = result["ordinary_users"]
    heavy_groups = [group for group in result["groups"].values() if group["is_heavy"]]

    def format_heavy_rates(*keys: str, unit: float = 1e3) -> str:
        totals = (sum(group[key] for group in heavy_groups) for key in keys)
        return " / ".join(f"{total / result['duration_s'] / unit:,.1f}" for total in totals)

    heavy_response_ms = max((group["first_response_max_ms"] for group in heavy_groups), default=0)
    cells = (name, format_latencies(others), format_latencies(others, "worst_second_p99_ms"),
             format_latencies(result["groups"].get("mounts")), f"{others['failed_count']:,}",
             format_pair(others["first_response_max_ms"], heavy_response_ms),
             format_heavy_rates("operation_count", "server_call_count", "completed_count"),
             format_heavy_rates("server_refusal_count", "local_refusal_count"),
             format_heavy_rates("data_bytes", unit=1e6), format_maintenance(result),
             f"{result['control_reply_max_ms']:,.0f}", "Passed" if result["is_valid"] else "Failed")
    print("|", " | ".join(cells), "|", flush=True)


def load_workload_or_scenario(name: str) -> Workload:
    directory = Path(__file__).parent / "overload"
    scenario_path = directory / "scenarios" / f"{name}.toml"
    if not scenario_path.exists():
        return load_workload(name)
    return tomllib.loads((directory / "base.toml").read_text() + scenario_path.read_text())


def shorten_workload(workload: Workload, max_duration_s: int) -> None:
    """Scales the times of all rates and events."""
    factor = max_duration_s / workload["duration_s"]
    if factor >= 1:
        return
    workload["duration_s"] = max_duration_s
    for group in workload["client_groups"]:
        group["rate"] = [[time_s * factor, rate] for time_s, rate in group["rate"]]
    for event in workload.get("events", []):
        event["at_s"] *= factor


def run_row(row: str, mount_count: int, max_duration_s: int | None,
            server_settings: list[str]) -> dict[str, Any]:
    name, testbed, *variant = row.split(":")
    workload = load_workload_or_scenario(name)
    if max_duration_s:
        shorten_workload(workload, max_duration_s)
    if variant:
        remove_heavy_users(workload)
    options = [f"--server-setting={setting}" for setting in server_settings]
    return run_workload(workload, *TESTBED_OPTIONS[testbed], "--mounts", mount_count,
                        *options).values


def parse_row(row: str) -> str:
    _, testbed, *variant = row.split(":")
    if testbed not in TESTBED_OPTIONS or variant not in ([], [WITHOUT_HEAVY_USERS]):
        raise ValueError(row)
    return row


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", type=parse_row, default=DEFAULT_ROWS, metavar="ROW",
                        help=f"WORKLOAD:TESTBED or WORKLOAD:TESTBED:{WITHOUT_HEAVY_USERS}, "
                             "where WORKLOAD is a workload or an overload scenario, "
                             f"and TESTBED is one of {', '.join(TESTBED_OPTIONS)}")
    parser.add_argument("--mounts", type=int, default=4, help="real mounts in each run")
    parser.add_argument("--max-duration", type=int, metavar="SECONDS",
                        help="compresses the schedule of longer workloads")
    parser.add_argument("--server-setting", action="append", default=[], metavar="LINE",
                        help="a TOML line for the [file_server] section")
    parser.add_argument("--output-directory", type=Path, help="keeps each run's result")
    parser.add_argument("--results", nargs="+", type=Path, default=[], metavar="FILE",
                        help="prints these results instead of running anything")
    options = parser.parse_args()
    print("|", " | ".join(COLUMNS), "|\n" + "|---" * len(COLUMNS) + "|")
    saved_results = {path.stem: json.loads(path.read_text()) for path in options.results}
    problems = []
    for row in saved_results or options.rows:
        result = saved_results.get(row) or run_row(row, options.mounts, options.max_duration,
                                                   options.server_setting)
        if options.output_directory:
            options.output_directory.mkdir(parents=True, exist_ok=True)
            (options.output_directory / f"{row}.json").write_text(json.dumps(result))
        print_row(row, result)
        problems += [f"{row}: {text}" for text in result["problems"] + result["violation_examples"]]
    print("", *problems, sep="\n")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
