#!/usr/bin/env python3
"""Overloads a file server in each way of scenarios/, and prints one row of figures for each.

docs/internals/scheduler.md explains the columns.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Table = dict[str, Any]

DIRECTORY = Path(__file__).resolve().parent


@dataclass
class Scenario:
    """A workload whose first client group is the other users, and whose last one overloads."""

    files: list[str]  # Concatenated.
    group_overrides: Table = field(default_factory=dict)
    # Raises the overload's rate to a multiple of what the named scenario has measured.
    peak_multiple: tuple[str, int] | None = None
    load_options: tuple[str, ...] = ()
    overload_seconds: range = range(1, 5)
    end_second: int = 5  # From here on the rate is normal.
    duration_s: int | None = None  # Replaces that of the files.


def compose_scenario(name: str, **fields: Any) -> Scenario:
    return Scenario(["base.toml", f"scenarios/{name}.toml"], **fields)


RAMP: Table = {"group_overrides": {"rate": [[0, 50_000], [1, 100_000], [8, 380_000]]},
               "overload_seconds": range(8), "end_second": 8}
CONNECTION_STORM: Table = {"files": ["../workloads/connection_storm.toml"],
                           "overload_seconds": range(10, 22), "end_second": 23}
SCENARIOS = {
    "no_overload": compose_scenario("no_overload"),
    "peak_one_user": compose_scenario("cheap_calls", **RAMP),
    "cheap_calls": compose_scenario("cheap_calls", peak_multiple=("peak_one_user", 3)),
    "cheap_calls_10x": compose_scenario("cheap_calls", peak_multiple=("peak_one_user", 10)),
    **{name: compose_scenario(name) for name in
       ["bulk_reads", "bulk_writes", "small_writes", "huge_directory", "shared_directory",
        "shared_files"]},
    **{f"storm_{name}": compose_scenario(name, group_overrides={"behavior": "storm"})
       for name in ["bulk_reads", "bulk_writes", "small_writes"]},
    # Short enough for the clients' backlog to be served before the run ends.
    "bulk_burst": compose_scenario(
        "bulk_writes", overload_seconds=range(1), end_second=1, group_overrides={
            "rate": [[0, 50], [0.01, 4500], [0.99, 4500], [1, 50]],
            "mix": {"read": 2, "write": 1}}),
    "cache_misses": compose_scenario(
        "cache_misses", load_options=("--server-setting", 'cache_size = "256M"')),
    # The small cache fills early, so later growth would be a leak.
    "sustained_10x": compose_scenario(
        "cheap_calls", peak_multiple=("peak_one_user", 10), duration_s=62,
        overload_seconds=range(30, 60), end_second=60,
        group_overrides={"rate": [[0, 5000], [1, 2_500_000], [59.9, 2_500_000], [60, 5000]]},
        load_options=("--server-setting", 'cache_size = "64M"')),
    "peak_many_users": compose_scenario("many_users", **RAMP),
    "many_users": compose_scenario("many_users", peak_multiple=("peak_many_users", 3)),
    "storm_many_users": compose_scenario("storm", peak_multiple=("peak_many_users", 3)),
    "storm_one_user": compose_scenario(
        "storm", peak_multiple=("peak_many_users", 3), group_overrides={"users": 1}),
    "connection_storm": Scenario(**CONNECTION_STORM),
    "connection_storm_one_user": Scenario(**CONNECTION_STORM, group_overrides={"users": 1}),
    "reconnects": compose_scenario("reconnects", overload_seconds=range(2, 4), end_second=4),
}


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(format_toml_pairs(value)) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def format_toml_pairs(table: Table) -> list[str]:
    return [f"{key} = {format_toml_value(value)}" for key, value in table.items()]


def build_workload(scenario: Scenario, minimum_rate: float) -> str:
    workload = tomllib.loads("\n".join((DIRECTORY / name).read_text() for name in scenario.files))
    workload["duration_s"] = scenario.duration_s or workload["duration_s"]
    group = workload["client_groups"][-1]
    group.update(scenario.group_overrides)
    overload_rate = max(rate for _, rate in group["rate"])
    group["rate"] = [[time_s, max(rate, minimum_rate) if rate == overload_rate else rate]
                     for time_s, rate in group["rate"]]
    return "\n".join(format_toml_pairs(workload))


def count_replies(result: Table, scenario: Scenario) -> list[int]:
    """Returns the correct replies of all groups in each second of the overload."""
    return [sum(group["by_second"][second]["completed_count"]
                for group in result["groups"].values()) for second in scenario.overload_seconds]


def get_p99_ms(group: Table, second: int) -> float | None:
    if second >= len(group["by_second"]):
        return None
    return float(max(group["by_second"][second][kind]["p99_ms"] for kind in ("read", "mutation")))


def find_backlog_end(group: Table, end_second: int) -> int | None:
    """Returns the first second after the overload with about as many replies as arrivals."""
    for index, second in enumerate(group["by_second"][end_second:], end_second):
        if abs(second["completed_count"] - second["operation_count"]) <= (
                0.1 * second["operation_count"]):
            return index
    return None


def summarize_result(result: Table, scenario: Scenario, peak: int) -> dict[str, float | None]:
    others, batch = result["groups"].values()
    server = result["servers"]["file-0"]
    backlog_end = find_backlog_end(batch, scenario.end_second)
    rss_bytes = [server["by_second"][index]["max_rss_bytes"] for index in scenario.overload_seconds]
    reply_rate = statistics.mean(count_replies(result, scenario))

    def get_overload_mean(source: Table, key: str) -> float:
        return statistics.fmean(source["by_second"][second][key]
                                for second in scenario.overload_seconds)

    return {
        "read_ms": others["read"]["p99_ms"],
        "mutate_ms": others["mutation"]["p99_ms"],
        "failed": others["failed_count"],
        "busy_p99": result["busy_reply_p99_ms"],
        "busy_max": result["busy_reply_max_ms"],
        "control": result["control_reply_max_ms"],
        "offered_k": get_overload_mean(batch, "operation_count") / 1000,
        "received_k": get_overload_mean(server, "received_call_count") / 1000,
        "replies_k": reply_rate / 1000,
        "best_k": max(count_replies(result, scenario)) / 1000,
        "peak_%": 100 * reply_rate / peak if peak else None,
        "after_ms": get_p99_ms(others, scenario.end_second + 1),
        "backlog_s": backlog_end and backlog_end - scenario.end_second,
        "own_after": backlog_end and get_p99_ms(batch, backlog_end),
        "own_max": max(batch[kind]["max_ms"] for kind in ("read", "mutation")),
        "rss_mib": server["max_rss_bytes"] >> 20,
        "growth": (rss_bytes[-1] - rss_bytes[0]) >> 20,
        "sockets": server["max_connections"],
    }


def print_row(name: str, summary: dict[str, float | None], has_header: bool) -> None:
    name_width = max(map(len, SCENARIOS))
    if has_header:
        print("scenario".ljust(name_width), *summary)
    cells = (("-" if value is None else f"{round(value, 1 if value < 100 else 0):g}")
             .rjust(len(key)) for key, value in summary.items())
    print(name.ljust(name_width), *cells, flush=True)


def run_workload(workload: str, scenario: Scenario, bin_directory: Path, result_path: Path) -> bool:
    """Returns whether the run was valid and had no violation."""
    result_path.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=result_path.parent) as directory:
        workload_path = Path(directory, "workload.toml")
        workload_path.write_text(workload)
        process = subprocess.run(
            [bin_directory / "cellfs-load", "run", workload_path, "--directory", directory,
             "--output", result_path, *scenario.load_options],
            capture_output=True, text=True,
        )
    if process.returncode != 0:
        print(f"{result_path.stem}: {process.stdout}{process.stderr}", file=sys.stderr)
    return process.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--bin-directory", type=Path, default=DIRECTORY / "../../build/release/bin")
    parser.add_argument("--output-directory", type=Path, default=DIRECTORY / "../../build/overload")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    peaks: dict[str, int] = {}
    has_succeeded = True
    for name in options.scenario:
        scenario = SCENARIOS[name]
        peak_name, multiple = scenario.peak_multiple or ("", 0)
        peak = peaks.get(peak_name, 0)
        result_path = options.output_directory.resolve() / f"{name}.json"
        workload = build_workload(scenario, multiple * peak)
        has_succeeded &= run_workload(workload, scenario, options.bin_directory, result_path)
        if result_path.exists():
            result = json.loads(result_path.read_text())
            print_row(name, summarize_result(result, scenario, peak), has_header=not peaks)
            peaks[name] = max(count_replies(result, scenario))
    return 0 if has_succeeded else 1


if __name__ == "__main__":
    sys.exit(main())
