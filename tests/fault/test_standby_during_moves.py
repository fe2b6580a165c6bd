"""A standby protects its volume until the handoff of a move."""

import contextlib
import math
import random
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pytest

from support.cell import poll_until, wait_until
from support.faulty_disk import FAULTY_SERVER, FaultyDisk
from support.known_issues import check_known_issue
from support.mount import repeat_call
from support.node_firewall import NodeFirewall
from support.volumes import (count_stored_copies, get_tree, list_snapshot_names, replace_disk,
                             show_volume, wait_for_jobs, wait_for_standby)

CATCH_UP_TIMEOUT_S = 3
MAX_WRITE_BLOCK_S = 2


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3, location_servers=1)


def create_volume_with_standby(cell, server, standby_server):
    name = cell.create_volume("--server", server)
    cell.run("volume", "add-standby", name, standby_server)
    return name


def recover_from_disk_loss(cell, node, repository):
    replace_disk(cell, node)
    cell.start_node(node)
    wait_for_jobs(cell)
    command = ["backup", "restore-server", node, "--repository", repository]
    wait_until(lambda: cell.run(*command, status=None).returncode == 0)


def test_standby_catches_up_during_a_move(cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, "file-0", "file-2")
    cell.run("file", "mkdir", f"{name}:/tree")
    files = {"first": random.randbytes(1000), "second": random.randbytes(1000)}
    disk.write_settings(is_stuck=1)
    with contextlib.ExitStack() as stack:
        stack.enter_context(cell.start_command("volume", "move", name, FAULTY_SERVER))
        stack.callback(disk.write_settings)
        wait_until(lambda: cell.run_json("job", "list"))
        cell.create_volume("--server", "file-0")  # Waits until the server has the job.
        cell.kill_node("file-2")
        cell.write_file(f"{name}:/tree/first", files["first"])
        assert not show_volume(cell, name)["standby"]["is_in_sync"]
        cell.start_node("file-2")
        wait_until(lambda: show_volume(cell, name)["standby"]["is_in_sync"], timeout_s=40)
        assert cell.run_json("job", "list")
        cell.write_file(f"{name}:/tree/second", files["second"])
    assert wait_for_standby(cell, name)["server"] == "file-1"
    cell.kill_node("file-1")
    assert get_tree(cell, f"{name}:/tree", tmp_path / "tree") == files


def find_first_warning_time(cell, node):
    times = [datetime.fromisoformat(re.search(r"time=(\S+)", line)[1]).timestamp()
             for line in cell.read_log_lines()
             if line.startswith(f"{node}:") and "level=warn" in line]
    return min(times, default=math.inf)


def test_move_acknowledges_no_write_after_it_has_evicted_the_standby(cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, "file-2", "file-0")
    cell.run("backup", "run", "--repository", tmp_path / "repository")
    wait_for_standby(cell, name)
    disk.write_settings(sync_delay_us=150_000)  # Prolongs each round of the move.
    acknowledgement_times = {}
    stop = threading.Event()

    def create_directories():
        while not stop.is_set():
            entry = f"directory{random.getrandbits(64):016x}"
            if not cell.run("file", "mkdir", f"{name}:/{entry}", "--timeout", 1,
                            status=None).returncode:
                acknowledgement_times[entry] = time.time()

    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        stack.callback(stop.set)
        executor.submit(create_directories)
        wait_until(lambda: acknowledgement_times)
        move = stack.enter_context(cell.start_command("volume", "move", name, FAULTY_SERVER))
        while move.poll() is None and show_volume(cell, name)["standby"]["is_in_sync"]:
            pass
        time.sleep(0.2)  # Less than a round takes.
        cell.pause_node("file-2")
        move.kill()
    disk.write_settings()
    # A timeout that evicts the standby or aborts the handoff lets later writes have one copy.
    protection_end_time = find_first_warning_time(cell, "file-2") - 0.1
    recover_from_disk_loss(cell, "file-2", tmp_path / "repository")
    listing = cell.run("file", "ls", f"{name}:/").stdout.decode()
    assert [entry for entry, acknowledgement_time in acknowledgement_times.items()
            if acknowledgement_time < protection_end_time and entry not in listing] == []


