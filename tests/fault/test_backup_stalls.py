"""A stalled disk, reader or repository stops no other work."""

import os
import shutil
import subprocess
import time

import pytest

from support.cell import wait_until
from support.deployment import initialize_cell, run_nodes
from support.faulty_disk import FAULTY_SERVER, FaultyDisk

DUMP_IDLE_TIMEOUT_S = 10


@pytest.fixture(name="disk")
def mount_faulty_disk(start_cell, tmp_path):
    """Faults apply to a whole file system, so the partition gets its own."""
    cell = start_cell(file_servers=2, location_servers=1)
    path = cell.get_data_directory(FAULTY_SERVER)
    cell.kill_node(FAULTY_SERVER)
    shutil.copytree(path, tmp_path / "data")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "cellfs-test", path]).returncode:
        pytest.skip("requires the right to mount a tmpfs")
    try:
        shutil.copytree(tmp_path / "data", path, dirs_exist_ok=True)
        yield FaultyDisk(cell, tmp_path)
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def test_stuck_disk_does_not_delay_the_backup_of_another(disk, tmp_path):
    cell = disk.cell
    stuck = cell.create_volume("--server", FAULTY_SERVER)
    directory = tmp_path / "healthy"
    directory.mkdir()
    cell.run("partition", "add", FAULTY_SERVER, directory)

    def create_volume_on_healthy_disk():
        name = cell.create_volume("--server", FAULTY_SERVER)
        return name if any(row["directory"] == str(directory) and row["volume_count"]
                           for row in cell.run_json("partition", "list")) else None

    healthy = wait_until(create_volume_on_healthy_disk)
    options = ["--repository", tmp_path / "repository"]
    cell.run("backup", "init", *options)
    disk.write_settings(is_stuck=1)
    with cell.start_command("backup", "run", *options) as backup:
        try:
            wait_until(lambda: healthy in str(cell.run_json("backup", "list", *options)))
            assert stuck not in str(cell.run_json("backup", "list", *options))
        finally:
            disk.write_settings()
    assert backup.returncode == 0


def test_dump_does_not_expire_while_its_tool_stores_a_chunk(start_cell):
    cell = start_cell(location_servers=1)
    contents = os.urandom(6 << 20)
    cell.write_file("root.cell:/file", contents)
    with cell.start_command("volume", "dump", "root.cell", "--output", "-",
                            stdout=subprocess.PIPE) as process:
        dump = process.stdout.read(1)
        time.sleep(DUMP_IDLE_TIMEOUT_S + 2)
        dump += process.stdout.read()
    assert process.returncode == 0
    cell.run("volume", "restore", "copy", "--input", "-", stdin=dump)
    assert cell.read_file("copy:/file") == contents


def test_supervisor_answers_while_its_repository_hangs(tmp_path):
    cell = initialize_cell(tmp_path)
    repository = cell.get_data_directory("backup-0")
    with run_nodes(cell, "--new-cell"):
        wait_until((repository / "last-night").exists)
        os.mkfifo(tmp_path / "fifo")  # Opening it blocks, like any access to a hung mount.
        (tmp_path / "fifo").replace(repository / "report.json")
        try:
            for _ in range(2):
                cell.run("status", status=None)
                cell.run("server", "logs", "backup-0", "--lines", 1, "--timeout", 20)
        finally:
            descriptor = os.open(repository / "report.json", os.O_RDWR)
            (repository / "report.json").unlink()
            os.close(descriptor)
