"""A move to the trash in another volume finds a remote writer despite faults."""

import contextlib
import errno
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.identity import create_user, issue_token
from support.known_issues import mark_known_issue
from support.mount import expect_errno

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
            remote.pause()
        try:
            status = subprocess.call(["gio", "trash", home / "project/file"],
                                     env={"HOME": str(home)})
        finally:
            remote.resume()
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


@pytest.mark.parametrize("is_restart_repeated", [False, pytest.param(True, marks=pytest.mark.xfail(
    reason="only the server's memory marks the removed original"))])
@pytest.mark.timeout(180, func_only=True)
def test_append_of_a_missed_writer_fails_and_is_saved(project_mounts, is_restart_repeated):
    cell, home, remote = project_mounts
    descriptor = os.open(remote.path / "file", os.O_WRONLY | os.O_APPEND)
    try:
        log_out(cell, remote)
        cell.kill_node("file-0")
        cell.start_node("file-0")
        assert move_to_trash(home, "file")
        if is_restart_repeated:
            cell.kill_node("file-0")
            cell.start_node("file-0")
        issue_token(cell, "ada").rename(remote.token_file)
        wait_until(lambda: os.access(remote.path / "other", os.R_OK))
        assert os.write(descriptor, b"new") == len(b"new")
        with expect_errno(errno.ESTALE):
            os.fsync(descriptor)
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    paths = wait_until(lambda: list(remote.cache_directory.glob("failed-writes/*/*.append")), 10)
    assert [path.read_bytes() for path in paths] == [b"new"]


def read_metadata(path):
    return path.stat().st_mode, path.stat().st_mtime == 1, os.listxattr(path)


@pytest.mark.parametrize("name, change_metadata", [
    ("tree/last", lambda path: path.chmod(0o600)),
    ("tree/first", lambda path: os.utime(path, (path.stat().st_atime, 1))),
    ("tree", lambda path: path.chmod(0o700)),
    ("tree", lambda path: os.setxattr(path, "user.label", b"new"))],
    ids=["file_mode", "file_time", "directory_mode", "directory_attribute"])
def test_change_of_metadata_after_the_last_check_is_kept(project_mounts, start_mount, name,
                                                         change_metadata):
    cell, home, reader = project_mounts
    volume = cell.run_json("mountpoint", "show", home / "project")["volume"]
    remote = start_mount(cell, volume).path
    for path in (home / "files", home / "info", remote / "tree"):
        path.mkdir()
    for path in (home / "info/tree.trashinfo", remote / "tree/first", remote / "tree/last"):
        path.touch()
    with ThreadPoolExecutor(1) as executor, reader.freeze():
        byte_count = reader.count_received_bytes()
        move = executor.submit(os.rename, home / "project/tree", home / "files/tree")
        # The query for writers follows the last check, and waits for the frozen mount.
        wait_until(lambda: reader.count_received_bytes() > byte_count)
        change_metadata(remote / name)
        expected_metadata = read_metadata(remote / name)
    assert move.exception() is None or move.exception().errno == errno.EXDEV
    kept_paths = [path for path in (remote / name, home / "files" / name) if path.exists()]
    assert expected_metadata in map(read_metadata, kept_paths)


def test_append_after_a_late_open_is_not_lost(project_mounts, start_mount):
    cell, home, reader = project_mounts
    volume = cell.run_json("mountpoint", "show", home / "project")["volume"]
    writer = start_mount(cell, volume)
    for name in ("files", "info"):
        (home / name).mkdir()
    (home / "info/file.trashinfo").touch()
    assert (writer.path / "file").read_bytes() == b"old"
    with ThreadPoolExecutor(1) as executor, reader.freeze():
        byte_count = reader.count_received_bytes()
        move = executor.submit(os.rename, home / "project/file", home / "files/file")
        wait_until(lambda: reader.count_received_bytes() > byte_count)
        time.sleep(0.5)  # The writer's mount answers the query, which waits for the frozen one.
        descriptor = os.open(writer.path / "file", os.O_WRONLY | os.O_APPEND)
    is_moved = move.exception() is None
    assert os.write(descriptor, b"new") == len(b"new")
    with expect_errno(errno.ESTALE) if is_moved else contextlib.nullcontext():
        os.close(descriptor)
    saved_paths = writer.cache_directory.glob("failed-writes/*/*.append")
    if is_moved:
        assert [path.read_bytes() for path in saved_paths] == [b"new"]
    else:
        assert cell.read_file(f"{volume}:/file") == b"oldnew"


def test_restored_file_accepts_writes_after_its_removal(project_mounts, start_mount, tmp_path):
    cell, home, reader = project_mounts
    volume = cell.run_json("mountpoint", "show", home / "project")["volume"]
    cell.run("volume", "dump", volume, "--output", tmp_path / "dump")
    for name in ("files", "info"):
        (home / name).mkdir()
    (home / "info/file.trashinfo").touch()
    with open(reader.path / "file", "rb"):
        os.rename(home / "project/file", home / "files/file")
        cell.run("volume", "restore", volume, "--input", tmp_path / "dump")
    path = start_mount(cell, volume).path / "file"
    with open(path, "ab", buffering=0) as file:
        path.unlink()
        file.write(b"new")
        os.fsync(file.fileno())
        assert os.fstat(file.fileno()).st_size == len(b"oldnew")


@mark_known_issue("the copy's removal is abandoned after 5 s", is_race=True)
def test_refused_move_removes_its_copy_after_an_outage(start_cell, start_mount):
    cell = start_cell(file_servers=2, location_servers=1)
    home_volume, project_volume = (cell.create_volume("--server", f"file-{index}")
                                   for index in range(2))
    cell.run("mountpoint", "create", f"{home_volume}:/project", project_volume)
    home, remote = (start_mount(cell, volume).path for volume in (home_volume, project_volume))
    for name in ("files", "info"):
        (home / "Trash" / name).mkdir(parents=True)
    (home / "Trash/info/file.trashinfo").touch()
    (home / "project/file").write_bytes(b"old")

    def has_copy():
        return cell.run("file", "get", f"{home_volume}:/Trash/files/file", "-",
                        status=None).stdout == b"old"

    with (remote / "file").open("ab"), ThreadPoolExecutor() as executor:
        move = executor.submit(os.rename, home / "project/file", home / "Trash/files/file")
        wait_until(lambda: move.done() or has_copy())
        time.sleep(0.1)
        cell.pause_node("file-0")
        time.sleep(2 * LEASE_DURATION_S)
        cell.resume_node("file-0")
        with expect_errno(errno.EXDEV):
            move.result()
    wait_until(lambda: not has_copy(), timeout_s=10)
