"""A read-only copy catches up although the disk of one holder of the release is stuck."""

import random

import pytest

from support.cell import wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.volumes import put_random_tree, show_volume, wait_for_replicas

LAGGING_SERVER = "file-2"
CATCH_UP_PERMIT_COUNT = 16
CATCH_UP_TIMEOUT_S = 45  # One call to a stalled source times out after 60 s.


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3, location_servers=1)


@pytest.fixture
def disk(cell, tmp_path):
    faulty_disk = FaultyDisk(cell, tmp_path)
    yield faulty_disk
    faulty_disk.write_settings()


def create_released_volume(cell, server, *replica_servers):
    name = cell.create_volume("--server", server)
    cell.run("volume", "add-replica", name, *replica_servers)
    cell.run("volume", "release", name)
    return name


def miss_release(cell, names):
    cell.kill_node(LAGGING_SERVER)
    for name in names:
        cell.write_file(f"{name}:/file", random.randbytes(1 << 20))
        cell.run("volume", "release", name)


def start_lagging_server_after_stall(cell, disk, names):
    disk.restart_server()  # Empties its cache.
    wait_until(lambda: all(show_volume(cell, name)["state"] == "online" for name in names))
    disk.write_settings(is_stuck=1)
    cell.start_node(LAGGING_SERVER)


def get_lagging_release(cell, name):
    replicas = cell.run_json("volume", "show", name, status=None)["replicas"]
    return next(replica["release"] for replica in replicas if replica["server"] == LAGGING_SERVER)


def test_copy_catches_up_from_another_copy(cell, disk):
    name = create_released_volume(cell, FAULTY_SERVER, HEALTHY_SERVER, LAGGING_SERVER)
    miss_release(cell, [name])
    start_lagging_server_after_stall(cell, disk, [name])
    wait_until(lambda: get_lagging_release(cell, name) == 2, CATCH_UP_TIMEOUT_S)


def test_copy_catches_up_from_a_slow_copy(cell, disk, tmp_path):
    (tmp_path / "slow").mkdir()
    slow_disk = FaultyDisk(cell, tmp_path / "slow", HEALTHY_SERVER)
    name = create_released_volume(cell, FAULTY_SERVER, HEALTHY_SERVER, LAGGING_SERVER)
    cell.kill_node(LAGGING_SERVER)
    put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 120, max_bytes=16_000)
    cell.run("volume", "release", name)
    slow_disk.restart_server()  # Empties its cache.
    slow_disk.write_settings(read_delay_us=100_000)  # One chunk then takes over 5 s.
    start_lagging_server_after_stall(cell, disk, [name])
    # Two calls to the stuck source time out first.
    wait_until(lambda: get_lagging_release(cell, name) == 2, timeout_s=240)


def test_stalled_catch_ups_do_not_block_a_healthy_one(cell, disk):
    stalled_names = [create_released_volume(cell, FAULTY_SERVER, HEALTHY_SERVER, LAGGING_SERVER)
                     for _ in range(CATCH_UP_PERMIT_COUNT + 2)]
    name = create_released_volume(cell, HEALTHY_SERVER, FAULTY_SERVER, LAGGING_SERVER)
    miss_release(cell, [*stalled_names, name])
    for stalled_name in stalled_names:
        cell.run("volume", "remove-replica", stalled_name, HEALTHY_SERVER)
    start_lagging_server_after_stall(cell, disk, [*stalled_names, name])
    wait_until(lambda: get_lagging_release(cell, name) == 2, CATCH_UP_TIMEOUT_S)
    assert get_lagging_release(cell, stalled_names[0]) == 1
    disk.write_settings()
    for stalled_name in stalled_names:
        wait_for_replicas(cell, stalled_name)
