"""Volumes outlast a vouch for a location member that lacks their latest changes."""

import shutil

import pytest

from support.cell import wait_until
from support.known_issues import mark_known_issue
from support.volumes import wait_for_standby

VOLUME_NAMES = ["moved", "exchanged", "unpaired", "created"]


def list_volume_servers(cell):
    return {row["name"]: row["server"] for row in cell.run_json("volume", "list")}


def restart_file_servers(cell):
    for node in ("file-1", "file-2"):
        cell.kill_node(node)
        cell.run("cluster", "start", cell.directory, node, "--timeout", 1, status=None)


@pytest.fixture(name="cell")
def start_cell_with_outdated_member(start_cell):
    """location-0 is down, and lacks a change of each volume in VOLUME_NAMES."""
    cell = start_cell(file_servers=3, location_servers=3)
    cell.run("volume", "create", "moved", "exchanged", "unpaired", "--server", "file-1")
    for name in ("exchanged", "unpaired"):
        cell.run("volume", "add-standby", name, "file-2")
    cell.kill_node("location-0")
    cell.wait_for_sync_site()
    cell.run("volume", "remove-standby", "unpaired")
    for name in ("moved", "exchanged"):
        cell.run("volume", "move", name, "file-2")
    wait_for_standby(cell, "exchanged")
    cell.run("volume", "create", "created", "--server", "file-2")
    for name in VOLUME_NAMES:
        cell.write_file(f"{name}:/file", b"before the vouch")
    return cell


def lose_current_members(cell):
    cell.kill_node("location-1")
    cell.kill_node("location-2")
    shutil.rmtree(cell.get_data_directory("location-1"))


def vouch_for_remaining_members(cell):
    cell.start_node("location-0")
    cell.start_node("location-1")
    cell.run("location", "vouch", "location-1")
    cell.wait_for_sync_site()


def test_running_file_servers_return_the_entries_that_a_vouch_lost(cell):
    expected_servers = list_volume_servers(cell)
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    wait_until(lambda: list_volume_servers(cell) == expected_servers)
    for name in VOLUME_NAMES:
        cell.write_file(f"{name}:/later", b"after the vouch")
    restart_file_servers(cell)
    for name in VOLUME_NAMES:
        assert cell.read_file(f"{name}:/file") == b"before the vouch"
        assert cell.read_file(f"{name}:/later") == b"after the vouch"
    wait_for_standby(cell, "exchanged")
    assert cell.run_json("volume", "list", "--removed") == []


@mark_known_issue("file servers keep their location entries only in memory")
def test_restarted_file_servers_return_the_entries_that_a_vouch_lost(cell):
    expected_servers = list_volume_servers(cell)
    lose_current_members(cell)
    restart_file_servers(cell)
    vouch_for_remaining_members(cell)
    wait_until(lambda: list_volume_servers(cell) == expected_servers, timeout_s=15)


@mark_known_issue("a returned entry keeps its earlier name if another entry has the new one")
def test_running_file_servers_return_an_exchange_of_names_that_a_vouch_lost(cell):
    def list_volume_ids():
        return {row["name"]: row["id"] for row in cell.run_json("volume", "list")}

    for names in [("moved", "temporary"), ("unpaired", "moved"), ("temporary", "unpaired")]:
        cell.run("volume", "rename", *names)
    for server in ("file-1", "file-2"):
        cell.create_volume("--server", server)  # Waits until the server has the earlier entries.
    expected_ids = list_volume_ids()
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    wait_until(lambda: list_volume_ids() == expected_ids, timeout_s=15)
