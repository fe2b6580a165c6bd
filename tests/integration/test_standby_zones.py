"""A volume and its standby stay in different zones, and `status` reports those that do not."""

import pytest

from support.cell import run_cellfs, wait_until
from support.volumes import wait_for_standby

ZONES = {"file-0": "north", "file-1": "north", "file-2": "south", "file-3": "south"}


@pytest.fixture
def cell(start_cell):
    cell = start_cell(file_servers=len(ZONES), location_servers=1)
    for node, zone in {**ZONES, "location-0": "north"}.items():
        cell.set_node_setting(node, "node", "zone", zone)
    for node in ZONES:
        cell.create_volume("--server", node)  # Gives each server time to register its zone.
    return cell


def create_volume(cell, server, standby_server):
    name = cell.create_volume("--server", server)
    cell.run("volume", "add-standby", name, standby_server)
    return name


def get_servers(cell, name):
    volume = wait_for_standby(cell, name)
    return volume["server"], volume["standby"]["server"]


def list_zone_problems(cell):
    return [problem for problem in cell.run_json("status")["problems"]
            if "own zone" in problem["description"]]


def test_standby_in_the_same_zone_is_reported_until_it_can_leave(cell):
    for node in ("file-2", "file-3"):
        cell.kill_node(node)
    name = create_volume(cell, "file-0", "file-1")
    wait_until(lambda: [problem for problem in list_zone_problems(cell)
                        if name in problem["description"]])
    for node in ("file-2", "file-3"):
        cell.start_node(node)
    cell.run("status", "--wait")
    assert {ZONES[server] for server in get_servers(cell, name)} == {"north", "south"}
    wait_until(lambda: not list_zone_problems(cell))


def test_move_into_the_zone_of_the_standby_replaces_it(cell):
    name = create_volume(cell, "file-0", "file-2")
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("volume", "move", name, "file-3")
    assert ZONES[get_servers(cell, name)[1]] == "north"
    cell.kill_node("file-3")
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_drain_keeps_volumes_outside_the_zones_of_their_standbys(cell):
    names = [create_volume(cell, "file-0", "file-2") for _ in range(6)]
    cell.run("server", "drain", "file-0")
    assert {get_servers(cell, name) for name in names} == {("file-1", "file-2")}


def test_status_warns_about_the_zone_of_the_majority(cell):
    (warning,) = cell.run_json("status", "--wait")["warnings"]
    assert "zone 'north' has 1 of the 1 location servers" in warning


@pytest.mark.parametrize("member_zones, warned_zones", [
    ("aaabb", "a"), ("aabb", "ab"), ("aabbc", "")])
def test_cell_init_warns_about_the_zone_of_the_majority(tmp_path, member_zones, warned_zones):
    sections = ([(zone, 'location_server = { data_directory = "/srv/db" }')
                 for zone in member_zones] +
                [(zone, 'file_server = { data_directories = ["/srv/files"] }') for zone in "ab"])
    (tmp_path / "inventory.toml").write_text('name = "example.edu"\n' + "".join(
        f'[[nodes]]\nname = "node{index}"\nhost = "node{index}"\nzone = "{zone}"\n{section}\n'
        for index, (zone, section) in enumerate(sections)))
    result = run_cellfs("cell", "init", tmp_path / "inventory.toml", "--output", tmp_path / "cell")
    assert [line.split("'")[1] for line in result.stderr.decode().splitlines()] == [*warned_zones]