def test_evicted_standby_outlasts_an_aborted_handoff_to_its_server(cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, FAULTY_SERVER, "file-2")
    cell.run("backup", "run", "--repository", tmp_path / "repository")
    cell.write_file(f"{name}:/file", b"on both disks")
    wait_for_standby(cell, name)
    cell.kill_node("file-2")
    wait_until(lambda: not show_volume(cell, name)["standby"]["is_in_sync"])
    with cell.start_command("volume", "move", name, "file-2") as move:
        wait_until(lambda: cell.run_json("job", "list"))
        disk.write_settings(sync_delay_us=300_000)
        cell.start_node("file-2")
        for copy_count in (2, 1):  # The source is lost once the target has deleted the standby.
            while move.poll() is None and count_stored_copies(cell, "file-2") != copy_count:
                pass
        cell.pause_node(FAULTY_SERVER)
        move.kill()
    disk.write_settings()
    recover_from_disk_loss(cell, FAULTY_SERVER, tmp_path / "repository")
    assert cell.read_file(f"{name}:/file") == b"on both disks"


def mount_tmpfs(path, size):
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "cellfs-test",
                       path]).returncode:
        pytest.skip("requires the right to mount a tmpfs")
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


@pytest.fixture
def large_disk_path(tmp_path):
    """A server chooses a partition at random, weighted by free space, so it chooses this one."""
    yield from mount_tmpfs(tmp_path / "large", "16p")


@pytest.fixture
def small_disk_path(tmp_path):
    yield from mount_tmpfs(tmp_path / "small", "128m")


def test_move_avoids_a_stuck_disk(small_disk_path, cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, "file-0", FAULTY_SERVER)
    cell.run("partition", "add", FAULTY_SERVER, small_disk_path)
    disk.write_settings(is_stuck=1)
    try:
        cell.write_file(f"{name}:/file", b"evicts the standby")
        wait_until(lambda: f"{disk.path} has been waiting" in str(cell.run_json("status")))
        cell.run("volume", "move", name, FAULTY_SERVER, "--timeout", 60)
        assert cell.read_file(f"{name}:/file") == b"evicts the standby"
    finally:
        disk.write_settings()


