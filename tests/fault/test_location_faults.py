"""The location database under killed, frozen, emptied, rolled-back and replaced members."""

import collections
import concurrent.futures
import itertools
import os
import shutil
import threading
import time

import pytest

from support.cell import wait_until
from support.identity import create_user, run_enrolled_node


def list_volume_names(cell):
    return {volume["name"] for volume in cell.run_json("volume", "list")}


def list_followers(cell):
    sync_site = cell.wait_for_sync_site()
    return [name for name in cell.get_nodes() if name.startswith("location") and name != sync_site]


def wait_until_ready(cell, node):
    wait_until(lambda: cell.get_nodes()[node]["is_ready"], description=f"{node} to be ready")


def create_volumes_until(cell, prefix, stop_event, names_by_status):
    for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        result = cell.run("volume", "create", f"{prefix}{index}", status=None)
        assert b"exists" not in result.stderr, "a retry was executed twice"
        names_by_status[result.returncode].add(f"{prefix}{index}")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_exit_status_matches_the_outcome_while_sync_sites_fail(start_cell, fault):
    cell = start_cell(location_servers=5)
    names_by_status = collections.defaultdict(set)
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writers = [pool.submit(create_volumes_until, cell, prefix, stop_event, names_by_status)
                   for prefix in "abc"]
        try:
            for _ in range(3):
                sync_site = cell.wait_for_sync_site()
                (cell.kill_node if fault == "kill" else cell.pause_node)(sync_site)
                created_count = len(names_by_status[0])
                wait_until(lambda: len(names_by_status[0]) > created_count + 10)
                (cell.start_node if fault == "kill" else cell.resume_node)(sync_site)
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
    names = list_volume_names(cell)
    assert names_by_status[0] <= names
    assert not names_by_status[1] & names


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_minority_refuses_changes_and_serves_lookups(start_cell, fault):
    cell = start_cell(location_servers=5)
    volume = cell.create_volume()
    sync_site = cell.wait_for_sync_site()
    failed_nodes = list_followers(cell)[:3]
    for node in failed_nodes:
        (cell.kill_node if fault == "kill" else cell.pause_node)(node)
    refusal = cell.run("volume", "create", "refused", status=1).stderr.decode()
    assert "no majority: 2 of 5" in refusal and sync_site in refusal
    cell.write_file(f"{volume}:/file", b"contents")
    assert not cell.run_json("volume", "show", volume)["is_linearizable"]
    for node in failed_nodes:
        (cell.start_node if fault == "kill" else cell.resume_node)(node)
    cell.wait_for_sync_site()
    assert list_volume_names(cell) == {"root.cell", volume}


@pytest.mark.parametrize("loss", ["emptied", "damaged", "rolled_back", "rolled_back_and_rebooted"])
def test_member_with_a_lost_disk_does_not_outvote_a_committed_change(start_cell, tmp_path, loss):
    cell = start_cell()
    data_directory = cell.get_data_directory("location-0")
    shutil.copytree(data_directory, tmp_path / "old")
    cell.kill_node("location-2")
    cell.wait_for_sync_site()
    volume = cell.create_volume()
    cell.kill_node("location-0")
    cell.kill_node("location-1")
    if loss == "damaged":
        with (data_directory / "log").open("r+b") as log:
            log.seek(400)
            log.write(b"damage")
    else:
        shutil.rmtree(data_directory)
    if loss.startswith("rolled_back"):
        shutil.copytree(tmp_path / "old", data_directory)
    if loss.endswith("rebooted"):
        (data_directory.parent / "run/location.position").unlink()
    cell.start_node("location-0")
    cell.start_node("location-2")
    assert b"no majority" in cell.run("volume", "create", "refused", status=1).stderr
    cell.start_node("location-1")
    wait_until_ready(cell, "location-0")
    cell.kill_node("location-1")
    cell.wait_for_sync_site()
    assert {volume, cell.create_volume()} <= list_volume_names(cell)


def test_idle_cell_writes_nothing_while_its_disk_usage_drifts(start_isolated_cell):
    cell = start_isolated_cell()
    log_path = cell.get_data_directory("file-0").parent / "growing.log"
    # Longer than the 5 s between a file server's registrations.
    indexes = collections.deque(maxlen=12)

    def is_applied_index_stable():
        with log_path.open("ab") as log:
            log.write(os.urandom(8192))
        time.sleep(0.5)
        metrics = cell.run_json("server", "status", "location-0")["metrics"]
        indexes.extend(metric["value"] for metric in metrics
                       if metric["name"] == "cellfs_location_applied_index")
        return indexes.count(indexes[0]) == indexes.maxlen

    wait_until(is_applied_index_stable)


