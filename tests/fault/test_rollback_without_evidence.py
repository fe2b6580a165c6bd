"""Machines that are rolled back as a whole, such as restored virtual machines."""

import shutil
import subprocess
import time
import tomllib

import pytest

from support.cell import BIN_DIRECTORY, wait_until
from support.identity import create_user
from support.known_issues import mark_known_issue
from support.volumes import replace_disk


def remove_position_files(cell, node):
    for path in (cell.directory / "nodes" / node / "run").glob("*position*"):
        path.unlink()


def copy_disk(cell, node, directory):
    cell.pause_node(node)
    shutil.copytree(cell.get_data_directory(node), directory)
    cell.resume_node(node)


@pytest.mark.parametrize("has_majority", [True, False])
def test_location_member_exposes_the_rollback_of_a_file_server(start_cell, tmp_path, has_majority):
    cell = start_cell(location_servers=3)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    copy_disk(cell, "file-0", tmp_path / "disk")
    if not has_majority:
        cell.kill_node("location-1")
        cell.kill_node("location-2")
    cell.write_file(f"{name}:/file", b"new")
    time.sleep(1)  # Far less than the interval between registrations.
    replace_disk(cell, "file-0", tmp_path / "disk")
    remove_position_files(cell, "file-0")
    cell.start_node("file-0")
    result = cell.run("file", "get", f"{name}:/file", "-", "--timeout", 5, status=None)
    assert result.stdout == b""
    assert b"offline" in result.stderr


@mark_known_issue("a file server reports its position only every 20 ms", is_race=True)
def test_file_server_never_serves_contents_from_before_its_last_write(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    copy_disk(cell, "file-0", tmp_path / "disk")
    cell.write_file(f"{name}:/file", b"new")
    replace_disk(cell, "file-0", tmp_path / "disk")
    remove_position_files(cell, "file-0")
    cell.start_node("file-0")
    assert cell.run("file", "get", f"{name}:/file", "-", "--timeout", 5,
                    status=None).stdout != b"old"


@pytest.mark.parametrize("restarts_file_server", [False, True])
def test_two_rolled_back_location_members_lose_no_change(start_cell, tmp_path,
                                                         restarts_file_server):
    cell = start_cell(location_servers=5)
    rolled_back_nodes, outdated_nodes = ["location-0", "location-1"], ["location-2", "location-3"]
    for node in rolled_back_nodes:
        copy_disk(cell, node, tmp_path / node)
    for node in outdated_nodes:
        cell.kill_node(node)
    cell.wait_for_sync_site()
    name = cell.create_volume()
    cell.kill_node("location-4")
    for node in rolled_back_nodes:
        replace_disk(cell, node, tmp_path / node)
        remove_position_files(cell, node)
    if restarts_file_server:
        cell.kill_node("file-0")
        cell.run("cluster", "start", cell.directory, "file-0", "--timeout", 1, status=None)
    for node in rolled_back_nodes + outdated_nodes:
        cell.start_node(node)
    cell.run("volume", "create", "later", "--timeout", 10, status=None)
    cell.start_node("location-4")
    cell.wait_for_sync_site()
    assert name in {volume["name"] for volume in cell.run_json("volume", "list")}


def test_four_of_five_location_members_recover_from_a_power_cut(start_cell):
    cell = start_cell(location_servers=5)
    name = cell.create_volume()
    cell.kill_node("location-4")
    cell.wait_for_sync_site()
    nodes = [f"location-{index}" for index in range(4)]
    for node in nodes:
        cell.kill_node(node)
        remove_position_files(cell, node)
    for node in nodes:
        cell.start_node(node)
    cell.wait_for_sync_site()
    assert {name, cell.create_volume()} <= {row["name"] for row in cell.run_json("volume", "list")}


@pytest.mark.parametrize("restarts_file_server", [False, True])
def test_file_server_returns_the_volumes_of_a_rolled_back_database(start_cell, tmp_path,
                                                                   restarts_file_server):
    cell = start_cell(location_servers=1)
    copy_disk(cell, "location-0", tmp_path / "disk")
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"contents")
    replace_disk(cell, "location-0", tmp_path / "disk")
    remove_position_files(cell, "location-0")
    if restarts_file_server:
        cell.kill_node("file-0")
    cell.start_node("location-0")
    if restarts_file_server:
        cell.start_node("file-0")
    wait_until(lambda: name in {row["name"] for row in cell.run_json("volume", "list")}, 30)
    assert cell.read_file(f"{name}:/file") == b"contents"
    cell.write_file(f"{cell.create_volume()}:/file", b"later")


