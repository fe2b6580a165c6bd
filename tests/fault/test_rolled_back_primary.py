"""A primary that is rolled back with its runtime directory never overwrites its standby."""

import shutil

import pytest

from support.cell import wait_until
from support.node_firewall import NodeFirewall
from support.volumes import create_pair, replace_disk, show_volume, wait_for_standby

PRIMARY, STANDBY = "file-1", "file-2"
MEMBERS = ("location-0", "location-1", "location-2")


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3)


def save_machine(cell, directory):
    """The server must be idle."""
    shutil.copytree(cell.get_data_directory(PRIMARY), directory / "data")
    for path in (cell.directory / "nodes" / PRIMARY / "run").glob("p*-v1-*"):
        shutil.copy(path, directory)


def restore_machine(cell, directory):
    replace_disk(cell, PRIMARY, directory / "data")
    for path in directory.glob("p*-v1-*"):
        shutil.copy(path, cell.directory / "nodes" / PRIMARY / "run")


def assert_unavailable(cell, name):
    assert cell.run("file", "get", f"{name}:/file", "-", "--timeout", 2, status=1).stdout == b""


def kill_nodes(cell, *nodes):
    for node in nodes:
        cell.kill_node(node)


def start_nodes(cell, *nodes):
    for node in nodes:
        cell.start_node(node)


@pytest.fixture(name="name")
def roll_back_primary(cell, tmp_path):
    """Only the standby, which is in sync and down, has evidence of the volume's last write."""
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"old")
    wait_for_standby(cell, name)
    kill_nodes(cell, *MEMBERS[1:])  # Neither the term nor the registered position can change.
    save_machine(cell, tmp_path / "image")
    cell.write_file(f"{name}:/file", b"new")
    kill_nodes(cell, MEMBERS[0], STANDBY)
    restore_machine(cell, tmp_path / "image")
    start_nodes(cell, *MEMBERS, PRIMARY)
    wait_until(lambda: cell.run_json("status", status=None)["quorum"]["has_majority"])
    return name


def test_primary_waits_for_the_comparison(cell, name):
    assert_unavailable(cell, name)
    (problem,) = [problem for problem in cell.run_json("status")["problems"]
                  if "wait for their other copy" in problem["description"]]
    assert name in problem["description"] and "partition retire" in problem["remedy"]
    cell.start_node(STANDBY)
    assert cell.read_file(f"{name}:/file") == b"new"
    wait_for_standby(cell, name)
    cell.run("volume", "move", name, PRIMARY)
    assert cell.read_file(f"{name}:/file") == b"new"


def test_primary_serves_once_the_disk_of_the_standby_is_retired(cell, name):
    assert_unavailable(cell, name)
    (partition,) = cell.run_json("partition", "list", STANDBY)
    cell.run("partition", "retire", STANDBY, partition["store"], "--force")
    assert cell.read_file(f"{name}:/file") == b"old"


@pytest.mark.parametrize("command", [("remove-standby",), ("add-standby", "file-0")])
def test_replaced_standby_is_compared_too(cell, name, command):
    cell.run("volume", command[0], name, *command[1:], "--timeout", 2, status=None)
    assert (show_volume(cell, name)["standby"] or {}).get("server") != STANDBY
    assert_unavailable(cell, name)
    cell.start_node(STANDBY)
    wait_until(lambda: show_volume(cell, name)["state"] == "offline")
    cell.run("volume", "promote", name, PRIMARY)
    assert cell.read_file(f"{name}:/file") == b"new"


def test_move_to_the_standby_keeps_its_contents(cell, name):
    with cell.start_command("volume", "move", name, STANDBY) as move:
        wait_until(lambda: cell.run_json("job", "list") or move.poll() is not None)
        assert_unavailable(cell, name)
        cell.start_node(STANDBY)
    assert cell.read_file(f"{name}:/file") == b"new"


def test_primary_from_before_the_pairing_waits_for_a_majority(client_network, cell, tmp_path):
    firewall = NodeFirewall(cell, PRIMARY)
    name = create_pair(cell)
    cell.kill_node(STANDBY)
    cell.write_file(f"{name}:/file", b"old")
    save_machine(cell, tmp_path / "image")
    cell.start_node(STANDBY)
    wait_for_standby(cell, name)
    cell.write_file(f"{name}:/file", b"new")
    wait_for_standby(cell, name)
    with firewall.drop_packets(*MEMBERS):
        cell.kill_node(STANDBY)  # Clients then keep asking the primary.
        restore_machine(cell, tmp_path / "image")
        cell.start_node(PRIMARY)
        assert_unavailable(cell, name)
    cell.start_node(STANDBY)
    assert cell.read_file(f"{name}:/file") == b"new"


def test_former_primary_waits_if_the_database_has_lost_the_failover(client_network, start_cell,
                                                                    tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    firewall = NodeFirewall(cell, STANDBY)
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"old")
    wait_for_standby(cell, name)
    cell.pause_node("location-0")
    shutil.copytree(cell.get_data_directory("location-0"), tmp_path / "disk")
    kill_nodes(cell, "file-0", PRIMARY)  # Only the standby learns of the failover.
    cell.resume_node("location-0")
    cell.write_file(f"{name}:/file", b"new")
    with firewall.drop_packets("location-0"):
        replace_disk(cell, "location-0", tmp_path / "disk")
        for path in (cell.directory / "nodes/location-0/run").glob("*position*"):
            path.unlink()
        start_nodes(cell, "location-0", PRIMARY)
        cell.wait_for_sync_site()
        assert show_volume(cell, name)["server"] == PRIMARY
        assert cell.run("file", "get", f"{name}:/file", "-", "--timeout", 5,
                        status=None).stdout != b"old"
    wait_until(lambda: cell.read_file(f"{name}:/file", status=None) == b"new")
