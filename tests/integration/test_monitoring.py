"""`cellfs status` and the metrics and health endpoints."""

import contextlib
import json
import random
import re
import socket
import subprocess
import time

import pytest

from support.cell import REPOSITORY_ROOT, wait_until
from support.deployment import DEFAULT_NODES, initialize_cell, run_nodes
from support.monitoring import (ALERTS_PATH, DASHBOARD_PATH, PROMTOOL_PATH, fetch_endpoint,
                                fetch_metrics)
from support.volumes import replace_disk, write_continuously


def wait_for_status(cell, predicate):
    def get_matching_status():
        status = cell.run_json("status")
        status["nodes"] = {node["name"]: node for node in status["nodes"]}
        return predicate(status) and status

    return wait_until(get_matching_status)


def wait_for_problem(cell, text):
    def find_problem(status):
        return next((item for item in status["problems"] if text in item["description"]), None)

    return find_problem(wait_for_status(cell, find_problem))


def run_nightly(cell):
    path = cell.get_node_config_path("backup-0")
    cell.run("nightly", "run", "--config", path, token_file=path.with_name("server.token"))


@pytest.fixture
def deployed_cell(tmp_path):
    with run_nodes(initialize_cell(tmp_path / "cell"), "--new-cell") as cell:
        wait_until((cell.get_data_directory("backup-0") / "last-night").exists)
        wait_for_status(cell, lambda status: status["is_healthy"] and status["volumes"]["online"])
        yield cell


def test_new_cell_has_a_root_volume_and_shows_its_load(deployed_cell):
    with write_continuously(deployed_cell, "root.cell:/load"):
        status = wait_for_status(deployed_cell, lambda status: status["is_healthy"] and all(
            status["nodes"]["file-0"][key] for key in ("calls_per_s", "p99_ms")))
    assert status["quorum"] == {"has_majority": True, "sync_site": "location-0", "ready_count": 1,
                                "member_count": 1}
    assert status["nightly"][0]["last_end"]
    assert b"example.edu is healthy" in deployed_cell.run("status", "--timeout", 60).stdout


def test_every_documented_or_queried_metric_is_exported(deployed_cell):
    exported_names = set()
    for node in DEFAULT_NODES:
        wait_until(lambda: fetch_endpoint(deployed_cell, node, "/health")[0] == 200)
        text = fetch_endpoint(deployed_cell, node, "/metrics")[1]
        exported_names.update(re.findall(r"cellfs_\w+", text))
        findings = subprocess.run([PROMTOOL_PATH, "check", "metrics"], input=text, text=True,
                                  capture_output=True).stderr.splitlines()
        assert [line for line in findings if not line.endswith("no help text")] == []
    for path in (ALERTS_PATH, DASHBOARD_PATH, REPOSITORY_ROOT / "docs/operator/monitoring.md"):
        assert set(re.findall(r"cellfs_\w+", path.read_text())) - exported_names == set()
    groups = json.loads((deployed_cell.directory / "prometheus-targets.json").read_text())
    assert [group["targets"][0] for group in groups] == [
        "%s:%d" % deployed_cell.get_address(node, "metrics_address") for node in DEFAULT_NODES]


def test_unrepaired_damage_and_an_overdue_run_are_reported(deployed_cell):
    name = deployed_cell.create_volume()
    deployed_cell.write_file(f"{name}:/file", random.randbytes(1 << 20))
    deployed_cell.run("volume", "damage", name)
    run_nightly(deployed_cell)
    assert "accept-loss" in wait_for_problem(deployed_cell, name)["remedy"]
    assert fetch_metrics(deployed_cell, "backup-0")["cellfs_nightly_damaged_volumes"] == 1
    assert fetch_endpoint(deployed_cell, "backup-0", "/health")[0] == 503
    assert fetch_endpoint(deployed_cell, "backup-0", "/ready")[0] == 200

    deployed_cell.run("volume", "accept-loss", name)
    run_nightly(deployed_cell)
    wait_for_status(deployed_cell, lambda status: status["is_healthy"])

    path = deployed_cell.get_data_directory("backup-0") / "report.json"
    two_days_ago = int(time.time()) - 2 * 86400
    path.write_text(json.dumps({**json.loads(path.read_text()), "end_time_s": two_days_ago}))
    wait_for_problem(deployed_cell, "no nightly run has finished")


def test_frozen_and_stopped_servers_are_reported_with_remedies(start_cell):
    cell = start_cell(file_servers=2)
    cell.pause_node("file-0")
    cell.kill_node("file-1")
    assert "cellfs server restart file-0" in wait_for_problem(cell, "is frozen")["remedy"]
    assert "cellfs server start file-1" in wait_for_problem(cell, "marked down")["remedy"]
    assert fetch_metrics(cell, "file-0")['cellfs_server_state{state="frozen"}'] == 1
    assert fetch_endpoint(cell, "file-0", "/ready")[0] == 503

    cell.pause_node("location-0")
    cell.kill_node("location-1")
    wait_for_problem(cell, "accepts no changes")
    cell.run("status", "--wait", "--timeout", 1, status=1)
    cell.stop()
    assert {node["state"] for node in cell.run_json("status")["nodes"]} == {"unreachable"}
    wait_for_status(cell, lambda status: len(status["problems"][-1]["nodes"]) == 5)
    assert b"NOT healthy" in cell.run("status").stdout


def test_offline_volumes_are_reported(start_cell):
    cell = start_cell(location_servers=1)
    replace_disk(cell, "file-0")
    cell.start_node("file-0")
    assert "restore" in wait_for_problem(cell, "root.cell")["remedy"]
    wait_for_status(cell, lambda status: status["volumes"]["offline"] == 1)


def test_status_finds_servers_in_the_database_and_needs_an_operator(cell, tmp_path):
    arguments = ("status", "--timeout", 60, "--config", cell.directory / "client.toml")
    status = cell.run_json(*arguments, token_file=cell.directory / "admin.token")
    assert {node["name"] for node in status["nodes"]} == set(cell.get_nodes())
    cell.run("user", "create", "ada")
    cell.run("user", "token", "ada", "--output", tmp_path / "token")
    wait_until(lambda: b"permission denied" in cell.run(
        *arguments, token_file=tmp_path / "token", status=1).stderr)


def test_endpoint_survives_bad_requests_and_idle_connections(cell):
    assert fetch_endpoint(cell, "file-0", "/")[0] == 404
    assert fetch_endpoint(cell, "file-0", "/metrics", "DELETE")[0] == 405
    address = cell.get_address("file-0", "metrics_address")
    with contextlib.ExitStack() as stack:
        for request in [b"\0\xff\r\n\r\n", b"GET /" + b"x" * 20000] + [b""] * 100:
            stack.enter_context(socket.create_connection(address)).sendall(request)
        assert "cellfs_node_ready" in fetch_metrics(cell, "file-0")
