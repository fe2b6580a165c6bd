"""Runs cellfs-load on the example workloads and on variants of them."""

import argparse
import json
import math
import os
import subprocess
import tempfile
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench_cell import BIN_DIRECTORY

Workload = dict[str, Any]

LATENCY_LIMIT_MS = 20
SEARCH_STEP = 1.15


def load_workload(name: str) -> Workload:
    return tomllib.loads((Path(__file__).parent / "workloads" / f"{name}.toml").read_text())


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + format_toml_pairs(value, ", ") + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def format_toml_pairs(table: dict[str, Any], separator: str) -> str:
    return separator.join(f"{key} = {format_toml_value(value)}" for key, value in table.items())


def remove_heavy_users(workload: Workload) -> None:
    """Removes the groups that cellfs-load classifies as heavy, and the events on their clients."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(format_toml_pairs(workload, "\n"), file=file, flush=True)
        lines = subprocess.check_output([BIN_DIRECTORY / "cellfs-load", "describe", file.name],
                                        text=True).splitlines()
    for table, key in (("client_groups", "name"), ("events", "client_group")):
        workload[table] = [entry for entry in workload.get(table, [])
                           if f"Heavy group: {entry.get(key)}" not in lines]


@dataclass
class LoadResult:
    values: dict[str, Any]  # The keys are those of docs/internals/load.md.

    def get_goodput(self) -> float:
        return float(self.values["goodput_per_s"])

    def get_p99_ms(self, kind: str, group: str = "interactive") -> float:
        return float(self.values["groups"][group][kind]["p99_ms"])

    def meets_latency_limit(self) -> bool:
        p99_ms = max(self.get_p99_ms("read"), self.get_p99_ms("mutation"))
        return bool(self.values["is_valid"]) and p99_ms <= LATENCY_LIMIT_MS

    def format_p99(self, group: str = "interactive") -> str:
        return f"{self.get_p99_ms('read', group):.1f}/{self.get_p99_ms('mutation', group):.1f} ms"

    def format_summary(self) -> str:
        core_count = self.values["servers"]["file-0"]["cpu_s"] / self.values["duration_s"]
        summary = f"{self.get_goodput():.0f}/s, p99 {self.format_p99()}, {core_count:.2f} cores"
        return summary if self.meets_latency_limit() else f"{summary}, FAILED"


def run_workload(workload: Workload, *options: object, launcher: Sequence[str] = ()) -> LoadResult:
    """Runs `launcher cellfs-load run options`. Raises RuntimeError on a violation or a failure."""
    with tempfile.TemporaryDirectory(prefix="cellfs-bench-") as directory:
        workload_path = Path(directory, "workload.toml")
        workload_path.write_text(format_toml_pairs(workload, "\n"))
        result_path = Path(directory, "result.json")
        process = subprocess.run(
            [*launcher, BIN_DIRECTORY / "cellfs-load", "run", workload_path,
             "--directory", directory, "--output", result_path, *map(str, options)],
            capture_output=True, text=True, env={**os.environ, "SPDLOG_LEVEL": "warn"},
        )
        if not result_path.exists():
            raise RuntimeError(f"cellfs-load exited with {process.returncode}: {process.stderr}")
        values = json.loads(result_path.read_text())
    os.sync()  # Keeps this run's writeback out of the next run.
    if any(values["violations"].values()):
        raise RuntimeError(f"violations in {workload['name']}: {values['violation_examples']}")
    return LoadResult(values)


def run_at_rate(workload: Workload, rate_per_s: float, *options: object) -> LoadResult:
    """Offers `rate_per_s` on a workload that has one client group and a constant rate."""
    (group,) = workload["client_groups"]
    return run_workload(workload, "--rate-scale", rate_per_s / group["rate"][0][1], *options)


def find_capacity(workload: Workload, rate_per_s: float, trial_count: int,
                  *options: object) -> LoadResult:
    """Returns the fastest run within the latency limit or, if there is none, the slowest run.

    The criterion is that of `cellfs-load capacity`, but the number of trials is fixed.
    """
    passed_rate, failed_rate = 0.0, math.inf
    for _ in range(trial_count):
        result = run_at_rate(workload, rate_per_s, *options)
        if result.meets_latency_limit() or passed_rate == 0:
            best_result = result
        if result.meets_latency_limit():
            passed_rate = rate_per_s
        else:
            failed_rate = rate_per_s
        if passed_rate == 0:
            rate_per_s /= SEARCH_STEP
        else:
            rate_per_s = min(passed_rate * SEARCH_STEP, math.sqrt(passed_rate * failed_rate))
    return best_result


def add_search_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rate", type=float, default=100_000,
                        help="calls per second in the first trial of a capacity search")
    parser.add_argument("--trial-count", type=int, choices=range(1, 13), default=4, metavar="N",
                        help="runs in each capacity search")
