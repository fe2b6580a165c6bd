#!/usr/bin/env python3
"""Overloads a file server in each way of scenarios/, and prints what the other users saw."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

DIRECTORY = Path(__file__).resolve().parent
SCENARIOS = sorted(path.stem for path in (DIRECTORY / "scenarios").glob("*.toml"))
SERVER_SETTINGS = {"cache_misses": ["--server-setting", 'cache_size = "256M"']}
OVERLOAD_SECONDS = slice(2, 5)  # The backlog is full, so each accepted arrival replaces a reply.
RECOVERY_SECOND = 6  # Starts one second after the overload has ended.


def get_recovered_p99_ms(group: dict[str, Any]) -> float:
    second = group["by_second"][RECOVERY_SECOND]
    return float(max(second[kind]["p99_ms"] for kind in ("read", "mutation")))


def summarize_result(result: dict[str, Any]) -> dict[str, float]:
    others, batch = result["groups"]["interactive"], result["groups"]["batch"]
    overload = batch["by_second"][OVERLOAD_SECONDS]
    server = result["servers"]["file-0"]
    return {
        "read_p99_ms": others["read"]["p99_ms"],
        "mutation_p99_ms": others["mutation"]["p99_ms"],
        "failed_count": others["failed_count"],
        "batch_replies_per_s": sum(
            second["operation_count"] - second["failed_count"] for second in overload
        ) // len(overload),
        "batch_sent_per_s": sum(
            second["server_call_count"] for second in overload
        ) // len(overload),
        "recovered_p99_ms": get_recovered_p99_ms(others),
        "batch_recovered_p99_ms": get_recovered_p99_ms(batch),
        "batch_max_ms": batch["read"]["max_ms"],
        "batch_lag_max_ms": batch["generator_lag"]["max_ms"],
        "busy_p99_ms": result["busy_reply_p99_ms"],
        "busy_max_ms": result["busy_reply_max_ms"],
        "control_max_ms": result["control_reply_max_ms"],
        "rss_mib": server["max_rss_bytes"] >> 20,
        "connections": server["max_connections"],
        "offered_fraction": result["offered_fraction"],
        "violations": sum(result["violations"].values()),
    }


def run_scenario(name: str, bin_directory: Path, output_directory: Path, rate_scale: float) -> bool:
    """Returns whether the run was valid and had no violation."""
    result_path = output_directory / f"{name}.json"
    result_path.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory) as directory:
        workload_path = Path(directory, "workload.toml")
        parts = (DIRECTORY / "base.toml", DIRECTORY / "scenarios" / f"{name}.toml")
        workload_path.write_text("\n".join(part.read_text() for part in parts))
        process = subprocess.run(
            [bin_directory / "cellfs-load", "run", workload_path, "--directory", directory,
             "--output", result_path, "--rate-scale", str(rate_scale),
             *SERVER_SETTINGS.get(name, [])],
            capture_output=True, text=True,
        )
    if result_path.exists():
        summary = summarize_result(json.loads(result_path.read_text()))
        print(name, *(f"{key}={round(value, 2)}" for key, value in summary.items()), flush=True)
    if process.returncode != 0:
        print(f"{name}: {process.stderr}", file=sys.stderr)
    return process.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--bin-directory", type=Path, default=DIRECTORY / "../../build/release/bin")
    parser.add_argument("--output-directory", type=Path, default=DIRECTORY / "../../build/overload")
    parser.add_argument("--rate-scale", type=float, default=1, help="multiplies every rate")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    outcomes = [
        run_scenario(name, options.bin_directory, options.output_directory.resolve(),
                     options.rate_scale)
        for name in options.scenario
    ]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