def roll_back_members(cell, directory, nodes=("location-0",)):
    """Leaves `nodes` down, each with the disk that copy_disk has saved in `directory`."""
    for node in nodes:
        replace_disk(cell, node, directory / node)
        remove_position_files(cell, node)


def create_saved_user(cell, name):
    """Returns when file-0 has saved the user, and so all earlier changes of users."""
    cell.run("user", "create", name)
    path = cell.get_data_directory("file-0") / "principals"
    wait_until(lambda: path.exists() and name.encode() in path.read_bytes())


@pytest.mark.parametrize("restarts_file_server", [False, True])
def test_user_outlasts_the_rollback_of_the_database(start_cell, tmp_path, restarts_file_server):
    cell = start_cell(location_servers=1)
    copy_disk(cell, "location-0", tmp_path / "location-0")
    create_saved_user(cell, "carol")
    roll_back_members(cell, tmp_path)
    if restarts_file_server:
        cell.kill_node("file-0")
        cell.run("cluster", "start", cell.directory, "file-0", "--timeout", 1, status=None)
    cell.start_node("location-0")
    cell.wait_for_sync_site()
    cell.run("user", "show", "carol")


def test_revocations_outlast_the_rollback_of_all_members(start_cell, tmp_path):
    cell = start_cell(location_servers=3)
    nodes = [f"location-{index}" for index in range(3)]
    tokens = {name: create_user(cell, name)
              for name in ("revoked", "disabled", "deleted", "leaver", "demoted")}
    cell.run("group", "add", "system:administrators", "demoted")
    for node in nodes:
        copy_disk(cell, node, tmp_path / node)
    cell.run("user", "revoke", "revoked")
    cell.run("user", "disable", "disabled")
    cell.run("user", "delete", "deleted")
    cell.run("logout", token_file=shutil.copy(tokens["leaver"], tmp_path))
    cell.run("group", "remove", "system:administrators", "demoted")
    successor_token = create_user(cell, "deleted")
    cell.run("group", "add", "system:administrators", "deleted")
    create_saved_user(cell, "last-change")
    roll_back_members(cell, tmp_path, nodes)
    for node in nodes:
        cell.start_node(node)
    cell.wait_for_sync_site()
    cell.run("user", "create", "eve", token_file=tokens.pop("demoted"), status=1)
    cell.run("user", "create", "ben", token_file=successor_token)
    for token in tokens.values():
        cell.run("volume", "list", token_file=token, status=1)


def defer_returned_users(cell, tmp_path):
    """Loses the user carol and a revocation, and leaves location-2 down and registered as 0.3.0.

    Returns the revoked token.
    """
    nodes = [f"location-{index}" for index in range(3)]
    token = create_user(cell, "disabled")
    cell.kill_node("location-2")
    cell.wait_for_sync_site()
    subprocess.run([BIN_DIRECTORY / "cellfs-register-outdated-member",
                    cell.get_node_config_path("location-2")], check=True)
    for node in nodes[:2]:
        copy_disk(cell, node, tmp_path / node)
    shutil.copytree(cell.get_data_directory("location-2"), tmp_path / "location-2")
    cell.start_node("location-2")
    cell.run("user", "disable", "disabled")
    create_saved_user(cell, "carol")
    roll_back_members(cell, tmp_path, nodes)
    for node in nodes[:2]:
        cell.start_node(node)
    for node in nodes[:2]:
        cell.run("location", "vouch", node)
    wait_until(lambda: any("keys that file-0 returns" in line for line in cell.read_log_lines()))
    return token


