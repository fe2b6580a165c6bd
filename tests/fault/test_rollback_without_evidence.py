"""Machines that are rolled back as a whole, such as restored virtual machines."""

import shutil

from support.known_issues import mark_known_issue
from support.volumes import replace_disk


def remove_position_files(cell, node):
    for path in (cell.directory / "nodes" / node / "run").glob("*position*"):
        path.unlink()


@mark_known_issue("a file server registers its position only every 5 s", is_race=True)
def test_file_server_never_serves_contents_from_before_its_last_write(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    cell.pause_node("file-0")
    shutil.copytree(cell.get_data_directory("file-0"), tmp_path / "disk")
    cell.resume_node("file-0")
    cell.write_file(f"{name}:/file", b"new")
    replace_disk(cell, "file-0", tmp_path / "disk")
    remove_position_files(cell, "file-0")
    cell.start_node("file-0")
    assert cell.run("file", "get", f"{name}:/file", "-", "--timeout", 5,
                    status=None).stdout != b"old"


@mark_known_issue("two rolled-back location members cannot be told from a power cut", is_race=True)
def test_two_rolled_back_location_members_lose_no_change(start_cell, tmp_path):
    cell = start_cell(location_servers=5)
    rolled_back_nodes, outdated_nodes = ["location-0", "location-1"], ["location-2", "location-3"]
    for node in rolled_back_nodes:
        cell.pause_node(node)
        shutil.copytree(cell.get_data_directory(node), tmp_path / node)
        cell.resume_node(node)
    for node in outdated_nodes:
        cell.kill_node(node)
    cell.wait_for_sync_site()
    name = cell.create_volume()
    cell.kill_node("location-4")
    for node in rolled_back_nodes:
        replace_disk(cell, node, tmp_path / node)
        remove_position_files(cell, node)
    for node in rolled_back_nodes + outdated_nodes:
        cell.start_node(node)
    cell.run("volume", "create", "later", "--timeout", 10, status=None)
    cell.start_node("location-4")
    cell.wait_for_sync_site()
    assert name in {volume["name"] for volume in cell.run_json("volume", "list")}
