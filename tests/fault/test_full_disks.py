"""File servers whose disk is full or stuck."""

import contextlib
import random
import shutil
import subprocess
import time

import pytest

from support.cell import wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.volumes import (
    count_stored_copies, list_snapshot_names, retire_server, show_volume, wait_for_jobs,
    wait_for_standby,
)

MIB = 1 << 20
SMALL_SERVER = "file-0"
LARGE_SERVER = "file-1"


@pytest.fixture(name="cell")
def start_cell_with_small_disk(start_cell, tmp_path):
    """SMALL_SERVER has 128 MiB, of which about 100 hold data."""
    cell = start_cell(file_servers=2, location_servers=1)
    path = cell.get_data_directory(SMALL_SERVER)
    cell.kill_node(SMALL_SERVER)
    shutil.copytree(path, tmp_path / "data")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "cellfs-test", path]).returncode:
        pytest.skip("requires the right to mount a tmpfs")
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
        shutil.copytree(tmp_path / "data", path, dirs_exist_ok=True)
        cell.start_node(SMALL_SERVER)
        yield cell


@pytest.fixture(name="disk")
def start_cell_with_faulty_disk(start_cell, tmp_path):
    disk = FaultyDisk(start_cell(file_servers=2, location_servers=1), tmp_path)
    disk.cell.create_volume("--server", FAULTY_SERVER)  # Waits until its partition is open.
    return disk


def create_filled_volume(cell, server, size_mib):
    volume = cell.create_volume("--server", server)
    cell.write_file(f"{volume}:/data", random.randbytes(size_mib * MIB))
    return volume


def get_written_bytes(cell):
    """An upper bound that the cleaner does not lower: the bulk segments have 2 MiB and odd IDs."""
    paths = (cell.get_data_directory(SMALL_SERVER) / "segments").glob("*.bulk")
    return max(int(path.stem) for path in paths) * MIB


def check_refused_without_writing(cell, resident, *command):
    written_bytes = get_written_bytes(cell)
    result = cell.run(*command, status=None)
    assert result.returncode != 0 and b"bytes are required" in result.stderr, result
    cell.write_file(f"{resident}:/other", random.randbytes(MIB))
    assert get_written_bytes(cell) <= written_bytes + 4 * MIB


def test_rewrites_never_fill_a_nearly_full_disk(cell):
    volume = create_filled_volume(cell, SMALL_SERVER, 92)
    for _ in range(30):
        contents = random.randbytes(3 * MIB)
        cell.write_file(f"{volume}:/report", contents)
    assert cell.read_file(f"{volume}:/report") == contents


def create_volume_with_evicted_standby(cell, primary_server, standby_server):
    """Its 60 MiB file is newer than the base of the catch-up. SMALL_SERVER cannot hold it twice."""
    volume = cell.create_volume("--server", primary_server)
    cell.run("volume", "add-standby", volume, standby_server)
    cell.write_file(f"{volume}:/data", random.randbytes(60 * MIB))
    wait_for_standby(cell, volume)
    cell.kill_node(standby_server)
    wait_until(lambda: not show_volume(cell, volume)["standby"]["is_in_sync"])
    cell.write_file(f"{volume}:/later", b"after the eviction")
    return volume


def test_catch_up_omits_data_that_was_deleted_during_the_outage(cell):
    volume = create_volume_with_evicted_standby(cell, LARGE_SERVER, SMALL_SERVER)
    cell.run("file", "rm", f"{volume}:/data")
    cell.start_node(SMALL_SERVER)
    wait_for_standby(cell, volume)
    cell.run("volume", "move", volume, SMALL_SERVER)
    assert cell.read_file(f"{volume}:/later") == b"after the eviction"


def test_deletion_frees_space_while_the_standby_is_down(cell):
    volume = create_volume_with_evicted_standby(cell, SMALL_SERVER, LARGE_SERVER)
    cell.run("file", "rm", f"{volume}:/data")
    wait_until(lambda: cell.run_json("partition", "list", SMALL_SERVER)[0]["used_bytes"] < 50 * MIB)
    create_filled_volume(cell, SMALL_SERVER, 60)
    cell.start_node(LARGE_SERVER)
    wait_for_standby(cell, volume)


def test_deletion_frees_the_space_of_the_base_of_a_standby(cell):
    volume = create_filled_volume(cell, SMALL_SERVER, 60)
    cell.run("volume", "add-standby", volume, LARGE_SERVER)
    cell.run("file", "rm", f"{volume}:/data")
    for index in range(18):
        wait_until(lambda index=index: cell.write_file(
            f"{volume}:/{index}", random.randbytes(4 * MIB), status=None).returncode == 0)


def test_new_standby_leaves_space_for_the_users_of_its_disk(cell):
    resident = create_filled_volume(cell, SMALL_SERVER, 50)
    volume = create_filled_volume(cell, LARGE_SERVER, 42)
    with cell.start_command("volume", "add-standby", volume, SMALL_SERVER) as addition:
        wait_until(lambda: addition.poll() is not None or any(
            "too full for a standby" in line for line in cell.read_log_lines()))
        addition.kill()
    cell.write_file(f"{resident}:/other", random.randbytes(20 * MIB))


