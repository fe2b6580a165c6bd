"""A standby that is hung, unreachable or not ready harms neither its primary nor other standbys."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.monitoring import fetch_metrics
from support.node_firewall import NodeFirewall
from support.volumes import show_volume

FILL_PERMIT_COUNT = 24


def create_volumes(cell, prefix, volume_count, server):
    names = [f"{prefix}{index}" for index in range(volume_count)]
    cell.run("volume", "create", *names, "--server", server)
    return names


def add_standbys(cell, server_by_name):
    with ThreadPoolExecutor(len(server_by_name)) as executor:
        list(executor.map(lambda item: cell.run("volume", "add-standby", *item, timeout_s=60),
                          server_by_name.items()))


def list_volumes(cell, names):
    return [row for row in cell.run_json("volume", "list") if row["name"] in names]


def get_call_count(cell, node):
    return sum(value for name, value in fetch_metrics(cell, node).items()
               if name.startswith("cellfs_rpc_received_calls_total"))


def create_pair_on_stuck_disk(disk):
    """Returns an idle volume whose standby's disk has left a write unanswered for 3 s."""
    cell = disk.cell
    busy_name = cell.create_volume("--server", FAULTY_SERVER)
    name = cell.create_volume("--server", HEALTHY_SERVER)
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("volume", "add-standby", name, FAULTY_SERVER)
    disk.write_settings(is_stuck=1)
    cell.run("file", "mkdir", f"{busy_name}:/directory", "--timeout", 3, status=None)
    return name


def test_standby_on_a_stuck_disk_does_not_take_over(start_cell, tmp_path):
    disk = FaultyDisk(start_cell(file_servers=2, location_servers=1), tmp_path)
    cell = disk.cell
    try:
        name = create_pair_on_stuck_disk(disk)
        cell.kill_node(HEALTHY_SERVER)
        cell.run("file", "ls", f"{name}:/", "--timeout", 3, status=1)
        cell.start_node(HEALTHY_SERVER)
        assert cell.read_file(f"{name}:/file") == b"contents"
    finally:
        disk.write_settings()


def test_idle_standby_on_a_stuck_disk_is_evicted(start_cell, tmp_path):
    disk = FaultyDisk(start_cell(file_servers=2, location_servers=1), tmp_path)
    try:
        name = create_pair_on_stuck_disk(disk)
        wait_until(lambda: not show_volume(disk.cell, name)["standby"]["is_in_sync"], timeout_s=40)
    finally:
        disk.write_settings()


def test_short_stall_without_a_majority_is_no_outage(start_cell, tmp_path):
    disk = FaultyDisk(start_cell(file_servers=2), tmp_path)
    cell = disk.cell
    busy_name, name = (cell.create_volume("--server", FAULTY_SERVER) for _ in range(2))
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("volume", "add-standby", name, HEALTHY_SERVER)
    for node in ("location-1", "location-2"):
        cell.kill_node(node)
    disk.write_settings(is_stuck=1)
    try:
        cell.run("file", "mkdir", f"{busy_name}:/directory", "--timeout", 4, status=None)
    finally:
        disk.write_settings()
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_standby_that_its_primary_cannot_reach_takes_no_volume(client_network, start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    firewall = NodeFirewall(cell, "file-0")
    cell.run("volume", "default-standby", "on")
    names = set(create_volumes(cell, "home", 1500, "file-0"))
    cell.run("status", "--wait")
    wait_until(lambda: all(row["standby_state"] == "in_sync" for row in list_volumes(cell, names)))
    with firewall.drop_packets("file-1"):
        wait_until(lambda: all(row["standby_state"] == "out_of_sync"
                               for row in list_volumes(cell, names)))
        assert {row["server"] for row in list_volumes(cell, names)} == {"file-0"}


def test_unready_server_delays_no_fill_on_another(client_network, start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    firewall = NodeFirewall(cell, "file-1")
    other_name, *names = create_volumes(cell, "home", FILL_PERMIT_COUNT + 2, "file-0")
    add_standbys(cell, dict.fromkeys(names, "file-1"))
    with firewall.drop_packets("location-0"):  # It grants leases, but learns of no new term.
        cell.pause_node("file-1")
        wait_until(lambda: all(row["standby_state"] == "out_of_sync"
                               for row in list_volumes(cell, names)))
        cell.resume_node("file-1")
        call_count = get_call_count(cell, "file-1")
        wait_until(lambda: get_call_count(cell, "file-1") > call_count + 10 * FILL_PERMIT_COUNT)
        cell.run("volume", "add-standby", other_name, "file-2", "--timeout", 20)


def test_two_servers_fill_each_other_at_once(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    nodes = ("file-0", "file-1")
    standby_by_name = {}
    for node, other_node in (nodes, nodes[::-1]):
        # Each thread's share of the memory for calls is then as small as on a large machine.
        cell.set_node_setting(node, "file_server", "thread_count", 16)
        for name in create_volumes(cell, f"{node}.", FILL_PERMIT_COUNT + 8, node):
            cell.write_file(f"{name}:/file", random.randbytes(4 << 20))
            standby_by_name[name] = other_node
    for name in [f"{node}.{index}" for node in nodes for index in range(4)]:
        # Raises the mean size of the replies between the two.
        cell.run("volume", "add-standby", name, standby_by_name.pop(name))
        cell.run("volume", "remove-standby", name)
    for node in nodes:
        cell.pause_node(node)
    with ThreadPoolExecutor(1) as executor:
        additions = executor.submit(add_standbys, cell, standby_by_name)
        try:
            wait_until(lambda: all(row["standby_state"]
                                   for row in list_volumes(cell, standby_by_name)))
        finally:
            for node in nodes:
                cell.resume_node(node)
        additions.result()


def test_status_waits_for_a_standby_that_cannot_catch_up(start_cell, tmp_path):
    disk = FaultyDisk(start_cell(file_servers=2, location_servers=1), tmp_path)
    cell = disk.cell
    name = cell.create_volume("--server", HEALTHY_SERVER)
    cell.run("volume", "add-standby", name, FAULTY_SERVER)
    disk.write_settings(is_stuck=1)
    try:
        cell.write_file(f"{name}:/file", b"evicts the standby")
        wait_until(lambda: b"out of sync" in cell.run("status").stdout)
        cell.run("status", "--wait", "--timeout", 1, status=1)
    finally:
        disk.write_settings()
    cell.run("status", "--wait")
    assert show_volume(cell, name)["standby"]["is_in_sync"]


@pytest.mark.parametrize("slow_role", ["primary", "standby"])
def test_slow_disk_loses_its_copy(start_cell, tmp_path, slow_role):
    disk = FaultyDisk(start_cell(file_servers=3, location_servers=1), tmp_path)
    cell = disk.cell
    servers = [FAULTY_SERVER, HEALTHY_SERVER]
    primary, standby = servers if slow_role == "primary" else reversed(servers)
    name = cell.create_volume("--server", primary)
    cell.run("volume", "add-standby", name, standby)
    disk.write_settings(sync_delay_us=300_000)
    cell.write_file(f"{name}:/file", b"contents")

    def has_left_the_slow_disk():
        volume = show_volume(cell, name)
        return (volume["server"], volume["standby"]["server"], volume["standby"]["is_in_sync"]) == (
            HEALTHY_SERVER, "file-2", True)

    wait_until(has_left_the_slow_disk, timeout_s=120)
    assert b" is slow" in cell.run("status", status=None).stdout
    assert cell.read_file(f"{name}:/file") == b"contents"
    disk.write_settings()
