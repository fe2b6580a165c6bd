"""A daemon that can open no more descriptors answers correctly, and loses no data."""

import contextlib
import errno
import fcntl
import itertools
import os
import resource
import subprocess

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.mount import expect_errno

DESCRIPTOR_LIMIT = 5  # Below the count of descriptors that a daemon keeps open.


@pytest.fixture
def cell(start_cell):
    return start_cell(location_servers=1)


@pytest.fixture
def volume(cell):
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    return name


def exhaust_descriptors(mount):
    """Connects the daemon to its servers first."""
    os.listdir(mount.path)
    resource.prlimit(mount.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)


def test_releases_are_read_and_recorded(cell, volume, start_mount):
    cell.run("volume", "release", volume)
    cell.run("mountpoint", "create", "root.cell:/software", volume)
    mount = start_mount(cell, "root.cell")
    exhaust_descriptors(mount)
    assert (mount.path / "software/file").read_bytes() == b"old"
    cell.write_file(f"{volume}:/file", b"new")
    cell.run("volume", "release", volume)
    wait_until(lambda: (mount.path / "software/file").read_bytes() == b"new", timeout_s=20)
    assert list(mount.cache_directory.glob(f"*/*-{2:016x}.release"))


def test_append_flag_is_detected(cell, volume, start_mount):
    mounts = [start_mount(cell, volume) for _ in range(2)]
    expected_data = b"old"
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(mount.path / "file", "ab", 0)) for mount in mounts]
        for file, mount in zip(files, mounts, strict=True):
            fcntl.fcntl(file, fcntl.F_SETFL, 0)
            exhaust_descriptors(mount)
        for index, file in zip(range(20), itertools.cycle(files)):
            record = f" {index}".encode()
            os.pwritev(file.fileno(), [record], 0, os.RWF_APPEND)
            os.fsync(file)
            expected_data += record
    assert cell.read_file(f"{volume}:/file") == expected_data


def test_refused_write_is_saved(cell, volume, start_mount):
    token_file = create_user(cell, "ada")
    cell.run("acl", "set", f"{volume}:/", "ada", "write")
    mount = start_mount(cell, volume, token_file=token_file)
    wait_until(lambda: os.access(mount.path / "file", os.W_OK))
    with contextlib.suppress(PermissionError), open(mount.path / "file", "ab", 0) as file:
        exhaust_descriptors(mount)
        cell.run("acl", "set", f"{volume}:/", "ada", "read")
        assert file.write(b"accepted") == len(b"accepted")
        with expect_errno(errno.EACCES):
            os.fsync(file)
    paths = wait_until(lambda: list(mount.cache_directory.glob("failed-writes/*/*.append")), 10)
    assert [path.read_bytes() for path in paths] == [b"accepted"]


def test_parent_follows_a_remote_move(cell, volume, start_mount):
    local, remote = start_mount(cell, volume), start_mount(cell, volume).path
    (remote / "old/work").mkdir(parents=True)
    (remote / "new").mkdir()
    with subprocess.Popen(["sh", "-c", "read line && echo data >../notes"],
                          cwd=local.path / "old/work", stdin=subprocess.PIPE) as writer:
        exhaust_descriptors(local)
        os.rename(remote / "old/work", remote / "new/work")
        writer.communicate(b"\n")
    assert writer.returncode == 0
    assert (remote / "new/notes").read_text() == "data\n"
