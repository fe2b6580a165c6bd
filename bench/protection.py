#!/usr/bin/env python3
"""Times the planner's repairs in a local cell of two zones, with empty volumes.

It therefore measures the coordination, and not the copying of data.
"""

import argparse
import json
import time
from collections import Counter
from collections.abc import Callable

from bench_cell import BenchCell, start_cell
from support.cell import wait_until

TIMEOUT_S = 900
BATCH_SIZE = 1000
OUT_OF_SYNC_METRIC = "cellfs_unprotected_volumes{reason=out_of_sync}"


def get_metric(bench: BenchCell, node: str, name: str) -> float:
    metrics = bench.run_json("server", "status", node)["metrics"]
    return float(next(metric["value"] for metric in metrics if metric["name"] == name))


def time_repair(bench: BenchCell, phase: str, action: Callable[[], object],
                is_complete: bool = True) -> None:
    """Without `is_complete`, servers stay down, and it waits only for standbys that are in sync."""
    sync_site = bench.cell.wait_for_sync_site()

    def get_step_count() -> float:
        return get_metric(bench, sync_site, "cellfs_planner_steps_total")

    first_step_count = get_step_count()
    start_time = time.monotonic()
    action()
    row = {"phase": phase, "command_s": round(time.monotonic() - start_time, 1)}
    if is_complete:
        bench.run("status", "--wait", "--timeout", TIMEOUT_S)
    else:
        wait_until(lambda: get_step_count() > first_step_count, TIMEOUT_S)
        row["first_step_s"] = round(time.monotonic() - start_time, 1)
        wait_until(lambda: get_metric(bench, sync_site, OUT_OF_SYNC_METRIC) == 0, TIMEOUT_S)
    row["protected_s"] = round(time.monotonic() - start_time, 1)
    primaries = Counter(volume["server"] for volume in bench.run_json("volume", "list"))
    print(json.dumps(row | {"step_count": get_step_count() - first_step_count,
                            "primaries": [count for _, count in sorted(primaries.items())]}),
          flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-servers", type=int, default=6)
    parser.add_argument("--volumes", type=int, default=1000, help="on each file server")
    options = parser.parse_args()
    servers = [f"file-{index}" for index in range(options.file_servers)]
    with start_cell(len(servers)) as bench:
        cell = bench.cell
        for index, server in enumerate(servers):
            cell.set_node_setting(server, "node", "zone", ("north", "south")[index % 2])
            names = [f"{server}.{number}" for number in range(options.volumes)]
            for offset in range(0, len(names), BATCH_SIZE):
                batch = names[offset:offset + BATCH_SIZE]
                bench.run("volume", "create", *batch, "--server", server)
        time_repair(bench, "policy on", lambda: bench.run("volume", "default-standby", "on"))
        time_repair(bench, "planned restart", lambda: bench.run("server", "restart", servers[0]))
        for phase, nodes in (("server", servers[:1]), ("zone", servers[::2])):
            time_repair(bench, f"{phase} lost", lambda: [*map(cell.kill_node, nodes)], False)
            time_repair(bench, f"{phase} returned", lambda: [*map(cell.start_node, nodes)])


if __name__ == "__main__":
    main()
