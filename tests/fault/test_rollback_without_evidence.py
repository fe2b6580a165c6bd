"""Machines that are rolled back as a whole, such as restored virtual machines."""

import contextlib
import re
import shutil
import time
import tomllib
import uuid

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.volumes import (create_pair, replace_disk, show_volume, wait_for_standby,
                             wait_for_state)

ROLLED_BACK_NODES = ["location-0", "location-1"]
OUTDATED_NODES = ["location-2", "location-3"]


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


def test_mount_exposes_the_rollback_of_a_write_that_no_member_knows(start_cell, start_mount,
                                                                    tmp_path):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    path = start_mount(cell, name, "--outage-timeout", "3s").path / "file"
    path.write_bytes(b"old")
    copy_disk(cell, "file-0", tmp_path / "disk")
    cell.kill_node("location-0")
    path.write_bytes(b"new")
    replace_disk(cell, "file-0", tmp_path / "disk")
    remove_position_files(cell, "file-0")
    for node in ("location-0", "file-0"):
        cell.start_node(node)
    with contextlib.suppress(OSError):
        assert path.read_bytes() == b"new"
    wait_for_state(cell, name, "offline")


def start_cell_with_outdated_members(start_cell, directory):
    """Returns the cell, and a volume that follows the saved disks of ROLLED_BACK_NODES."""
    cell = start_cell(location_servers=5)
    for node in ROLLED_BACK_NODES:
        copy_disk(cell, node, directory / node)
    for node in OUTDATED_NODES:
        cell.kill_node(node)
    cell.wait_for_sync_site()
    return cell, cell.create_volume()


@pytest.mark.parametrize("restarts_file_server", [False, True])
def test_two_rolled_back_location_members_lose_no_change(start_cell, tmp_path,
                                                         restarts_file_server):
    cell, name = start_cell_with_outdated_members(start_cell, tmp_path)
    cell.kill_node("location-4")
    for node in ROLLED_BACK_NODES:
        replace_disk(cell, node, tmp_path / node)
        remove_position_files(cell, node)
    if restarts_file_server:
        cell.kill_node("file-0")
        cell.run("cluster", "start", cell.directory, "file-0", "--timeout", 1, status=None)
    for node in ROLLED_BACK_NODES + OUTDATED_NODES:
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


def create_saved_user(cell, name, server="file-0"):
    """Returns when `server` has saved the user, and so all earlier changes of users."""
    cell.run("user", "create", name)
    path = cell.get_data_directory(server) / "principals"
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


def stop_supervisor_without_evidence(cell, node):
    """Deletes its copy of the directory, whose position can also expose a rollback."""
    cell.stop_supervisor(node)
    (cell.directory / "nodes" / node / "log" / f"{node}-directory").unlink(missing_ok=True)


def roll_back_with_silent_file_server(cell, directory):
    """Only the disk of file-1, which stays down, knows of the changes since copy_disk."""
    cell.create_volume("--server", "file-1")  # Waits until the server has stored the entries.
    for node in ("file-0", "file-1", "location-0"):
        stop_supervisor_without_evidence(cell, node)
    shutil.rmtree(cell.get_data_directory("location-0"))
    shutil.move(directory / "location-0", cell.get_data_directory("location-0"))
    remove_position_files(cell, "location-0")
    for node in ("location-0", "file-0"):
        cell.start_node(node)


def start_cell_before_lost_changes(start_cell, directory, prepare=lambda cell: None):
    cell = start_cell(file_servers=2, location_servers=1)
    prepare(cell)
    cell.kill_node("file-0")
    copy_disk(cell, "location-0", directory / "location-0")
    return cell


def test_changes_outlast_a_rollback_while_their_file_server_is_down(start_cell, tmp_path):
    def get_ids():
        return show_volume(cell, "lost")["id"], cell.run_json("user", "show", "carol")["id"]

    cell = start_cell_before_lost_changes(start_cell, tmp_path)
    cell.run("volume", "create", "lost", "--server", "file-1")
    cell.write_file("lost:/file", b"contents")
    create_saved_user(cell, "carol", "file-1")
    lost_ids = get_ids()
    roll_back_with_silent_file_server(cell, tmp_path)
    names = [f"later-{index}" for index in range(10)]
    for name in names:
        cell.run("user", "create", name)
    cell.run("volume", "create", *names, "--server", "file-0")
    cell.start_node("file-1")
    wait_until(lambda: cell.run("volume", "show", "lost", status=None).returncode == 0, 30)
    wait_until(lambda: cell.run("user", "show", "carol", status=None).returncode == 0, 30)
    assert get_ids() == lost_ids
    assert cell.read_file("lost:/file") == b"contents"
    assert set(names) < {row["name"] for row in cell.run_json("volume", "list")}


