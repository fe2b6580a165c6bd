"""File servers whose disks are emptied, rolled back or failed."""

import os
import re
import shutil
import subprocess
import time

import pytest

from support.cell import BIN_DIRECTORY, wait_until
from support.monitoring import fetch_metrics
from support.volumes import (
    get_tree, put_random_tree, replace_disk, save_disk, show_volume, wait_for_replicas,
    wait_for_state,
)


def find_store(cell, server, state):
    return wait_until(lambda: [row["store"] for row in cell.run_json("partition", "list", server)
                               if row["state"] == state])[0]


@pytest.mark.parametrize("evidence", ["runtime file", "location database"])
def test_rolled_back_volume_is_offline_until_the_loss_is_accepted(start_cell, tmp_path, evidence):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    save_disk(cell, "file-0", tmp_path / "disk")
    cell.write_file(f"{name}:/file", b"lost")
    if evidence == "location database":
        cell.kill_node("file-0")
        cell.start_node("file-0")
        cell.create_volume()  # A server registers its position before it reports a job.
    replace_disk(cell, "file-0", tmp_path / "disk")
    if evidence == "location database":
        next(cell.directory.glob("nodes/file-0/run/position-*")).unlink()
    for _ in range(2):
        cell.start_node("file-0")
        assert b"offline" in cell.run("volume", "snapshot", name, status=1).stderr
        cell.run("file", "get", f"{name}:/file", "-", "--timeout", 1, status=1)
        cell.kill_node("file-0")
    cell.start_node("file-0")
    cell.run("volume", "accept-loss", name)
    assert cell.read_file(f"{name}:/file") == b"old"
    cell.write_file(f"{name}:/file", b"new")
    assert b"not offline" in cell.run("volume", "accept-loss", name, status=1).stderr


