"""Volumes outlast a vouch for a location member that lacks their latest changes."""

import itertools
import shutil

import pytest

from support.cell import wait_until
from support.monitoring import fetch_metrics
from support.volumes import (replace_disk, save_disk, show_volume, wait_for_jobs, wait_for_replicas,
                             wait_for_standby)

VOLUME_NAMES = ["moved", "exchanged", "unpaired", "created"]


def list_volume_servers(cell):
    return {row["name"]: row["server"] for row in cell.run_json("volume", "list")}


def list_volume_ids(cell):
    return {row["name"]: row["id"] for row in cell.run_json("volume", "list")}


def restart_file_servers(cell):
    for node in ("file-1", "file-2"):
        cell.kill_node(node)
        cell.run("cluster", "start", cell.directory, node, "--timeout", 1, status=None)


def wait_for_applied_changes(cell):
    """Returns when location-0 has applied all earlier changes."""
    def get_applied_index(node):
        return next(metric["value"] for metric in cell.run_json("server", "status", node)["metrics"]
                    if metric["name"] == "cellfs_location_applied_index")

    applied_index = get_applied_index(cell.wait_for_sync_site())
    wait_until(lambda: get_applied_index("location-0") >= applied_index)


def stop_current_member(cell):
    wait_for_applied_changes(cell)
    cell.kill_node("location-0")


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


def test_standby_evictions_after_a_vouch_undo_no_lost_change(start_cell):
    cell = start_cell(file_servers=4, location_servers=3)
    names = [f"volume-{index}" for index in range(40)]
    cell.run("volume", "default-standby", "on")
    cell.run("volume", "create", *names)
    for name in names:
        wait_for_standby(cell, name)
    stop_current_member(cell)
    cell.wait_for_sync_site()
    for name in names:
        cell.run("volume", "set", name, "--file-quota", 777)
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    wait_until(lambda: all(show_volume(cell, name)["quota_files"] == 777 for name in names), 30)
    for name in names:
        assert wait_for_standby(cell, name)["quota_files"] == 777


def test_job_completion_after_a_vouch_undoes_no_lost_change(start_cell):
    cell = start_cell(file_servers=2, location_servers=3)
    cell.run("volume", "create", "original", "--server", "file-0")
    cell.write_file("original:/file", b"contents")
    cell.pause_node("file-1")
    with cell.start_command("volume", "move", "original", "file-1") as move:
        wait_until(lambda: cell.run_json("job", "list"))
        move.kill()
    stop_current_member(cell)
    cell.wait_for_sync_site()
    cell.run("volume", "rename", "original", "renamed", "--timeout", 5, status=None)
    assert "renamed" in list_volume_servers(cell)
    lose_current_members(cell)
    cell.resume_node("file-1")
    wait_until(lambda: fetch_metrics(cell, "file-1").get('cellfs_volumes{state="online"}'),
               description="the handoff")
    vouch_for_remaining_members(cell)
    wait_for_jobs(cell)
    assert list_volume_servers(cell).get("renamed") == "file-1"
    assert cell.read_file("renamed:/file") == b"contents"


def test_undeleted_volume_is_not_purged_while_its_server_is_down_after_a_vouch(start_cell):
    retention_s = 15
    cell = start_cell(file_servers=2, location_servers=3)
    cell.run("volume", "create", "home", "--server", "file-1")
    cell.run("volume", "remove", "home", "--retain", f"{retention_s}s")
    stop_current_member(cell)
    cell.wait_for_sync_site()
    cell.run("volume", "undelete", "home")
    cell.write_file("home:/file", b"acknowledged")
    cell.kill_node("file-1")
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    wait_until(lambda: cell.run_json("job", "list"), description="the purge job")
    cell.start_node("file-1")
    wait_until(lambda: not cell.run_json("volume", "list", "--removed"), timeout_s=30)
    assert cell.read_file("home:/file") == b"acknowledged"
    assert cell.run_json("job", "list") == []


