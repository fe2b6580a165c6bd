"""A file command changes only what it was given, and its exit status says whether it did."""

import errno
import os
import socket

import pytest

from support.mount import expect_errno


@pytest.fixture
def volume(cell):
    return cell.create_volume()


@pytest.fixture
def root(cell, volume, start_mount):
    """A mount of a volume with a file, a directory, a symlink to that and a mount point."""
    path = start_mount(cell, volume).path
    (path / "file").write_bytes(b"file")
    (path / "directory").mkdir()
    (path / "link").symlink_to("directory")
    cell.run("mountpoint", "create", path / "mounted", cell.create_volume())
    for name in ("directory", "mounted"):
        (path / name / "data").write_bytes(b"original")
    return path


def check_unchanged(root):
    assert sorted(os.listdir(root)) == ["directory", "file", "link", "mounted"]
    assert (root / "file").read_bytes() == b"file"
    for name in ("directory", "link", "mounted"):
        assert (root / name / "data").read_bytes() == b"original"


@pytest.mark.parametrize("is_mounted_path", [False, True])
def test_commands_refuse_to_replace_or_hide_a_directory(cell, volume, root, is_mounted_path):
    prefix = root if is_mounted_path else f"{volume}:"
    for command in ("mv {0}/file {0}/link/", "mv {0}/file {0}/link", "mv {0}/file {0}/missing/",
                    "mv {0}/file {0}/mounted/", "mv {0}/link {0}/mounted", "mv {0}/file/ {0}/new",
                    "mv {0}/mounted {0}/file", "rm {0}/link/", "put - {0}/mounted",
                    "put - {0}/link", "put - {0}/missing/", "put - {0}/@sys/bin/linker",
                    "put - {0}/OldFiles/notes", "mkdir {0}/OldFiles", "mv {0}/file {0}/@sys"):
        cell.run("file", *command.format(prefix).split(), status=1)
        check_unchanged(root)
    cell.run("mountpoint", "create", f"{volume}:/OldFiles", volume, status=1)
    check_unchanged(root)


def test_rename_in_a_mount_does_not_replace_a_mount_point(cell, volume, root):
    cell.run("mountpoint", "create", root / "directory/second", volume)
    with expect_errno(errno.ENOTEMPTY):
        os.rename(root / "directory/second", root / "mounted")
    check_unchanged(root)


@pytest.mark.parametrize("name", ["link", "mounted"])
def test_put_does_not_leave_the_target_tree(cell, volume, root, tmp_path, name):
    (tmp_path / name).mkdir()
    (tmp_path / name / "data").write_bytes(b"uploaded")
    cell.run("file", "put", tmp_path, f"{volume}:/", status=1)
    check_unchanged(root)


def test_put_writes_through_a_named_symlink(cell, volume, root):
    (root / "file").chmod(0o600)
    (root / "directory/alias").symlink_to("../file")
    cell.write_file(f"{volume}:/directory/alias", b"new")
    assert (root / "directory/alias").is_symlink()
    assert (root / "file").read_bytes() == b"new"
    assert (root / "file").stat().st_mode & 0o777 == 0o600


def test_created_parents_make_a_failure_partial(cell, volume):
    cell.write_file(f"{volume}:/first/{'n' * 256}", b"", status=3)
    cell.run("file", "mkdir", "--parents", f"{volume}:/second/{'n' * 256}", status=3)
    cell.run("file", "mkdir", "--parents", f"{volume}:/second/{'n' * 256}", status=1)


def test_mounted_paths_may_name_snapshots_and_missing_parents(cell, volume, root, tmp_path):
    cell.write_file(root / "new/parent/file", b"data")
    cell.run("volume", "snapshot", volume)
    cell.run("file", "get", root / "OldFiles/backup", tmp_path)
    assert (tmp_path / "new/parent/file").read_bytes() == b"data"


def test_put_saturates_a_distant_modification_time(cell, volume, tmp_path):
    year_2300_s = 10_413_792_000
    (tmp_path / "file").touch()
    os.utime(tmp_path / "file", (year_2300_s, year_2300_s))
    cell.run("file", "put", tmp_path / "file", f"{volume}:/file")
    assert cell.run_json("file", "stat", f"{volume}:/file")["modification_time_ns"] > 9 * 10**18


def test_get_to_a_descriptor_path_keeps_the_other_output(cell, volume, tmp_path):
    cell.write_file(f"{volume}:/file", b"file ")
    with open(tmp_path / "log", "wb", buffering=0) as log:
        log.write(b"before ")
        process = cell.start_command("file", "get", f"{volume}:/file", "/dev/fd/1", stdout=log)
        assert process.wait() == 0
        log.write(b"after")
    assert (tmp_path / "log").read_bytes() == b"before file after"


def test_get_to_a_descriptor_path_uses_that_descriptor(cell, volume, tmp_path):
    cell.write_file(f"{volume}:/file", b"file")
    path = tmp_path / "log"
    path.write_bytes(b"before ")
    with path.open("r+b") as lock_file, path.open("ab") as log:
        assert cell.start_command("file", "get", f"{volume}:/file", "/dev/stdout",
                                  stdin=lock_file, stdout=log).wait() == 0
    assert path.read_bytes() == b"before file"


def test_get_to_standard_output_that_is_a_socket(cell, volume):
    cell.write_file(f"{volume}:/file", b"file")
    reader, writer = socket.socketpair()
    with reader, writer:
        assert cell.start_command("file", "get", f"{volume}:/file", "/dev/stdout",
                                  stdout=writer).wait() == 0
        assert reader.recv(100) == b"file"


def test_command_fails_in_a_directory_that_a_restore_replaced(cell, volume, root, tmp_path):
    cell.run("volume", "dump", volume, "--output", tmp_path / "dump")
    (root / "scratch").mkdir()
    stale_inode = cell.run_json("file", "stat", root / "scratch")["inode"]
    descriptor = os.open(root / "scratch", os.O_PATH)
    try:
        cell.run("volume", "restore", volume, "--input", tmp_path / "dump")
        cell.write_file(f"{volume}:/thesis/notes", b"notes")
        assert cell.run_json("file", "stat", f"{volume}:/thesis")["inode"] == stale_inode
        cell.run("file", "rm", f"/proc/{os.getpid()}/fd/{descriptor}/notes", status=1)
    finally:
        os.close(descriptor)
    assert cell.read_file(f"{volume}:/thesis/notes") == b"notes"
