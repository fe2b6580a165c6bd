"""No name or attribute is answered from before a change that the client has seen."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until


@pytest.fixture
def alias_paths(cell, start_mount):
    """Two mount points of one volume, in one mount."""
    parent, child = cell.create_volume(), cell.create_volume()
    for name in ("first", "second"):
        cell.run("mountpoint", "create", f"{parent}:/{name}", child)
    path = start_mount(cell, parent).path
    return path / "first", path / "second"


def test_directory_exists_after_mkdir_fails_with_eexist(cell, start_mount):
    volume = cell.create_volume()
    paths = [start_mount(cell, volume).path for _ in range(4)]
    with ThreadPoolExecutor(len(paths)) as pool:
        for index in range(100):
            list(pool.map(lambda path: os.makedirs(path, exist_ok=True),
                          [path / str(index) / "a/b" for path in paths]))


def test_chmod_is_visible_through_a_second_mount_point(alias_paths):
    first, second = (path / "directory" for path in alias_paths)
    first.mkdir(0o755)
    second.stat()
    first.chmod(0o700)
    assert second.stat().st_mode & 0o777 == 0o700


def test_mount_point_has_the_extended_attributes_of_its_volume(alias_paths):
    first, second = alias_paths
    os.listdir(first)
    os.setxattr(first, "user.key", b"value")
    assert os.getxattr(second, "user.key") == b"value"


def test_write_is_not_acknowledged_before_the_new_name_of_its_file(client_network, start_cell,
                                                                   start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    replacer, writer = (start_mount(cell, volume).path for _ in range(2))
    with client_network.enter_client_machine():
        reader = start_mount(cell, volume, "--outage-timeout", "5s").path
    (replacer / "file").write_bytes(b"old")
    (replacer / "temporary").write_bytes(b"new")
    assert (reader / "file").read_bytes() == b"old"
    with ThreadPoolExecutor(1) as executor, client_network.drop_packets():
        # The rename is visible at once, but waits for the reader's lease.
        executor.submit(os.rename, replacer / "temporary", replacer / "file")
        wait_until(lambda: (writer / "file").read_bytes() == b"new")
        with open(writer / "file", "ab") as file:
            file.write(b" acknowledged")
        with pytest.raises(TimeoutError):
            (reader / "file").read_bytes()


def test_directory_can_be_renamed_right_after_a_remote_move(mount_pair):
    first, second = mount_pair
    (first / "old/child/inner").mkdir(parents=True)
    (first / "new").mkdir()
    for _ in range(3):
        (second / "old/child").rename(second / "new/child")
        (first / "new/child").rename(first / "old/child")
    (second / "old/child").rename(second / "new/child")
    (first / "new/child/inner").rename(first / "new/child/child")
    assert os.listdir(first / "new/child") == ["child"]


def test_rename_follows_a_symlink_to_a_moved_directory_of_the_same_name(mount_pair):
    local, remote = mount_pair
    (remote / "old/project/project").mkdir(parents=True)
    (remote / "new").mkdir()
    (remote / "current").symlink_to("new/project")
    for _ in range(8):  # The server soon withholds callbacks.
        (remote / "old/project").stat()
        (remote / "old/project").rename(remote / "new/project")
        (local / "current/project").rename(local / "current/package")
        (local / "current/package").rename(local / "current/project")
        (local / "new/project").rename(local / "old/project")
    assert os.listdir(remote / "old/project") == ["project"]


def test_parent_follows_a_remote_rename(mount_pair):
    first, second = mount_pair
    (first / "old/child").mkdir(parents=True)
    (first / "new").mkdir()
    descriptor = os.open(first / "old/child", os.O_RDONLY)
    try:
        (second / "old/child").rename(second / "new/child")
        assert os.stat("..", dir_fd=descriptor).st_ino == (first / "new").stat().st_ino
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("has_callbacks", [True, False])
def test_moved_directory_is_readable_during_unrelated_renames(start_cell, start_mount,
                                                              has_callbacks):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    root, other_root = (start_mount(cell, volume).path for _ in range(2))
    names = [str(index) for index in range(10)]
    for name in ("left", "right", "new", "current"):
        (root / name).mkdir()
    for name in names:
        (root / "left" / name).mkdir()
        (root / "left" / name / "file").write_bytes(b"contents")
    (root / "new/mail").touch()
    if not has_callbacks:
        cell.run("server", "restart", "file-0")
    time.sleep(6)  # The kernel's entries expire.
    for name in names:
        (other_root / "left" / name).rename(other_root / "right" / name)

    def read_files():
        return [(root / "right" / name / "file").read_bytes() for name in names]

    with ThreadPoolExecutor() as executor:
        contents = executor.submit(read_files)
        while not contents.done():
            (root / "new/mail").rename(root / "current/mail")
            (root / "current/mail").rename(root / "new/mail")
    assert contents.result() == [b"contents"] * len(names)


@pytest.mark.time_limit
def test_removal_does_not_wait_for_a_locked_parent_on_another_mount(mount_pair):
    def measure_removals(root):
        durations_s = []
        for _ in range(300):
            with contextlib.suppress(FileExistsError):
                os.mkdir(root / "lock")
            start_time = time.monotonic()
            with contextlib.suppress(FileNotFoundError):
                os.rmdir(root / "lock")
            durations_s.append(time.monotonic() - start_time)
        return durations_s

    with ThreadPoolExecutor() as executor:
        durations_s = sum(executor.map(measure_removals, mount_pair), [])
    assert sum(duration_s >= 0.1 for duration_s in durations_s) < len(durations_s) / 50


@pytest.mark.parametrize("open_name", ["", "log"], ids=["directory", "file"])
def test_moved_directory_in_use_is_readable_during_unrelated_renames(mount_pair, open_name):
    local, remote = mount_pair
    for name in ("queue", "done", "new", "current"):
        (remote / name).mkdir()
    (remote / "new/mail").touch()

    def move_and_read_jobs():
        for name in map(str, range(10)):
            (remote / "queue" / name).mkdir()
            (remote / "queue" / name / "log").write_bytes(b"contents")
            descriptor = os.open(local / "queue" / name / open_name, os.O_RDONLY)
            try:
                (remote / "queue" / name).rename(remote / "done" / name)
                assert (local / "done" / name / "log").read_bytes() == b"contents"
            finally:
                os.close(descriptor)

    with ThreadPoolExecutor() as executor:
        reads = executor.submit(move_and_read_jobs)
        while not reads.done():
            (local / "new/mail").rename(local / "current/mail")
            (local / "current/mail").rename(local / "new/mail")
    reads.result()


def test_directory_that_another_machine_removed_is_empty(mount_pair):
    local, remote = mount_pair
    (remote / "lock").mkdir()
    descriptor = os.open(local / "lock", os.O_RDONLY)
    try:
        (remote / "lock").rmdir()
        assert os.listdir(descriptor) == os.listdir(f"/proc/self/fd/{descriptor}") == []
        with pytest.raises(FileNotFoundError):
            os.stat("owner", dir_fd=descriptor)
    finally:
        os.close(descriptor)


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
@pytest.mark.parametrize("has_callbacks", [True, False])
def test_untraced_caller_renames_a_directory_after_a_remote_move(start_cell, start_mount,
                                                                 has_callbacks):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    local, remote = start_mount(cell, volume), start_mount(cell, volume).path
    local.restart_as_nobody()
    (local.path / "old/child").mkdir(parents=True)
    (local.path / "new").mkdir()
    if not has_callbacks:
        cell.run("server", "restart", "file-0")
    (remote / "old/child").rename(remote / "new/child")
    (local.path / "new/child").rename(local.path / "old/child")
    assert os.listdir(remote / "old") == ["child"]


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_untraced_caller_renames_a_directory_in_use_after_a_lookup(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    local, remote = start_mount(cell, volume), start_mount(cell, volume).path
    local.restart_as_nobody()
    for name in ("old/child", "new", "archive"):
        (local.path / name).mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        stack.enter_context(open(local.path / "old/child/log", "wb"))
        # With descriptors, the rename itself sends no lookup before it takes the rename lock.
        source, target = (os.open(local.path / name, os.O_PATH) for name in ("new", "archive"))
        for descriptor in (source, target):
            stack.callback(os.close, descriptor)
        cell.run("server", "restart", "file-0")
        (remote / "old/child").rename(remote / "new/child")
        os.stat("child", dir_fd=source)
        os.rename("child", "child", src_dir_fd=source, dst_dir_fd=target)
    assert os.listdir(remote / "archive") == ["child"]
