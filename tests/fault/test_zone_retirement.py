"""`cellfs zone retire` continues without a machine room, also one that had the majority."""

import re

import pytest

from support.volumes import show_volume

FILE_SERVER_ZONES = {"file-0": "south", "file-1": "north", "file-2": "south"}


def start_cell_in_zones(start_cell, member_zones):
    """Returns a protected cell, and its nodes in the zone north."""
    cell = start_cell(file_servers=len(FILE_SERVER_ZONES), location_servers=len(member_zones))
    zones = FILE_SERVER_ZONES | {f"location-{index}": zone
                                 for index, zone in enumerate(member_zones)}
    cell.stop()
    for node, zone in zones.items():
        path = cell.get_node_config_path(node)
        path.write_text(re.sub(r"(?m)^zone = .*", f'zone = "{zone}"', path.read_text()))
    cell.start(len(FILE_SERVER_ZONES), len(member_zones))
    cell.run("volume", "default-standby", "on")
    return cell, [node for node, zone in zones.items() if zone == "north"]


def stop_zone(cell, nodes):
    for node in nodes:
        cell.pause_node(node)
    for node in nodes:
        cell.kill_node(node)


@pytest.mark.parametrize("member_zones",
                         [["north"] * 3 + ["south"] * 2, ["north", "south", "west"]],
                         ids=["majority", "minority"])
def test_cell_is_healthy_after_one_command(start_cell, member_zones):
    cell, nodes = start_cell_in_zones(start_cell, member_zones)
    names = [cell.create_volume("--server", server) for server in ("file-0", "file-1")]
    for name in names:
        cell.write_file(f"{name}:/file", name.encode())
    cell.run("status", "--wait")
    stop_zone(cell, nodes)

    rows = cell.run_json("zone", "retire", "north")
    assert {row["node"]: row["is_removed"] for row in rows} == dict.fromkeys(nodes, True)
    cell.run("status", "--wait")
    assert cell.run_json("status")["problems"] == []
    assert len(cell.run_json("location", "list")) == 2
    for name in names:
        assert cell.read_file(f"{name}:/file") == name.encode()
        cell.write_file(f"{name}:/file", b"afterwards")
        assert show_volume(cell, name)["standby"]["is_in_sync"]


def test_running_zone_is_refused_and_a_lost_volume_is_named(start_cell):
    cell, nodes = start_cell_in_zones(start_cell, ["south"])
    name = cell.create_volume("--server", "file-1")
    cell.run("volume", "remove-standby", name)
    assert b"no server is in zone" in cell.run("zone", "retire", "nort", status=1).stderr
    assert b"file-1 in zone 'north' is running" in cell.run("zone", "retire", "north",
                                                            status=1).stderr
    stop_zone(cell, nodes)
    message = cell.run("zone", "retire", "north", status=3).stderr.decode()
    assert name in message and "restore-server" in message
    cell.run("volume", "remove", name)
    cell.run("zone", "retire", "north")
