"""A check lasts as long as it progresses, and ends if its disk is stuck."""

import os

import pytest

from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk

FILE_COUNT = 260
FILE_SIZE = 8192
READ_DELAY_US = 500_000  # The files then take longer than the 2 min of a tool's other calls.


@pytest.fixture
def disk(start_cell, tmp_path):
    return FaultyDisk(start_cell(file_servers=2, location_servers=1), tmp_path)


def test_slow_check_of_a_snapshot_completes(disk, tmp_path):
    name = disk.cell.create_volume("--server", FAULTY_SERVER)
    tree = tmp_path / "tree"
    tree.mkdir()
    for index in range(FILE_COUNT):
        (tree / str(index)).write_bytes(os.urandom(FILE_SIZE))
    disk.cell.run("file", "put", tree, f"{name}:/tree")
    disk.cell.run("volume", "snapshot", name, "before")
    disk.cell.run("file", "rm", "--recursive", f"{name}:/tree")
    disk.write_settings(read_delay_us=READ_DELAY_US)
    try:
        report = disk.cell.run_json("check", "run", "--volume", name)
    finally:
        disk.write_settings()
    assert report["scrubbed_bytes"] == FILE_COUNT * FILE_SIZE


def test_check_fails_if_its_disk_gets_stuck(disk):
    name = disk.cell.create_volume("--server", FAULTY_SERVER)
    disk.cell.write_file(f"{name}:/file", b"contents")
    disk.write_settings(is_stuck=1)
    try:
        result = disk.cell.run("check", "run", "--volume", name, "--json", status=None)
    finally:
        disk.write_settings()
    assert result.returncode != 0 and b"has not completed a write" in result.stdout


def test_check_fails_if_the_reads_of_a_standby_hang(disk):
    name = disk.cell.create_volume("--server", HEALTHY_SERVER)
    disk.cell.write_file(f"{name}:/file", os.urandom(FILE_SIZE))
    disk.cell.run("volume", "add-standby", name, FAULTY_SERVER)
    disk.write_settings(read_delay_us=4_000_000_000)
    try:
        result = disk.cell.run("check", "run", "--volume", name, "--json", status=3, timeout_s=480)
    finally:
        disk.kill_server()
    assert f"{name}.standby@{FAULTY_SERVER}" in result.stdout.decode()
    assert b"made no progress" in result.stdout
