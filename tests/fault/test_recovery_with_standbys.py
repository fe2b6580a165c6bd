"""Recovery continues from the newest copy of a volume that has a standby."""

import contextlib
import random
import subprocess
import time

import pytest

from support.cell import BIN_DIRECTORY, poll_until, wait_until
from support.faulty_disk import FaultyDisk
from support.known_issues import check_known_issue
from support.volumes import (lose_database, replace_disk, retire_server, show_volume, wait_for_jobs,
                             wait_for_standby)


def create_paired_volume(cell, repository, is_exported=True):
    """Returns a volume on file-1 with a standby on file-2, and a write that no backup has."""
    name = cell.create_volume("--server", "file-1") if is_exported else None
    cell.run("backup", "run", "--repository", repository)
    name = name or cell.create_volume("--server", "file-1")
    cell.run("volume", "add-standby", name, "file-2")
    cell.write_file(f"{name}:/file", b"after the backup")
    return name


def wait_for_partitions(cell, partition_count):
    wait_until(lambda: len(cell.run_json("partition", "list")) == partition_count)


@pytest.mark.parametrize("is_exported", [True, False])
def test_restore_cell_adopts_the_promoted_standby(start_cell, tmp_path, is_exported):
    cell = start_cell(file_servers=3, location_servers=1)
    names = [create_paired_volume(cell, tmp_path / "repository", is_exported)]
    names += [cell.create_volume("--server", "file-1") for _ in range(0 if is_exported else 3)]
    for name in names[1:]:
        cell.run("volume", "add-standby", name, "file-2")
    cell.kill_node("file-1")
    for name in names:
        cell.write_file(f"{name}:/file", b"after the failover")
    cell.kill_node("file-2")
    lose_database(cell)
    cell.start_node("file-1")
    wait_for_partitions(cell, 2)
    command = ["backup", "restore-cell", "--repository", tmp_path / "repository"]
    assert b"file-2" in cell.run(*command, status=1).stderr
    cell.start_node("file-2")
    wait_for_partitions(cell, 3)
    assert cell.run_json(*command)["restored_count"] == 0
    for name in names:
        assert cell.read_file(f"{name}:/file") == b"after the failover"
        assert wait_for_standby(cell, name)["server"] == "file-2"


@pytest.mark.parametrize("is_exported", [True, False])
@pytest.mark.parametrize("lost_server", [None, "file-1", "file-2"])
def test_restore_cell_continues_from_either_copy(start_cell, tmp_path, is_exported, lost_server):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_paired_volume(cell, tmp_path, is_exported)
    cell.kill_node("location-0")
    if lost_server:
        replace_disk(cell, lost_server)
        subprocess.run([BIN_DIRECTORY / "cellfs-fileserver", "--initialize", "--config",
                        cell.get_node_config_path(lost_server)], check=True)
    lose_database(cell)
    if lost_server:
        cell.start_node(lost_server)
    wait_for_partitions(cell, 3)
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file(f"{name}:/file") == b"after the backup"
    cell.write_file(f"{name}:/file", b"after the recovery")


@pytest.mark.parametrize("target", ["file-0", "file-2"])
def test_restore_server_continues_from_a_newer_standby(start_cell, tmp_path, target):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_paired_volume(cell, tmp_path)
    cell.kill_node("file-2")
    cell.write_file(f"{name}:/lost", b"evicts the standby")
    retire_server(cell, "file-1")
    command = ["backup", "restore-server", "file-1", "--to", target, "--repository", tmp_path]
    (failure,) = cell.run_json(*command, status=3)["failures"]
    assert "file-2" in failure["reason"]
    cell.start_node("file-2")
    wait_until(lambda: b"volume promote" in cell.run(
        "backup", "restore", name, "--server", target, "--repository", tmp_path, status=1).stderr)
    wait_until(lambda: cell.run(*command, status=None).returncode == 0)
    wait_for_jobs(cell)
    assert show_volume(cell, name)["server"] == target
    assert cell.read_file(f"{name}:/file") == b"after the backup"