def test_rebooted_majority_waits_for_the_last_member_or_an_administrator(start_cell):
    cell = start_cell()
    for index in range(3):
        cell.kill_node(f"location-{index}")
    for node in ("location-0", "location-1"):
        (cell.get_data_directory(node).parent / "run/location.position").unlink()
        cell.start_node(node)
    cell.run("volume", "create", "refused", status=1)
    for node in ("location-0", "location-1"):
        cell.run("location", "vouch", node)
    cell.wait_for_sync_site()
    assert {cell.create_volume(), "root.cell"} == list_volume_names(cell)


def test_jobs_run_and_no_id_is_reused_after_a_vouch_that_loses_changes(start_cell):
    cell = start_cell()
    cell.kill_node("location-0")
    cell.wait_for_sync_site()
    cell.run("volume", "create", *(f"lost{index}" for index in range(10)))
    cell.run("user", "create", "lost9")
    lost_ids = {kind: cell.run_json(kind, "show", "lost9")["id"] for kind in ("volume", "user")}
    cell.kill_node("location-1")
    cell.kill_node("location-2")
    shutil.rmtree(cell.get_data_directory("location-1"))
    cell.start_node("location-0")
    cell.start_node("location-1")
    cell.run("location", "vouch", "location-1")
    wait_until_ready(cell, "location-1")
    for kind, lost_id in lost_ids.items():
        cell.run(kind, "create", "later")
        assert cell.run_json(kind, "show", "later")["id"] > lost_id
    cell.write_file("later:/file", b"contents")


def test_ordinary_administrator_vouches_for_members_with_empty_disks(start_cell):
    cell = start_cell(location_servers=3)
    token_file = create_user(cell, "ada")
    cell.run("group", "add", "system:administrators", "ada")
    survivor, emptied_members = cell.wait_for_sync_site(), list_followers(cell)
    cell.create_volume()
    for node in emptied_members:
        cell.kill_node(node)
        shutil.rmtree(cell.get_data_directory(node))
    for node in emptied_members:
        cell.start_node(node)
    for node in (survivor, *emptied_members):
        cell.run("location", "vouch", node, token_file=token_file)
    wait_until(lambda: cell.run("user", "create", "ben", status=None).returncode == 0)


def test_idle_mount_finds_replaced_members_in_its_configuration(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("mountpoint", "create", "root.cell:/child", name)
    config_path = shutil.copy(cell.config_path, cell.directory / "mount.toml")
    mount = start_mount(cell, None, "--config", config_path, "--outage-timeout", "20s")
    assert os.listdir(mount.path) == ["child"]
    mount.pause()
    with run_enrolled_node(cell, "location", "location-1") as address:
        cell.run("location", "replace", "location-0", "location-1", address)
        old_address = "%s:%d" % cell.get_address("location-0")
        config_path.write_text(config_path.read_text().replace(
            '"location-0"', '"location-1"').replace(old_address, address))
        cell.kill_node("location-0")
        mount.resume()
        assert (mount.path / "child/file").read_bytes() == b"contents"


def test_new_member_gets_a_snapshot_and_replaces_the_sync_site(start_cell):
    cell = start_cell()
    for batch in range(8):
        cell.run("user", "create", *(f"{'u' * 110}{batch}.{index}" for index in range(5000)))
    wait_until(lambda: any("encoded a snapshot" in line for line in cell.read_log_lines()))
    sync_site, followers = cell.wait_for_sync_site(), list_followers(cell)
    with run_enrolled_node(cell, "location", "location-3") as address:
        cell.run("location", "replace", sync_site, "location-3", address)
        members = [member["name"] for member in cell.run_json("location", "list")]
        assert members == [*followers, "location-3"]
        cell.create_volume()
        # The configuration files now name only one running member.
        cell.kill_node(sync_site)
        cell.kill_node(followers[0])
        wait_until(lambda: cell.run("volume", "create", "last", status=None).returncode == 0)
        assert len(cell.run_json("user", "list")) > 40000
