"""A cell with a nightly run is healthy only if some backup host has backed up each volume."""

import contextlib

from support.cell import wait_until
from support.deployment import initialize_cell, run_nodes
from support.monitoring import fetch_metrics


def run_nightly(cell, host):
    config_path = cell.get_node_config_path(host)
    cell.run("nightly", "run", "--config", config_path,
             "--token-file", config_path.with_name("server.token"))


def wait_for_volume_counts(cell, counts):
    wait_until(lambda: [run["volumes"] for run in cell.run_json("status")["nightly"]] == counts)


def list_backup_problems(cell):
    return [problem for problem in cell.run_json("status", "--wait")["problems"]
            if "no host's last nightly run" in problem["description"]]


@contextlib.contextmanager
def run_backed_up_cell(directory, hosts):
    """Yields a cell whose `hosts` have each completed a run with its four volumes."""
    cell = initialize_cell(directory, ("location-0", "file-0", *hosts))
    with run_nodes(cell, "--new-cell"):
        for host in hosts:
            wait_until((cell.get_data_directory(host) / "last-night").exists)
        cell.run("volume", "create", "second", "third", "fourth")
        for host in hosts:
            run_nightly(cell, host)
        wait_for_volume_counts(cell, [2, 2])
        yield cell


def test_shard_without_a_host_makes_the_cell_unhealthy(tmp_path):
    with run_backed_up_cell(tmp_path, ["shard-0", "shard-0-again"]) as cell:
        (problem,) = wait_until(lambda: list_backup_problems(cell), timeout_s=10)
        assert problem["description"].endswith("(2): root.cell, third")
        assert "shard_index = 1" in problem["remedy"]
        assert not cell.run_json("status")["is_healthy"]
        series = 'cellfs_nightly_omitted_volumes{shard_count="2",shard_index="%d"}'
        metrics = fetch_metrics(cell, "shard-0")
        assert [metrics[series % index] for index in range(2)] == [0, 2]


def test_volumes_that_are_newer_than_a_run_need_no_backup_yet(tmp_path):
    with run_backed_up_cell(tmp_path, ["shard-0", "shard-1"]) as cell:
        cell.run("volume", "create", "fifth", "sixth")
        run_nightly(cell, "shard-0")
        wait_for_volume_counts(cell, [3, 2])
        assert list_backup_problems(cell) == []
        wait_until(lambda: cell.run_json("status")["is_healthy"])
