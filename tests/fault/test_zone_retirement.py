"""`cellfs zone retire` continues without a machine room, also one that had the majority."""

import re

import pytest

from support.cell import wait_until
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
    wait_until(lambda: cell.run_json("status")["is_healthy"])
    assert len(cell.run_json("location", "list")) == 2
    for name in names:
        assert cell.read_file(f"{name}:/file") == name.encode()
        cell.write_file(f"{name}:/file", b"afterwards")
        assert show_volume(cell, name)["standby"]["is_in_sync"]


@pytest.mark.parametrize("server", ["file-1", "file-0"], ids=["eviction", "takeover"])
def test_mount_forgets_the_writes_that_only_the_lost_majority_had(start_cell, start_mount,
                                                                  tmp_path, server):
    """The survivors miss the end of the term, so their copy continues without those writes."""
    cell, nodes = start_cell_in_zones(start_cell, ["north", "north", "south"])
    name = cell.create_volume("--server", server)
    cell.write_file(f"{name}:/file", b"first")
    cell.run("volume", "release", name)
    backup_command = ["backup", "run", "--volume", name, "--repository", tmp_path / "repository"]
    cell.run(*backup_command)
    cell.run("status", "--wait")
    path = start_mount(cell, name).path
    survivors = sorted(cell.get_nodes().keys() - nodes)
    stop_zone(cell, survivors)
    (path / "lost").write_bytes(b"lost")
    assert (path / "lost").read_bytes() == b"lost"
    stop_zone(cell, nodes)
    for node in survivors:
        cell.start_node(node)

    cell.run("zone", "retire", "north")
    (start_mount(cell, name).path / "new").write_bytes(b"next")  # Same inode number and version.
    assert {child.name: child.read_bytes() for child in path.iterdir()} == {"file": b"first",
                                                                            "new": b"next"}
    assert cell.read_file(f"{name}.readonly:/file") == b"first"
    cell.run("status", "--wait")
    cell.run(*backup_command)
    cell.run("volume", "release", name)
    assert cell.read_file(f"{name}.readonly:/new") == b"next"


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
