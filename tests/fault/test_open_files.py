"""What servers keep, and free, for files that clients have open."""

import errno
import fcntl
import os
import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.mount import expect_errno
from support.volumes import hold_move, show_volume, wait_for_replicas

HOLD_DURATION_S = 20


def test_every_copy_retains_the_release_of_an_open_file(start_cell, start_mount):
    cell = start_cell(file_servers=3, location_servers=1)
    servers = {"file-0", "file-1", "file-2"}
    name = cell.create_volume("--server", "file-0")
    contents = {server: random.randbytes(500_000) for server in servers}
    for server in servers:
        cell.write_file(f"{name}:/{server}", contents[server])
    cell.run("volume", "add-replica", name, "file-1", "file-2")
    cell.run("volume", "release", name)
    mount = start_mount(cell, f"{name}.readonly")
    with ExitStack() as stack:
        files = {server: stack.enter_context((mount.path / server).open("rb"))
                 for server in servers}
        for server in 2 * list(servers):
            cell.write_file(f"{name}:/{server}", b"new")
            cell.run("volume", "release", name)
        wait_for_replicas(cell, name)
        time.sleep(HOLD_DURATION_S + 2)
        for server in servers:
            cell.start_node(server)
            for other_server in servers - {server}:
                cell.kill_node(other_server)
            assert files[server].read() == contents[server]


@contextmanager
def open_superseded_release(cell, start_mount, copy_server):
    """Yields the volume's name and a file of a release that only the read-write volume has."""
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"")
    os.truncate(start_mount(cell, name).path / "file", 1 << 36)
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    path = start_mount(cell, f"{name}.readonly").path / "file"
    with path.open("rb", buffering=0) as file:
        cell.write_file(f"{name}:/file", b"new")
        cell.run("volume", "release", name)
        cell.run("volume", "add-replica", name, copy_server)
        wait_for_replicas(cell, name)
        cell.run("volume", "remove-replica", name, "file-1")
        yield name, file


@pytest.mark.parametrize("copy_server", ["file-0", "file-2", "file-3"])
def test_open_file_follows_the_move_of_its_only_release(start_cell, start_mount, copy_server):
    cell = start_cell(file_servers=4, location_servers=1)
    with open_superseded_release(cell, start_mount, copy_server) as (name, file):
        with cell.start_command("volume", "move", name, "file-2") as move:
            status = None
            while status is None:
                status = move.poll()
                assert os.pread(file.fileno(), 1, random.randrange(1 << 36)) == b"\0"
        assert status == 0


@pytest.mark.parametrize("copy_server", ["file-0", "file-3"])
def test_open_file_outlasts_a_long_handoff_of_its_only_release(start_cell, start_mount,
                                                               copy_server):
    cell = start_cell(file_servers=4, location_servers=1)
    with open_superseded_release(cell, start_mount, copy_server) as (name, file):
        with hold_move(cell, name, "file-2"):
            cell.create_volume("--server", "file-0")  # Waits until the source has the job.
            cell.pause_node("location-0")
            resumption = threading.Timer(8, cell.resume_node, ["location-0"])
            resumption.start()
            cell.resume_node("file-2")
            while resumption.is_alive():
                assert os.pread(file.fileno(), 1, random.randrange(1 << 36)) == b"\0"
        assert show_volume(cell, name)["server"] == "file-2"


def test_killed_upload_leaves_no_name_and_frees_its_quota(cell):
    name = cell.create_volume()
    with cell.start_command("file", "put", "-", f"{name}:/file", stdin=subprocess.PIPE) as upload:
        upload.stdin.write(random.randbytes(3 << 20))
        wait_until(lambda: show_volume(cell, name)["used_bytes"] >= 1 << 20)
        upload.kill()
    assert cell.run_json("file", "ls", f"{name}:/") == []
    wait_until(lambda: show_volume(cell, name)["used_bytes"] < 1 << 20)


