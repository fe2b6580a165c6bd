#!/usr/bin/env python3
"""Overloads a file server's network link in several ways, and prints one row of figures for each.

The server, a router with rate limits and the clients run in private network namespaces, so it
requires root. docs/internals/scheduler.md explains the columns.
"""

import argparse
import contextlib
import os
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench_cell import BIN_DIRECTORY
from load_runs import LoadResult, Workload, format_toml_pairs, run_workload

FRAME_BYTES = 1514
SUBNETS = {"server": "192.0.2", "clients": "198.51.100"}
OVERLOAD_SECONDS = range(2, 12)


@dataclass
class Scenario:
    file_name: str  # In overload/scenarios.
    rate_per_gbit: int  # The overloading group's operations per second.
    group_overrides: dict[str, Any] = field(default_factory=dict)
    limits_packets: bool = False  # Every packet costs as much as a full one.
    has_other_users: bool = True


SCENARIOS = {
    "no_overload": Scenario("cheap_calls", 100),
    "small_calls": Scenario("cheap_calls", 90_000, {"count": 1000, "mix": {"read": 1}}),
    "packets": Scenario("cheap_calls", 150_000, {"count": 1000}, limits_packets=True),
    "bulk_reads": Scenario("bulk_reads", 350),
    "bulk_writes": Scenario("bulk_writes", 350),
    "read_bursts": Scenario("bulk_reads", 70),
    "one_reader": Scenario("bulk_reads", 350, {"count": 1}),
    "one_writer": Scenario("bulk_writes", 350, {"count": 1}),
    "ten_users": Scenario("bulk_reads", 500, {"users": 10, "mix": {"read": 2, "write": 1}}),
    "lone_user": Scenario("bulk_reads", 350, has_other_users=False),
}


def get_namespace(role: str) -> str:
    return f"cellfs-{role}-{os.getpid()}"


def get_launcher(role: str) -> list[str]:
    return ["ip", "netns", "exec", get_namespace(role)]


def run_script(role: str, script: str) -> None:
    subprocess.run([*get_launcher(role), "sh", "-ec", script], check=True)


@contextlib.contextmanager
def create_network() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for role in ("router", *SUBNETS):
            subprocess.run(["ip", "netns", "add", get_namespace(role)], check=True)
            stack.callback(subprocess.check_call, ["ip", "netns", "delete", get_namespace(role)])
        for role, subnet in SUBNETS.items():
            run_script("router", f"""
                sysctl -q net.ipv4.ip_forward=1
                ip link add {role} up type veth peer name uplink netns {get_namespace(role)}
                ip address add {subnet}.1/24 dev {role}""")
            run_script(role, f"""
                ip link set lo up
                ip link set uplink up
                ip address add {subnet}.2/24 dev uplink
                ip route add default via {subnet}.1 congctl cubic""")
        yield


def limit_link(rate_gbit: float, queue_ms: int, limits_packets: bool) -> None:
    for device in SUBNETS:
        run_script("router", f"tc qdisc add dev {device} root tbf rate {rate_gbit}gbit"
                             f" burst {max(rate_gbit, 1)}mbit latency {queue_ms}ms"
                             f" mpu {FRAME_BYTES if limits_packets else 0}")


