"""Recovery commands that run twice, late, concurrently or without need destroy nothing."""

import os
import signal
import socket
import subprocess
import time

import pytest

from support.cell import stop_process, wait_until
from support.volumes import (lose_database, replace_disk, retire_server, show_volume,
                             wait_for_jobs, wait_for_state)


def advance_process(process):
    """Lets the process run briefly, and leaves it stopped."""
    process.send_signal(signal.SIGCONT)
    time.sleep(0.002)
    process.send_signal(signal.SIGSTOP)


def list_volume_names(cell, server):
    return [row["name"] for row in cell.run_json("volume", "list", "--server", server)]


@pytest.mark.parametrize("has_further_volume", [False, True])
def test_restore_cell_is_refused_on_a_healthy_cell(start_cell, tmp_path, has_further_volume):
    cell = start_cell(location_servers=1)
    path = (cell.create_volume() if has_further_volume else "root.cell") + ":/file"
    cell.run("backup", "run", "--repository", tmp_path)
    cell.write_file(path, b"after the backup")
    result = cell.run("backup", "restore-cell", "--repository", tmp_path, status=1)
    assert b"not new" in result.stderr
    assert cell.read_file(path) == b"after the backup"


def test_second_restore_cell_keeps_later_changes(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    removed = cell.create_volume()
    cell.run("user", "create", "eve")
    cell.run("backup", "run", "--repository", tmp_path)
    lose_database(cell)
    wait_until(lambda: cell.run_json("partition", "list"))
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    wait_until(lambda: cell.run("volume", "release", removed, status=None).returncode == 0)
    cell.run("volume", "remove", removed, "--purge")
    cell.run("user", "disable", "eve")
    expected_user = cell.run_json("user", "show", "eve")
    assert cell.run_json("backup", "restore-cell", "--repository", tmp_path)["restored_count"] == 0
    assert cell.run_json("user", "show", "eve") == expected_user
    assert list_volume_names(cell, "file-0") == ["root.cell"]


@pytest.mark.parametrize("root_history", ["unchanged", "released", "restored", "moved"])
def test_root_volume_outlasts_the_loss_of_the_database(start_cell, tmp_path, root_history):
    cell = start_cell(file_servers=2, location_servers=1)
    cell.create_volume()
    options = ["--repository", tmp_path]
    cell.run("backup", "run", *options)
    if root_history == "released":
        cell.run("volume", "add-replica", "root.cell", "file-1")
        cell.run("volume", "release", "root.cell")
    elif root_history == "restored":
        cell.run("backup", "restore", "root.cell", *options)
    elif root_history == "moved":
        cell.run("volume", "move", "root.cell", "file-1")
    cell.run("backup", "run", *options)
    cell.write_file("root.cell:/file", b"after the backup")
    lose_database(cell)
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    wait_for_jobs(cell)
    cell.run("backup", "restore-cell", *options)
    wait_for_state(cell, "root.cell", "online")
    assert cell.read_file("root.cell:/file") == b"after the backup"


def test_restore_cell_with_an_older_date_adds_no_purged_volume(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    purged = cell.create_volume()
    cell.write_file(f"{purged}:/file", b"contents")
    options = ["--repository", tmp_path]
    cell.run("backup", "run", *options)
    date_s = int(time.time()) + 1
    wait_until(lambda: time.time() > date_s + 1)
    cell.run("volume", "remove", purged, "--purge")
    cell.run("backup", "run", *options)
    lose_database(cell)
    wait_until(lambda: cell.run_json("partition", "list"))
    cell.run("backup", "restore-cell", *options)
    date = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(date_s))
    report = cell.run_json("backup", "restore-cell", *options, "--date", date, status=3)
    assert [failure["volume"] for failure in report["failures"]] == [purged]
    assert list_volume_names(cell, "file-0") == ["root.cell"]
    cell.run("backup", "restore", purged, *options)
    assert cell.read_file(f"{purged}:/file") == b"contents"


def test_promote_keeps_a_volume_whose_disk_returns_meanwhile(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-1")
    # The transfer must outlast one call of advance_process.
    cell.write_file(f"{name}:/large", os.urandom(1 << 20) * 64)
    cell.run("volume", "add-replica", name, "file-0")
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/file", b"after the release")
    cell.run("partition", "add", "file-1", tmp_path)
    cell.kill_node("file-1")
    disk = cell.get_data_directory("file-1").rename(cell.directory / "disk")
    cell.run("server", "start", "file-1")
    wait_for_state(cell, name, "offline")
    with cell.start_command("volume", "promote", name, "file-1", stderr=subprocess.PIPE) as promote:
        try:
            wait_until(lambda: advance_process(promote) or cell.run_json("job", "list"))
            disk.rename(cell.get_data_directory("file-1"))
            wait_until(lambda: not any(
                row["problem"] for row in cell.run_json("partition", "list")))
        finally:
            promote.send_signal(signal.SIGCONT)
        assert b"has its current contents again" in promote.stderr.read()
    assert cell.read_file(f"{name}:/file") == b"after the release"


@pytest.mark.parametrize("exported_server", ["file-1", "file-0"])
def test_restore_cell_supersedes_no_volume_of_a_server_that_is_down(start_cell, tmp_path,
                                                                    exported_server):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", exported_server)
    cell.run("backup", "run", "--repository", tmp_path)
    if exported_server != "file-1":
        cell.run("volume", "move", name, "file-1")
    cell.write_file(f"{name}:/file", b"after the backup")
    cell.kill_node("file-1")
    lose_database(cell)
    wait_until(lambda: cell.run_json("partition", "list"))
    command = ["backup", "restore-cell", "--repository", tmp_path]
    assert b"file-1 has not registered" in cell.run(*command, status=1).stderr
    cell.start_node("file-1")
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    cell.run(*command)
    assert cell.read_file(f"{name}:/file") == b"after the backup"


def test_restore_cell_supersedes_no_volume_that_has_left_a_lost_store(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    cell.create_volume("--server", "file-0")
    name = cell.create_volume("--server", "file-1")
    cell.run("backup", "run", "--repository", tmp_path)
    cell.run("volume", "move", name, "file-2")
    cell.write_file(f"{name}:/file", b"after the backup")
    cell.kill_node("file-2")
    replace_disk(cell, "file-1")
    lose_database(cell)
    cell.start_node("file-1")
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    command = ["backup", "restore-cell", "--repository", tmp_path]
    assert b"file-2 has not registered" in cell.run(*command, status=1).stderr
    cell.start_node("file-2")
    wait_until(lambda: len(cell.run_json("partition", "list")) == 3)
    cell.run(*command)
    assert cell.read_file(f"{name}:/file") == b"after the backup"


def test_restore_cell_needs_no_other_backup_host(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.run("backup", "run", "--repository", tmp_path)
    cell.write_file(f"{name}:/file", b"after the backup")
    lose_database(cell)
    wait_until(lambda: cell.run_json("partition", "list"))
    config_path = cell.config_path.with_name("with-backup-host.toml")
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        config_path.write_text(
            f'{cell.config_path.read_text()}\n[[servers]]\nname = "backup-1"\n' + "".join(
                f'{prefix}address = "{address}"\n' for prefix in ("", "control_", "supervisor_")))
        cell.run("backup", "restore-cell", "--repository", tmp_path, "--config", config_path)
    assert cell.read_file(f"{name}:/file") == b"after the backup"


def test_restore_server_resumes_and_skips_volumes_that_are_in_use_again(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    names = [f"volume.{index}" for index in range(200)]
    cell.run("volume", "create", *names, "--server", "file-1")
    cell.run("backup", "run", "--repository", tmp_path)
    retire_server(cell, "file-1")
    command = ["backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path]

    def start_and_stop_restore():
        """The frozen target keeps the command within its first few volumes."""
        cell.pause_node("file-0")
        process = cell.start_command(*command)
        wait_until(lambda: cell.run_json("job", "list"))
        stop_process(process.pid)
        cell.resume_node("file-0")
        return process

    with start_and_stop_restore() as interrupted:
        interrupted.kill()
    wait_for_jobs(cell)
    with start_and_stop_restore() as delayed:
        try:
            name = list_volume_names(cell, "file-1")[100]
            cell.run("backup", "restore", name, "--server", "file-0", "--repository", tmp_path)
            cell.write_file(f"{name}:/file", b"after the restore")
        finally:
            delayed.send_signal(signal.SIGCONT)
    if delayed.returncode != 0:  # Its claims can expire while it is stopped.
        cell.run(*command)
    assert cell.read_file(f"{name}:/file") == b"after the restore"
    assert cell.run_json("check", "run")["volume_count"] == len(names) + 1


def test_restore_that_waits_for_input_is_reported_and_can_be_cancelled(start_cell):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", os.urandom(8 << 20))
    dump = cell.run("volume", "dump", name, "--output", "-").stdout
    with cell.start_command("volume", "restore", name, "--input", "-",
                            stdin=subprocess.PIPE) as restore:
        restore.stdin.write(dump[:-100])
        restore.stdin.flush()
        (job,) = wait_until(lambda: cell.run_json("job", "list"))
        wait_until(lambda: f"job cancel {job['id']}" in str(cell.run_json("status")["problems"]))
        cell.run("job", "cancel", job["id"])
        cell.write_file(f"{name}:/file", b"after the cancellation")
    assert restore.returncode == 1
    assert cell.read_file(f"{name}:/file") == b"after the cancellation"


def test_check_reports_the_copies_of_a_server_that_is_down(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    cell.run("volume", "add-replica", "root.cell", "file-1")
    cell.run("volume", "release", "root.cell")
    cell.kill_node("file-1")
    for options in ([], ["--server", "file-1"]):
        (failure,) = cell.run_json("check", "run", *options, status=3)["failures"]
        assert failure["volume"] == "root.cell.readonly@file-1"


def test_dead_server_is_removed_and_its_disk_stays_retired(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name, removed = (cell.create_volume("--server", "file-1") for _ in range(2))
    cell.run("volume", "remove", removed)
    cell.run("volume", "add-replica", "root.cell", "file-1")
    cell.run("backup", "run", "--repository", tmp_path)
    retire_server(cell, "file-1")
    (partition,) = cell.run_json("partition", "list", "file-1")
    assert partition["volume_count"] is None and partition["used_bytes"] is None
    assert name.encode() in cell.run("server", "remove", "file-1", status=1).stderr
    cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
    cell.run("server", "remove", "file-1")
    assert [copy["server"] for copy in show_volume(cell, "root.cell")["replicas"]] == ["file-0"]
    cell.start_node("file-1")
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    assert "retired" in cell.run_json("partition", "list", "file-1")[0]["problem"]