@pytest.mark.parametrize("has_received_removal", [False, True])
def test_removed_volume_is_purged_when_its_server_starts_after_a_vouch(start_cell,
                                                                       has_received_removal):
    cell = start_cell(file_servers=2, location_servers=3)
    cell.run("volume", "create", "home", "--server", "file-1")
    if not has_received_removal:
        cell.kill_node("file-1")
    with cell.start_command("volume", "remove", "home", "--retain", "15s") as removal:
        wait_until(lambda: cell.run_json("volume", "list", "--removed"))
        removal.kill()  # It waits for file-1.
    if has_received_removal:
        cell.create_volume("--server", "file-1")  # Waits until the server has stored the entry.
        cell.kill_node("file-1")
    stop_current_member(cell)
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    wait_until(lambda: cell.run_json("job", "list"), description="the purge job")
    cell.start_node("file-1")
    wait_for_jobs(cell)
    assert cell.run_json("volume", "list", "--removed") == []
    assert "home" not in list_volume_ids(cell)


def test_purge_of_a_pair_ends_although_a_vouch_has_lost_an_earlier_one(start_cell):
    cell = start_cell(file_servers=3, location_servers=3)
    cell.run("volume", "create", "home", "--server", "file-1")
    cell.run("volume", "add-standby", "home", "file-2")
    cell.run("volume", "remove", "home")
    stop_current_member(cell)
    cell.wait_for_sync_site()
    cell.run("volume", "purge", "home")
    for node in ("file-1", "file-2"):
        cell.create_volume("--server", node)  # Waits until the server has stored the purge.
        cell.kill_node(node)
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    cell.run("volume", "purge", "home", "--timeout", 3, status=3)
    for node in ("file-1", "file-2"):
        cell.start_node(node)
    wait_until(lambda: not cell.run_json("job", "list"), timeout_s=20)


@pytest.mark.parametrize("are_down_during_vouch", [False, True])
def test_restarted_file_servers_return_the_entries_that_a_vouch_lost(cell, are_down_during_vouch):
    expected_servers = list_volume_servers(cell)
    lose_current_members(cell)
    restart_file_servers(cell)
    stopped_nodes = ["file-1", "file-2"] if are_down_during_vouch else []
    for node in stopped_nodes:
        cell.kill_node(node)
    vouch_for_remaining_members(cell)
    for node in stopped_nodes:
        cell.start_node(node)
    # Either copy of a pair may continue when both of its servers have restarted.
    outcomes = [expected_servers | {"exchanged": server} for server in ("file-1", "file-2")]
    wait_until(lambda: list_volume_servers(cell) in outcomes, timeout_s=15)
    for name in VOLUME_NAMES:
        assert cell.read_file(f"{name}:/file") == b"before the vouch"
    wait_for_standby(cell, "exchanged")
    assert cell.run_json("volume", "list", "--removed") == []


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("outdated_node, current_node",
                         [("file-1", "file-2"), ("file-2", "file-1")], ids=["failover", "eviction"])
def test_outdated_copy_does_not_serve_after_a_vouch(start_cell, outdated_node, current_node,
                                                    fault):
    cell = start_cell(file_servers=3, location_servers=3)
    cell.run("volume", "create", "home", "--server", "file-1")
    cell.run("volume", "add-standby", "home", "file-2")
    cell.write_file("home:/file", b"old")
    wait_for_standby(cell, "home")
    stop_current_member(cell)
    cell.wait_for_sync_site()
    (cell.pause_node if fault == "pause" else cell.kill_node)(outdated_node)
    cell.write_file("home:/file", b"new")
    lose_current_members(cell)
    cell.kill_node(current_node)
    if fault == "pause":
        cell.resume_node(outdated_node)
    vouch_for_remaining_members(cell)
    if fault == "kill":
        cell.start_node(outdated_node)
    assert cell.run("file", "get", "home:/file", "-", "--timeout", 5, status=None).stdout == b""
    cell.start_node(current_node)
    assert cell.read_file("home:/file") == b"new"
    wait_for_standby(cell, "home")


def test_report_of_a_read_only_copy_does_not_displace_a_lost_move(start_cell, tmp_path):
    cell = start_cell(file_servers=4, location_servers=3)
    cell.run("volume", "create", "software", "--server", "file-1")
    cell.run("volume", "add-replica", "software", "file-3")
    save_disk(cell, "file-3", tmp_path / "disk")
    cell.run("volume", "release", "software")
    wait_for_replicas(cell, "software")
    stop_current_member(cell)
    replace_disk(cell, "file-3", tmp_path / "disk")
    cell.wait_for_sync_site()
    cell.run("volume", "move", "software", "file-2")
    cell.write_file("software:/file", b"contents")
    lose_current_members(cell)
    cell.kill_node("file-1")
    cell.kill_node("file-2")
    vouch_for_remaining_members(cell)
    cell.start_node("file-3")
    wait_until(lambda: show_volume(cell, "software")["replicas"][0]["release"] == 0)
    cell.start_node("file-2")
    wait_until(lambda: list_volume_servers(cell)["software"] == "file-2", timeout_s=15)
    assert cell.read_file("software:/file") == b"contents"