def test_move_waits_for_the_only_disk_with_space(small_disk_path, cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    resident_name = create_volume_with_standby(cell, "file-0", FAULTY_SERVER)
    cell.run("partition", "add", FAULTY_SERVER, small_disk_path)
    names = [cell.create_volume("--server", "file-0") for _ in range(4)]
    for name in names:
        cell.write_file(f"{name}:/file", random.randbytes(1 << 20) * 130)
    with ThreadPoolExecutor() as executor:
        disk.write_settings(is_stuck=1)
        try:
            cell.write_file(f"{resident_name}:/file", b"evicts the standby")
            wait_until(lambda: f"{disk.path} has been waiting" in str(cell.run_json("status")))
            moves = [executor.submit(cell.run, "volume", "move", name, FAULTY_SERVER)
                     for name in names]
            time.sleep(2)  # The moves choose their partitions. Only the failure depends on it.
        finally:
            disk.write_settings()
    for move in moves:
        move.result()


def test_former_standby_on_a_stuck_disk_does_not_block_the_next_fill(
        large_disk_path, cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, "file-0", FAULTY_SERVER)
    wait_for_standby(cell, name)
    cell.run("partition", "add", FAULTY_SERVER, large_disk_path)
    disk.write_settings(is_stuck=1)
    try:
        cell.write_file(f"{name}:/file", b"evicts the standby")
        wait_until(lambda: f"{disk.path} has been waiting" in str(cell.run_json("status")))
        cell.run("volume", "move", name, FAULTY_SERVER, "--timeout", 60)
        assert wait_for_standby(cell, name)["server"] == FAULTY_SERVER
    finally:
        disk.write_settings()
    wait_until(lambda: count_stored_copies(cell, FAULTY_SERVER) == 1)
    cell.write_file(f"{name}:/file", b"on both servers")
    wait_for_standby(cell, name)
    cell.kill_node(FAULTY_SERVER)
    assert cell.read_file(f"{name}:/file") == b"on both servers"


def test_stalled_removal_of_a_former_standby_does_not_block_the_next_fill(
        large_disk_path, cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, "file-0", FAULTY_SERVER)
    cell.run("partition", "add", FAULTY_SERVER, large_disk_path)
    disk.kill_server()
    cell.write_file(f"{name}:/file", b"evicts the standby")
    with contextlib.ExitStack() as stack:
        stack.callback(disk.write_settings)
        with cell.start_command("volume", "move", name, FAULTY_SERVER, "--timeout", 60) as move:
            wait_until(lambda: cell.run_json("job", "list"))
            cell.pause_node("file-0")
            try:
                disk.restart_server()
                disk.write_settings(is_stuck=1)  # The removal is its next commit.
            finally:
                cell.resume_node("file-0")
        assert move.returncode == 0
        assert wait_for_standby(cell, name)["server"] == FAULTY_SERVER
        cell.write_file(f"{name}:/file", b"on both servers")
    wait_until(lambda: count_stored_copies(cell, FAULTY_SERVER) == 1)
    wait_for_standby(cell, name)
    cell.kill_node(FAULTY_SERVER)
    assert cell.read_file(f"{name}:/file") == b"on both servers"


def test_move_to_the_standby_keeps_the_lease_if_its_connections_are_cut(client_network, cell):
    firewall = NodeFirewall(cell, "file-1")
    name, other_name = (create_volume_with_standby(cell, "file-0", "file-1") for _ in range(2))
    cell.write_file(f"{name}:/file", b"before")
    cell.write_file(f"{other_name}:/file", b"a catch-up cannot fetch this during the cut")
    for volume in (name, other_name):  # A slow write can evict a standby.
        wait_for_standby(cell, volume)
    with firewall.drop_packets("file-0"):
        cell.run("volume", "move", name, "file-1")
        assert cell.read_file(f"{name}:/file") == b"before"
        cell.write_file(f"{name}:/file", b"after")
        assert show_volume(cell, other_name)["standby"]["is_in_sync"]
    assert cell.read_file(f"{name}:/file") == b"after"


def test_restore_before_the_activation_of_a_standby_keeps_its_contents(client_network, cell,
                                                                       tmp_path):
    firewall = NodeFirewall(cell, "file-1")
    name = create_volume_with_standby(cell, "file-0", "file-1")
    cell.run("volume", "dump", name, "--output", tmp_path / "dump")
    cell.write_file(f"{name}:/file", b"acknowledged")
    cell.run("volume", "snapshot", name, "named")
    time.sleep(6)  # After its start, a server delays the restore of a volume that it lacks.
    # The cut delays the activation by the timeout of the standby's announcement.
    with firewall.drop_packets("file-0"), cell.start_command("volume", "move", name, "file-1"):
        wait_until(lambda: show_volume(cell, name)["server"] == "file-1")
        report = cell.run_json("volume", "restore", name, "--input", tmp_path / "dump")
    assert "named" in list_snapshot_names(cell, name)
    cell.run("volume", "undelete", report["replaced_volume"])
    assert cell.read_file(f"{report['replaced_volume']}:/file") == b"acknowledged"


def reboot_standby_after_its_promotion(disk, name):
    """Leaves the former primary, file-0, down."""
    cell = disk.cell
    cell.write_file(f"{name}:/file", b"acknowledged")
    wait_for_standby(cell, name)
    cell.pause_node("file-0")
    disk.write_settings(is_stuck=1)  # Blocks the commit of the activation.
    try:
        cell.kill_node("file-0")
        wait_until(lambda: show_volume(cell, name)["server"] == FAULTY_SERVER)
        cell.pause_node(FAULTY_SERVER)
    finally:
        disk.kill_server()
    for path in (cell.directory / "nodes" / FAULTY_SERVER / "run").glob("*position*"):
        path.unlink()  # As a reboot does.
    disk.restart_server()


def test_restore_of_a_promoted_standby_that_has_rebooted_names_the_remedy(cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, "file-0", FAULTY_SERVER)
    cell.run("volume", "dump", name, "--output", tmp_path / "dump")
    (partition,) = cell.run_json("partition", "list", "file-0")
    reboot_standby_after_its_promotion(disk, name)
    command = ["volume", "restore", name, "--input", tmp_path / "dump"]
    assert b"partition retire" in cell.run(*command, status=1).stderr
    cell.run("partition", "retire", "file-0", partition["store"])
    assert cell.read_file(f"{name}:/file") == b"acknowledged"
    cell.run(*command)


def test_promoted_standby_compares_with_a_former_primary_that_was_replaced(cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, "file-0", FAULTY_SERVER)
    reboot_standby_after_its_promotion(disk, name)
    with cell.start_command("volume", "add-standby", name, "file-2", "--timeout", 40) as addition:
        wait_until(lambda: show_volume(cell, name)["standby"]["server"] == "file-2")
        cell.start_node("file-0")
    assert addition.returncode == 0
    assert cell.read_file(f"{name}:/file") == b"acknowledged"


def test_volume_stays_online_if_its_new_server_reboots_during_a_handover(cell, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = create_volume_with_standby(cell, "file-0", FAULTY_SERVER)
    cell.write_file(f"{name}:/file", b"acknowledged")

    def create_directory():
        cell.run("file", "mkdir", f"{name}:/{random.random()}", "--timeout", 0.05, status=None)

    def try_hand_over():
        """Fails if the handover was so slow that the writes may have continued."""
        disk.write_settings()
        cell.run("volume", "move", name, "file-0", status=None)
        if wait_for_standby(cell, name)["server"] != "file-0":
            return False
        # The standby then has the latest commits only in memory, and activates its copy late.
        disk.write_settings(sync_delay_us=200_000)
        deadline = time.monotonic() + MAX_WRITE_BLOCK_S
        with cell.start_command("volume", "move", name, FAULTY_SERVER) as move:
            is_promoted = poll_until(lambda: show_volume(cell, name)["server"] == FAULTY_SERVER,
                                     timeout_s=MAX_WRITE_BLOCK_S)
            if is_prompt := is_promoted and time.monotonic() < deadline:
                disk.kill_server()
            move.kill()
        return is_prompt

    with repeat_call(create_directory), repeat_call(create_directory):
        wait_until(try_hand_over, description="a prompt handover")
    for path in (cell.directory / "nodes" / FAULTY_SERVER / "run").glob("*position*"):
        path.unlink()  # As a reboot does.
    disk.restart_server()
    assert cell.read_file(f"{name}:/file") == b"acknowledged"


def test_move_to_the_standby_returns_when_it_serves(client_network, cell):
    firewall = NodeFirewall(cell, "file-1")
    name = create_volume_with_standby(cell, "file-0", "file-1")
    cell.run("volume", "snapshot", name, "named")
    with firewall.drop_packets("file-0"):
        cell.run("volume", "move", name, "file-1")
        assert "named" in list_snapshot_names(cell, name)


def test_write_after_a_handover_waits_for_the_former_primary(client_network, cell):
    firewall = NodeFirewall(cell, "file-1")
    name = create_volume_with_standby(cell, "file-0", "file-1")
    with firewall.drop_packets("file-0"):  # Holds the catch-up until it times out.
        start_time = time.monotonic()
        cell.run("volume", "move", name, "file-1")
        cell.write_file(f"{name}:/file", b"contents")
        assert time.monotonic() - start_time >= CATCH_UP_TIMEOUT_S
    assert wait_for_standby(cell, name)["server"] == "file-1"


@pytest.mark.known_issue("the former primary is out of sync until it has caught up")
def test_volume_outlasts_the_loss_of_its_server_just_after_a_handover(client_network, cell):
    firewall = NodeFirewall(cell, "file-1")
    name = create_volume_with_standby(cell, "file-0", "file-1")
    cell.write_file(f"{name}:/file", b"contents")
    wait_for_standby(cell, name)
    with firewall.drop_packets("file-0"):  # Holds the catch-up.
        cell.run("volume", "move", name, "file-1")
        cell.kill_node("file-1")
    result = cell.run("file", "get", f"{name}:/file", "-", "--timeout", 5, status=None)
    with check_known_issue():
        assert result.stdout == b"contents", result.stderr


@pytest.mark.time_limit
def test_move_to_the_standby_does_not_delay_writes_for_a_lease(cell, start_mount):
    name = create_volume_with_standby(cell, "file-0", "file-1")
    cell.write_file(f"{name}:/file", b"contents")
    wait_for_standby(cell, name)
    with (start_mount(cell, name).path / "file").open("rb", buffering=0) as file:
        assert file.read() == b"contents"
        cell.run("volume", "move", name, "file-1")
        start_time = time.monotonic()
        cell.run("file", "mkdir", f"{name}:/directory")
        duration_s = time.monotonic() - start_time
    assert duration_s < 3
