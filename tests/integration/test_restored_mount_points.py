"""A restored volume keeps the mount points of a release that is newer than its contents."""

import os
import subprocess

import pytest

from support.cell import poll_until, wait_until
from support.volumes import (replace_disk, retire_server, save_disk, wait_for_jobs,
                             wait_for_replicas, wait_for_state)

NEW_PATHS = ["users/new", "courses/2027/algebra"]


@pytest.fixture
def cell(start_cell, tmp_path):
    """The volume `tree` is on file-1, with a copy on file-2. Its backup lacks NEW_PATHS."""
    cell = start_cell(file_servers=3, location_servers=1)
    cell.run("volume", "create", "tree", "--server", "file-1")
    cell.run("volume", "create", "home", "--server", "file-0")
    cell.run("volume", "add-replica", "tree", "file-2")
    cell.run("file", "mkdir", "tree:/users")
    cell.run("mountpoint", "create", "tree:/users/old", "home")
    cell.write_file("tree:/file", b"backed up")
    cell.run("backup", "run", "--repository", tmp_path / "repository")
    cell.run("volume", "dump", "tree", "--output", tmp_path / "dump")
    save_disk(cell, "file-1", tmp_path / "disk")
    for path in ("courses", "courses/2027"):
        cell.run("file", "mkdir", f"tree:/{path}")
    cell.run("acl", "set", "tree:/courses/2027", "system:authuser", "read")
    for path in NEW_PATHS:
        cell.run("mountpoint", "create", f"tree:/{path}", "home")
    cell.write_file("tree:/file", b"released")
    cell.run("volume", "release", "tree")
    wait_for_replicas(cell, "tree")
    return cell


def check_next_release(cell, expected_contents):
    expected_acl = cell.run_json("acl", "show", "tree.readonly:/courses/2027")
    cell.run("volume", "release", "tree")
    for path in ("users/old", *NEW_PATHS):
        assert cell.run_json("mountpoint", "show", f"tree.readonly:/{path}")["volume"] == "home"
    assert cell.run_json("acl", "show", "tree.readonly:/courses/2027") == expected_acl
    assert cell.read_file("tree.readonly:/file") == expected_contents


@pytest.mark.parametrize("options, expected_contents",
                         [([], b"released"), (["--date", "2099-01-01"], b"backed up")])
def test_recovery_of_a_server_keeps_mount_points(cell, tmp_path, options, expected_contents):
    retire_server(cell, "file-1")
    cell.run("backup", "restore-server", "file-1", "--to", "file-0",
             "--repository", tmp_path / "repository", *options)
    check_next_release(cell, expected_contents)


@pytest.mark.parametrize("lacks_disk", [False, True])
def test_recovery_waits_for_the_only_copy_of_a_newer_release(cell, tmp_path, lacks_disk):
    retire_server(cell, "file-1")
    cell.kill_node("file-2")
    data_directory = cell.get_data_directory("file-2")
    detached_directory = data_directory.rename(data_directory.with_name("detached"))
    if lacks_disk:
        cell.run("server", "start", "file-2")  # Unlike start_node, it formats no disk.
    command = ["backup", "restore-server", "file-1", "--to", "file-0",
               "--repository", tmp_path / "repository"]
    assert b"may be the newest state of volume tree" in cell.run(*command, status=3).stdout
    cell.kill_node("file-2")
    detached_directory.rename(data_directory)
    cell.start_node("file-2")
    cell.run(*command)
    check_next_release(cell, b"released")


@pytest.mark.parametrize("command", ["backup restore tree --repository {}/repository",
                                     "volume restore tree --input {}/dump --discard-current"])
def test_restore_in_place_keeps_mount_points(cell, tmp_path, command):
    cell.run(*command.format(tmp_path).split())
    check_next_release(cell, b"backed up")


def test_restore_of_a_directory_keeps_only_its_mount_points(cell, tmp_path):
    cell.run("mountpoint", "remove", "tree:/courses/2027/algebra")
    cell.run("backup", "restore-files", "tree", "--path", "/users",
             "--repository", tmp_path / "repository")
    cell.run("mountpoint", "show", "tree:/users/new")
    cell.run("mountpoint", "show", "tree:/courses/2027/algebra", status=1)


def test_killed_restore_of_a_directory_keeps_its_mount_points(cell, tmp_path):
    def count_names():
        return len(cell.run_json("file", "ls", "tree:/"))

    name_count = count_names()
    cell.pause_node("file-2")  # The command cannot read the release.
    with cell.start_command("backup", "restore-files", "tree", "--path", "/users",
                            "--repository", tmp_path / "repository") as restore:
        try:
            wait_until(lambda: count_names() > name_count)
            assert not poll_until(lambda: cell.run("mountpoint", "show", "tree:/users/new",
                                                   status=None).returncode != 0, 1)
        finally:
            restore.kill()
    cell.resume_node("file-2")
    cell.run("mountpoint", "show", "tree:/users/new")


