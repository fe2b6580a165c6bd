"""Caches and paths inside mounts belong to one cell, although volume IDs repeat between cells."""

import errno
import os
import random
import shutil
import subprocess
import time

import pytest

from support.cell import BIN_DIRECTORY, poll_until, wait_until
from support.deployment import initialize_cell, run_nodes
from support.known_issues import check_known_issue
from support.mount import Mount, expect_errno
from support.volumes import wait_for_replicas

NODES = ("location-0", "file-0")


def read_through_cache(cell, mount_directory, cache_directory, volume):
    mount = Mount(cell, mount_directory, ("--volume", volume, "--outage-timeout", "20s"), None)
    mount.cache_directory = cache_directory
    mount.start()
    try:
        return (mount.path / "file").read_bytes()
    finally:
        mount.stop()


@pytest.mark.usefixtures("start_mount")
def test_cache_serves_nothing_of_a_previous_installation_with_the_same_keys(tmp_path):
    for contents, release_count in ((b"pilot", 3), (b"final", 1)):
        shutil.rmtree(tmp_path / "cell/nodes", ignore_errors=True)
        with run_nodes(initialize_cell(tmp_path / "cell", NODES), "--new-cell") as cell:
            cell.run("volume", "create", "data")
            cell.write_file("data:/file", contents)
            for _ in range(release_count):
                cell.run("volume", "release", "data")
            for volume in ("data", "data.readonly"):
                assert read_through_cache(cell, tmp_path / f"{volume}-{release_count}",
                                          tmp_path / "cache", volume) == contents


def test_running_mount_serves_nothing_of_a_previous_installation(start_mount, tmp_path):
    host = f"127.{random.randint(100, 254)}.{random.randint(1, 254)}.1"
    mount = None
    for contents in (b"pilot", b"final"):
        shutil.rmtree(tmp_path / "nodes", ignore_errors=True)
        with run_nodes(initialize_cell(tmp_path, NODES, host), "--new-cell") as cell:
            cell.run("volume", "create", "data")
            cell.write_file("data:/file", contents)
            mount = mount or start_mount(cell, "data")
            assert (mount.path / "file").read_bytes() == contents


def test_running_mount_finds_no_volume_that_only_the_previous_installation_had(start_mount,
                                                                               tmp_path):
    host = f"127.{random.randint(100, 254)}.{random.randint(1, 254)}.1"
    with run_nodes(initialize_cell(tmp_path, NODES, host), "--new-cell") as cell:
        cell.run("volume", "create", "data")
        cell.run("mountpoint", "create", "root.cell:/data", "data")
        cell.write_file("data:/file", b"pilot")
        path = start_mount(cell).path / "data/file"
        assert path.read_bytes() == b"pilot"
    shutil.rmtree(tmp_path / "nodes")
    with run_nodes(initialize_cell(tmp_path, NODES, host), "--new-cell") as cell:
        cell.run("volume", "create", "data")
        cell.run("mountpoint", "create", "root.cell:/data", "data")
        cell.run("volume", "remove", "data")
        time.sleep(7)  # The previous server's lease ends.
        with expect_errno(errno.ENODEV):
            path.read_bytes()


def test_first_read_succeeds_if_only_the_previous_installation_had_a_release(start_mount, tmp_path):
    host = f"127.{random.randint(100, 254)}.{random.randint(1, 254)}.1"
    mount = None
    for contents in (b"pilot", b"final"):
        shutil.rmtree(tmp_path / "nodes", ignore_errors=True)
        with run_nodes(initialize_cell(tmp_path, NODES, host), "--new-cell") as cell:
            cell.run("volume", "create", "data")
            cell.run("mountpoint", "create", "root.cell:/data", "data")
            cell.write_file("data:/file", contents)
            if mount:
                time.sleep(7)  # The previous server's lease ends.
            else:
                cell.run("volume", "release", "data")
                mount = start_mount(cell)
            path = mount.path / "data/file"
            assert subprocess.check_output(["cat", path], timeout=30) == contents