def test_file_that_is_opened_during_its_replacement_stays_readable(cell, start_mount):
    root = start_mount(cell, cell.create_volume()).path
    (root / "file").write_bytes(b"contents")

    def replace_file():
        for _ in range(200):
            (root / "temporary").write_bytes(b"contents")
            (root / "temporary").rename(root / "file")

    with ThreadPoolExecutor() as executor:
        replacement = executor.submit(replace_file)
        while not replacement.done():
            with (root / "file").open("rb", buffering=0) as file:
                os.listdir(root)  # Waits for a rename that is in progress.
                assert file.read() == b"contents"
        replacement.result()


def test_quota_returns_at_once_unless_the_removed_file_is_open(cell, start_mount):
    name = cell.create_volume("--quota", "1M")
    path, other_path = (start_mount(cell, name).path / "file" for _ in range(2))
    contents = random.randbytes(700_000)
    for _ in range(4):
        path.write_bytes(contents)
        assert other_path.stat().st_size == len(contents)
        path.unlink()
    path.write_bytes(contents)
    with other_path.open("rb") as file:
        path.unlink()
        wait_until(lambda: shutil.disk_usage(path.parent).free < len(contents))
        with expect_errno(errno.EDQUOT):
            path.write_bytes(contents)
        path.unlink()
        assert file.read() == contents
    wait_until(lambda: show_volume(cell, name)["used_bytes"] == 0)


def test_move_carries_more_locks_than_one_call_holds(cell, start_mount):
    name = cell.create_volume("--server", "file-0")
    holder, contender = start_mount(cell, name).path, start_mount(cell, name).path
    offsets = range(1 << 62, (1 << 62) + 400, 2)

    def lock_ranges(file):
        for offset in offsets:
            fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)

    with ExitStack() as stack, ThreadPoolExecutor(16) as executor:
        files = [stack.enter_context((holder / str(index)).open("wb")) for index in range(48)]
        list(executor.map(lock_ranges, files))
        cell.run("volume", "move", name, "file-1")
        for path in contender.iterdir():
            with path.open("r+b") as file, pytest.raises(BlockingIOError):
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offsets[-1], os.SEEK_SET)


def test_open_file_of_another_user_survives_the_removal_of_its_directory(cell, start_mount):
    token_file = create_user(cell, "orphan-reader")
    name = cell.create_volume("--owner", "orphan-reader")
    creator = start_mount(cell, name).path
    (creator / "directory").mkdir()
    (creator / "directory/file").write_bytes(bytes(8 << 20))
    (creator / "directory/file").chmod(0o666)
    os.chown(creator / "directory/file", 5000, -1)
    root = start_mount(cell, name, token_file=token_file).path
    with open(root / "directory/file", "rb", buffering=0) as file:
        shutil.rmtree(root / "directory")
        assert os.pread(file.fileno(), 1, 7 << 20) == b"\0"


def test_removed_directories_still_govern_an_open_file(start_cell, start_mount):
    cell = start_cell(file_servers=1, location_servers=1)
    token_file = create_user(cell, "guest")
    name = cell.create_volume()
    cell.run("acl", "set", f"{name}:/", "guest", "l")
    creator = start_mount(cell, name).path
    root = start_mount(cell, name, token_file=token_file).path
    with ExitStack() as stack:
        descriptors = {}
        for directory in ("allowed", "revoked"):
            (creator / "outer" / directory).mkdir(parents=True)
            cell.run("acl", "set", f"{name}:/outer/{directory}", "guest", "rl")
            cell.write_file(f"{name}:/outer/{directory}/file", b"x" * (32 << 20))
            file = stack.enter_context(open(root / "outer" / directory / "file", "rb"))
            descriptors[directory] = file.fileno()
            (creator / "outer" / directory / "file").unlink()
        cell.run("acl", "set", f"{name}:/outer/revoked", "guest", "l")
        shutil.rmtree(creator / "outer")
        cell.kill_node("file-0")
        cell.start_node("file-0")
        cell.write_file(f"{name}:/file", b"")
        time.sleep(7)  # The server erases the records of removed directories that nothing needs.
        assert os.pread(descriptors["allowed"], 1, 30 << 20) == b"x"
        with expect_errno(errno.EACCES):
            os.pread(descriptors["revoked"], 1, 30 << 20)
        cell.run("acl", "set", f"{name}:/", "guest", "none")
        with expect_errno(errno.EACCES):
            os.pread(descriptors["allowed"], 1, 10 << 20)