def test_accepted_loss_keeps_mount_points(cell, tmp_path):
    replace_disk(cell, "file-1", tmp_path / "disk")
    cell.start_node("file-1")
    wait_for_state(cell, "tree", "offline")
    cell.run("volume", "accept-loss", "tree")
    check_next_release(cell, b"backed up")


def test_killed_acceptance_of_a_loss_blocks_releases(cell, tmp_path):
    replace_disk(cell, "file-1", tmp_path / "disk")
    cell.start_node("file-1")
    wait_for_state(cell, "tree", "offline")
    cell.pause_node("file-2")  # The command cannot read the release.
    with cell.start_command("volume", "accept-loss", "tree") as acceptance:
        try:
            wait_until(lambda: "mount points: tree" in str(cell.run_json("status")["problems"]))
        finally:
            acceptance.kill()
    cell.resume_node("file-2")
    wait_for_jobs(cell)
    assert b"delete-snapshot" in cell.run("volume", "release", "tree", status=1).stderr


def test_restore_reports_a_taken_name_and_adds_the_other_mount_points(cell, tmp_path):
    cell.run("volume", "create", "other")
    cell.write_file("other:/courses", b"a regular file")
    cell.run("volume", "dump", "other", "--output", tmp_path / "other.dump")
    result = cell.run("volume", "restore", "tree", "--input", tmp_path / "other.dump", status=3)
    assert b"/courses: the release has another kind" in result.stderr
    cell.run("mountpoint", "show", "tree:/users/new")
    assert b"delete-snapshot" in cell.run("volume", "release", "tree", status=1).stderr
    cell.run("volume", "delete-snapshot", "tree", "unfinished", "--kind", "restore")
    cell.run("volume", "release", "tree")


@pytest.mark.parametrize("restores_access", [False, True])
@pytest.mark.parametrize("command", [("restore",), ("restore-files", "--path", "/users")])
def test_added_directory_gives_no_revoked_access(cell, tmp_path, command, restores_access):
    cell.run("user", "create", "ada", "ben")
    cell.run("file", "mkdir", "tree:/users/staff")
    cell.run("mountpoint", "create", "tree:/users/staff/eve", "home")
    for user in ("ada", "ben"):
        cell.run("acl", "set", "tree:/users/staff", user, "read")
    released_acl = cell.run_json("acl", "show", "tree:/users/staff")
    cell.run("volume", "release", "tree")
    cell.run("acl", "set", "tree:/users/staff", "ben", "none")
    narrowed_acl = cell.run_json("acl", "show", "tree:/users/staff")
    assert narrowed_acl != released_acl
    cell.run("backup", *command, "tree", "--repository", tmp_path / "repository",
             *["--restore-access"] * restores_access)
    cell.run("mountpoint", "show", "tree:/users/staff/eve")
    assert cell.run_json("acl", "show", "tree:/users/staff") == (
        released_acl if restores_access else narrowed_acl)


def test_killed_restore_blocks_releases_until_it_is_repeated(cell, tmp_path):
    cell.run("volume", "create", "large")
    cell.write_file("large:/file", os.urandom(4 << 20))
    dump = cell.run("volume", "dump", "large", "--output", "-").stdout
    with cell.start_command("volume", "restore", "tree", "--input", "-",
                            stdin=subprocess.PIPE) as restore:
        try:
            restore.stdin.write(dump[:-1])
            restore.stdin.flush()
            wait_for_state(cell, "tree", "claimed")
            cell.pause_node("location-0")  # The command cannot see the end of its job.
            restore.stdin.write(dump[-1:])
            restore.stdin.close()
            wait_until(lambda: any("restored volume tree" in line
                                   for line in cell.read_log_lines()))
        finally:
            restore.kill()
    cell.resume_node("location-0")
    wait_for_jobs(cell)
    assert b"Repeat the restore" in cell.run("volume", "release", "tree", status=1).stderr
    wait_until(lambda: "mount points: tree" in str(cell.run_json("status")["problems"]))
    cell.run("backup", "restore", "tree", "--repository", tmp_path / "repository")
    wait_until(lambda: "mount points" not in str(cell.run_json("status")["problems"]))
    cell.run("volume", "release", "tree")
    for path in NEW_PATHS:
        cell.run("mountpoint", "show", f"tree.readonly:/{path}")


def test_restore_adds_no_mount_point_that_was_removed_after_the_release(cell, tmp_path):
    cell.run("mountpoint", "remove", "tree:/users/new")
    cell.run("backup", "run", "--repository", tmp_path / "repository")
    cell.run("backup", "restore", "tree", "--repository", tmp_path / "repository")
    cell.run("mountpoint", "show", "tree:/users/new", status=1)