def test_restore_server_prefers_a_dump_to_an_older_standby(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_paired_volume(cell, tmp_path)
    cell.kill_node("file-2")
    cell.write_file(f"{name}:/file", b"after the eviction")
    cell.run("backup", "run", "--repository", tmp_path, "--volume", name)
    retire_server(cell, "file-1")
    cell.start_node("file-2")
    command = ["backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path]
    wait_until(lambda: cell.run(*command, status=None).returncode == 0)
    assert cell.read_file(f"{name}:/file") == b"after the eviction"


@pytest.mark.parametrize("command", ["backup", "check"])
def test_run_follows_a_failover(start_cell, tmp_path, command):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_paired_volume(cell, tmp_path)
    cell.kill_node("file-1")
    cell.run(command, "run", "--repository", tmp_path, "--volume", name)


def test_snapshot_follows_a_failover(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_paired_volume(cell, tmp_path)
    cell.kill_node("file-1")
    cell.run("volume", "snapshot", name)
    assert cell.read_file(f"{name}.backup:/file") == b"after the backup"


def has_logged(cell, node, markers):
    paths = (cell.get_data_directory(node) / "segments").iterdir()
    log = b"".join(path.read_bytes() for path in paths)
    return all(marker in log for marker in markers)


def try_store_unmirrored_commits(cell, name):
    """Kills both servers if file-1 has logged the end of each upload before its lease expired."""
    markers = [random.randbytes(32) for _ in range(8)]
    file_count = wait_for_standby(cell, name)["file_count"]
    with contextlib.ExitStack() as stack:
        uploads = []
        for marker in markers:
            upload = stack.enter_context(cell.start_command(
                "file", "put", "-", f"{name}:/{marker[:4].hex()}", stdin=subprocess.PIPE))
            stack.callback(upload.kill)
            upload.stdin.write(bytes(3 << 20))
            upload.stdin.flush()
            uploads.append(upload)
        wait_until(lambda: show_volume(cell, name)["file_count"] >= file_count + len(uploads))
        if wait_for_standby(cell, name)["server"] != "file-1":
            cell.run("volume", "move", name, "file-1")
            return False
        cell.pause_node("location-0")  # Prevents the eviction.
        cell.pause_node("file-2")
        for upload, marker in zip(uploads, markers, strict=True):
            upload.stdin.write(marker)
            upload.stdin.close()
        deadline = time.monotonic() + 3
        while not has_logged(cell, "file-1", markers) and time.monotonic() < deadline:
            time.sleep(0.05)
        is_logged = has_logged(cell, "file-1", markers)
        if is_logged:
            for node in ("file-1", "file-2"):
                cell.kill_node(node)
        cell.resume_node("location-0")
        if not is_logged:
            cell.resume_node("file-2")
            for upload in uploads:
                upload.wait()
    return is_logged


def fail_over_with_unmirrored_commits(cell, name):
    """Leaves file-1 down, with commits that file-2 lacks."""
    wait_until(lambda: try_store_unmirrored_commits(cell, name), timeout_s=30,
               description="unmirrored commits on file-1")
    cell.start_node("file-2")
    wait_until(lambda: show_volume(cell, name)["server"] == "file-2")


@pytest.mark.known_issue("a rebooted standby cannot tell unacknowledged commits from lost ones",
                         is_race=True)
def test_volume_stays_online_if_its_standby_reboots_during_the_promotion(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    disk = FaultyDisk(cell, tmp_path, "file-2")
    name = create_paired_volume(cell, tmp_path / "repository")
    wait_until(lambda: try_store_unmirrored_commits(cell, name), timeout_s=30)
    disk.restart_server()
    disk.write_settings(is_stuck=1)  # Blocks the commit of the activation.
    poll_until(lambda: show_volume(cell, name)["server"] == "file-2", timeout_s=5)
    cell.pause_node("file-2")
    disk.kill_server()
    for path in (cell.directory / "nodes/file-2/run").glob("*position*"):
        path.unlink()  # As a reboot does.
    disk.restart_server()
    cell.start_node("file-1")
    result = cell.run("file", "get", f"{name}:/file", "-", "--timeout", 10, status=None)
    with check_known_issue():
        assert result.stdout == b"after the backup", result.stderr


@pytest.mark.parametrize("command", ["promote", "restore-server"])
def test_unacknowledged_commits_make_no_standby_newer(start_cell, tmp_path, command):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_paired_volume(cell, tmp_path)
    cell.run("volume", "add-replica", name, "file-0")
    fail_over_with_unmirrored_commits(cell, name)
    cell.run("file", "mkdir", f"{name}:/acknowledged")
    if command == "promote":
        cell.run("volume", "release", name)
    else:
        cell.run("backup", "run", "--repository", tmp_path, "--volume", name)
    retire_server(cell, "file-2")
    cell.start_node("file-1")
    wait_until(lambda: not cell.run_json("partition", "list", "file-1")[0]["problem"])
    if command == "promote":
        cell.run("volume", "promote", name)
    else:
        cell.run("backup", "restore-server", "file-2", "--to", "file-0", "--repository", tmp_path)
    cell.run("file", "ls", f"{name}:/acknowledged")
