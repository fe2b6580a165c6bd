#!/usr/bin/env python3
"""Measures the location database of a temporary cell with five members."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from bench_cell import BIN_DIRECTORY, BenchCell, start_cell

REPEAT_COUNT = 3
IDLE_DURATION_S = 15


def start_load(cell: BenchCell, mode: str, *options: object) -> "subprocess.Popen[bytes]":
    program = BIN_DIRECTORY / "cellfs-location-bench"
    return subprocess.Popen(
        [program, mode, cell.cell_directory, *map(str, options)], stdout=subprocess.PIPE)


def wait_for_result(process: "subprocess.Popen[bytes]") -> Any:
    return json.loads(process.communicate()[0])


def wait_for_members(cell: BenchCell) -> list[Any]:
    """Returns the members, the sync site first, once all are ready."""
    while True:
        nodes = cell.run_json("cluster", "status", cell.cell_directory)["nodes"]
        members = [node for node in nodes if node["name"].startswith("location")]
        members.sort(key=lambda node: not node["is_sync_site"])
        if members[0]["is_sync_site"] and all(node["is_ready"] for node in members):
            return members
        time.sleep(0.02)


def get_metric(cell: BenchCell, node: Any, name: str) -> float:
    metrics = cell.run_json("server", "status", node["name"])["metrics"]
    return float(next(metric["value"] for metric in metrics if metric["name"] == name))


@contextlib.contextmanager
def stop_member(cell: BenchCell, node: Any, fault: str) -> Iterator[None]:
    if fault == "frozen":
        os.kill(node["pid"], signal.SIGSTOP)
        yield
        os.kill(node["pid"], signal.SIGCONT)
    else:
        cell.run("cluster", "kill", cell.cell_directory, node["name"])
        yield
        cell.run("cluster", "start", cell.cell_directory, node["name"])


def measure_failover(cell: BenchCell, _: int) -> None:
    for fault in ("killed", "frozen") * REPEAT_COUNT:
        sync_site = wait_for_members(cell)[0]
        writer = start_load(cell, "write", "--duration", 1)
        time.sleep(0.5)
        with stop_member(cell, sync_site, fault):
            print(f"sync site {fault}:", wait_for_result(writer))
    for follower in wait_for_members(cell)[1:]:
        name = follower["name"]
        commands = [f"volume create {name} --replicas 4", f"volume release {name}", "volume list",
                    f"volume show {name}", f"volume move {name} file-3", f"user create {name}"]
        with stop_member(cell, follower, "frozen"):
            slowest = max((cell.time_command(*command.split()), command) for command in commands)
        print(f"slowest command with a follower frozen: {slowest[0]:.3f} s ({slowest[1]})")
    with contextlib.ExitStack() as faults:
        for member in wait_for_members(cell)[:3]:
            faults.enter_context(stop_member(cell, member, "frozen"))
        start_time = time.monotonic()
        try:
            cell.run("volume", "create", "refused")
        except subprocess.CalledProcessError:
            print(f"refusal without a majority: {time.monotonic() - start_time:.2f} s")


def measure_creation(cell: BenchCell, _: int) -> None:
    for repeat in range(REPEAT_COUNT):
        names = [f"bulk{repeat}.{index}" for index in range(20000)]
        print(f"volumes per s: {len(names) / cell.time_command('volume', 'create', *names):.0f}")
    path = cell.directory / "users.csv"
    path.write_text("user,groups\n" + "".join(f"u{row},g{row % 100}\n" for row in range(30000)))
    print(f"30,000 accounts with homes: {cell.time_command('user', 'import', path):.1f} s")


def measure_lookups(cell: BenchCell, volume_count: int) -> None:
    size = ("--volume-count", volume_count)
    print("database alone:", wait_for_result(start_load(cell, "create", *size)))
    sync_site = wait_for_members(cell)[0]
    term = get_metric(cell, sync_site, "cellfs_location_term")
    for option in ("--pipeline-depth=1", "--pipeline-depth=16", "--linearizable"):
        writer = start_load(cell, "write")
        readers = start_load(
            cell, "lookup", *size, "--member-index", sync_site["name"][-1], option)
        print(f"sync site saturated, {option}:", wait_for_result(readers), wait_for_result(writer))
    print("elections under load:", get_metric(cell, sync_site, "cellfs_location_term") - term)


def measure_minority_lookups(cell: BenchCell, _: int) -> None:
    size = ("--volume-count", 1000)
    wait_for_result(start_load(cell, "create", *size))
    for fault in ("killed", "frozen") * REPEAT_COUNT:
        with contextlib.ExitStack() as faults:
            for member in wait_for_members(cell)[:3]:
                faults.enter_context(stop_member(cell, member, fault))
            lookups = start_load(cell, "first-lookup", *size, "--connection-count", 10)
            print(f"new clients' lookups with three members {fault}:", wait_for_result(lookups))


def measure_idle_load(cell: BenchCell, _: int) -> None:
    sync_site = wait_for_members(cell)[0]
    time.sleep(IDLE_DURATION_S)
    start_cpu_s = get_metric(cell, sync_site, "process_cpu_seconds_total")
    time.sleep(IDLE_DURATION_S)
    cpu_s = get_metric(cell, sync_site, "process_cpu_seconds_total") - start_cpu_s
    print(f"idle sync site: {cpu_s / IDLE_DURATION_S:.1%} of a core")


def measure_recovery(cell: BenchCell, volume_count: int) -> None:
    sync_site = wait_for_members(cell)[0]
    term = get_metric(cell, sync_site, "cellfs_location_term")
    creation = start_load(cell, "create", "--volume-count", volume_count)
    print("database alone:", wait_for_result(creation))
    print("elections under load:", get_metric(cell, sync_site, "cellfs_location_term") - term)
    print(f"memory: {get_metric(cell, sync_site, 'process_resident_memory_bytes') / 1e6:.0f} MB")
    log = cell.run("server", "logs", sync_site["name"], "--lines", 10000).decode()
    print(*[line for line in log.splitlines() if "encoded a snapshot" in line][-1:])
    for disk in ("current", "empty"):
        follower = wait_for_members(cell)[1]
        with stop_member(cell, follower, "killed"):
            if disk == "empty":
                shutil.rmtree(follower["data_directory"])
            start_time = time.monotonic()
        wait_for_members(cell)
        print(f"restart with the {disk} disk: {time.monotonic() - start_time:.1f} s")


def measure_access_checks(cell: BenchCell, _: int) -> None:
    """Compares a user in 200 groups with an administrator, for whom no ACL is evaluated."""
    groups = [f"group{index}" for index in range(200)]
    path = cell.directory / "users.csv"
    path.write_text(f"user,groups\nmember,{' '.join(groups)}\n")
    cell.run("user", "import", path)
    volume_id = cell.run_json("volume", "create", "shared", "--server", "file-0")["id"]
    for group in groups[::20]:
        cell.run("acl", "set", "shared:/", group, "read")
    cell.run("file", "put", "-", "shared:/a/b/c/file")
    inode = cell.run_json("file", "stat", "shared:/a/b/c/file")["inode"]
    for user in ("admin", "member") * REPEAT_COUNT:
        cell.run("user", "token", user, "--output", cell.directory / "token")
        start_cpu_s = get_metric(cell, {"name": "file-0"}, "process_cpu_seconds_total")
        result = wait_for_result(start_load(
            cell, "stat", "--token-file", cell.directory / "token", "--volume-id", volume_id,
            "--inode", inode, "--duration", 2, "--connection-count", 50))
        cpu_s = get_metric(cell, {"name": "file-0"}, "process_cpu_seconds_total") - start_cpu_s
        print(f"{user}: {result}, {cpu_s / result['reads_per_s'] / 3 * 1e6:.2f} us of CPU each")


def main() -> None:
    measurements = {"failover": measure_failover, "creation": measure_creation,
                    "lookups": measure_lookups, "recovery": measure_recovery,
                    "idle": measure_idle_load, "access": measure_access_checks,
                    "minority": measure_minority_lookups}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=measurements)
    parser.add_argument("--volume-count", type=int, default=300000)
    arguments = parser.parse_args()
    for name in arguments.names:
        with start_cell(file_server_count=60 if name == "idle" else 4) as cell:
            measurements[name](cell, arguments.volume_count)


if __name__ == "__main__":
    main()