def test_users_outlast_a_rollback_to_before_the_upgrade_of_a_member(start_cell, tmp_path):
    cell = start_cell(location_servers=3)
    token = defer_returned_users(cell, tmp_path)
    cell.start_node("location-2")
    wait_until(lambda: cell.run("user", "show", "carol", status=None).returncode == 0, 30)
    cell.run("volume", "list", token_file=token, status=1)


@mark_known_issue("a member keeps the deferred users only in memory")
def test_deferred_users_outlast_the_restart_of_a_member(start_cell, tmp_path):
    cell = start_cell(location_servers=3)
    token = defer_returned_users(cell, tmp_path)
    create_saved_user(cell, "later-user")  # file-0 does not repeat its return after this.
    for node in ("location-0", "location-1"):
        cell.kill_node(node)
    for node in ("location-0", "location-1", "location-2"):
        cell.start_node(node)
    wait_until(lambda: cell.run("user", "show", "carol", status=None).returncode == 0, 15)
    cell.run("volume", "list", token_file=token, status=1)


def test_changes_directly_after_a_rollback_reuse_no_lost_id(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    copy_disk(cell, "location-0", tmp_path / "location-0")
    cell.run("volume", "create", "lost")
    cell.write_file("lost:/file", b"contents")
    create_saved_user(cell, "carol")
    lost_id = cell.run_json("volume", "show", "lost")["id"]
    roll_back_members(cell, tmp_path)
    names = [f"later-{index}" for index in range(20)]
    cell.start_node("location-0")
    cell.run("volume", "create", *names)
    ids = {row["name"]: row["id"] for row in cell.run_json("volume", "list")}
    assert ids.pop("lost") == lost_id and set(ids) == {"root.cell", *names}
    assert cell.read_file("lost:/file") == b"contents"


def test_key_retirement_outlasts_the_rollback_of_the_database(start_cell, tmp_path):
    cell = start_cell(location_servers=1)

    def list_key_ids():
        return {row["id"] for row in cell.run_json("key", "list")}

    initial_ids = list_key_ids()
    cell.run("key", "add", "--output", tmp_path / "retired.key")
    copy_disk(cell, "location-0", tmp_path / "location-0")
    cell.run("key", "retire", *(list_key_ids() - initial_ids))
    cell.run("key", "add", "--output", tmp_path / "added.key")
    expected_ids = list_key_ids()
    create_saved_user(cell, "last-change")
    roll_back_members(cell, tmp_path)
    cell.start_node("location-0")
    cell.wait_for_sync_site()
    cell.run("user", "show", "last-change")
    assert list_key_ids() == expected_ids


def test_revocation_outlasts_a_rollback_during_a_key_rotation(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    token = create_user(cell, "ada")
    cell.run("key", "add", "--output", tmp_path / "token-signing.key")
    copy_disk(cell, "location-0", tmp_path / "location-0")
    shutil.copy(tmp_path / "token-signing.key", cell.get_node_config_path("location-0").parent)
    cell.run("user", "disable", "ada")
    create_saved_user(cell, "last-change")
    roll_back_members(cell, tmp_path)
    cell.start_node("location-0")
    cell.wait_for_sync_site()
    cell.run("user", "show", "last-change")
    cell.run("volume", "list", token_file=token, status=1)


@mark_known_issue("no running machine knows of the lost change")
def test_volume_outlasts_a_rollback_while_its_file_server_is_down(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    copy_disk(cell, "location-0", tmp_path / "location-0")
    cell.run("volume", "create", "lost")
    roll_back_members(cell, tmp_path)
    cell.kill_node("file-0")
    cell.start_node("location-0")
    for index in range(10):
        cell.run("user", "create", f"later-{index}")
    cell.start_node("file-0")
    wait_until(lambda: "lost" in {row["name"] for row in cell.run_json("volume", "list")}, 10)


def roll_back_enrolments(cell, tmp_path, restores_tokens=True, before_rollback=lambda: None):
    """Enrols location-1 and location-2 again, then restores all members' disks and tokens."""
    nodes = [f"location-{index}" for index in range(3)]
    token_paths = [cell.get_node_config_path(node).with_name("server.token") for node in nodes]
    former_tokens = [path.read_bytes() for path in token_paths]
    for node in nodes:
        copy_disk(cell, node, tmp_path / node)
    for node in nodes[1:]:
        cell.stop_supervisor(node)
        cell.wait_for_sync_site()
        invitation_path = tmp_path / f"{node}.invitation"
        cell.run("server", "invite", node, "--kind", "location", "--output", invitation_path)
        cell.run("server", "enrol", invitation_path, "--config", cell.get_node_config_path(node))
        cell.start_node(node)
        cell.run("status", "--wait")
    before_rollback()
    create_saved_user(cell, "last-change")
    roll_back_members(cell, tmp_path, nodes)
    if restores_tokens:
        for path, token in zip(token_paths, former_tokens):
            path.write_bytes(token)
    for node in nodes:
        cell.start_node(node)
    cell.wait_for_sync_site()
    cell.run("user", "show", "last-change")


def test_lost_enrolments_of_members_do_not_end_the_majority(start_cell, tmp_path):
    cell = start_cell(location_servers=3)
    roll_back_enrolments(cell, tmp_path)
    cell.run("status", "--wait")
    cell.create_volume()


def test_member_with_its_new_token_revokes_the_former_one_after_a_rollback(start_cell, tmp_path):
    cell = start_cell(location_servers=3)
    token_path = cell.get_node_config_path("location-1").with_name("server.token")
    former_token_path = shutil.copy(token_path, tmp_path)
    roll_back_enrolments(cell, tmp_path, restores_tokens=False)
    wait_until(lambda: b"is revoked" in cell.run(
        "volume", "list", token_file=former_token_path, status=None).stderr, 30)
    cell.run("volume", "list", token_file=token_path)
    cell.run("status", "--wait")
    cell.create_volume()


@mark_known_issue("the database omits the returned revocations of its voters' tokens")
def test_former_token_of_a_member_stays_revoked_after_a_rollback(start_cell, tmp_path):
    cell = start_cell(location_servers=3)
    token_path = cell.get_node_config_path("location-1").with_name("server.token")
    former_token_path = shutil.copy(token_path, tmp_path)
    roll_back_enrolments(cell, tmp_path)
    cell.run("volume", "list", token_file=former_token_path, status=1)


@mark_known_issue("a member's repeated revocation has the time of the repetition", is_race=True)
def test_offline_token_from_after_a_lost_enrolment_stays_valid(start_cell, tmp_path):
    cell = start_cell(location_servers=3)
    former_token_path = shutil.copy(
        cell.get_node_config_path("location-1").with_name("server.token"), tmp_path)
    output_directory, inventory_path = tmp_path / "output", tmp_path / "inventory.toml"
    shutil.copytree(cell.directory / "secrets", output_directory / "secrets")
    inventory_path.write_text(f"""
        name = "{tomllib.loads(cell.config_path.read_text())['cell']['name']}"
        [[nodes]]
        name = "location-1"
        host = "127.0.0.1"
        location_server = {{ data_directory = "data" }}
        [[nodes]]
        name = "file-0"
        host = "127.0.0.2"
        file_server = {{ data_directories = ["data"] }}
        """)
    roll_back_enrolments(cell, tmp_path, restores_tokens=False, before_rollback=lambda: cell.run(
        "cell", "init", inventory_path, "--output", output_directory))
    wait_until(lambda: b"is revoked" in cell.run(
        "volume", "list", token_file=former_token_path, status=None).stderr, 30)
    cell.run("volume", "list", token_file=output_directory / "nodes/location-1/server.token")
