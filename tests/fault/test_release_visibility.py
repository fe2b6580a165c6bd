"""A mount switches to each new release at once, and an open file keeps its own."""

import contextlib
import errno
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.backup import BackedUpVolume
from support.cell import wait_until
from support.mount import expect_errno, start_blocked_call
from support.volumes import wait_for_replicas

LEASE_DURATION_S = 5
HOLD_DURATION_S = 20


def release_version(cell, volume, version):
    cell.write_file(f"{volume}:/version", version)
    cell.run("volume", "release", volume)


def test_reader_of_the_read_write_server_sees_a_release_after_a_move(start_cell, start_mount):
    cell = start_cell(file_servers=3, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", volume, "file-1")
    release_version(cell, volume, b"1")
    cell.run("mountpoint", "create", "root.cell:/software", volume)
    cell.kill_node("file-1")
    path = start_mount(cell).path / "software/version"
    assert path.read_bytes() == b"1"
    cell.start_node("file-1")
    cell.run("volume", "move", volume, "file-2")
    assert path.read_bytes() == b"1"
    release_version(cell, volume, b"2")
    wait_until(lambda: path.read_bytes() == b"2", 30, "release 2")


def test_first_read_through_a_mount_point_after_idle_time_is_current(cell, start_mount):
    volume = cell.create_volume()
    cell.run("mountpoint", "create", f"root.cell:/{volume}", volume)
    release_version(cell, volume, b"1")
    path = start_mount(cell).path / volume / "version"
    assert path.read_bytes() == b"1"

    def is_first_read_current(version):
        time.sleep(LEASE_DURATION_S + 2)
        release_version(cell, volume, version)
        return path.read_bytes() == version

    # A read may use the known release if a loaded machine delays the copy's answer by 0.4 s.
    assert any(map(is_first_read_current, (b"2", b"3", b"4")))


def install_version(source, version, link_directory=Path()):
    (source / f"v{version}").mkdir()
    (source / f"v{version}/program").write_bytes(bytes(version))
    os.symlink(link_directory / f"v{version}", source / "next")
    os.rename(source / "next", source / "current")
    shutil.rmtree(source / f"v{version - 1}", ignore_errors=True)


def test_path_that_exists_in_every_release_is_found(cell, start_mount):
    volume = cell.create_volume()
    source = start_mount(cell, volume).path
    install_version(source, 1)
    cell.run("volume", "release", volume)
    root = start_mount(cell, f"{volume}.readonly").path
    for version in range(2, 5):
        install_version(source, version)
        time.sleep(1.2)  # The kernel's entries expire.
        os.stat(root / f"v{version - 1}")
        time.sleep(0.15)  # The entry of the symlink then outlasts that of its target.
        os.stat(root / "current")
        with cell.start_command("volume", "release", volume) as release:
            while len((root / "current/program").read_bytes()) != version:
                assert release.poll() in (None, 0)
        assert not (root / f"v{version - 1}").exists()


@pytest.mark.time_limit
def test_path_is_found_during_consecutive_releases(cell, start_mount):
    volume = cell.create_volume()
    source = start_mount(cell, volume).path
    install_version(source, 1)
    cell.run("volume", "release", volume)
    path = start_mount(cell, f"{volume}.readonly").path / "current/program"
    is_stopped = threading.Event()

    def repeat_call(function):
        while not is_stopped.wait(0.001):
            function()

    with ThreadPoolExecutor(16) as executor:
        calls = [executor.submit(repeat_call, call) for call in [path.read_bytes, path.stat] * 8]
        try:
            for version in range(2, 150):
                install_version(source, version)
                cell.run("volume", "release", volume)
        finally:
            is_stopped.set()
    assert [call.exception() for call in calls] == [None] * len(calls)


def test_stalled_path_walk_finds_a_path_that_exists_in_every_release(cell, start_mount):
    volume = cell.create_volume()
    source = start_mount(cell, volume).path
    detour = start_mount(cell, cell.create_volume())

    def release_program(version):
        install_version(source, version, detour.path)
        cell.run("volume", "release", volume)

    release_program(0)
    root = start_mount(cell, f"{volume}.readonly").path
    for version in range(2):
        os.symlink(root / f"v{version}", detour.path / f"v{version}")
    time.sleep(1.2)  # The kernel's entries expire.
    # The frozen mount holds the path walk between the symlink and its target.
    with ThreadPoolExecutor(1) as executor, detour.freeze():
        size = start_blocked_call(executor, os.path.getsize, root / "current/program")
        release_program(1)
        wait_until((root / "v1").exists)
        time.sleep(2.5)
        assert not (root / "v0").exists()
    assert size.result() == 1


@pytest.mark.parametrize("is_target_open", [False, True])
@pytest.mark.timeout(180, func_only=True)
def test_removed_target_is_missing_directly_after_a_readlink(cell, start_mount, is_target_open):
    volume = cell.create_volume()
    source = start_mount(cell, volume).path
    (source / "v1").mkdir()
    os.symlink("v1", source / "current")
    cell.run("volume", "release", volume)
    root = start_mount(cell, f"{volume}.readonly").path
    (source / "v1").rmdir()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        os.stat(root / "v1")
        if is_target_open:
            stack.callback(os.close, os.open(root / "v1", os.O_RDONLY))
        stack.enter_context(cell.start_command("volume", "release", volume))
        while not executor.submit(lambda: not os.path.exists(root / "v1")).result():
            os.readlink(root / "current")
        with expect_errno(errno.ENOENT, *[errno.ESTALE] * is_target_open):
            os.stat(root / "v1")


@pytest.mark.timeout(180, func_only=True)
@pytest.mark.parametrize("get_size, is_walk_cached, stall_duration_s", [
    pytest.param(lambda path: len(path.read_bytes()), False, 0, id="open"),
    pytest.param(os.path.getsize, False, 0, id="stat"),
    pytest.param(os.path.getsize, True, 0, id="cached"),
    pytest.param(lambda path: int(os.getxattr(path, "user.size")), False, 0, id="getxattr"),
    pytest.param(lambda path: 2 * os.access(path, os.X_OK), False, 0, id="access"),
    pytest.param(os.path.getsize, False, 1.5, id="stalled")])
def test_path_walk_does_not_follow_an_old_symlink_into_a_new_release(
        cell, start_mount, get_size, is_walk_cached, stall_duration_s):
    volume = cell.create_volume()
    source, detour = start_mount(cell, volume).path, start_mount(cell, cell.create_volume())

    def release_program(used_name, unused_name, size):
        cell.write_file(f"{volume}:/{used_name}", bytes(size))
        cell.write_file(f"{volume}:/{unused_name}", b"")
        for name, mode in ((used_name, 0o755), (unused_name, 0o644)):
            (source / name).chmod(mode)
            os.setxattr(source / name, "user.size", b"%d" % (source / name).stat().st_size)
        os.symlink(detour.path / used_name, source / "next")
        os.rename(source / "next", source / "current")
        cell.run("volume", "release", volume)

    release_program("first", "second", 1)
    root = start_mount(cell, f"{volume}.readonly").path
    for name in ("first", "second"):
        os.symlink(root / name, detour.path / name)
    with ThreadPoolExecutor(1) as executor:
        # The frozen mount holds the path walk between the symlink and its target.
        with detour.freeze():
            if is_walk_cached:
                os.readlink(root / "current")
            else:
                executor.submit(os.readlink, root / "current").result()
            size = start_blocked_call(executor, get_size, root / "current")
            release_program("second", "first", 2)
            wait_until(lambda: (root / "second").stat().st_size == 2)
            if stall_duration_s:
                time.sleep(stall_duration_s)
                (root / "first").stat()
        assert size.result() == 2


def test_readlink_does_not_follow_an_old_symlink_into_a_new_release(cell, start_mount):
    volume = cell.create_volume()
    source, detour = start_mount(cell, volume).path, start_mount(cell, cell.create_volume())

    def release_links(used_name, unused_name):
        for name, target in (("current", detour.path / used_name), (f"{used_name}/link", "used"),
                             (f"{unused_name}/link", "unused")):
            os.symlink(target, source / "next")
            os.rename(source / "next", source / name)
        cell.run("volume", "release", volume)

    for name in ("first", "second"):
        (source / name).mkdir()
    release_links("first", "second")
    root = start_mount(cell, f"{volume}.readonly").path
    for name in ("first", "second"):
        os.symlink(root / name, detour.path / name)
    with ThreadPoolExecutor(1) as executor:
        with detour.freeze():
            target = start_blocked_call(executor, os.readlink, root / "current/link")
            release_links("second", "first")
            wait_until(lambda: os.readlink(root / "first/link") == "unused")
        assert target.result() == "used"


def test_mkdir_right_after_a_switch_gives_erofs(cell, start_mount):
    volume = cell.create_volume()
    release_version(cell, volume, b"1")
    root = start_mount(cell, f"{volume}.readonly").path
    assert (root / "version").read_bytes() == b"1"
    release_version(cell, volume, b"2")
    wait_until(lambda: (root / "version").read_bytes() == b"2")
    with expect_errno(errno.EROFS):
        (root / "directory").mkdir()


def test_mount_switches_at_once_to_the_first_release_after_a_restore(cell, start_mount, tmp_path):
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-0")
    cell.run("volume", "add-replica", volume.name, "file-1")

    def write_generation(generation):
        for name in ("stat_only", "opened"):
            volume.write_file(name, bytes(generation))

    def read_generation(path):
        with open(os.open(path, os.O_RDONLY), "rb", buffering=0) as file:
            try:
                return len(file.read())
            except OSError as error:
                # The switch invalidates the open files from before the restore, and no others.
                assert error.errno == errno.ESTALE
                return 1

    write_generation(1)
    cell.run("volume", "release", volume.name)
    wait_for_replicas(cell, volume.name)
    volume.back_up()
    root = start_mount(cell, f"{volume.name}.readonly").path
    volume.run_backup("restore", volume.name)
    write_generation(2)
    generations = []
    with cell.start_command("volume", "release", volume.name) as release:
        while generations.count(2) < 200:
            assert release.poll() in (None, 0)
            generations += [(root / "stat_only").stat().st_size, read_generation(root / "opened")]
    assert generations == sorted(generations)


def test_new_server_of_a_moved_volume_retains_the_release_of_an_open_file(start_cell, start_mount):
    cell = start_cell(file_servers=3, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", volume, "file-1")
    contents = os.urandom(1 << 20)
    release_version(cell, volume, contents)
    cell.run("mountpoint", "create", "root.cell:/software", volume)
    with open(start_mount(cell).path / "software/version", "rb") as file:
        for version in range(5):
            release_version(cell, volume, b"%d" % version)
        cell.run("volume", "move", volume, "file-2")
        time.sleep(HOLD_DURATION_S + 10)
        cell.run("volume", "remove-replica", volume, "file-1")
        cell.kill_node("file-1")
        assert file.read() == contents


@pytest.mark.parametrize("event", ["restart", "move"])
def test_replaced_backup_snapshot_stays_open_through_an_event(start_cell, start_mount, event):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    contents = os.urandom(8 << 20)
    cell.write_file(f"{volume}:/file", contents)
    cell.run("volume", "snapshot", volume)
    mount = start_mount(cell, volume)
    with open(mount.path / "OldFiles/backup/file", "rb") as file:
        (mount.path / "file").write_bytes(b"new")
        cell.run("volume", "snapshot", volume)
        server = "file-1" if event == "move" else "file-0"
        if event == "move":
            cell.run("volume", "move", volume, server)
        else:
            cell.kill_node(server)
            cell.start_node(server)
        time.sleep(HOLD_DURATION_S + 5)
        assert file.read() == contents
    mount.stop()

    def get_live_bytes():
        return sum(metric.get("value", 0)
                   for metric in cell.run_json("server", "status", server)["metrics"]
                   if metric["name"].startswith("cellfs_partition_live_bytes"))

    wait_until(lambda: get_live_bytes() < len(contents), description="the snapshot's deletion")


def test_open_file_keeps_its_backup_snapshot(cell, start_mount):
    volume = cell.create_volume()
    contents = os.urandom(1 << 20)
    cell.write_file(f"{volume}:/file", contents)
    cell.run("volume", "snapshot", volume)
    path = start_mount(cell, volume).path / "OldFiles/backup/file"
    with open(path, "rb") as file:
        cell.write_file(f"{volume}:/file", b"new")
        cell.run("volume", "snapshot", volume)
        assert path.read_bytes() == b"new"
        time.sleep(HOLD_DURATION_S + 5)
        assert file.read() == contents


@pytest.mark.timeout(180, func_only=True)
def test_symlink_to_a_hard_linked_file_is_found_at_a_switch(cell, start_mount):
    volume = cell.create_volume()
    source, detour = start_mount(cell, volume).path, start_mount(cell, cell.create_volume())

    def release_file(version):
        (source / f"v{version}").write_bytes(bytes(version))
        os.link(source / f"v{version}", source / "new")
        os.rename(source / "new", source / "alias")
        os.symlink(detour.path / f"v{version}", source / "new")
        os.rename(source / "new", source / "current")
        (source / f"v{version - 1}").unlink(missing_ok=True)
        cell.run("volume", "release", volume)

    release_file(0)
    root = start_mount(cell, f"{volume}.readonly").path
    for name in ("v0", "v1"):
        os.symlink(root / name, detour.path / name)
    assert os.path.samefile(root / "v0", root / "alias")
    time.sleep(1.2)  # The kernel's entries expire.
    # The frozen mount holds the path walk between the symlink and its target.
    with ThreadPoolExecutor(1) as executor, detour.freeze():
        size = start_blocked_call(executor, os.path.getsize, root / "current")
        release_file(1)
        wait_until((root / "v1").exists)
    assert size.result() == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_untraced_mkdir_after_a_switch_gives_erofs_or_estale(cell, start_mount):
    volume = cell.create_volume()
    source = start_mount(cell, volume).path
    release_version(cell, volume, b"1")
    mount = start_mount(cell, f"{volume}.readonly")
    mount.restart_as_nobody()
    assert (mount.path / "version").read_bytes() == b"1"
    (source / "new").touch()
    release_version(cell, volume, b"2")
    wait_until(lambda: (mount.path / "version").read_bytes() == b"2")
    with ThreadPoolExecutor(1) as executor, expect_errno(errno.EROFS, errno.ESTALE):
        executor.submit(os.mkdir, mount.path / "directory").result()