def test_cell_root_follows_a_reinstallation_and_open_files_do_not(start_mount, tmp_path):
    host = f"127.{random.randint(100, 254)}.{random.randint(1, 254)}.1"

    def populate_cell(cell, contents, release_count):
        cell.write_file("root.cell:/file", contents)
        for volume in ("data", "software"):
            cell.run("volume", "create", volume)
            cell.run("mountpoint", "create", f"root.cell:/{volume}", volume)
            cell.write_file(f"{volume}:/file", contents)
        cell.write_file("data:/directory/file", contents)
        for _ in range(release_count):
            cell.run("volume", "release", "software")

    names = ("file", "data/file", "software/file")
    with run_nodes(initialize_cell(tmp_path, NODES, host), "--new-cell") as cell:
        populate_cell(cell, b"pilot", release_count=3)
        root = start_mount(cell).path
        assert [(root / name).read_bytes() for name in names] == [b"pilot"] * 3
        writer = subprocess.Popen(["sh", "-c", "exec 3>>data/file; echo; exec cat >&3"], cwd=root,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        writer.stdout.readline()
        remover = subprocess.Popen(
            ["sh", "-c", 'read line; exec "$0" file rm file', BIN_DIRECTORY / "cellfs"],
            cwd=root / "data/directory", env=cell.get_environment(), stdin=subprocess.PIPE)
    shutil.rmtree(tmp_path / "nodes")
    with run_nodes(initialize_cell(tmp_path, NODES, host), "--new-cell") as cell, writer, remover:
        populate_cell(cell, b"final", release_count=1)
        writer.communicate(b" late")
        assert writer.returncode != 0
        # The new servers cannot recall a lease of the previous ones.
        wait_until(lambda: [(root / name).read_bytes() for name in names] == [b"final"] * 3)
        assert cell.read_file(root / "data/file") == b"final"
        remover.communicate(b"\n")
        assert remover.returncode == 1 and cell.read_file("data:/directory/file") == b"final"


def test_commands_refuse_a_path_in_a_mount_of_another_cell(start_cell, start_mount):
    cells = [start_cell(location_servers=1) for _ in range(2)]
    for cell in cells:
        cell.run("volume", "create", "data")
        cell.write_file("data:/file", b"contents")
    path = start_mount(cells[0], "data").path / "file"
    for command in ("rm", "stat"):
        assert b"another cell" in cells[1].run("file", command, path, status=1).stderr
    assert [cell.read_file("data:/file") for cell in cells] == [b"contents"] * 2


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_releases_are_visible_while_the_cache_disk_can_create_no_file(cell, start_mount, tmp_path):
    parent, volume = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{parent}:/software", volume)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=500", "cache", tmp_path], check=True)
    mount = Mount(cell, tmp_path / "mount", ("--volume", parent), None)
    try:
        mount.start()
        path = mount.path / "software/version"
        for version in (b"1", b"2", b"3"):
            with expect_errno(errno.ENOSPC):
                while True:
                    (tmp_path / os.urandom(8).hex()).touch()
            cell.write_file(f"{volume}:/version", version)
            cell.run("volume", "release", volume)
            wait_until(lambda: path.read_bytes() == version, 30)
    finally:
        mount.stop()
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
@pytest.mark.timeout(180, func_only=True)
@pytest.mark.parametrize("is_copy_down", [False, True])
def test_releases_are_visible_after_the_cache_disk_has_failed(start_cell, start_mount, tmp_path,
                                                              is_copy_down):
    cell = start_cell(file_servers=3, location_servers=1)
    cell.run("volume", "create", "parent", "--server", "file-0")
    for volume in ("used", "unused"):
        cell.run("volume", "create", volume, "--server", "file-0")
        for server in ("file-0", "file-1", "file-2"):
            cell.run("volume", "add-replica", volume, server)
        cell.run("mountpoint", "create", f"parent:/{volume}", volume)
        cell.write_file(f"{volume}:/version", b"1")
        cell.run("volume", "release", volume)
        wait_for_replicas(cell, volume)
    mount = Mount(cell, tmp_path / "mount", ("--volume", "parent"), None)
    mount.cache_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "cache", mount.cache_directory], check=True)
    try:
        mount.start()
        assert (mount.path / "used/version").read_bytes() == b"1"
        # A file system with open files cannot be made read-only, but a new mount can hide it.
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "failed", mount.cache_directory],
                       check=True)
        if is_copy_down:
            cell.kill_node("file-2")
        cell.write_file("used:/version", b"2")
        cell.run("volume", "release", "used")
        is_visible = poll_until(lambda: (mount.path / "used/version").read_bytes() == b"2", 15)
        with check_known_issue():
            assert is_visible
        assert (mount.path / "unused/version").read_bytes() == b"1"
    finally:
        mount.stop()
        while os.path.ismount(mount.cache_directory):
            subprocess.run(["umount", "--lazy", mount.cache_directory], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_copy_that_is_added_again_does_not_take_a_mount_back(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", volume, "file-0", "file-1")
    cell.write_file(f"{volume}:/version", b"1")
    cell.run("volume", "release", volume)
    wait_for_replicas(cell, volume)
    mount = Mount(cell, tmp_path / "mount",
                  ("--volume", f"{volume}.readonly", "--outage-timeout", "8s"), None)
    mount.start()
    try:
        assert (mount.path / "version").read_bytes() == b"1"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "failed", mount.cache_directory],
                       check=True)
        try:
            cell.kill_node("file-1")
            cell.run("volume", "remove-replica", volume, "file-1")
            cell.write_file(f"{volume}:/version", b"2")
            cell.run("volume", "release", volume)
            wait_until(lambda: (mount.path / "version").read_bytes() == b"2")
            mount.stop()
        finally:
            subprocess.run(["umount", "--lazy", mount.cache_directory], check=True)
        cell.run("volume", "add-replica", volume, "file-1")
        cell.kill_node("file-0")
        cell.start_node("file-1")
        mount.start()
        with expect_errno(errno.ETIMEDOUT):
            (mount.path / "version").read_bytes()
        cell.start_node("file-0")
        assert wait_until((mount.path / "version").read_bytes) == b"2"
        wait_for_replicas(cell, volume)
    finally:
        mount.stop()
