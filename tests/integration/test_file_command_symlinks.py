"""File commands change only what they were given, also through symlinks and reserved names."""

import os
import subprocess

import pytest


@pytest.mark.parametrize("link_target", ["directory", "{root}/project", "../project", "@sys"])
def test_mv_refuses_a_symlink_that_leads_to_a_directory(start_cell, start_mount, link_target):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.run("mountpoint", "create", "root.cell:/home", volume)
    cell.run("mountpoint", "create", "root.cell:/project", cell.create_volume())
    root = start_mount(cell).path
    for name in "directory", "x86_64_linux":
        (root / "home" / name).mkdir()
    (root / "home/archive").symlink_to(link_target.format(root=root))
    assert (root / "home/archive").is_dir()
    for name in "first", "second":
        (root / "home" / name).write_text(name)
        cell.run("file", "mv", f"{volume}:/{name}", f"{volume}:/archive", status=1)
    assert {"first", "second"} <= set(os.listdir(root / "home"))


def test_mv_refuses_a_symlink_to_an_unreachable_directory(start_cell, start_mount):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    cell.run("mountpoint", "create", f"{volume}:/project", cell.create_volume("--server", "file-1"))
    root = start_mount(cell, volume).path
    (root / "archive").symlink_to("project")
    (root / "file").write_text("data")
    cell.kill_node("file-1")
    cell.run("file", "mv", f"{volume}:/file", f"{volume}:/archive", "--timeout", 3, status=1)
    assert (root / "archive").is_symlink()


@pytest.mark.parametrize("name", ["OldFiles", ".rw", "bin/@sys"])
def test_put_of_a_tree_creates_no_reserved_name(cell, tmp_path, name):
    volume = cell.create_volume()
    (tmp_path / name).mkdir(parents=True)
    assert b"would hide" in cell.run("file", "put", tmp_path, f"{volume}:/", status=None).stderr
    cell.run("file", "stat", f"{volume}:/{name}", status=1)


@pytest.mark.parametrize("open_mode", ["rb", "r+b", "ab"])
def test_get_replaces_a_symlinked_file_that_the_caller_has_open(cell, tmp_path, open_mode):
    """As after `exec 9>>current; flock 9` in a script."""
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"new")
    (tmp_path / "version").write_bytes(b"previous contents")
    (tmp_path / "current").symlink_to("version")
    with open(tmp_path / "current", open_mode) as file:
        command = cell.start_command("file", "get", f"{volume}:/file", tmp_path / "current",
                                     pass_fds=[file.fileno()])
        assert command.wait() == 0
    assert (tmp_path / "current").read_bytes() == b"new"


def test_put_refuses_an_empty_target(cell, start_mount, tmp_path):
    """As in `cellfs file put tree "$UNSET"`."""
    root = start_mount(cell, cell.create_volume()).path
    (root / "notes").write_bytes(b"original")
    (tmp_path / "notes").write_bytes(b"uploaded")
    cell.start_command("file", "put", tmp_path, "", cwd=root, stderr=subprocess.DEVNULL).wait()
    assert (root / "notes").read_bytes() == b"original"


@pytest.mark.parametrize("directory", ["/proc/self/fd", "/proc/thread-self/fd",
                                       "/proc/{parent_pid}/fd"])
def test_get_keeps_the_log_behind_a_descriptor_path(cell, tmp_path, directory):
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"body ")
    with open(tmp_path / "log", "ab", buffering=0) as log:
        log.write(b"head ")
        path = f"{directory.format(parent_pid=os.getpid())}/{log.fileno()}"
        process = cell.start_command("file", "get", f"{volume}:/file", path,
                                     pass_fds=[log.fileno()], stdin=subprocess.DEVNULL)
        assert process.wait() == 0
        log.write(b"tail")
    assert (tmp_path / "log").read_bytes() == b"head body tail"