def test_undelete_outlasts_a_rollback_and_the_purge_time_while_its_server_is_down(start_cell,
                                                                                  tmp_path):
    def remove_volume(cell):
        cell.run("volume", "create", "home", "--server", "file-1")
        cell.run("volume", "remove", "home", "--retain", "15s")

    cell = start_cell_before_lost_changes(start_cell, tmp_path, remove_volume)
    cell.run("volume", "undelete", "home")
    cell.write_file("home:/file", b"acknowledged")
    roll_back_with_silent_file_server(cell, tmp_path)
    for index in range(10):
        cell.run("user", "create", f"later-{index}")
    wait_until(lambda: cell.run_json("job", "list"), description="the purge job")
    cell.start_node("file-1")
    wait_until(lambda: not cell.run_json("volume", "list", "--removed"), timeout_s=30)
    assert cell.read_file("home:/file") == b"acknowledged"


def test_standby_does_not_take_over_after_a_lost_eviction(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"old")
    wait_for_standby(cell, name)
    cell.kill_node("file-0")
    copy_disk(cell, "location-0", tmp_path / "location-0")
    cell.kill_node("file-2")  # After a planned stop, it would know of its eviction.
    stop_supervisor_without_evidence(cell, "file-2")
    cell.write_file(f"{name}:/file", b"new")
    roll_back_with_silent_file_server(cell, tmp_path)
    cell.start_node("file-2")
    assert cell.run("file", "get", f"{name}:/file", "-", "--timeout", 10, status=None).stdout == b""
    cell.start_node("file-1")
    assert cell.read_file(f"{name}:/file") == b"new"


@pytest.mark.parametrize("is_primary_retired", [False, True])
def test_takeover_resumes_once_the_primary_has_reported_or_is_retired(start_cell,
                                                                      is_primary_retired):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", b"contents")
    wait_for_standby(cell, name)
    store = cell.run_json("partition", "list", "file-1")[0]["store"]
    for node in ("location-0", "file-1"):
        cell.kill_node(node)
    remove_position_files(cell, "location-0")
    cell.start_node("location-0")
    wait_until(lambda: cell.run("user", "create", f"u{uuid.uuid4().hex[:8]}",
                                status=None).returncode == 0)
    assert show_volume(cell, name)["server"] == "file-1"
    assert "standbys of file-1 cannot take over" in str(cell.run_json("status")["problems"])
    if is_primary_retired:
        wait_until(lambda: cell.run("partition", "retire", "file-1", store,
                                    status=None).returncode == 0)
    else:
        cell.start_node("file-1")
        cell.write_file(f"{name}:/file", b"contents")
        wait_for_standby(cell, name)
        cell.kill_node(show_volume(cell, name)["server"])
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_volume_outlasts_a_rollback_to_before_its_server_was_registered(start_cell, tmp_path):
    def remove_server(cell):
        cell.kill_node("file-1")
        wait_until(lambda: cell.run("server", "remove", "file-1", status=None).returncode == 0)

    def register_server():
        cell.start_node("file-1")
        wait_until(lambda: cell.run("partition", "list", "file-1", status=None).returncode == 0)

    cell = start_cell_before_lost_changes(start_cell, tmp_path, remove_server)
    register_server()
    cell.run("volume", "create", "lost", "--server", "file-1")
    cell.write_file("lost:/file", b"contents")
    roll_back_with_silent_file_server(cell, tmp_path)
    cell.run("volume", "create", *(f"later-{index}" for index in range(20)), "--server", "file-0")
    register_server()
    wait_until(lambda: cell.run("volume", "show", "lost", status=None).returncode == 0, 30)
    assert cell.read_file("lost:/file") == b"contents"


