"""One stuck partition of a file server delays no work on its others, or on a standby."""

import contextlib
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import BIN_DIRECTORY, wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.volumes import show_volume, wait_for_standby

MIB = 1 << 20


class Server:
    """FAULTY_SERVER with a volume on its configured, faulty partition and one on an added one."""

    def __init__(self, disk, added_directory):
        cell = self.cell = disk.cell
        self.disk = disk
        self.faulty_volume = cell.create_volume("--server", FAULTY_SERVER)
        added_directory.mkdir()
        cell.run("partition", "add", FAULTY_SERVER, added_directory)
        self.healthy_volume = wait_until(lambda: self.try_create_volume(added_directory))

    def try_create_volume(self, directory):
        name, contents = self.cell.create_volume("--server", FAULTY_SERVER), random.randbytes(32)
        self.cell.write_file(f"{name}:/file", contents)
        return any(contents in path.read_bytes() for path in directory.glob("segments/*")) and name


@contextlib.contextmanager
def mount_small_disk(path):
    path.mkdir(exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "cellfs-test", path]).returncode:
        pytest.skip("requires the right to mount a tmpfs")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


@pytest.fixture(name="disk")
def create_faulty_disk(start_cell, tmp_path):
    """The fault layer selects a file system, so the faulty partition has its own."""
    cell = start_cell(file_servers=2, location_servers=1)
    path = cell.get_data_directory(FAULTY_SERVER)
    cell.kill_node(FAULTY_SERVER)
    shutil.copytree(path, tmp_path / "data")
    with mount_small_disk(path), contextlib.ExitStack() as stack:
        shutil.copytree(tmp_path / "data", path, dirs_exist_ok=True)
        disk = FaultyDisk(cell, tmp_path)
        stack.callback(disk.write_settings)
        yield disk


@pytest.fixture(name="server")
def create_server(disk):
    return Server(disk, disk.cell.directory / "added")


def abandon_upload(cell, name):
    with cell.start_command("file", "put", "-", f"{name}:/upload", stdin=subprocess.PIPE) as upload:
        upload.stdin.write(random.randbytes(3 * MIB))
        upload.stdin.flush()
        wait_until(lambda: show_volume(cell, name)["used_bytes"] >= MIB)
        upload.kill()


def test_unnamed_file_is_deleted_on_the_healthy_partition(server):
    abandon_upload(server.cell, server.faulty_volume)
    server.disk.write_settings(is_stuck=1)
    abandon_upload(server.cell, server.healthy_volume)
    wait_until(lambda: show_volume(server.cell, server.healthy_volume)["used_bytes"] < MIB,
               description="the deletion")


def test_added_partition_serves_while_the_configured_one_is_opening(server):
    cell = server.cell
    server.disk.kill_server()
    server.disk.write_settings(is_stuck=1)
    with subprocess.Popen([BIN_DIRECTORY / "cellfs", "cluster", "start", cell.directory,
                           FAULTY_SERVER], env=server.disk.environment):
        try:
            cell.run("file", "get", f"{server.healthy_volume}:/file", "-", "--timeout", 40)
        finally:
            server.disk.write_settings()


@pytest.fixture
def stuck_volume(disk):
    """A volume whose primary's disk is stuck, and has had no write since."""
    name = disk.cell.create_volume("--server", FAULTY_SERVER)
    disk.cell.run("volume", "add-standby", name, HEALTHY_SERVER)
    disk.cell.write_file(f"{name}:/file", b"contents")
    wait_for_standby(disk.cell, name)  # A slow write can evict it.
    disk.write_settings(is_stuck=1)
    return name


@pytest.mark.parametrize("command", ["backup", "check"])
def test_tool_follows_the_failover_that_it_causes(disk, stuck_volume, tmp_path, command):
    repository = tmp_path / "repository"
    disk.cell.run("backup", "init", "--repository", repository)
    disk.cell.run(command, "run", "--volume", stuck_volume, "--repository", repository,
                  timeout_s=45)


def test_backup_skips_a_former_primary_whose_disk_stays_stuck(disk, stuck_volume, tmp_path):
    cell = disk.cell
    cell.write_file(f"{stuck_volume}:/file", b"after the failover")
    time.sleep(61)  # The former primary then refuses maintenance on that disk.
    for _ in range(20):  # The first server that lists the volume gets the clone.
        cell.run("backup", "run", "--volume", stuck_volume, "--repository", tmp_path / "repository")