@pytest.mark.parametrize("has_earlier_drop", [False, True])
def test_returned_entry_with_an_ended_job_does_not_displace_a_later_move(start_cell,
                                                                         has_earlier_drop):
    """With has_earlier_drop, file-4 first returns an entry that does not name file-1."""
    cell = start_cell(file_servers=5 if has_earlier_drop else 4, location_servers=3)
    cell.run("volume", "create", "home", "--server", "file-1")
    for server in ("file-0", "file-3"):
        cell.run("volume", "add-replica", "home", server)
    stop_current_member(cell)
    cell.wait_for_sync_site()
    if has_earlier_drop:
        cell.run("volume", "move", "home", "file-2")
        cell.run("volume", "add-replica", "home", "file-4")
        cell.create_volume("--server", "file-4")  # Waits until the server has stored the entry.
        cell.kill_node("file-4")
        cell.run("volume", "remove-replica", "home", "file-4")
        cell.run("volume", "move", "home", "file-1")
    cell.pause_node("file-1")
    with cell.start_command("volume", "release", "home"):
        wait_until(lambda: cell.run_json("job", "list"))
        cell.create_volume("--server", "file-3")  # Waits until the server has stored the job.
        cell.kill_node("file-3")
        cell.resume_node("file-1")
    cell.kill_node("file-0")
    cell.run("volume", "move", "home", "file-2")
    cell.write_file("home:/file", b"contents")
    for server in ("file-1", "file-2"):
        cell.create_volume("--server", server)  # Waits until the server has the earlier entries.
    lose_current_members(cell)
    cell.kill_node("file-2")
    vouch_for_remaining_members(cell)
    if has_earlier_drop:
        cell.start_node("file-4")
        wait_until(lambda: list_volume_servers(cell)["home"] == "file-2")
        cell.create_volume("--server", "file-1")  # Waits until the server has the drop.
    cell.start_node("file-3")
    expected_count = 6 if has_earlier_drop else 4
    wait_until(lambda: len(list_volume_servers(cell)) >= expected_count)  # All have reported.
    cell.create_volume("--server", "file-1")
    cell.start_node("file-2")
    wait_until(lambda: list_volume_servers(cell)["home"] == "file-2", timeout_s=15)
    assert cell.read_file("home:/file") == b"contents"


def test_standby_takes_over_after_a_vouch(cell):
    lose_current_members(cell)
    cell.kill_node("file-1")
    vouch_for_remaining_members(cell)
    cell.start_node("file-1")
    wait_until(lambda: list_volume_servers(cell)["exchanged"] == "file-2")
    cell.write_file("exchanged:/file", b"after the vouch")
    wait_for_standby(cell, "exchanged")
    cell.kill_node("file-2")
    assert cell.read_file("exchanged:/file") == b"after the vouch"


def test_job_ends_although_a_vouch_lost_its_start(cell):
    cell.run("volume", "add-replica", "created", "file-0")
    cell.pause_node("file-0")
    with cell.start_command("volume", "release", "created") as release:
        wait_until(lambda: cell.run_json("job", "list"))
        cell.create_volume("--server", "file-2")  # Waits until the server has the earlier entries.
        lose_current_members(cell)
        release.kill()
    cell.resume_node("file-0")
    vouch_for_remaining_members(cell)
    wait_until(lambda: "created" in list_volume_ids(cell))
    wait_for_jobs(cell)
    assert show_volume(cell, "created")["release"] == 1


@pytest.mark.parametrize("renames", [
    [("moved", "temporary"), ("unpaired", "moved"), ("temporary", "unpaired")],
    [("moved", "former"), ("unpaired", "moved"), ("created", "unpaired")],
    [("moved", "temporary"), ("unpaired", "moved"), ("exchanged", "unpaired"),
     ("temporary", "exchanged")]], ids=["exchange", "chain", "cycle"])