def test_move_that_cannot_fit_with_its_snapshots_is_refused(cell):
    resident = create_filled_volume(cell, SMALL_SERVER, 50)
    volume = create_filled_volume(cell, LARGE_SERVER, 35)
    cell.run("volume", "snapshot", volume, "earlier")
    cell.write_file(f"{volume}:/data", random.randbytes(35 * MIB))
    check_refused_without_writing(cell, resident, "volume", "move", volume, SMALL_SERVER)
    cell.run("volume", "delete-snapshot", volume, "earlier")
    cell.run("volume", "move", volume, SMALL_SERVER)


def test_restore_shares_its_data_with_the_snapshots(cell, tmp_path):
    volume = create_filled_volume(cell, SMALL_SERVER, 38)
    contents = cell.read_file(f"{volume}:/data")
    cell.run("backup", "run", "--repository", tmp_path / "repository")
    cell.run("file", "rm", f"{volume}:/data")
    cell.run("backup", "restore", volume, "--repository", tmp_path / "repository")
    assert cell.read_file(f"{volume}:/data") == contents
    assert cell.read_file(f"{volume}.backup:/data") == contents


def test_restore_is_refused_if_the_snapshots_would_take_its_space(cell, tmp_path):
    resident = create_filled_volume(cell, SMALL_SERVER, 1)
    volume = create_filled_volume(cell, SMALL_SERVER, 58)
    cell.run("volume", "snapshot", volume)
    contents = cell.read_file(f"{volume}:/data")
    cell.run("file", "rm", f"{volume}:/data")
    cell.write_file(f"{volume}:/small", b"restored")
    cell.run("volume", "dump", volume, "--output", tmp_path / "dump")
    cell.run("file", "rm", f"{volume}:/small")
    command = ("volume", "restore", volume, "--input", tmp_path / "dump")
    check_refused_without_writing(cell, resident, *command)
    assert cell.read_file(f"{volume}.backup:/data") == contents
    wait_for_jobs(cell)
    cell.run(*command, "--discard-current")
    assert cell.read_file(f"{volume}:/small") == b"restored"


def test_restore_that_shares_too_little_leaves_space_for_other_volumes(cell):
    resident = create_filled_volume(cell, SMALL_SERVER, 1)
    volume = create_filled_volume(cell, SMALL_SERVER, 38)
    cell.run("volume", "snapshot", volume)
    contents = cell.read_file(f"{volume}:/data")
    template = create_filled_volume(cell, LARGE_SERVER, 38)
    dump = cell.run("volume", "dump", template, "--output", "-").stdout
    result = cell.run("volume", "restore", volume, "--input", "-", stdin=dump, status=1)
    assert b"besides the volume's snapshots" in result.stderr
    assert get_written_bytes(cell) <= 98 * MIB
    cell.write_file(f"{resident}:/other", random.randbytes(MIB))
    assert cell.read_file(f"{volume}:/data") == contents


def test_restore_keeps_small_snapshots_of_a_large_volume(cell):
    volume = create_filled_volume(cell, SMALL_SERVER, 1)
    dump = cell.run("volume", "dump", volume, "--output", "-").stdout
    cell.run("volume", "snapshot", volume, "earlier")
    cell.write_file(f"{volume}:/data", random.randbytes(50 * MIB))
    cell.run("volume", "restore", volume, "--input", "-", stdin=dump)
    assert list_snapshot_names(cell, volume) == ["earlier"]


def test_promotion_needs_space_for_only_one_copy_of_shared_data(cell):
    volume = create_filled_volume(cell, LARGE_SERVER, 38)
    cell.run("volume", "snapshot", volume)
    cell.run("volume", "add-standby", volume, SMALL_SERVER)
    cell.kill_node(SMALL_SERVER)
    wait_until(lambda: not show_volume(cell, volume)["standby"]["is_in_sync"])
    retire_server(cell, LARGE_SERVER)
    cell.start_node(SMALL_SERVER)
    wait_until(lambda: not cell.run_json("partition", "list", SMALL_SERVER)[0]["problem"])
    cell.run("volume", "promote", volume)


@pytest.mark.parametrize("transfer", ["fill", "move"])
def test_standby_is_kept_if_a_second_copy_does_not_fit(cell, transfer):
    volume = create_filled_volume(cell, LARGE_SERVER, 60)
    cell.run("volume", "add-standby", volume, SMALL_SERVER)
    cell.write_file(f"{volume}:/file", b"acknowledged")
    # A snapshot that begins before the eviction makes the next fill a full copy.
    cell.pause_node(SMALL_SERVER)
    cell.run("volume", "snapshot", volume, "during")
    cell.kill_node(SMALL_SERVER)
    cell.start_node(SMALL_SERVER)
    if transfer == "move":
        assert b"remove-standby" in cell.run("volume", "move", volume, SMALL_SERVER,
                                             status=1).stderr
    else:
        wait_until(lambda: sum("cannot fill the standby" in line and "bytes are required" in line
                               for line in cell.read_log_lines()) >= 5, description="failed fills")
    metrics = cell.run_json("server", "status", SMALL_SERVER, status=None)["metrics"]
    assert sum(metric.get("value", 0) for metric in metrics
               if metric["name"].startswith("cellfs_partition_live_bytes")) > 60 * MIB
    assert not show_volume(cell, volume)["standby"]["is_in_sync"]

    cell.run("volume", "remove-standby", volume)
    root_copy_count = int(show_volume(cell, "root.cell")["server"] == SMALL_SERVER)
    wait_until(lambda: count_stored_copies(cell, SMALL_SERVER) == root_copy_count)
    cell.run("volume", "add-standby", volume, SMALL_SERVER)


