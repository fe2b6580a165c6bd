"""A sync fails during a move, although the write before it has reached the disk."""

import errno
import itertools
import time

import pytest

from support.cell import wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.volumes import show_volume, wait_for_jobs


@pytest.fixture(name="disk")
def create_faulty_disk(start_cell, tmp_path):
    return FaultyDisk(start_cell(file_servers=2), tmp_path)


def interrupt_moves(disk, source, target):
    """Yields one volume for each sync of a move, after that sync has failed."""
    cell = disk.cell
    for sync_index in itertools.count(1):
        volume = cell.create_volume("--server", source)
        cell.write_file(f"{volume}:/file", b"contents")
        failure_count = disk.count_failures()
        disk.write_settings(sync_errno=errno.EIO, error_period=sync_index)
        with cell.start_command("volume", "move", volume, target) as move:
            wait_until(lambda: move.poll() is not None or (
                disk.count_failures() > failure_count and cell.run_json("job", "list")))
            move.kill()
        yield volume
        if move.returncode == 0:
            break
    assert sync_index > 1


def check_online_after_repair(disk, volume):
    disk.restart_server()
    wait_for_jobs(disk.cell)
    assert show_volume(disk.cell, volume)["state"] == "online"
    assert disk.cell.read_file(f"{volume}:/file") == b"contents"


def cancel_jobs(cell):
    for job in cell.run_json("job", "list"):
        cell.run("job", "cancel", job["id"], "--timeout", 2, status=None)


def test_volume_stays_online_whichever_sync_of_a_move_fails(disk):
    for volume in interrupt_moves(disk, FAULTY_SERVER, HEALTHY_SERVER):
        time.sleep(1)  # In which the source could abort the move.
        check_online_after_repair(disk, volume)


def test_volume_stays_online_if_that_move_is_cancelled(disk):
    for volume in interrupt_moves(disk, FAULTY_SERVER, HEALTHY_SERVER):
        cancel_jobs(disk.cell)
        check_online_after_repair(disk, volume)


@pytest.mark.parametrize("servers", itertools.permutations([FAULTY_SERVER, HEALTHY_SERVER]))
def test_volume_stays_online_if_the_server_first_starts_without_the_disk(disk, tmp_path, servers):
    # A second partition lets the server start. It is retired, so that it receives no volume.
    (tmp_path / "second").mkdir()
    store = disk.cell.run_json("partition", "add", FAULTY_SERVER, tmp_path / "second")["store"]
    disk.restart_server()
    wait_until(lambda: disk.cell.run("partition", "retire", FAULTY_SERVER, store, "--force",
                                     status=None).returncode == 0, description="its registration")
    wait_until(lambda: any("retired" in row["problem"]
                           for row in disk.cell.run_json("partition", "list", FAULTY_SERVER)))
    state_path = disk.path / "server-state"
    for volume in interrupt_moves(disk, *servers):
        disk.kill_server()
        state = state_path.read_bytes()
        state_path.unlink()
        state_path.mkdir()
        disk.restart_server()
        cancel_jobs(disk.cell)
        state_path.rmdir()
        state_path.write_bytes(state)
        check_online_after_repair(disk, volume)


def test_move_ends_when_the_failed_disk_of_its_source_is_retired(disk):
    for _ in interrupt_moves(disk, FAULTY_SERVER, HEALTHY_SERVER):
        for row in disk.cell.run_json("partition", "list", FAULTY_SERVER):
            disk.cell.run("partition", "retire", FAULTY_SERVER, row["store"], "--force")
        wait_for_jobs(disk.cell)
        disk.erase_contents()
        disk.restart_server()


def test_cancelled_move_ends_when_the_failed_disk_of_its_target_is_replaced(disk):
    for volume in interrupt_moves(disk, HEALTHY_SERVER, FAULTY_SERVER):
        cancel_jobs(disk.cell)
        disk.erase_contents()
        has_moved = show_volume(disk.cell, volume)["server"] == FAULTY_SERVER
        disk.restart_server()
        wait_for_jobs(disk.cell)
        if not has_moved:
            disk.cell.run("volume", "accept-loss", volume, status=None)
            assert disk.cell.read_file(f"{volume}:/file") == b"contents"
