"""Programs see no error when the disk of a volume with a standby fails."""

import errno
import itertools
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.volumes import show_volume, wait_for_standby


@pytest.fixture(name="disk")
def create_faulty_disk(start_cell, tmp_path):
    return FaultyDisk(start_cell(file_servers=2, location_servers=1), tmp_path)


def test_read_from_a_failed_disk_causes_a_failover(disk):
    cell = disk.cell
    name = cell.create_volume("--server", FAULTY_SERVER)
    contents = random.randbytes(500_000)
    cell.write_file(f"{name}:/file", contents)
    cell.run("volume", "add-standby", name, HEALTHY_SERVER)
    disk.write_settings(read_errno=errno.EIO, write_errno=errno.EIO, sync_errno=errno.EIO)
    assert cell.read_file(f"{name}:/file") == contents
    assert show_volume(cell, name)["server"] == HEALTHY_SERVER


def test_mutations_outlast_the_failure_of_the_disk(disk, start_mount):
    cell = disk.cell
    name = cell.create_volume("--server", FAULTY_SERVER)
    cell.run("volume", "add-standby", name, HEALTHY_SERVER)
    root = start_mount(cell, name).path
    stop = threading.Event()

    def create_directories(index):
        (root / str(index)).mkdir()
        for count in itertools.count():
            if stop.wait(random.uniform(0, 0.01)):
                return count
            (root / str(index) / str(count)).mkdir()

    with ThreadPoolExecutor(8) as executor:
        results = executor.map(create_directories, range(8))
        try:
            for _ in range(2):
                if wait_for_standby(cell, name)["server"] != FAULTY_SERVER:
                    cell.run("volume", "move", name, FAULTY_SERVER)
                    wait_for_standby(cell, name)
                disk.write_settings(write_errno=errno.EIO, sync_errno=errno.EIO)
                wait_until(lambda: show_volume(cell, name)["server"] == HEALTHY_SERVER)
                disk.restart_server()
        finally:
            stop.set()
    assert list(results) == [len(list((root / str(index)).iterdir())) for index in range(8)]


def test_check_reports_no_failure_of_a_standby_that_it_evicts(disk):
    cell = disk.cell
    name = cell.create_volume("--server", HEALTHY_SERVER)
    cell.run("volume", "add-standby", name, FAULTY_SERVER)
    cell.write_file(f"{name}:/file", b"contents")
    disk.write_settings(is_stuck=1)
    try:
        assert cell.run_json("check", "run", "--volume", name)["failures"] == []
    finally:
        disk.write_settings()


def test_placement_avoids_a_server_whose_disk_is_stuck(disk):
    cell = disk.cell
    stuck_name = cell.create_volume("--server", FAULTY_SERVER)
    for _ in range(4):
        cell.write_file(f"{cell.create_volume('--server', HEALTHY_SERVER)}:/file",
                        random.randbytes(1 << 20))
    assert cell.run_json("balance", "--dry-run")
    disk.write_settings(is_stuck=1)
    try:
        cell.run("file", "mkdir", f"{stuck_name}:/directory", "--timeout", 5, status=None)
        # The server has then sent several load reports since the 10 s.
        wait_until(lambda: any(int(seconds) >= 13 for seconds in re.findall(
            r"one write for (\d+) s", str(cell.run_json("status", status=None)))))
        assert show_volume(cell, cell.create_volume("--timeout", 20))["server"] == HEALTHY_SERVER
        assert cell.run_json("balance", "--dry-run") == []
    finally:
        disk.write_settings()
