#!/usr/bin/env python3
"""Compares goodput on peer_mix.toml with NFS-Ganesha and a bare TLS echo server, on 4 CPUs each.

Needs root, 10 CPUs, and the packages of scripts/packages/bench.txt.
"""

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path

from bench_cell import BIN_DIRECTORY
from load_runs import add_search_options, find_capacity, load_workload

CPUS = [str(cpu) for cpu in sorted(os.sched_getaffinity(0))]
SERVER_CPUS = ",".join(CPUS[:4])
NFS_CLIENT_CPUS = ",".join(CPUS[4:10])
DURATION_S = 5


def measure_call_rate(*command: object) -> float:
    output = subprocess.check_output([*map(str, command), "--seconds", str(DURATION_S)])
    return float(json.loads(output)["calls_per_s"])


def measure_ganesha(script_directory: Path, connection_count: int, thread_count: int) -> float:
    with tempfile.TemporaryDirectory(prefix="cellfs-bench-") as directory:
        subprocess.run(["make", "--silent", "-C", script_directory, f"BUILD_DIRECTORY={directory}"],
                       check=True)
        state_directory = Path(directory, "server")
        settings = {"SERVER_CPUS": SERVER_CPUS, "WORKER_THREADS": str(thread_count)}
        subprocess.run(["bash", script_directory / "server.sh", "up", state_directory],
                       check=True, env=os.environ | settings)
        try:
            return measure_call_rate(
                "ip", "netns", "exec", (state_directory / "namespace").read_text().strip(),
                "taskset", "-c", NFS_CLIENT_CPUS, Path(directory, "nfs_load"),
                "--connections", connection_count, "--warmup-seconds", 1)
        finally:
            subprocess.run(["bash", script_directory / "server.sh", "down", state_directory],
                           check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer_directory", type=Path, help="contains ganesha/server.sh")
    add_search_options(parser)
    options = parser.parse_args()
    script_directory = options.peer_directory / "ganesha"
    if not (script_directory / "server.sh").is_file():
        parser.error(f"{script_directory / 'server.sh'} does not exist")
    if len(CPUS) < 10:
        parser.error(f"10 CPUs are required, and {len(CPUS)} are available")

    result = find_capacity(load_workload("peer_mix"), options.rate, options.trial_count)
    print(f"cellfs: {result.format_summary()}", flush=True)

    def print_peer(name: str, rate: float) -> None:
        print(f"{name}: {rate:.0f}/s, cellfs is {result.get_goodput() / rate:.2f}x", flush=True)

    print_peer("TLS echo, 960 connections", measure_call_rate(
        BIN_DIRECTORY / "cellfs-echo-bench", "--server", "reference", "--connections", 960,
        "--busy-poll-us", 0))
    for connection_count, thread_count in ((96, 16), (960, 32)):  # Its two fastest configurations.
        print_peer(f"Ganesha, {connection_count} connections",
                   measure_ganesha(script_directory, connection_count, thread_count))


if __name__ == "__main__":
    main()
