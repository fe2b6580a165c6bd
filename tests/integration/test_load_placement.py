"""Temporary read-only copies and `balance --load`, under the load of cellfs-load."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.cell import wait_until
from support.volumes import count_stored_copies, show_volume

WORKLOAD = """
warmup_s = 0
duration_s = {duration_s}
cell = {{ file_servers = 4, location_servers = 3 }}

[[volume_groups]]
name = "data"
count = {volume_count}
replicas = {replica_count}
placement = "single"
files_per_volume = {{ distribution = "fixed", value = 10 }}
files_per_directory = {{ distribution = "fixed", value = 10 }}
file_size_bytes = {{ distribution = "fixed", value = 262144 }}

[[client_groups]]
name = "reader"
count = 64
volume_group = "data"
access = "{access}"
cache = false
volume_choice = {{ distribution = "own" }}
io_size_bytes = {{ distribution = "fixed", value = 262144 }}
rate = [[0, {read_rate}]]
mix = {{ read = 1 }}
"""
HOT_VOLUME = "run.data.0"


def start_readers(start_load, cell, directory, read_rate=400, **parameters):
    workload = directory / "workload.toml"
    workload.write_text(WORKLOAD.format(read_rate=read_rate, **parameters))
    options = ["--config", cell.config_path, "--run-name", "run"]
    key_file = cell.directory / "secrets/token-signing.key"
    start_load("fill", workload, directory, *options,
               "--token-key-file", key_file).wait_for_output()
    return start_load("run", workload, directory, *options)


@contextlib.contextmanager
def throttle_server(cell, node):
    """Lets the server run for about 2% of the time."""
    pid = cell.get_pid(node)
    stop = threading.Event()

    def send_signals():
        while not stop.wait(0.002):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.1)
            os.kill(pid, signal.SIGCONT)

    with ThreadPoolExecutor(1) as executor:
        sender = executor.submit(send_signals)
        try:
            yield
        finally:
            stop.set()
        sender.result()


def configure_location_servers(cell, setting):
    cell.stop()
    for index in range(3):
        path = cell.get_node_config_path(f"location-{index}")
        path.write_text(
            path.read_text().replace("[location_server]", f"[location_server]\n{setting}"))
    cell.start()


def list_replicas(cell, is_temporary):
    return [replica for replica in show_volume(cell, HOT_VOLUME)["replicas"]
            if replica["is_temporary"] == is_temporary]


def wait_for_temporary_server(cell):
    return wait_until(
        lambda: [copy["server"] for copy in list_replicas(cell, True) if copy["release"]],
        description="a temporary copy")[0]


def count_volume_calls(cell, node):
    rows = cell.run_json("top", "--server", node, "--count", 1)["volumes"]
    return sum(row["calls_per_s"] for row in rows)


def test_temporary_copy_serves_and_is_removed_unnoticed(start_load, start_isolated_cell, tmp_path):
    cell = start_isolated_cell(file_servers=4)
    configure_location_servers(cell, 'temporary_replica_idle_timeout = "2s"')
    load = start_readers(start_load, cell, tmp_path, duration_s=20, volume_count=1,
                         replica_count=1, access="read_only")
    (configured,) = list_replicas(cell, False)
    with throttle_server(cell, configured["server"]):
        server = wait_for_temporary_server(cell)
        wait_until(lambda: count_volume_calls(cell, server), description="its first readers")
    stored_count = count_stored_copies(cell, server)
    # The next sync site must find the copy, and removes it while the readers continue.
    sync_site = cell.wait_for_sync_site()
    cell.pause_node(sync_site)
    wait_until(lambda: cell.wait_for_sync_site() != sync_site, description="an election")
    cell.resume_node(sync_site)
    wait_until(lambda: not list_replicas(cell, True), description="the copy's removal")
    wait_until(lambda: count_stored_copies(cell, server) == stored_count - 1)
    assert list_replicas(cell, False) == [configured]
    assert load.wait_for_result()["groups"]["reader"]["failed_count"] == 0


def test_release_does_not_wait_for_a_frozen_temporary_copy(
        start_load, start_isolated_cell, tmp_path):
    cell = start_isolated_cell(file_servers=4)
    load = start_readers(start_load, cell, tmp_path, duration_s=100, volume_count=1,
                         replica_count=1, access="read_only")
    (configured,) = list_replicas(cell, False)
    with throttle_server(cell, configured["server"]):
        server = wait_for_temporary_server(cell)
    load.process.kill()
    cell.pause_node(server)
    cell.write_file(f"{HOT_VOLUME}:/new", b"second release")
    cell.run("volume", "release", HOT_VOLUME, "--timeout", 8)
    cell.resume_node(server)
    wait_until(lambda: all(copy["release"] == 2 for copy in list_replicas(cell, True)))
    for node in (configured["server"], show_volume(cell, HOT_VOLUME)["server"]):
        cell.kill_node(node)
    assert cell.read_file(f"{HOT_VOLUME}.readonly:/new") == b"second release"


def test_status_names_a_hot_volume(start_load, start_isolated_cell, tmp_path):
    cell = start_isolated_cell(file_servers=4)
    start_readers(start_load, cell, tmp_path, duration_s=100, volume_count=1, replica_count=0,
                  access="read_write", read_rate=1000)

    def list_problems():
        return [problem for problem in cell.run_json("status")["problems"]
                if f"volume {HOT_VOLUME} is hot" in problem["description"]]

    def saturate_and_list_problems():
        # The throttle also stops the control channel, but the problem outlasts it by some seconds.
        with throttle_server(cell, "file-0"):
            time.sleep(4)
        return list_problems()

    (problem,) = wait_until(saturate_and_list_problems, description="a hot volume")
    assert problem["nodes"] == ["file-0"] and "cellfs balance --load" in problem["remedy"]
    wait_until(lambda: not list_problems(), description="the end of the problem")


def test_balance_spreads_the_load_of_one_server(start_load, start_isolated_cell, tmp_path):
    cell = start_isolated_cell(file_servers=4)
    idle_volume = cell.create_volume("--server", "file-0")
    assert cell.run_json("balance", "--load", "--duration", "1s") == []
    assert b"needs --load" in cell.run("balance", "--duration", "1s", status=1).stderr
    start_readers(start_load, cell, tmp_path, duration_s=100, volume_count=16, replica_count=0,
                  access="read_write")
    wait_until(lambda: count_volume_calls(cell, "file-0") > 100, description="the readers")
    cell.run("balance", "--load", "--duration", "4s")
    servers = [show_volume(cell, f"run.data.{index}")["server"] for index in range(16)]
    assert all(2 <= servers.count(f"file-{index}") <= 6 for index in range(4))
    assert show_volume(cell, idle_volume)["server"] == "file-0"