@contextlib.contextmanager
def start_nodes(directory: Path) -> Iterator[Path]:
    """Yields the output directory of `cell init`. Only the file server is behind the link."""
    nodes: dict[str, dict[str, Any]] = {
        "clients": {"name": "location-0",
                    "location_server": {"data_directory": f"{directory}/location-0"}},
        "server": {"name": "file-0",
                   "file_server": {"data_directories": [f"{directory}/file-0"], "thread_count": 4}},
    }
    for role, node in nodes.items():
        (directory / node["name"]).mkdir()
        node.update(host=f"{SUBNETS[role]}.2", runtime_directory=f"{directory}/run-{role}",
                    supervisor={"log_directory": f"{directory}/log"})
    inventory_path, cell_directory = directory / "inventory.toml", directory / "cell"
    inventory_path.write_text(format_toml_pairs({"name": "link", "nodes": [*nodes.values()]}, "\n"))
    subprocess.run([BIN_DIRECTORY / "cellfs", "cell", "init", inventory_path,
                    "--output", cell_directory], check=True, stdout=subprocess.DEVNULL)
    with contextlib.ExitStack() as stack:
        for role, node in nodes.items():
            supervisor = stack.enter_context(subprocess.Popen(
                [*get_launcher(role), BIN_DIRECTORY / "cellfs-supervisor", "--new-cell", "--config",
                 cell_directory / "nodes" / node["name"] / "node.toml"], stderr=subprocess.DEVNULL))
            stack.callback(supervisor.terminate)
        wait_for_root_volume(cell_directory / "admin.toml")
        yield cell_directory


def wait_for_root_volume(config_path: Path) -> None:
    deadline = time.monotonic() + 30
    while subprocess.run([*get_launcher("clients"), BIN_DIRECTORY / "cellfs", "volume", "show",
                          "root.cell", "--config", config_path],
                         capture_output=True, check=time.monotonic() > deadline).returncode != 0:
        time.sleep(0.1)


def build_workload(scenario: Scenario, rate_gbit: float, ramp_s: float) -> Workload:
    workload = tomllib.loads("\n".join(
        (Path(__file__).parent / "overload" / f"{name}.toml").read_text()
        for name in ("base", f"scenarios/{scenario.file_name}")))
    start_s, end_s = OVERLOAD_SECONDS.start, OVERLOAD_SECONDS.stop
    workload.update(duration_s=end_s, events=[])
    workload["volume_groups"][0]["count"] = 300
    batch = workload["client_groups"][-1]
    rate = scenario.rate_per_gbit * rate_gbit
    batch.update(scenario.group_overrides,
                 rate=[[0, rate / 30], [start_s - ramp_s, rate / 30], [start_s, rate]])
    if not scenario.has_other_users:
        workload["client_groups"] = [batch]
    return workload


def run_scenario(scenario: Scenario, options: argparse.Namespace) -> LoadResult:
    with (tempfile.TemporaryDirectory(prefix="cellfs-bench-") as directory, create_network(),
          start_nodes(Path(directory)) as cell_directory):
        limit_link(options.rate_gbit, options.queue_ms, scenario.limits_packets)
        return run_workload(
            build_workload(scenario, options.rate_gbit, options.ramp_s),
            "--config", cell_directory / "admin.toml", "--run-name", "link",
            "--token-key-file", cell_directory / "secrets/token-signing.key",
            launcher=get_launcher("clients"))


def summarize_result(result: LoadResult) -> dict[str, str]:
    groups = result.values["groups"]
    batch_rate = statistics.fmean(groups["batch"]["by_second"][second]["completed_count"]
                                  for second in OVERLOAD_SECONDS)
    summary = {"batch_per_s": f"{batch_rate:.0f}",
               "busy_max": f"{result.values['busy_reply_max_ms']:.0f}"}
    if others := groups.get("interactive"):
        summary["failed"] = str(others["failed_count"])
        for kind in ("read", "mutation"):
            p99s_ms = [second[kind]["p99_ms"] for second in others["by_second"]]
            summary[f"{kind}_ms"] = (f"{others[kind]['p99_ms']:.1f}"
                                     f" ({statistics.median(p99s_ms):.1f}, {max(p99s_ms):.0f})")
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--rate-gbit", type=float, default=1, help="in each direction")
    parser.add_argument("--queue-ms", type=int, default=200, help="the depth of the link's queues")
    parser.add_argument("--ramp-s", type=float, default=1, help="the overload's rise time, under 2")
    options = parser.parse_args()
    for name in options.scenario:
        result = run_scenario(SCENARIOS[name], options)
        figures = (f"{key} {value:7}" for key, value in summarize_result(result).items())
        print(f"{name:12}", *figures, flush=True)


if __name__ == "__main__":
    main()
