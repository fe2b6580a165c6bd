"""A move to the trash in another volume finds a remote writer despite faults."""

import os
import signal
import subprocess
import time

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.known_issues import mark_known_issue

LEASE_DURATION_S = 5


@pytest.mark.parametrize("fault", ["server_crash", "frozen_writer"])
def test_file_of_a_remote_writer_stays(start_cell, start_mount, fault):
    cell = start_cell(location_servers=1)
    home_volume, project_volume = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{home_volume}:/project", project_volume)
    cell.write_file(f"{project_volume}:/file", b"old")
    home, remote = start_mount(cell, home_volume).path, start_mount(cell, project_volume)
    # A descriptor of this process would make each child wait for the frozen mount.
    with subprocess.Popen(["sh", "-c", "exec 3>>file; echo; cat >&3"], cwd=remote.path,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        if fault == "server_crash":
            cell.kill_node("file-0")
            cell.start_node("file-0")
        else:
            os.kill(remote.process.pid, signal.SIGSTOP)
        try:
            status = subprocess.call(["gio", "trash", home / "project/file"],
                                     env={"HOME": str(home)})
        finally:
            os.kill(remote.process.pid, signal.SIGCONT)
        writer.communicate(b" new")
    assert status != 0
    assert cell.read_file(f"{project_volume}:/file") == b"old new"


@pytest.fixture
def project_mounts(start_cell, start_mount):
    """The cell, the path of a home with the volume `project`, and a user's mount of that volume."""
    cell = start_cell(location_servers=1)
    home_volume, project_volume = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{home_volume}:/project", project_volume)
    token_file = create_user(cell, "ada")
    cell.run("acl", "set", f"{project_volume}:/", "ada", "write")
    for name in ("file", "other"):
        cell.write_file(f"{project_volume}:/{name}", b"old")
    home = start_mount(cell, home_volume).path
    remote = start_mount(cell, project_volume, token_file=token_file)
    assert (remote.path / "other").read_bytes() == b"old"
    return cell, home, remote


def move_to_trash(home, name):
    return subprocess.call(["gio", "trash", home / "project" / name], env={"HOME": str(home)}) == 0


def log_out(cell, mount):
    cell.run("logout", token_file=mount.token_file)
    wait_until(lambda: not os.access(mount.path / "other", os.R_OK))


@pytest.mark.parametrize("is_unmounted", [False, True])
def test_logout_of_a_remote_reader_does_not_prevent_the_move(project_mounts, is_unmounted):
    cell, home, remote = project_mounts
    log_out(cell, remote)
    if is_unmounted:
        remote.stop()
    assert move_to_trash(home, "file")


def test_unmount_of_an_idle_reader_does_not_prevent_the_move(project_mounts):
    _, home, remote = project_mounts
    time.sleep(LEASE_DURATION_S + 2)
    remote.stop()
    assert move_to_trash(home, "file")


def test_only_the_file_of_a_logged_out_writer_stays(project_mounts):
    cell, home, remote = project_mounts
    with open(remote.path / "file", "ab"):
        log_out(cell, remote)
        assert not move_to_trash(home, "file")
        assert move_to_trash(home, "other")


@mark_known_issue("a logged-out mount cannot report its open files to a new server", is_race=True)
def test_file_of_a_logged_out_writer_stays_after_a_restart(project_mounts):
    cell, home, remote = project_mounts
    with open(remote.path / "file", "ab"):
        log_out(cell, remote)
        cell.kill_node("file-0")
        cell.start_node("file-0")
        assert not move_to_trash(home, "file")