def test_running_file_servers_return_the_renames_that_a_vouch_lost(cell, renames):
    for names in renames:
        cell.run("volume", "rename", *names)
    for server in ("file-1", "file-2"):
        cell.create_volume("--server", server)  # Waits until the server has the earlier entries.
    expected_ids = list_volume_ids(cell)
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    wait_until(lambda: list_volume_ids(cell) == expected_ids, timeout_s=15)
    for name in set(VOLUME_NAMES) & set(expected_ids):
        assert cell.read_file(f"{name}:/file") == b"before the vouch"


@pytest.mark.parametrize("restarts_server", [False, True])
def test_purged_volume_does_not_return_after_a_vouch(cell, restarts_server):
    cell.run("volume", "remove", "unpaired")
    cell.run("volume", "purge", "unpaired")
    cell.run("volume", "create", "unpaired", "--server", "file-2")
    cell.write_file("unpaired:/file", b"second volume")
    cell.create_volume("--server", "file-1")  # Waits until the server has stored the purge.
    expected_ids = list_volume_ids(cell)
    lose_current_members(cell)
    if restarts_server:
        cell.kill_node("file-1")
    vouch_for_remaining_members(cell)
    if restarts_server:
        wait_until(lambda: f"recovered.{expected_ids['unpaired']}" in list_volume_ids(cell))
        cell.start_node("file-1")
    wait_until(lambda: list_volume_ids(cell) == expected_ids, timeout_s=10)
    assert cell.read_file("unpaired:/file") == b"second volume"
    assert cell.run_json("volume", "list", "--removed") == []


def start_cell_with_lost_registration(start_cell, first_server="file-1"):
    """location-0 is down. It knows the volume `home` on file-1, but not the server file-3."""
    cell = start_cell(file_servers=4, location_servers=3)
    cell.run("volume", "create", "home", "--server", first_server)
    if first_server != "file-1":
        cell.run("volume", "move", "home", "file-1")
    cell.kill_node("file-3")
    wait_until(lambda: cell.run("server", "remove", "file-3", status=None).returncode == 0)
    stop_current_member(cell)
    cell.wait_for_sync_site()
    cell.start_node("file-3")
    wait_until(lambda: len(cell.run_json("partition", "list")) == 4)
    return cell


def test_entry_that_names_a_new_server_returns_after_a_vouch(start_cell):
    cell = start_cell_with_lost_registration(start_cell)
    cell.run("volume", "add-replica", "home", "file-3")
    cell.kill_node("file-3")
    cell.run("volume", "move", "home", "file-2")
    cell.write_file("home:/file", b"contents")
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    wait_until(lambda: list_volume_servers(cell)["home"] == "file-2", timeout_s=10)
    assert cell.read_file("home:/file") == b"contents"
    cell.start_node("file-3")
    wait_until(lambda: show_volume(cell, "home")["replicas"], timeout_s=10)
    assert list_volume_servers(cell)["home"] == "file-2"
    assert cell.read_file("home:/file") == b"contents"


def test_entry_that_names_a_new_standby_returns_when_that_registers(start_cell):
    cell = start_cell_with_lost_registration(start_cell)
    cell.run("volume", "add-standby", "home", "file-3")
    cell.kill_node("file-3")
    cell.run("volume", "move", "home", "file-2")
    cell.write_file("home:/file", b"contents")
    lose_current_members(cell)
    vouch_for_remaining_members(cell)
    cell.create_volume("--server", "file-2")  # Waits until the server has reported.
    cell.start_node("file-3")
    wait_until(lambda: list_volume_servers(cell)["home"] == "file-2", timeout_s=10)
    assert cell.read_file("home:/file") == b"contents"
    wait_for_standby(cell, "home")


