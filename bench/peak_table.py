#!/usr/bin/env python3
"""Prints ordinary users' p99 by server for each window of a run, against the morning peak's limits.

A server's p99 should be within twice the median server's, and within 20 ms plus the p99 of the bare
round trip. Frozen servers, and windows that overlap the 10 s after an event, are not counted.
"""

import argparse
import fileinput
import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

from load_runs import LATENCY_LIMIT_MS
from testbed_table import format_pair

KINDS = ("read", "mutation")
DISTURBANCES = ("pause", "resume", "release", "reconnect_clients")
RECOVERY_S = 10
COLUMNS = ("Start, s", "Completed, 1000/s", "Failed", "Round trip's p99", "Median server",
           "Slowest server", "Over twice the median", "Over the absolute limit")


def load_round_trips(paths: list[str], start_time: float, window_s: int) -> dict[int, float]:
    """Returns the p99 by window index."""
    durations = defaultdict(list)
    for _, reply_time, duration_ms in map(str.split, fileinput.input(paths) if paths else []):
        durations[int((float(reply_time) - start_time) // window_s)].append(float(duration_ms))
    return {index: sorted(values)[len(values) * 99 // 100] for index, values in durations.items()}


def is_frozen(result: Any, server: str, time_s: float) -> bool:
    actions = [event["action"] for event in result["events"]
               if event["target"] == server and event["started_s"] < time_s]
    return actions[-1:] == ["pause"]


def print_table(result: Any, round_trips: dict[int, float]) -> None:
    print("|", " | ".join(COLUMNS), "|\n" + "|--:" * len(COLUMNS) + "|")
    users, window_s = result["ordinary_users"], result["window_s"]
    counted_rows = []
    for index, window in enumerate(users["by_window"]):
        start_s, end_s = index * window_s, (index + 1) * window_s
        servers = [[values["by_window"][index][kind]["p99_ms"] for kind in KINDS]
                   for name, values in users["by_server"].items()
                   if not (is_frozen(result, name, start_s) or is_frozen(result, name, end_s))]
        medians = [statistics.median(column) for column in zip(*servers)]
        round_trip_ms = round_trips.get(index, 0)
        relative_count = sum(any(p99 > 2 * median for p99, median in zip(server, medians))
                             for server in servers)
        absolute_count = sum(max(server) > LATENCY_LIMIT_MS + round_trip_ms for server in servers)
        is_exempt = any(start_s - RECOVERY_S < round(event["started_s"]) < end_s
                        for event in result["events"] if event["action"] in DISTURBANCES)
        if not is_exempt:
            counted_rows.append((len(servers), relative_count, absolute_count))
        cells = (start_s, f"{window['completed_count'] / window_s / 1000:.1f}",
                 window["failed_count"], f"{round_trip_ms:.0f}", format_pair(*medians),
                 format_pair(*(max(column) for column in zip(*servers))),
                 *(("", "") if is_exempt else (relative_count, absolute_count)))
        print("|", " | ".join(map(str, cells)), "|")
    print("\nOf {} server windows, {} are over twice the median, and {} over the absolute limit."
          .format(*map(sum, zip(*counted_rows))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result", type=Path, help="written by cellfs-load")
    parser.add_argument("--round-trips", nargs="+", default=[], metavar="FILE",
                        help="written by `network_probe.py measure`")
    parser.add_argument("--start-time", type=float, default=0, help="Unix time after the warm-up")
    options = parser.parse_args()
    result = json.loads(options.result.read_text())
    print_table(result,
                load_round_trips(options.round_trips, options.start_time, result["window_s"]))


if __name__ == "__main__":
    main()