def test_volumes_of_an_emptied_disk_are_restored_or_started_empty(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    restored, emptied = cell.create_volume(), cell.create_volume()
    cell.write_file(f"{restored}:/file", b"dumped")
    cell.run("volume", "dump", restored, "--output", tmp_path / "dump")
    replace_disk(cell, "file-0")
    cell.start_node("file-0")
    wait_for_state(cell, restored, "offline")
    cell.run("volume", "restore", restored, "--input", tmp_path / "dump")
    assert cell.read_file(f"{restored}:/file") == b"dumped"
    assert b"--empty" in cell.run("volume", "accept-loss", emptied, status=1).stderr
    assert cell.run_json("volume", "accept-loss", emptied, "--empty")["is_empty"]
    cell.write_file(f"{emptied}:/file", b"new")


def test_copy_is_promoted_and_the_retired_disk_never_serves_again(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "add-replica", name, "file-1", "file-2")
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/file", b"unreleased")
    cell.run("volume", "promote", name, "file-0", status=1)
    store = find_store(cell, "file-0", "online")
    assert b"drain" in cell.run("partition", "retire", "file-0", store, status=1).stderr

    cell.kill_node("file-0")
    assert b"retire" in cell.run("volume", "promote", name, "file-1", status=1).stderr
    cell.run("partition", "retire", "file-0", store)
    cell.run("volume", "promote", name, "file-1")
    assert cell.read_file(f"{name}:/file") == b"released"
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
    cell.write_file(f"{name}:/file", b"continued")
    cell.run("volume", "release", name)
    assert cell.read_file(f"{name}.readonly:/file") == b"continued"

    cell.start_node("file-0")
    wait_until(lambda: "retired" in cell.run_json("partition", "list", "file-0")[0]["problem"])
    cell.run("volume", "move", name, "file-0", status=1)


def test_one_failed_disk_of_two_leaves_the_other_serving(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    directory = tmp_path / "second"
    assert b"empty directory" in cell.run("partition", "add", "file-0", directory, status=1).stderr
    directory.mkdir()
    store = cell.run_json("partition", "add", "file-0", directory)["store"]
    names = [cell.create_volume() for _ in range(24)]
    for name in names:
        cell.write_file(f"{name}:/file", name.encode())
    cell.kill_node("file-0")
    cell.start_node("file-0")
    assert all(cell.read_file(f"{name}:/file") == name.encode() for name in names)

    cell.kill_node("file-0")
    shutil.rmtree(directory)
    directory.write_text("not a directory")
    cell.start_node("file-0")
    cell.write_file(f"{cell.create_volume()}:/file", b"on the remaining disk")
    assert find_store(cell, "file-0", "missing") == store
    states = {name: show_volume(cell, name)["state"] for name in names}
    assert set(states.values()) == {"online", "offline"}
    for name in names:
        assert states[name] == "offline" or cell.read_file(f"{name}:/file") == name.encode()


def test_disk_that_refuses_every_write_gives_an_error_and_loses_nothing(start_cell):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"kept")
    cell.kill_node("file-0")
    result = subprocess.run(
        ["env", "--ignore-signal=XFSZ", "prlimit", "--fsize=0", BIN_DIRECTORY / "cellfs-fileserver",
         "--config", cell.get_node_config_path("file-0")], capture_output=True, timeout=60)
    assert result.returncode == 1 and b"cannot open partition" in result.stderr, result
    cell.start_node("file-0")
    assert cell.read_file(f"{name}:/file") == b"kept"


def add_partition_with_volume(cell, directory):
    """Returns a volume on the first partition of file-0, and one on the new partition."""
    def count_volumes():
        return sum(row["volume_count"] for row in cell.run_json("partition", "list")
                   if row["directory"] == str(directory))

    names = [cell.create_volume()]
    directory.mkdir()
    cell.run("partition", "add", "file-0", directory)
    while count_volumes() == 0:
        names.append(cell.create_volume())
    for name in (names[0], names[-1]):
        cell.write_file(f"{name}:/file", name.encode())
    return names[0], names[-1]


def test_disk_that_hangs_while_opening_delays_only_its_own_volumes(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    healthy, delayed = add_partition_with_volume(cell, tmp_path / "second")
    cell.kill_node("file-0")
    state_path = tmp_path / "second/server-state"
    state = state_path.read_bytes()
    state_path.unlink()
    os.mkfifo(state_path)
    cell.start_node("file-0")
    assert cell.read_file(f"{healthy}:/file") == healthy.encode()
    assert any("still opening" in row["problem"] for row in cell.run_json("partition", "list"))
    with state_path.open("wb") as fifo:
        state_path.unlink()
        fifo.write(state)
    wait_for_state(cell, delayed, "online")
    assert cell.read_file(f"{delayed}:/file") == delayed.encode()


def test_disk_that_fails_while_serving_leaves_the_other_serving(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    healthy, failed = add_partition_with_volume(cell, tmp_path / "second")
    (tmp_path / "second").rename(tmp_path / "detached")
    wait_until(lambda: cell.write_file(f"{failed}:/new", b"new", status=None).returncode != 0)
    find_store(cell, "file-0", "failed")
    assert show_volume(cell, failed)["state"] == "offline"
    cell.write_file(f"{healthy}:/new", b"new")
    cell.write_file(f"{cell.create_volume()}:/new", b"new")
    cell.kill_node("file-0")
    (tmp_path / "detached").rename(tmp_path / "second")
    cell.start_node("file-0")
    assert cell.read_file(f"{failed}:/file") == failed.encode()


def test_move_to_a_store_that_is_retired_meanwhile_leaves_the_volume_serving(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"contents")
    store = find_store(cell, "file-1", "online")
    cell.kill_node("file-1")
    with cell.start_command("volume", "move", name, "file-1") as move:
        wait_until(lambda: cell.run_json("job", "list"))
        cell.run("partition", "retire", "file-1", store)
        cell.start_node("file-1")
    assert move.returncode == 1
    assert show_volume(cell, name)["server"] == "file-0"
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_server_survives_the_retirement_of_a_store_that_is_catching_up(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1", "file-2")
    cell.run("volume", "release", name)
    wait_for_replicas(cell, name)
    store = find_store(cell, "file-1", "online")
    cell.kill_node("file-1")
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("volume", "release", name)
    cell.pause_node("file-0")
    cell.start_node("file-1")
    pid = cell.get_pid("file-1")
    cell.run("partition", "retire", "file-1", store, "--force")
    wait_until(lambda: "retired" in cell.run_json("partition", "list", "file-1")[0]["problem"])
    cell.resume_node("file-0")
    wait_until(lambda: any("no usable partition" in line for line in cell.read_log_lines()))
    assert cell.get_pid("file-1") == pid


def test_added_partition_shares_the_cache_size(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    config_path = cell.get_node_config_path("file-0")
    config_text = re.sub(r"(?m)^cache_size.*", "", config_path.read_text())
    config_path.write_text(config_text.replace("[file_server]", '[file_server]\ncache_size = "8M"'))
    cell.run("server", "restart", "file-0")
    tree = f"{cell.create_volume()}:/tree"
    put_random_tree(cell, tmp_path / "tree", tree, 2000, 8000)

    def fill_cache():
        """Returns the cached bytes."""
        get_tree(cell, tree, tmp_path / "tree")
        time.sleep(1.2)  # The server samples its metrics once a second.
        return sum(value for series, value in fetch_metrics(cell, "file-0").items()
                   if series.startswith("cellfs_partition_data_cache_bytes"))

    share_bytes = 0.6 * (4 << 20)  # The data cache's part of half the cache_size.
    wait_until(lambda: fill_cache() > share_bytes)
    cell.run("partition", "add", "file-0", tmp_path)
    wait_until(lambda: max(fill_cache(), fill_cache()) <= share_bytes)


def test_added_partition_serves_after_the_configured_disk_is_replaced(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    _, name = add_partition_with_volume(cell, tmp_path / "second")
    replace_disk(cell, "file-0")
    cell.start_node("file-0")
    assert cell.read_file(f"{name}:/file") == name.encode()


def test_server_is_removed_only_when_it_holds_nothing(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-1")
    cell.run("volume", "remove", name)
    assert b"--removed" in cell.run("server", "remove", "file-1", status=1).stderr
    cell.run("volume", "purge", name)
    cell.kill_node("file-1")
    cell.run("server", "remove", "file-1")
    assert [row["server"] for row in cell.run_json("partition", "list")] == ["file-0"]


def test_status_omits_removed_servers_until_they_return(start_cell):
    def list_nodes():
        return [node["name"] for node in cell.run_json("status", "--wait")["nodes"]]

    cell = start_cell(file_servers=2)
    cell.run("location", "remove", "location-2")
    for node in "location-2", "file-1":
        cell.kill_node(node)
    cell.run("server", "remove", "file-1")
    wait_until(lambda: cell.run_json("status")["is_healthy"])
    assert list_nodes() == ["file-0", "location-0", "location-1"]
    cell.start_node("file-1")
    wait_until(lambda: "file-1" in list_nodes())
