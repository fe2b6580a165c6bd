"""The sync site restores the protection policy with no command."""

import pytest

from support.cell import wait_until
from support.deployment import initialize_cell, run_nodes
from support.volumes import (count_stored_copies, create_pair, get_tree, show_volume,
                             wait_for_replicas, wait_for_standby, write_continuously)


def list_servers(cell, name):
    volume = show_volume(cell, name)
    return [volume["server"], volume["standby"]["server"]]


def list_problems(cell):
    return [problem["description"] for problem in cell.run_json("status")["problems"]]


@pytest.mark.parametrize("settings, is_protected", [("", True), ("default_standby = false", False)])
def test_new_cell_with_two_file_servers_is_protected(tmp_path, settings, is_protected):
    cell = initialize_cell(tmp_path, ("location-0", "file-0", "file-1"), settings=settings)
    with run_nodes(cell, "--new-cell"):
        for name in ("root.cell", cell.create_volume()):
            assert (show_volume(cell, name)["standby"] is not None) == is_protected


def test_policy_covers_existing_volumes_except_the_exempted(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume()
    assert show_volume(cell, name)["standby"] is None
    cell.run("volume", "default-standby", "on")
    cell.run("status", "--wait")
    assert show_volume(cell, name)["standby"]["is_in_sync"]
    cell.run("volume", "remove-standby", name)
    cell.run("status", "--wait")
    assert show_volume(cell, name)["standby"] is None


def test_status_reports_a_volume_that_cannot_get_a_standby(start_cell):
    cell = start_cell(file_servers=1, location_servers=1)
    cell.run("volume", "default-standby", "on", status=3)
    wait_until(lambda: b"have no standby" in cell.run("status", "--wait", "--timeout", 1,
                                                      status=1).stderr)
    wait_until(lambda: "volumes without a standby (1): root.cell" in list_problems(cell))


def test_copies_of_a_lost_server_are_rebuilt_after_a_change_of_the_sync_site(start_cell):
    cell = start_cell(file_servers=4)
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    cell.run("volume", "default-standby", "on")
    cell.run("status", "--wait")
    for node in ("file-1", cell.wait_for_sync_site()):
        cell.kill_node(node)
    wait_until(lambda: "file-1" not in list_servers(cell, name) +
               [replica["server"] for replica in show_volume(cell, name)["replicas"]])
    wait_for_replicas(cell, name)
    assert len(wait_for_standby(cell, name)["replicas"]) == 1
    assert cell.read_file(f"{name}.readonly:/file") == b"contents"
    cell.kill_node("file-2")
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_frozen_primary_resumes_after_both_copies_are_elsewhere(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    pid = cell.get_pid("file-1")
    cell.pause_node("file-1")
    wait_until(lambda: "file-1" not in list_servers(cell, name))
    wait_for_standby(cell, name)
    cell.resume_node("file-1")
    cell.run("status", "--wait")
    wait_until(lambda: count_stored_copies(cell, "file-1") == 0)
    assert cell.get_pid("file-1") == pid


def test_restart_of_all_servers_fails_no_write_and_moves_no_copy(start_cell, tmp_path):
    cell = start_cell(file_servers=3)
    cell.run("volume", "default-standby", "on")
    names = [cell.create_volume("--server", f"file-{index}") for index in range(3)]
    cell.run("status", "--wait")
    servers = [set(list_servers(cell, name)) for name in names]
    pids = {node: cell.get_pid(node) for node in cell.get_nodes()}
    with write_continuously(cell, f"{names[0]}:/directory") as files:
        rows = cell.run_json("server", "restart", "--all")
    assert [row["node"].split("-")[0] for row in rows] == ["location"] * 3 + ["file"] * 3
    assert all(cell.get_pid(node) != pid for node, pid in pids.items())
    assert get_tree(cell, f"{names[0]}:/directory", tmp_path / "copy") == files
    assert [set(list_servers(cell, name)) for name in names] == servers


def test_restart_of_all_servers_refuses_a_cell_that_is_not_protected(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    cell.kill_node("file-1")
    pid = cell.get_pid("location-0")
    cell.run("server", "restart", "--all", "--timeout", 1, status=1)
    assert cell.get_pid("location-0") == pid


def test_standby_of_a_removed_volume_is_rebuilt(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    cell.run("volume", "remove", name)
    cell.kill_node("file-2")
    wait_until(lambda: count_stored_copies(cell, "file-0") == 2)  # With the root volume.
    wait_until(lambda: [volume["standby_state"] for volume in
                        cell.run_json("volume", "list", "--removed")] == ["in_sync"])


def test_status_names_a_volume_whose_only_current_copy_is_down(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    for node in ("file-0", "file-2"):
        cell.kill_node(node)
    wait_until(lambda: not show_volume(cell, name)["standby"]["is_in_sync"])
    cell.kill_node("file-1")
    wait_until(lambda: any("cannot take over" in problem and name in problem
                           for problem in list_problems(cell)))
