"""A job ends, and a copy is given up, only on current evidence."""

import errno
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.monitoring import fetch_metrics
from support.node_firewall import NodeFirewall
from support.volumes import (
    count_stored_copies, hold_move, replace_disk, replace_with_second_partition, retire_server,
    save_disk, wait_for_jobs, wait_for_replicas,
)


def test_volume_that_moves_away_and_back_during_packet_loss_stays_online(client_network,
                                                                         start_cell):
    cell = start_cell(file_servers=2, location_servers=3)
    firewall = NodeFirewall(cell, "file-0")
    name = cell.create_volume("--server", "file-0")
    contents = random.randbytes(4 << 20)
    cell.write_file(f"{name}:/file", contents)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        with cell.start_command("volume", "move", name, "file-1", "--timeout", 10):
            time.sleep(random.uniform(0.01, 0.06))
            with firewall.drop_packets("location-0", "location-1", "location-2"):
                time.sleep(0.2)
                cell.run("volume", "move", name, "file-0", "--timeout", 0.5, status=None)
        wait_for_jobs(cell)
        cell.run("volume", "move", name, "file-0", status=None)
    assert cell.read_file(f"{name}:/file") == contents
    assert cell.run_json("volume", "list", "--removed") == []


def test_move_ends_when_its_source_is_retired(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-1")
    cell.write_file(f"{name}:/file", b"backed up")
    cell.run("backup", "run", "--repository", tmp_path)
    with hold_move(cell, name, "file-2"):
        retire_server(cell, "file-1")
    cell.run("backup", "restore-server", "file-1", "--to", "file-2", "--repository", tmp_path)
    assert cell.read_file(f"{name}:/file") == b"backed up"


def test_retired_copy_of_a_restored_volume_is_not_reported_as_offline(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    cell.create_volume("--server", "file-1")
    cell.run("backup", "run", "--repository", tmp_path)
    (partition,) = cell.run_json("partition", "list", "file-1")
    cell.run("partition", "retire", "file-1", partition["store"], "--force")

    def count_offline_volumes():
        return fetch_metrics(cell, "file-1").get('cellfs_volumes{state="offline"}')

    wait_until(count_offline_volumes)
    cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    wait_until(lambda: count_offline_volumes() == 0, timeout_s=20)


@pytest.fixture(name="disk")
def create_faulty_disk(start_cell, tmp_path):
    return FaultyDisk(start_cell(file_servers=2, location_servers=1), tmp_path)


def test_exit_status_and_later_releases_are_right_whichever_sync_of_a_restore_fails(disk, tmp_path):
    cell = disk.cell
    for sync_index in itertools.count(1):
        name = cell.create_volume("--server", FAULTY_SERVER)
        cell.run("volume", "add-replica", name, HEALTHY_SERVER)
        cell.write_file(f"{name}:/file", b"dumped")
        dump = cell.run("volume", "dump", name, "--output", "-").stdout
        cell.write_file(f"{name}:/file", b"current")
        cell.run("volume", "release", name)
        disk.write_settings(sync_errno=errno.EIO, error_period=sync_index)
        status = cell.run("volume", "restore", name, "--input", "-", "--timeout", 2, stdin=dump,
                          status=None).returncode
        disk.restart_server()
        for job in cell.run_json("job", "list"):
            cell.run("job", "cancel", job["id"], status=None)
        wait_for_jobs(cell)
        contents = cell.read_file(f"{name}:/file")
        assert (status, contents) not in [(0, b"current"), (1, b"dumped")]
        cell.run("volume", "release", name)
        wait_for_replicas(cell, name)
        if contents == b"dumped":
            break


def test_volume_that_was_created_again_after_a_failed_sync_stays_online(disk, tmp_path):
    (tmp_path / "second").mkdir()
    disk.cell.run("partition", "add", FAULTY_SERVER, tmp_path / "second")
    names = []
    for attempt in range(3):
        disk.write_settings(sync_errno=errno.EIO, error_period=8)
        failure_count = disk.count_failures()
        while disk.count_failures() == failure_count:
            names.append(f"v{attempt}.{len(names)}")
            disk.cell.run("volume", "create", names[-1], "--server", FAULTY_SERVER, "--timeout", 3,
                          status=None)
        disk.restart_server()
        wait_for_jobs(disk.cell)
    for row in disk.cell.run_json("volume", "list", "--server", FAULTY_SERVER):
        disk.cell.write_file(f"{row['name']}:/file", b"contents")


def test_read_only_copy_that_was_refilled_on_another_disk_is_stored_once(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    with replace_with_second_partition(cell, "file-1", tmp_path / "second"):
        cell.write_file(f"{name}:/file", b"contents")
        cell.run("volume", "release", name)
        wait_for_replicas(cell, name)
        cell.kill_node("file-1")
    cell.start_node("file-1")
    wait_until(lambda: not any(row["problem"] for row in cell.run_json("partition", "list")))
    wait_until(lambda: count_stored_copies(cell, "file-1") == 1, timeout_s=20)


def test_reads_continue_if_the_target_disk_hangs_late_in_a_move(disk, start_mount):
    cell = disk.cell
    name = cell.create_volume("--server", HEALTHY_SERVER)
    cell.write_file(f"{name}:/file", b"contents")
    reader, frozen = (start_mount(cell, name) for _ in range(2))
    (reader.path / "log").touch()
    (frozen.path / "file").read_bytes()
    # After its first rounds, the move waits 5 s for the lease of the frozen mount.
    with (ThreadPoolExecutor(1) as executor, frozen.freeze(),
          cell.start_command("volume", "move", name, FAULTY_SERVER)):
        try:
            wait_until(lambda: count_stored_copies(cell, FAULTY_SERVER))
            time.sleep(1)
            disk.write_settings(is_stuck=1)
            (reader.path / "log").write_bytes(b"for the next round")
            time.sleep(5)
            assert executor.submit((reader.path / "file").read_bytes).result(60) == b"contents"
        finally:
            disk.write_settings()


def test_moved_volume_is_reachable_without_a_majority(start_cell):
    cell = start_cell(file_servers=2, location_servers=3)
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"contents")
    cell.pause_node("file-1")
    with cell.start_command("volume", "move", name, "file-1") as move:
        wait_until(lambda: cell.run_json("job", "list"))
        move.kill()
    cell.create_volume("--server", "file-0")
    cell.run("volume", "set", name, "--quota", "1G")
    sync_site = cell.wait_for_sync_site()
    for node in {"location-0", "location-1", "location-2"} - {sync_site}:
        cell.kill_node(node)
    cell.resume_node("file-1")
    wait_until(lambda: fetch_metrics(cell, "file-1").get('cellfs_volumes{state="online"}'))
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_rollback_after_a_reboot_is_detected_without_the_database(start_cell, start_mount,
                                                                  tmp_path):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    mount = start_mount(cell, name, "--outage-timeout", "5s")
    assert os.listdir(mount.path) == ["file"]
    save_disk(cell, "file-0", tmp_path / "disk")
    cell.write_file(f"{name}:/file", b"new")
    time.sleep(7)  # The server registers its position every 5 s.
    cell.kill_node("file-0")
    for path in cell.directory.glob("nodes/file-0/run/position-*"):
        path.unlink()
    cell.start_node("file-0")
    assert cell.read_file(f"{name}:/file") == b"new"
    cell.kill_node("location-0")
    replace_disk(cell, "file-0", tmp_path / "disk")
    cell.run("cluster", "start", cell.directory, "file-0", "--timeout", 1, status=None)
    with pytest.raises(OSError):
        (mount.path / "file").read_bytes()