def test_change_outlasts_a_rollback_while_the_member_that_has_it_is_down(start_cell, tmp_path):
    cell = start_cell(location_servers=5)
    name = cell.create_volume()
    cell.kill_node("file-0")
    for node in ROLLED_BACK_NODES:
        copy_disk(cell, node, tmp_path / node)
    for node in OUTDATED_NODES:
        cell.kill_node(node)
    cell.wait_for_sync_site()
    cell.run("user", "create", "carol")

    def has_set_quota():  # The command also waits for the volume's server, which is down.
        cell.run("volume", "set", name, "--quota", "7MiB", "--timeout", 1, status=None)
        return show_volume(cell, name)["quota_bytes"] == 7 << 20

    wait_until(has_set_quota)
    # A member stores that a change is committed with its next entry at the latest.
    cell.run("user", "create", "last-change")
    cell.kill_node("location-4")
    roll_back_members(cell, tmp_path, ROLLED_BACK_NODES)
    for node in cell.get_nodes():
        stop_supervisor_without_evidence(cell, node)
    for node in OUTDATED_NODES + ROLLED_BACK_NODES:
        cell.start_node(node)
    wait_until(lambda: cell.run("user", "create", f"u{uuid.uuid4().hex[:8]}",
                                status=None).returncode == 0)
    cell.run("cluster", "start", cell.directory, "location-4", "--timeout", 1, status=None)
    wait_until((cell.get_data_directory("location-4") / "log.diverged").exists, 30)
    cell.run("user", "show", "carol")
    cell.start_node("file-0")
    assert show_volume(cell, name)["quota_bytes"] == 7 << 20
    cell.run("status", "--wait")


def test_outdated_members_hide_no_change_of_two_rolled_back_ones(start_cell, tmp_path):
    cell, name = start_cell_with_outdated_members(start_cell, tmp_path)
    cell.write_file(f"{name}:/file", b"contents")
    for node in ("file-0", "location-4"):
        cell.kill_node(node)
    roll_back_members(cell, tmp_path, ROLLED_BACK_NODES)
    for node in cell.get_nodes():
        stop_supervisor_without_evidence(cell, node)
    for node in OUTDATED_NODES + ROLLED_BACK_NODES:
        cell.start_node(node)
    wait_until(lambda: cell.run("user", "create", *(f"u{uuid.uuid4().hex[:8]}" for _ in range(10)),
                                status=None).returncode == 0)
    cell.start_node("file-0")
    wait_until(lambda: cell.run("volume", "show", name, status=None).returncode == 0, 30)
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_reboot_beside_a_stopped_file_server_does_not_count_as_a_loss(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-1")
    for node in ("file-1", "location-0"):
        cell.kill_node(node)
    remove_position_files(cell, "location-0")
    cell.start_node("location-0")
    cell.create_volume("--server", "file-0")
    cell.start_node("file-1")
    cell.write_file(f"{name}:/file", b"contents")
    cell.create_volume("--server", "file-1")
    assert not any("was rolled back" in line for line in cell.read_log_lines())


def enrol_member(cell, node, directory):
    cell.stop_supervisor(node)
    cell.wait_for_sync_site()
    invitation_path = directory / f"{node}.{uuid.uuid4().hex}.invitation"
    cell.run("server", "invite", node, "--kind", "location", "--output", invitation_path)
    cell.run("server", "enrol", invitation_path, "--config", cell.get_node_config_path(node))
    cell.start_node(node)
    cell.run("status", "--wait")


def roll_back_enrolments(cell, tmp_path, restores_tokens=True, before_rollback=lambda: None):
    """Enrols location-1 and location-2 again, then restores all members' disks and tokens."""
    nodes = [f"location-{index}" for index in range(3)]
    token_paths = [cell.get_node_config_path(node).with_name("server.token") for node in nodes]
    former_tokens = [path.read_bytes() for path in token_paths]
    for node in nodes:
        copy_disk(cell, node, tmp_path / node)
    for node in nodes[1:]:
        enrol_member(cell, node, tmp_path)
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


def test_cell_is_unhealthy_until_members_with_former_tokens_are_enrolled_again(start_cell,
                                                                               tmp_path):
    cell = start_cell(location_servers=3)
    token_path = cell.get_node_config_path("location-1").with_name("server.token")
    former_paths = [shutil.copy(token_path, tmp_path / "first.token")]

    def enrol_again():
        former_paths.append(shutil.copy(token_path, tmp_path / "second.token"))
        enrol_member(cell, "location-1", tmp_path)

    def list_affected_members():
        problems = cell.run_json("status", "--wait")["problems"]
        return re.findall(r"revoked tokens of (\S+) valid again", str(problems))

    roll_back_enrolments(cell, tmp_path, before_rollback=enrol_again)
    wait_until(lambda: sorted(list_affected_members()) == ["location-1", "location-2"], 30)
    for node in ("location-1", "location-2"):
        enrol_member(cell, node, tmp_path)
    wait_until(lambda: not list_affected_members(), 30)
    for path in former_paths:
        cell.run("volume", "list", token_file=path, status=1)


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
