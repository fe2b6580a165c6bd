"""Runs rounds of random faults on an existing build, and prints totals. Requires root."""

import argparse
import itertools
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from campaign.findings import Findings
from campaign.runner import can_create_namespaces, run_round
from campaign.scenarios import OVERLOAD_SCENARIOS, SCENARIOS
from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT

# They would take the CPU time of concurrent rounds.
EXCLUSIVE_SCENARIOS = ["storm_with_crashes", *OVERLOAD_SCENARIOS]


def parse_options():
    parser = argparse.ArgumentParser(prog="scripts/fault_campaign.sh", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("duration", type=float, help="seconds after which each job starts no further round")
    add("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4),
        help="concurrent rounds")
    add("--scenario", nargs="+", choices=SCENARIOS,
        help="taken in turn; otherwise all, and those with overload last and alone")
    add("--seed", type=int, default=random.randrange(10**6), help="of the first round")
    add("--round-duration", type=int, default=30, help="seconds of faults")
    add("--rate-scale", type=float, default=1, help="multiplies the rates of file calls")
    add("--only-actors", nargs="*", metavar="CLASS", help="omits a scenario's other actors")
    add("--output", type=Path, default=REPOSITORY_ROOT / "build/campaign",
        help="receives the logs of failed rounds")
    return parser.parse_args()


def run_and_print_round(options, scenario, index):
    seed = options.seed + index
    findings = run_round(scenario, seed, options.round_duration, options.rate_scale, options.output,
                         options.only_actors)
    print("\n    ".join([f"{scenario} --seed {seed}: {format_totals(findings)}",
                         *findings.violations[:3]]), flush=True)
    return findings


def run_rounds(options, round_indexes, end_time):
    scenarios = options.scenario or [name for name in SCENARIOS if name not in EXCLUSIVE_SCENARIOS]
    totals = Findings()
    for index in round_indexes:
        totals.merge(run_and_print_round(options, scenarios[index % len(scenarios)], index))
        if time.monotonic() >= end_time:
            return totals


def format_totals(findings):
    return (f"{sum(findings.fault_counts.values()):,} faults, "
            f"{sum(findings.operation_counts.values()):,} checked operations, "
            f"{len(findings.violations):,} violations")


def main():
    options = parse_options()
    if not can_create_namespaces():
        sys.exit("cannot create network and PID namespaces: run as root")
    if not (BIN_DIRECTORY / "cellfs-rpc-bridge").exists():
        sys.exit(f"{BIN_DIRECTORY} lacks the test programs: run `scripts/build.sh release all`")
    # The load is open loop, so without these CPUs its backlog starves every program of the round.
    required_cpu_count = options.jobs * (1 + 3 * options.rate_scale)
    if options.jobs > 1 and required_cpu_count > len(os.sched_getaffinity(0)):
        sys.exit(f"--jobs {options.jobs} at --rate-scale {options.rate_scale} requires "
                 f"{required_cpu_count:.0f} CPUs")
    round_indexes, end_time = itertools.count(), time.monotonic() + options.duration
    with ThreadPoolExecutor(options.jobs) as executor:
        futures = [executor.submit(run_rounds, options, round_indexes, end_time)
                   for _ in range(options.jobs)]
    totals = Findings()
    for future in futures:
        totals.merge(future.result())
    for scenario in [] if options.scenario else EXCLUSIVE_SCENARIOS:
        totals.merge(run_and_print_round(options, scenario, next(round_indexes)))
    for title, values in [("Faults", totals.fault_counts), ("Maxima", totals.maxima),
                          ("Checked operations", totals.operation_counts)]:
        print(f"\n{title}", *(f"{values[name]:>15,.0f} {name}" for name in sorted(values)),
              sep="\n")
    print(f"\nTotal: {next(round_indexes)} rounds, {format_totals(totals)}")
    sys.exit(bool(totals.violations))


main()
