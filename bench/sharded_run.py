#!/usr/bin/env python3
"""Runs a workload between separate machines, on a cell that exists only for that purpose.

Run `init` once, and copy its directory to every machine. Then run each further command on all
machines at once, with the machine's own --host. A machine without a part in it exits with 0.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

from bench_cell import BIN_DIRECTORY
from load_runs import format_toml_pairs, remove_heavy_users

PORTS_PER_NODE = 4


def make_node(kind: str, index: int, host: str, port: int, data_directory: Path) -> dict[str, Any]:
    directory = data_directory / f"{kind}-{index}"
    settings = ({"data_directories": [f"{directory}/data"], "allow_damage_injection": True}
                if kind == "file" else {"data_directory": f"{directory}/data"})
    return {"name": directory.name, "host": host, "port": port, "listen_host": host,
            "runtime_directory": f"{directory}/run", f"{kind}_server": settings,
            "supervisor": {"log_directory": f"{directory}/log"}}


def initialize_cell(options: argparse.Namespace) -> int:
    shard_hosts = options.tool_hosts + options.client_hosts
    if len(set(shard_hosts)) < len(shard_hosts):
        sys.exit("--tool-hosts and --client-hosts must name each host once")
    nodes: list[dict[str, Any]] = []
    for kind, hosts in (("location", options.location_hosts), ("file", options.file_hosts)):
        for index, host in enumerate(hosts):
            port = options.first_port + PORTS_PER_NODE * len(nodes)
            nodes.append(make_node(kind, index, host, port, options.data_directory))
            if kind == "file" and options.server_cpus:
                nodes[-1]["supervisor"]["server_cpus"] = list(range(options.server_cpus))
    for zone, *hosts in options.zone:
        for node in nodes:
            if node["host"] in hosts:
                node["zone"] = zone
    options.directory.mkdir(parents=True, exist_ok=True)
    inventory_path = options.directory / "inventory.toml"
    inventory_path.write_text(format_toml_pairs(
        {"name": "load", "default_standby": options.default_standby, "nodes": nodes}, "\n"))
    (options.directory / "layout.json").write_text(json.dumps({
        "hosts_by_node": {node["name"]: node["host"] for node in nodes},
        "shard_hosts": shard_hosts, "tool_shard_count": len(options.tool_hosts),
        "data_directory": str(options.data_directory)}))
    return subprocess.call([BIN_DIRECTORY / "cellfs", "cell", "init", inventory_path,
                            "--output", options.directory / "cell"], stdout=subprocess.DEVNULL)


def load_layout(options: argparse.Namespace) -> Any:
    layout = json.loads((options.directory / "layout.json").read_text())
    if options.host not in [*layout["hosts_by_node"].values(), *layout["shard_hosts"]]:
        sys.exit(f"--host {options.host} was not given to `init`")
    return layout


def list_node_directories(options: argparse.Namespace) -> list[Path]:
    layout = load_layout(options)
    return [Path(layout["data_directory"], node)
            for node, host in layout["hosts_by_node"].items() if host == options.host]


def start_nodes(options: argparse.Namespace) -> int:
    for directory in list_node_directories(options):
        first_start_options = [] if directory.exists() else ["--new-cell"]
        (directory / "data").mkdir(parents=True, exist_ok=True)
        with (directory / "supervisor.log").open("ab") as log_file:
            subprocess.Popen(
                [BIN_DIRECTORY / "cellfs-supervisor", *first_start_options, "--config",
                 options.directory / "cell/nodes" / directory.name / "node.toml"],
                stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, start_new_session=True)
    return 0


def stop_nodes(options: argparse.Namespace) -> int:
    for directory in list_node_directories(options):
        pid_path = directory / "run/supervisor.pid"
        if not pid_path.exists():
            continue
        with pid_path.open("r+") as pid_file:  # A running supervisor holds its lock.
            try:
                os.lockf(pid_file.fileno(), os.F_TLOCK, 0)
            except BlockingIOError:
                os.kill(int(pid_file.read()), signal.SIGTERM)
                os.lockf(pid_file.fileno(), os.F_LOCK, 0)
    return 0


def run_shard(options: argparse.Namespace) -> int:
    layout = load_layout(options)
    if options.host not in layout["shard_hosts"]:
        return 0
    shard_index = layout["shard_hosts"].index(options.host)
    workload = tomllib.loads(options.workload.read_text())
    if options.without_heavy_users:
        remove_heavy_users(workload)
    if options.without_node_events:
        workload["events"] = [event for event in workload.get("events", []) if "node" not in event]
    directory = Path(layout["data_directory"], f"shard-{shard_index}")
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "workload.toml").write_text(format_toml_pairs(workload, "\n"))
    config_path = options.directory / "cell/admin.toml"
    # Its exit status also reflects problems that earlier runs left, such as damaged volumes.
    subprocess.call([BIN_DIRECTORY / "cellfs", "status", "--wait", "--config", config_path],
                    stdout=subprocess.DEVNULL)
    return subprocess.call(
        [BIN_DIRECTORY / "cellfs-load", "run", directory / "workload.toml",
         "--directory", directory, "--config", config_path, "--run-name", options.run_name,
         "--token-key-file", options.directory / "cell/secrets/token-signing.key",
         "--shard-index", str(shard_index), "--shard-count", str(len(layout["shard_hosts"])),
         "--tool-shard-count", str(layout["tool_shard_count"]),
         *(["--output", options.output] if shard_index == 0 else []), *options.load_option],
        stdout=None if shard_index == 0 else subprocess.DEVNULL)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function, description in (
            ("init", initialize_cell, "write the cell's configuration and keys"),
            ("start", start_nodes, "start this machine's servers in the background"),
            ("run", run_shard, "run this machine's shard"),
            ("stop", stop_nodes, "stop this machine's servers")):
        command = commands[name] = subparsers.add_parser(name, help=description)
        command.set_defaults(function=function)
        command.add_argument("directory", type=lambda path: Path(path).absolute())
        if name != "init":
            command.add_argument("--host", required=True, help="this machine, as given to `init`")

    init, run = commands["init"], commands["run"]
    for kind in ("file", "location"):
        init.add_argument(f"--{kind}-hosts", nargs="+", required=True, metavar="HOST",
                          help=f"of {kind}-0, {kind}-1...; a host may have several servers")
    init.add_argument("--client-hosts", nargs="+", required=True, metavar="HOST")
    init.add_argument("--tool-hosts", nargs="+", default=[], metavar="HOST",
                      help="run the backups, checks and probes (default: the first client host)")
    init.add_argument("--data-directory", type=lambda path: Path(path).absolute(), required=True,
                      help="on every machine, for the servers' data and the shards' files")
    init.add_argument("--default-standby", action="store_true",
                      help="turns the protection policy on (default: the workload decides)")
    init.add_argument("--zone", nargs="+", action="append", default=[], metavar=("NAME", "HOST"),
                      help="puts the servers of these hosts in a zone")
    init.add_argument("--first-port", type=int, default=7000)
    init.add_argument("--server-cpus", type=int, default=0,
                      help="pins each file server to its machine's first CPUs (default: none)")
    run.add_argument("workload", type=Path)
    run.add_argument("--run-name", required=True, help="new for each run on one cell")
    run.add_argument("--output", type=Path, required=True, help="written by the first shard")
    run.add_argument("--without-heavy-users", action="store_true")
    run.add_argument("--without-node-events", action="store_true")
    run.add_argument("--load-option", action="append", default=[], metavar="OPTION",
                     help="for cellfs-load, as in --load-option=--faulted-node=file-2")
    options = parser.parse_args()
    return int(options.function(options))


if __name__ == "__main__":
    sys.exit(main())
