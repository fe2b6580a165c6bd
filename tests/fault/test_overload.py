"""The promises of an overloaded server, at a load that two cores can offer."""

import contextlib
import json
import os
import resource
import socket
import subprocess
import tomllib

import pytest

from campaign.disk import Settings, get_layer_environment
from support.cell import BIN_DIRECTORY, wait_until
from support.threads import freeze_threads

BUSY_REPLY_LIMIT_MS = 200
CONTROL_REPLY_LIMIT_MS = 2000
TLS_ALERT = b"\x15"
FDATASYNC_NUMBERS = {"x86_64": "75", "aarch64": "83"}

WORKLOAD = """
seed = 1
warmup_s = 0
duration_s = 4

[cell]
file_servers = 1
location_servers = 3

[[volume_groups]]
name = "data"
count = 2
files_per_volume = {{ distribution = "fixed", value = 20 }}
files_per_directory = {{ distribution = "fixed", value = 10 }}
file_size_bytes = {{ distribution = "fixed", value = 4096 }}

[[client_groups]]
name = "reader"
count = 4
volume_group = "data"
cache = false
rate = [[0, 100]]
mix = {{ stat = 1, read = 1 }}

[[client_groups]]
name = "writer"
count = 60
users = 1
behavior = "{behavior}"
volume_group = "data"
cache = false
io_size_bytes = {{ distribution = "fixed", value = 100 }}
rate = [[0, 800]]
mix = {{ write = 1 }}
"""

FLOOD_WORKLOAD = """
seed = 1
warmup_s = 1
duration_s = 2

[cell]
file_servers = 1
location_servers = 1

[[volume_groups]]
name = "home"
count = 4
files_per_volume = {{ distribution = "fixed", value = 20 }}
files_per_directory = {{ distribution = "fixed", value = 10 }}
file_size_bytes = {{ distribution = "fixed", value = 4096 }}

[[volume_groups]]
name = "project"
count = 1
files_per_volume = {{ distribution = "fixed", value = 16 }}
files_per_directory = {{ distribution = "fixed", value = 16 }}
file_size_bytes = {{ distribution = "fixed", value = 2097152 }}

[[client_groups]]
name = "others"
count = 20
volume_group = "home"
cache = false
rate = [[0, 500]]
mix = {{ stat = 4, read = 4, write = 1 }}

[[client_groups]]
name = "flood"
count = 12
users = 1
behavior = "{behavior}"
volume_group = "project"
cache = false
io_size_bytes = {{ distribution = "fixed", value = {io_size_bytes} }}
rate = {rate}
mix = {{ {operation} = 1 }}
"""
FLOODS = {
    name: {"operation": operation, "io_size_bytes": io_size_bytes,
           "rate": [[0, 20], [0.01, rate], [duration_s, rate], [duration_s + 0.01, 0]]}
    for name, operation, io_size_bytes, rate, duration_s in [
        ("bulk_reads", "read", 1 << 20, 2000, 0.5),
        ("bulk_writes", "write", 1 << 20, 400, 0.3),
        ("small_writes", "write", 4096, 8000, 0.7),
    ]
}


def delay_syncs(monkeypatch, directory, delay_us):
    """Slows the disk of `directory` for the programs that the test starts from now on."""
    state_directory = directory / "fault-layer"
    state_directory.mkdir()
    (state_directory / "settings").write_bytes(Settings(sync_delay_us=delay_us))
    for name, value in get_layer_environment(directory, state_directory).items():
        monkeypatch.setenv(name, str(value))


def get_status(cell):
    """Fails unless the control channel answers within the promised time."""
    return cell.run_json("server", "status", "file-0", "--timeout", CONTROL_REPLY_LIMIT_MS / 1000)


def sum_metrics(cell, prefix):
    metrics = get_status(cell)["metrics"]
    return sum(metric["value"] for metric in metrics if metric["name"].startswith(prefix))