def test_snapshot_follows_the_failover_that_it_causes(disk, stuck_volume):
    snapshot = disk.cell.run_json("volume", "snapshot", stuck_volume, "named", "--timeout", 40)
    assert [row["id"] for row in disk.cell.run_json("volume", "list-snapshots", stuck_volume)
            if row["name"] == "named"] == [snapshot["id"]]


def test_dump_follows_the_failover_that_it_causes(disk, stuck_volume):
    assert b"contents" in disk.cell.run("volume", "dump", stuck_volume, "--output", "-",
                                        "--timeout", 40).stdout


def test_balance_omits_a_server_until_its_stuck_partition_is_retired(server):
    cell = server.cell
    store_id = next(row["store"] for row in cell.run_json("partition", "list", FAULTY_SERVER)
                    if row["directory"] == str(server.disk.path))
    for _ in range(4):
        cell.write_file(f"{cell.create_volume('--server', 'file-0')}:/file", random.randbytes(MIB))
    assert cell.run_json("balance", "--dry-run")
    server.disk.write_settings(is_stuck=1)
    cell.run("file", "mkdir", f"{server.faulty_volume}:/directory", "--timeout", 5, status=None)
    wait_until(lambda: "one write for" in str(cell.run_json("status", status=None)))
    assert cell.run_json("balance", "--dry-run") == []
    cell.run("partition", "retire", FAULTY_SERVER, store_id, "--force")
    wait_until(lambda: cell.run_json("balance", "--dry-run"), description="a plan")


def test_new_volume_waits_for_a_stalled_partition_if_the_other_is_full(disk, tmp_path):
    cell, full_path = disk.cell, tmp_path / "full"
    resident_name = cell.create_volume("--server", FAULTY_SERVER)
    with mount_small_disk(full_path), ThreadPoolExecutor() as executor:
        cell.run("partition", "add", FAULTY_SERVER, full_path)
        (full_path / "ballast").write_bytes(bytes(shutil.disk_usage(full_path).free - MIB))
        wait_until(lambda: any(row["used_bytes"] == row["capacity_bytes"]
                               for row in cell.run_json("partition", "list", FAULTY_SERVER)))
        disk.write_settings(is_stuck=1)
        try:
            cell.run("file", "mkdir", f"{resident_name}:/directory", "--timeout", 5, status=None)
            wait_until(lambda: "one write for" in str(cell.run_json("status", status=None)))
            creation = executor.submit(cell.create_volume, "--server", FAULTY_SERVER)
            wait([creation], timeout=2)  # It chooses its partition. Only the failure depends on it.
        finally:
            disk.write_settings()
        cell.write_file(f"{creation.result()}:/file", random.randbytes(4 * MIB))


def test_moves_from_one_partition_delay_none_from_another(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    names = [f"held.{index}" for index in range(8)]  # As many as run at once.
    cell.run("volume", "create", "other", *names, "--server", "file-1")
    (tmp_path / "added").mkdir()
    cell.run("partition", "add", "file-1", tmp_path / "added")
    cell.run("volume", "move", "other", "file-1", "--partition", tmp_path / "added")
    cell.pause_node("file-2")
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(cell.start_command("volume", "move", name, "file-2"))
        stack.callback(cell.resume_node, "file-2")
        wait_until(lambda: [job["step"] for job in cell.run_json("job", "list")]
                   == ["measuring"] * len(names))
        cell.run("volume", "move", "other", "file-0")
        assert len(cell.run_json("job", "list")) == len(names)


def test_status_names_a_nearly_full_partition(server):
    def list_problems():
        return [problem["description"]
                for problem in server.cell.run_json("status", status=None)["problems"]]

    assert not any(str(server.disk.path) in problem for problem in list_problems())
    (row,) = [row for row in server.cell.run_json("partition", "list", FAULTY_SERVER)
              if row["directory"] == str(server.disk.path)]
    (server.disk.path / "filler").write_bytes(
        bytes(row["capacity_bytes"] - row["used_bytes"] - 4 * MIB))
    wait_until(lambda: f"partition {server.disk.path} is nearly full" in list_problems())
