"""A stalled disk, reader or repository stops no other work."""

import contextlib
import os
import shutil
import subprocess
import time

import pytest

from support.cell import wait_until
from support.deployment import initialize_cell, run_nodes
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk

DUMP_IDLE_TIMEOUT_S = 10
RELEASE_PERMIT_COUNT = 16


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


def create_volume_on_added_disk(cell, directory):
    directory.mkdir()
    cell.run("partition", "add", FAULTY_SERVER, directory)

    def try_create_volume():
        name = cell.create_volume("--server", FAULTY_SERVER)
        return name if any(row["directory"] == str(directory) and row["volume_count"]
                           for row in cell.run_json("partition", "list")) else None

    return wait_until(try_create_volume)


def test_stuck_disk_does_not_delay_a_release_on_another(disk, tmp_path):
    cell = disk.cell
    stuck_volumes = [f"stuck.{index}" for index in range(RELEASE_PERMIT_COUNT + 1)]
    cell.run("volume", "create", *stuck_volumes, "--server", FAULTY_SERVER)
    healthy = create_volume_on_added_disk(cell, tmp_path / "healthy")
    for name in [*stuck_volumes, healthy]:
        cell.run("volume", "add-replica", name, HEALTHY_SERVER)
    disk.write_settings(is_stuck=1)
    with contextlib.ExitStack() as stack:
        releases = [stack.enter_context(cell.start_command("volume", "release", name))
                    for name in stuck_volumes]
        stack.callback(disk.write_settings)
        wait_until(lambda: len(cell.run_json("job", "list")) == len(stuck_volumes))
        cell.run("volume", "release", healthy, "--timeout", 60)
    assert [release.returncode for release in releases] == [0] * len(releases)


def test_stuck_disk_does_not_delay_the_backup_of_another(disk, tmp_path):
    cell = disk.cell
    stuck = cell.create_volume("--server", FAULTY_SERVER)
    healthy = create_volume_on_added_disk(cell, tmp_path / "healthy")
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