@pytest.mark.time_limit
@pytest.mark.parametrize("behavior", ["normal", "storm"])
def test_stuck_disk_gives_busy_replies_and_loses_nothing(start_cell, tmp_path, behavior):
    cell = start_cell()
    workload_path, result_path = tmp_path / "workload.toml", tmp_path / "result.json"
    workload_path.write_text(WORKLOAD.format(behavior=behavior))
    with subprocess.Popen(
        [BIN_DIRECTORY / "cellfs-load", "run", workload_path, "--directory", tmp_path,
         "--output", result_path, "--config", cell.config_path, "--run-name", "stuck",
         "--token-key-file", cell.directory / "secrets/token-signing.key"]
    ) as load:
        wait_until(lambda: sum_metrics(cell, "cellfs_rpc_connections") >= 64)
        fdatasync = FDATASYNC_NUMBERS[os.uname().machine]
        with freeze_threads(cell.get_pid("file-0"), "store-log", fdatasync):
            wait_until(lambda: sum_metrics(cell, "cellfs_queue_refusals_total") > 200)
            assert get_status(cell)["stall_ms"] < 1000
            # Storm clients try to open 1,200 more.
            assert sum_metrics(cell, "cellfs_rpc_connections") < 224
    assert load.returncode == 0

    result = json.loads(result_path.read_text())
    assert result["busy_reply_count"] > 200
    assert result["busy_reply_max_ms"] < BUSY_REPLY_LIMIT_MS
    assert result["control_reply_max_ms"] < CONTROL_REPLY_LIMIT_MS
    assert [group["failed_count"] for group in result["groups"].values()] == [0, 0]


@pytest.mark.time_limit
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the server needs its own CPU")
@pytest.mark.parametrize("behavior", ["normal", "storm"])
@pytest.mark.parametrize("flood", FLOODS)
def test_flood_is_refused_in_time_and_spares_other_users(
        start_load, monkeypatch, tmp_path, behavior, flood):
    workload_path = tmp_path / "workload.toml"
    workload_path.write_text(FLOOD_WORKLOAD.format(behavior=behavior, **FLOODS[flood]))
    # Otherwise writers with one CPU would be saturated before the server.
    delay_syncs(monkeypatch, tmp_path, delay_us=15_000)
    result = start_load("run", workload_path, tmp_path, "--server-cpus", 1).wait_for_result()

    others = result["groups"]["others"]
    # The server refuses a backlog that waits in the clients with a credit frame.
    local_count = result["groups"]["flood"]["local_refusal_count"] if behavior == "normal" else 0
    assert result["busy_reply_count"] + local_count > 0
    assert result["busy_reply_max_ms"] < BUSY_REPLY_LIMIT_MS
    assert result["control_reply_max_ms"] < CONTROL_REPLY_LIMIT_MS
    assert others["failed_count"] == 0
    # Within 20 ms. The p99 of so short a run would be that of the machine's longest stall.
    reads = others["by_operation"]["read"]
    assert reads["good_count"] >= 0.9 * reads["operation_count"]


def test_control_channel_answers_while_every_data_thread_is_stuck(start_cell):
    cell = start_cell()
    with freeze_threads(cell.get_pid("file-0"), "rpc-"):
        wait_until(lambda: get_status(cell)["stall_ms"] > 500)
        cell.run("top", "--server", "file-0", "--interval", "10ms")
        cell.run("user", "cap", "admin", "--calls", 1000)
    cell.write_file("root.cell:/file", b"after")


def test_idle_connections_beyond_the_descriptor_limit_lock_nobody_out(start_cell):
    cell = start_cell()
    cell.stop()
    subprocess.run(
        [BIN_DIRECTORY / "cellfs", "cluster", "up", cell.directory], check=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (600, 600)),
    )
    node = tomllib.loads(cell.get_node_config_path("file-0").read_text())["node"]
    contents = os.urandom(3 << 20)
    with contextlib.ExitStack() as sockets:
        for address in [node["address"]] * 700 + [node["control_address"]] * 200:
            sockets.enter_context(socket.create_connection(address.rsplit(":", 1)))
        wait_until(lambda: sum_metrics(cell, "cellfs_rpc_refusals_total") >= 400)
        cell.write_file("root.cell:/file", contents)
        assert cell.read_file("root.cell:/file") == contents


def test_backlog_of_idle_connections_is_refused_without_evictions(start_cell):
    """An eviction closes a socket without an alert, and pauses the accepts."""
    cell = start_cell(location_servers=1)
    address = cell.get_address("file-0", "control_address")

    def has_alert(connection):
        with contextlib.suppress(OSError):
            return connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT) == TLS_ALERT
        return False

    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_connection(address)) for _ in range(200)]
        wait_until(lambda: sum(map(has_alert, sockets)) >= 100, timeout_s=30)
        cell.run("server", "status", "file-0", "--timeout", 30)
