"""Recovery of a cell whose names have changed."""

import contextlib
import errno
import fcntl
import os
import signal
import subprocess
import time

import pytest

from support.cell import wait_until
from support.known_issues import check_known_issue
from support.node_firewall import NodeFirewall
from support.volumes import (list_snapshot_names, lose_database, replace_disk, show_volume,
                             wait_for_jobs, wait_for_standby)


def restore_database(cell, repository):
    lose_database(cell)
    wait_until(lambda: cell.run_json("partition", "list"))
    for _ in range(2):
        cell.run("backup", "restore-cell", "--repository", repository)
        wait_for_jobs(cell)


def create_named_volumes(cell, *names):
    for name in names:
        cell.run("volume", "create", name)
        cell.write_file(f"{name}:/file", name.encode())


def test_undelete_selects_no_earlier_volume_after_the_loss_of_the_database(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    servers_by_name = {"early": ["file-0"], "forward": ["file-0", "file-1"],
                       "backward": ["file-1", "file-0"]}

    def create_and_remove_volume(name, server):
        cell.run("volume", "create", name, "--server", server)
        volume_id = show_volume(cell, name)["id"]
        cell.run("volume", "remove", name)
        return volume_id

    create_and_remove_volume("early", "file-1")
    cell.run("volume", "create", "staging")
    cell.run("backup", "run", "--repository", tmp_path)
    last_ids = {name: create_and_remove_volume(name, server)
                for name, servers in servers_by_name.items() for server in servers}
    unique_id = create_and_remove_volume("unique", "file-0")
    create_and_remove_volume("renamed", "file-0")
    last_ids["renamed"] = show_volume(cell, "staging")["id"]
    cell.run("volume", "rename", "staging", "renamed")
    cell.run("volume", "remove", "renamed")
    for server in ("file-0", "file-1"):  # Each has then stored the earlier removals.
        cell.run("volume", "create", f"last-{server}", "--server", server)
    lose_database(cell)
    wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    wait_until(lambda: len(cell.run_json("volume", "list", "--removed")) == 9)
    wait_for_jobs(cell)
    for name, volume_id in reversed(last_ids.items()):
        assert b"give an ID" in cell.run("volume", "undelete", name, status=1).stderr
        assert cell.run_json("volume", "undelete", volume_id) == {"id": volume_id, "name": name}
    assert cell.run_json("volume", "undelete", "unique")["id"] == unique_id


def test_recovery_reports_no_failure_for_a_volume_that_is_removed_meanwhile(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "leaver")
    cell.run("backup", "run", "--volume", "leaver", "--repository", tmp_path)
    [pack_path] = (tmp_path / "packs").iterdir()
    cell.run("backup", "run", "--repository", tmp_path)
    replace_disk(cell, "file-0")
    lose_database(cell)
    cell.start_node("file-0")
    cell.run("status", "--wait")
    with pack_path.open("rb") as pack:
        # The command opens the pack between its lookup of the volume and the start of the job.
        fcntl.fcntl(pack, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
        fcntl.fcntl(pack, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        recovery = cell.start_command("backup", "restore-cell", "--repository", tmp_path)
        wait_until(lambda: fcntl.fcntl(pack, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        cell.run("volume", "remove", "leaver")
    assert recovery.wait() == 0
    assert [volume["name"] for volume in cell.run_json("volume", "list")] == ["root.cell"]


def test_exchanged_names_outlast_the_loss_of_the_database(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "web", "next")
    cell.run("backup", "run", "--repository", tmp_path)
    for old_name, new_name in (("web", "temporary"), ("next", "web"), ("temporary", "next")):
        cell.run("volume", "rename", old_name, new_name)
    restore_database(cell, tmp_path)
    assert cell.read_file("web:/file") == b"next"
    assert cell.read_file("next:/file") == b"web"


@pytest.mark.parametrize("is_purged", [False, True])
def test_recreated_volume_keeps_its_name(start_cell, tmp_path, is_purged):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "scratch")
    old_id = show_volume(cell, "scratch")["id"]
    cell.run("backup", "run", "--repository", tmp_path)
    cell.run("volume", "remove", "scratch", *(["--purge"] if is_purged else []))
    cell.run("volume", "create", "scratch")
    cell.write_file("scratch:/file", b"after the backup")
    restore_database(cell, tmp_path)
    assert cell.read_file("scratch:/file") == b"after the backup"
    if is_purged:
        assert cell.read_file(f"recovered.{old_id}:/file") == b"scratch"


@pytest.mark.parametrize("keeps_first_root", [True, False])
@pytest.mark.parametrize("has_survived", [False, True])
def test_cell_with_a_replaced_root_is_restored(
        start_cell, tmp_path, keeps_first_root, has_survived):
    cell = start_cell(location_servers=1)
    cell.write_file("root.cell:/file", b"first root")
    cell.run("volume", "rename", "root.cell", "root.old")
    create_named_volumes(cell, "root.cell")
    if not keeps_first_root:
        cell.run("volume", "remove", "root.old")
    cell.run("backup", "run", "--repository", tmp_path)
    if has_survived:
        restore_database(cell, tmp_path)
    else:
        cell = start_cell(location_servers=1)
        for _ in range(2):
            cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file("root.cell:/file") == b"root.cell"
    if keeps_first_root:
        assert cell.read_file("root.old:/file") == b"first root"


@pytest.mark.parametrize("shard_order", [(0, 1), (1, 0)])
def test_shards_with_different_exports_are_restored(start_cell, tmp_path, shard_order):
    cell = start_cell(location_servers=1)
    names = [f"home.{index}" for index in range(5)]  # Each scratch is in its export's shard.
    create_named_volumes(cell, *names, "scratch")
    cell.run("user", "create", "eve")
    cell.run("backup", "run", "--repository", tmp_path / "1")
    cell.run("volume", "remove", "scratch")
    cell.run("user", "delete", "eve")
    create_named_volumes(cell, "scratch")
    cell.run("user", "create", "eve")
    cell.run("backup", "run", "--repository", tmp_path / "0")
    cell = start_cell(location_servers=1)
    for index in shard_order:
        cell.run("backup", "restore-cell", "--repository", tmp_path / str(index),
                 "--shard-index", index, "--shard-count", 2)
    for name in names:
        assert cell.read_file(f"{name}:/file") == name.encode()
    for name in ("scratch", "recovered.7" if shard_order == (0, 1) else "recovered.8"):
        assert cell.read_file(f"{name}:/file") == b"scratch"


def create_history(cell):
    """Returns the expected contents by path."""
    create_named_volumes(cell, "software", "paired", "moved", "old.name", "removed", "restored")
    cell.run("volume", "add-replica", "software", "file-0", "file-1")
    cell.run("volume", "release", "software")
    cell.run("volume", "add-standby", "paired")
    for server in ("file-0", "file-1"):
        cell.run("volume", "move", "moved", server)
        cell.run("volume", "move", "root.cell", server)
    cell.run("volume", "rename", "old.name", "new.name")
    cell.run("volume", "remove", "removed")
    dump = cell.run("volume", "dump", "restored", "--output", "-").stdout
    cell.run("volume", "restore", "restored", "--input", "-", stdin=dump)
    contents = {f"{name}:/file": name.encode() for name in ("paired", "moved", "restored")}
    return contents | {"new.name:/file": b"old.name", "software.readonly:/file": b"software"}


@pytest.mark.parametrize("has_survived", [False, True])
def test_interrupted_restore_of_a_cell_with_a_history_is_repeated(
        start_cell, tmp_path, has_survived):
    cell = start_cell(file_servers=2, location_servers=1)
    contents = create_history(cell)
    cell.run("backup", "run", "--repository", tmp_path)
    if has_survived:
        lose_database(cell)
        wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
    else:
        cell = start_cell(file_servers=2, location_servers=1)
    command = ["backup", "restore-cell", "--repository", tmp_path]
    with cell.start_command(*command) as process:
        wait_until(lambda: len(cell.run_json("volume", "list")) > 1)
        process.kill()
    for _ in range(2):
        wait_for_jobs(cell)
        cell.run(*command)
    assert {path: cell.read_file(path) for path in contents} == contents
    wait_for_standby(cell, "paired")
    assert cell.run_json("backup", "run", "--repository", tmp_path)["volume_count"] == 6


def test_open_file_outlasts_the_loss_of_the_database(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "home")
    cell.run("backup", "run", "--repository", tmp_path / "repository")
    descriptor = os.open(start_mount(cell, "home").path / "file", os.O_WRONLY | os.O_SYNC)
    try:
        restore_database(cell, tmp_path / "repository")
        os.write(descriptor, b"next")
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    assert cell.read_file("home:/file") == b"next"


def use_volume_before_restore_cell(start_cell, start_mount, tmp_path, is_restarted):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "home")
    cell.run("mountpoint", "create", "root.cell:/home", "home")
    cell.run("backup", "run", "--repository", tmp_path)
    path = start_mount(cell).path / "home" / "file"
    assert path.read_bytes() == b"home"
    lose_database(cell)
    if is_restarted:
        cell.kill_node("file-0")
        cell.start_node("file-0")
    deadline = time.monotonic() + 13  # A mount repeats its lookups every 10 s.
    while time.monotonic() < deadline:
        contents = os.urandom(8)
        with check_known_issue(errno.ENODEV):
            path.write_bytes(contents)
            assert path.read_bytes() == contents
        time.sleep(0.1)
    wait_until(lambda: cell.run_json("partition", "list"))
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    assert cell.read_file("home:/file") == contents


@pytest.mark.known_issue("a mount believes the empty database", is_race=True)
def test_known_volume_serves_until_restore_cell(start_cell, start_mount, tmp_path):
    use_volume_before_restore_cell(start_cell, start_mount, tmp_path, is_restarted=False)


@pytest.mark.known_issue("a restarted server follows the empty database", is_race=True)
def test_known_volume_serves_until_restore_cell_after_a_restart(start_cell, start_mount, tmp_path):
    use_volume_before_restore_cell(start_cell, start_mount, tmp_path, is_restarted=True)


def test_open_file_outlasts_a_restart_without_the_database(start_cell, start_mount, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    create_named_volumes(cell, "home")
    cell.run("volume", "add-standby", "home")
    cell.run("backup", "run", "--repository", tmp_path)
    server = show_volume(cell, "home")["server"]
    mount = start_mount(cell, "home", "--outage-timeout", "30s")
    with (mount.path / "file").open("r+b", buffering=0) as file:
        cell.kill_node("location-0")
        cell.kill_node(server)
        lose_database(cell)
        cell.start_node(server)
        wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
        cell.run("backup", "restore-cell", "--repository", tmp_path)
        wait_for_jobs(cell)
        file.write(b"next")
        os.fsync(file.fileno())


def write_after_database_loss_during_job(start_cell, start_mount, tmp_path, *job):
    cell = start_cell(file_servers=2, location_servers=1)
    cell.run("volume", "create", "home", "--server", "file-0")
    cell.write_file("home:/file", b"home")
    cell.run("volume", "add-replica", "home", "file-1")
    cell.run("backup", "run", "--repository", tmp_path)
    mount = start_mount(cell, "home", "--outage-timeout", "30s")
    with (mount.path / "file").open("r+b", buffering=0) as file:
        cell.pause_node("file-1")
        with cell.start_command("volume", *job) as command:
            wait_until(lambda: cell.run_json("job", "list"))
            command.kill()
        cell.create_volume("--server", "file-0")  # Waits until the server has the job.
        cell.kill_node("location-0")
        cell.resume_node("file-1")
        lose_database(cell)
        wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
        cell.run("backup", "restore-cell", "--repository", tmp_path)
        wait_for_jobs(cell)
        file.write(b"next")
        os.fsync(file.fileno())


def test_open_file_outlasts_the_loss_of_the_database_in_a_move(start_cell, start_mount, tmp_path):
    write_after_database_loss_during_job(start_cell, start_mount, tmp_path,
                                         "move", "home", "file-1")


def test_open_file_outlasts_the_loss_of_the_database_in_a_release(start_cell, start_mount,
                                                                  tmp_path):
    write_after_database_loss_during_job(start_cell, start_mount, tmp_path, "release", "home")


def has_unsent_data(port):
    """The kernel retransmits the data of a killed process until the peer resets the connection."""
    return bool(subprocess.check_output(["ss", "-Htn", "state", "fin-wait-1", f"sport = :{port}"]))


def commit_release_without_a_reply(cell, firewall, name):
    """Returns its number and contents. location-0 is then down, and file-0 awaits its reply."""
    def try_commit_release():
        release = show_volume(cell, name)["release"] + 1
        contents = f"release {release}".encode()
        cell.write_file(f"{name}:/released", contents)
        cell.pause_node("file-1")
        with cell.start_command("volume", "release", name) as command:
            wait_until(lambda: cell.run_json("job", "list"))
            command.kill()
        cell.create_volume("--server", "file-0")  # Waits until the server has the job.
        # Only a packet with the volume's entry is that large.
        with firewall.drop_packets("location-0", min_bytes=len(name) + 130):
            cell.resume_node("file-1")
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                replicas = show_volume(cell, name)["replicas"]
                if any(row["server"] == "file-1" and row["release"] == release for row in replicas):
                    cell.kill_node("location-0")
                    wait_until(lambda: not has_unsent_data(cell.get_address("location-0")[1]))
                    return release, contents
        wait_for_jobs(cell)
        return None

    return wait_until(try_commit_release, timeout_s=20, description="the commit of a release")


def test_release_that_only_the_lost_database_committed_keeps_its_number(client_network, start_cell,
                                                                        start_mount, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    firewall = NodeFirewall(cell, "file-0")
    name = "v" * 60
    cell.run("volume", "create", name, "--server", "file-0")
    cell.write_file(f"{name}:/file", b"first")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    cell.run("backup", "run", "--repository", tmp_path)
    mount = start_mount(cell, name, "--outage-timeout", "30s")
    with (mount.path / "file").open("r+b", buffering=0) as file:
        release, contents = commit_release_without_a_reply(cell, firewall, name)
        lose_database(cell)
        wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
        cell.run("backup", "restore-cell", "--repository", tmp_path)
        wait_for_jobs(cell)
        file.write(b"later")
        os.fsync(file.fileno())
    assert show_volume(cell, name)["release"] == release
    assert cell.read_file(f"{name}.readonly:/released") == contents
    assert cell.read_file(f"{name}.readonly:/file") == b"first"
    cell.run("volume", "release", name)
    assert cell.read_file(f"{name}.readonly:/file") == b"later"


@pytest.mark.known_issue("nothing proves that the disk is current")
def test_open_file_outlasts_a_reboot_without_the_database(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "home")
    cell.run("backup", "run", "--repository", tmp_path)
    mount = start_mount(cell, "home", "--outage-timeout", "30s")
    with (mount.path / "file").open("r+b", buffering=0) as file:
        cell.kill_node("location-0")
        cell.kill_node("file-0")
        next(cell.directory.glob("nodes/file-0/run/position-*")).unlink()
        lose_database(cell)
        cell.start_node("file-0")
        wait_until(lambda: cell.run_json("partition", "list"))
        cell.run("backup", "restore-cell", "--repository", tmp_path)
        wait_for_jobs(cell)
        with check_known_issue(errno.ESTALE):
            file.write(b"next")
            os.fsync(file.fileno())


def test_retention_and_placement_settings_outlast_the_database(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    cell.run("volume", "default-standby", "on")
    cell.run("server", "drain", "file-2")
    cell.run("volume", "create", "leaver")
    wait_for_standby(cell, "leaver")
    cell.run("volume", "remove", "leaver", "--retain", "90d")
    [expected] = cell.run_json("volume", "list", "--removed")
    cell.run("backup", "run", "--repository", tmp_path)
    lose_database(cell)
    wait_until(lambda: len(cell.run_json("partition", "list")) == 3)
    cell.run("backup", "restore-cell", "--repository", tmp_path)
    wait_until(lambda: cell.run_json("volume", "list", "--removed"))
    wait_for_jobs(cell)
    [actual] = cell.run_json("volume", "list", "--removed")
    assert actual["retained_until"] == expected["retained_until"]
    for _ in range(3):
        volume = wait_for_standby(cell, cell.create_volume())
        assert {volume["server"], volume["standby"]["server"]} == {"file-0", "file-1"}


def test_mount_follows_a_restore_of_an_adopted_volume(start_cell, start_mount, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    create_named_volumes(cell, "home")
    cell.run("volume", "add-standby", "home")
    cell.run("backup", "run", "--repository", tmp_path)
    path = start_mount(cell, "home").path / "file"
    with path.open("r+b", buffering=0) as file:
        lose_database(cell)
        wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
        cell.run("backup", "restore-cell", "--repository", tmp_path)
        standby_server = wait_for_standby(cell, "home")["standby"]["server"]
        cell.kill_node(show_volume(cell, "home")["server"])  # The mount must read the new entry.
        file.write(b"next")
    assert show_volume(cell, "home")["server"] == standby_server
    assert cell.read_file("home:/file") == b"next"
    cell.run("backup", "restore", "home", "--repository", tmp_path)
    assert path.read_bytes() == b"home"


@pytest.mark.parametrize("event", ["restore", "database_loss"])
def test_release_of_an_earlier_incarnation_outlasts_the_database(start_cell, tmp_path, event):
    cell = start_cell(location_servers=1)
    create_named_volumes(cell, "software")
    cell.run("volume", "add-replica", "software", "file-0")
    cell.run("volume", "release", "software")
    cell.write_file("software:/file", b"not released")
    cell.run("backup", "run", "--repository", tmp_path)
    if event == "restore":
        cell.run("backup", "restore", "software", "--repository", tmp_path)
    else:
        restore_database(cell, tmp_path)
    cell.run("backup", "run", "--repository", tmp_path)
    restore_database(cell, tmp_path)
    assert cell.read_file("software.readonly:/file") == b"software"


def test_restore_keeps_the_snapshots_that_are_intact(start_cell):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    dump = cell.run("volume", "dump", name, "--output", "-").stdout
    cell.run("volume", "snapshot", name, "intact")
    cell.write_file(f"{name}:/file", os.urandom(50_000))
    cell.run("volume", "snapshot", name, "damaged")
    cell.run("volume", "damage", name)
    cell.run("file", "rm", f"{name}:/file")
    cell.write_file(f"{name}:/other", b"contents")
    cell.run("volume", "snapshot", name, "later")
    assert cell.run_json("volume", "restore", name, "--input", "-", stdin=dump)["snapshot_problem"]
    assert list_snapshot_names(cell, name) == ["intact", "later"]
    assert cell.run_json("check", "run")["damaged"] == []