def test_move_of_a_busy_volume_keeps_no_earlier_rounds(disk, tmp_path):
    cell = disk.cell
    volume = cell.create_volume("--server", HEALTHY_SERVER)
    tree = tmp_path / "tree"
    tree.mkdir()
    for index in range(40):
        (tree / str(index)).write_bytes(random.randbytes(MIB // 2))
    cell.run("file", "put", tree, f"{volume}:/tree")
    disk.write_settings(is_stuck=1)
    live_bytes = []
    with cell.start_command("volume", "move", volume, FAULTY_SERVER) as move:
        while move.poll() is None and len(live_bytes) < 20:
            disk.write_settings(is_stuck=1)  # So that everything is rewritten during each round.
            with cell.start_command("file", "put", tree, f"{volume}:/tree") as put:
                # If the handoff has preceded the stall, the put waits for the stuck disk.
                with contextlib.suppress(subprocess.TimeoutExpired):
                    put.wait(timeout=10)
                disk.write_settings(sync_delay_us=20_000)
            assert put.returncode == 0
            time.sleep(0.1)
            metrics = cell.run_json("server", "status", FAULTY_SERVER)["metrics"]
            values = {metric["name"]: metric.get("value", 0) for metric in metrics}
            if values["cellfs_volumes{state=online}"] > 1:
                break  # The writes after the handoff belong to no round.
            if any("cannot move volume" in line for line in cell.read_log_lines()):
                break  # In the grace period after an aborted attempt, replaced files stay stored.
            live_bytes += [value for name, value in values.items()
                           if name.startswith("cellfs_partition_live_bytes")]
    assert move.returncode == 0
    assert max(live_bytes) < 50 * MIB


def test_release_whose_difference_cannot_fit_is_refused(cell):
    resident = create_filled_volume(cell, SMALL_SERVER, 1)
    volume = create_filled_volume(cell, LARGE_SERVER, 60)
    cell.run("volume", "add-replica", volume, SMALL_SERVER)
    cell.run("volume", "release", volume)
    cell.write_file(f"{volume}:/data", random.randbytes(60 * MIB))
    check_refused_without_writing(cell, resident, "volume", "release", volume)


def test_restore_that_cannot_fit_is_refused(cell, tmp_path):
    volume = create_filled_volume(cell, SMALL_SERVER, 60)
    cell.run("volume", "dump", volume, "--output", tmp_path / "dump")
    check_refused_without_writing(cell, volume, "volume", "restore", "restored",
                                  "--input", tmp_path / "dump", "--server", SMALL_SERVER)


def test_full_server_restarts_and_its_volume_moves_away(cell):
    volume = create_filled_volume(cell, SMALL_SERVER, 90)
    file_count = 0
    for size in (MIB, 32 << 10):
        while not cell.write_file(f"{volume}:/{file_count}", b"x" * size, status=None).returncode:
            file_count += 1
    cell.kill_node(SMALL_SERVER)
    cell.start_node(SMALL_SERVER)
    assert cell.read_file(f"{volume}:/0") == b"x" * MIB
    cell.run("volume", "move", volume, LARGE_SERVER)
    wait_until(lambda: shutil.disk_usage(cell.get_data_directory(SMALL_SERVER)).used < 16 * MIB,
               timeout_s=30, description="the free space")


def test_status_names_a_stuck_disk_until_it_responds(disk):
    cell = disk.cell
    volume = cell.create_volume("--server", FAULTY_SERVER)
    disk.write_settings(is_stuck=1)
    with cell.start_command("file", "mkdir", f"{volume}:/directory", "--timeout", 120) as command:
        try:
            wait_until(lambda: f"{disk.path} has been waiting" in str(cell.run_json("status")))
        finally:
            disk.write_settings()
    assert command.returncode == 0
    wait_until(lambda: cell.run_json("status")["is_healthy"])


def test_move_to_a_stuck_disk_can_be_cancelled(disk):
    cell = disk.cell
    volume = create_filled_volume(cell, HEALTHY_SERVER, 1)
    disk.write_settings(is_stuck=1)
    try:
        cell.run("volume", "move", volume, FAULTY_SERVER, "--timeout", 2, status=None)
        (job,) = wait_until(lambda: cell.run_json("job", "list"))
        cell.run("job", "cancel", job["id"])
        wait_for_jobs(cell)
    finally:
        disk.write_settings()
    assert show_volume(cell, volume)["server"] == HEALTHY_SERVER
    wait_until(lambda: count_stored_copies(cell, FAULTY_SERVER) == 1)
