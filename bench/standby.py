#!/usr/bin/env python3
"""Measures the pauses of a failover, and what a standby costs without one.

A run has three windows: before the fault, during it, and after the server's return.
"""

import argparse
import json
from pathlib import Path
from typing import Any

from load_runs import (LoadResult, Workload, add_search_options, find_capacity, load_workload,
                       run_workload)

WINDOW_S = 10
FAULTS_BY_ROW: dict[str, list[tuple[str, str]]] = {
    "no_standby": [],
    "no_fault": [],
    "kill": [("kill", "file-0")],
    "planned_stop": [("stop", "file-0")],
    "freeze": [("pause", "file-0")],
    "kill_with_sync_site": [("kill", "file-0"), ("kill", "sync-site")],
    "freeze_with_sync_site": [("pause", "file-0"), ("pause", "sync-site")],
    "freeze_standby": [("pause", "file-1")],
}
BYSTANDER_SERVERS = ("file-2", "file-3")  # No row faults them.
KINDS = ("read", "mutation")


def make_workload(row: str, seed: int) -> Workload:
    workload = load_workload("standby")
    workload["seed"] = seed
    workload["volume_groups"][0]["standby"] = row != "no_standby"
    workload["events"] += [{"at_s": WINDOW_S, "action": action, "node": node}
                           for action, node in FAULTS_BY_ROW[row]]
    workload["events"] += [{"at_s": 2 * WINDOW_S, "node": node,
                            "action": "resume" if action == "pause" else "start"}
                           for action, node in FAULTS_BY_ROW[row]]
    return workload


def format_bystander_p99(group: dict[str, Any]) -> str:
    """The worse server's, in each window."""
    windows = zip(*(group["by_server"][server]["by_window"] for server in BYSTANDER_SERVERS))
    return ", ".join("/".join(f"{max(server[kind]['p99_ms'] for server in window):.1f}"
                              for kind in KINDS) for window in windows)


def format_result(result: LoadResult) -> str:
    groups = result.values["groups"]
    read_s, mutation_s = (max(groups[name][kind]["max_ms"] for name in ("interactive", "desktop"))
                          / 1000 for kind in KINDS)
    first_window = groups["interactive"]["by_window"][0]
    p50_ms, p99_ms = ("/".join(f"{first_window[kind][key]:.2f}" for kind in KINDS)
                      for key in ("p50_ms", "p99_ms"))
    cpu_s = [server["cpu_s"] or 0 for name, server in result.values["servers"].items()
             if name.startswith("file")]
    return (f"longest read {read_s:.2f} s, mutation {mutation_s:.2f} s; "
            f"failures {result.values['ordinary_users']['failures']}; "
            f"violations {sum(result.values['violations'].values())}; "
            f"first window's p50 {p50_ms}, p99 {p99_ms} ms; "
            f"bystanders' p99 {format_bystander_p99(groups['bystander'])} ms; "
            f"CPU {cpu_s[0]:.1f} + {sum(cpu_s[1:]):.1f} s")


def compare_goodput(options: argparse.Namespace, seed: int) -> None:
    """Each of two servers is the primary of half of the volumes, and the standby of the rest."""
    goodputs = []
    for has_standby in (False, True):
        workload = load_workload("peer_mix")
        workload["seed"] = seed
        workload["cell"]["file_servers"] = 2
        workload["volume_groups"][0] |= {"placement": "spread", "standby": has_standby}
        result = find_capacity(workload, options.rate, options.trial_count, "--server-cpus", 2)
        print(f"standby = {has_standby}: {result.format_summary()}", flush=True)
        goodputs.append(result.get_goodput())
    print(f"ratio {goodputs[1] / goodputs[0]:.0%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=FAULTS_BY_ROW, default=list(FAULTS_BY_ROW))
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--rate-scale", type=float, default=1)
    parser.add_argument("--results", nargs="+", type=Path, default=[], metavar="FILE",
                        help="print saved results of standby.toml, as from sharded_run.py")
    parser.add_argument("--goodput", action="store_true",
                        help="compare capacities with and without standbys, instead of the rows")
    add_search_options(parser)
    options = parser.parse_args()
    for path in options.results:
        print(f"{path.stem}: {format_result(LoadResult(json.loads(path.read_text())))}")
    if options.results:
        return
    for seed in range(1, options.repeat_count + 1):
        if options.goodput:
            compare_goodput(options, seed)
            continue
        for row in options.rows:
            result = run_workload(make_workload(row, seed), "--rate-scale", options.rate_scale,
                                  "--window", WINDOW_S)
            print(f"{row}: {format_result(result)}", flush=True)


if __name__ == "__main__":
    main()