def test_repeated_drop_does_not_replace_an_entry_that_awaits_its_standby(start_cell):
    cell = start_cell_with_lost_registration(start_cell, first_server="file-2")
    cell.run("volume", "add-standby", "home", "file-3")
    cell.kill_node("file-3")
    cell.run("volume", "move", "home", "file-2")
    cell.write_file("home:/file", b"contents")
    cell.create_volume("--server", "file-2")  # Waits until the server has stored the entry.
    lose_current_members(cell)
    cell.kill_node("file-2")
    vouch_for_remaining_members(cell)
    cell.start_node("file-2")
    cell.create_volume("--server", "file-2")  # Waits until the server has reported.
    cell.start_node("file-3")
    wait_until(lambda: list_volume_servers(cell)["home"] == "file-2", timeout_s=15)
    assert cell.read_file("home:/file") == b"contents"
    assert cell.run_json("volume", "list", "--removed") == []


def start_cell_with_lost_return(start_cell):
    """All members are down. location-0 knows that `home` has left file-1, but not its return."""
    cell = start_cell(file_servers=3, location_servers=3)
    cell.run("volume", "create", "home", "--server", "file-1")
    cell.run("volume", "move", "home", "file-2")
    stop_current_member(cell)
    cell.wait_for_sync_site()
    cell.run("volume", "move", "home", "file-1")
    cell.write_file("home:/file", b"contents")
    cell.create_volume("--server", "file-1")  # Waits until the server has the earlier entries.
    lose_current_members(cell)
    return cell


def test_repeated_drop_does_not_replace_an_entry_before_its_report_commits(start_cell):
    cell = start_cell_with_lost_return(start_cell)
    for node in ("file-1", "file-2"):
        cell.kill_node(node)
    vouch_for_remaining_members(cell)
    cell.run("volume", "create", "after-the-vouch", "--server", "file-0")
    cell.run("volume", "add-replica", "after-the-vouch", "file-1")
    wait_for_applied_changes(cell)
    cell.kill_node("location-1")  # location-0 still answers polls, but commits no report.
    cell.run("cluster", "start", cell.directory, "file-1", "--timeout", 1, status=None)
    entries_path = cell.get_data_directory("file-1") / "location-entries"
    wait_until(lambda: b"after-the-vouch" in entries_path.read_bytes())  # Follows the drop.
    cell.kill_node("file-1")
    for node in ("location-1", "file-1"):
        cell.start_node(node)
    wait_until(lambda: list_volume_servers(cell)["home"] == "file-1", timeout_s=15)
    assert cell.read_file("home:/file") == b"contents"


def test_restarted_server_keeps_a_volume_whose_return_a_vouch_lost(start_cell):
    cell = start_cell_with_lost_return(start_cell)
    cell.kill_node("file-1")
    vouch_for_remaining_members(cell)
    cell.start_node("file-1")
    wait_until(lambda: list_volume_servers(cell)["home"] == "file-1", timeout_s=15)
    assert cell.read_file("home:/file") == b"contents"
    assert cell.run_json("volume", "list", "--removed") == []


def test_restarted_primary_returns_the_exchange_that_a_vouch_lost(cell):
    """The standby's server stays down until the check, so no failover can change the result."""
    expected_servers = list_volume_servers(cell)
    lose_current_members(cell)
    cell.kill_node("file-1")
    cell.kill_node("file-2")
    vouch_for_remaining_members(cell)
    cell.start_node("file-2")
    wait_until(lambda: list_volume_servers(cell) == expected_servers, timeout_s=15)
    cell.start_node("file-1")
    assert cell.read_file("exchanged:/file") == b"before the vouch"


def test_pairs_on_their_former_servers_serve_after_a_vouch(start_cell):
    cell = start_cell(file_servers=3, location_servers=3)
    names = [f"home-{index}" for index in range(20)]
    cell.run("volume", "create", *names, "--server", "file-1")
    for name, server in itertools.product(names, ("file-2", "file-0")):
        cell.run("volume", "move", name, server)
    stop_current_member(cell)
    cell.wait_for_sync_site()
    for name in names:
        cell.run("volume", "move", name, "file-1")
        cell.run("volume", "add-standby", name, "file-2")
        cell.write_file(f"{name}:/file", b"new")
    lose_current_members(cell)
    for node in ("file-1", "file-2"):
        cell.kill_node(node)
    vouch_for_remaining_members(cell)
    starts = [cell.start_command("cluster", "start", cell.directory, node)
              for node in ("file-1", "file-2")]
    assert [start.wait() for start in starts] == [0, 0]
    for name in names:
        wait_until(lambda: cell.run("file", "get", f"{name}:/file", "-", "--timeout", 3,
                                    status=None).stdout == b"new")
