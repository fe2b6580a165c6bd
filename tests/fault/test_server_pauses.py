"""The time in which a server could not answer does not count against its clients."""

import contextlib
import fcntl
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.faulty_disk import FaultyDisk
from support.mount import start_blocked_call, try_lock
from support.volumes import create_pair

OUTAGE_DURATION_S = 27  # Exceeds a lease and a hold together.
CONTENTS = random.randbytes(4 << 20)  # Too large for a prefetch.


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3, location_servers=1)


@contextlib.contextmanager
def pause_nodes(cell, *nodes):
    with contextlib.ExitStack() as stack:
        for node in nodes:
            cell.pause_node(node)
            stack.callback(cell.resume_node, node)
        yield


def test_paused_server_keeps_locks_and_open_files(cell, start_mount):
    name = cell.create_volume("--server", "file-1")
    file_names = [str(index) for index in range(5)]
    for file_name in file_names:
        cell.write_file(f"{name}:/{file_name}", b"")
    cell.run("file", "mkdir", f"{name}:/directory")
    cell.write_file(f"{name}:/directory/removed", CONTENTS)
    holder, waiter = (start_mount(cell, name).path for _ in range(2))

    def acquire_lock(file_name):
        with (waiter / file_name).open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)

    with ThreadPoolExecutor(8) as executor, contextlib.ExitStack() as stack:
        for file_name in file_names:
            assert try_lock(stack.enter_context((holder / file_name).open()))
        removed_file = stack.enter_context((holder / "directory/removed").open("rb"))
        (waiter / "directory/removed").stat()
        locks = [start_blocked_call(executor, acquire_lock, file_name) for file_name in file_names]
        with pause_nodes(cell, "file-1"):
            removal = executor.submit((waiter / "directory/removed").unlink)
            time.sleep(OUTAGE_DURATION_S)
        removal.result()
        time.sleep(3)  # In which the server would delete the file and grant the locks.
        assert not any(lock.done() for lock in locks)
        assert removed_file.read() == CONTENTS
    for lock in locks:
        lock.result()


@pytest.mark.parametrize("nodes", [["file-1"], ["location-0", "file-2"]],
                         ids=["pause", "lapse_of_the_standby_lease"])
def test_open_files_keep_their_release_and_backup_snapshot(cell, start_mount, tmp_path, nodes):
    name = create_pair(cell) if "file-2" in nodes else cell.create_volume("--server", "file-1")

    def publish_contents(contents):
        cell.write_file(f"{name}:/file", contents)
        cell.run("volume", "release", name)
        cell.run("backup", "run", "--repository", tmp_path / "repository", "--volume", name)

    publish_contents(b"the nightly snapshot")
    publish_contents(CONTENTS)
    mounts = [start_mount(cell, f"{name}.{view}") for view in ("readonly", "backup")]
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context((mount.path / "file").open("rb")) for mount in mounts]
        for index in range(5):  # The last four releases need no hold.
            publish_contents(b"version %d" % index)
        # Otherwise a renewal that waits in a socket usually precedes the expiry.
        with mounts[0].freeze(), mounts[1].freeze():
            with pause_nodes(cell, *nodes):
                time.sleep(OUTAGE_DURATION_S)
            time.sleep(3)  # In which the server would delete both.
        assert files[0].read() == CONTENTS
        assert files[1].read() == CONTENTS


def test_lock_whose_commit_stalled_has_one_holder(cell, start_mount, tmp_path):
    disk = FaultyDisk(cell, tmp_path)
    name = cell.create_volume("--server", "file-1")
    cell.write_file(f"{name}:/file", b"")
    first_path, second_path = (start_mount(cell, name).path / "file" for _ in range(2))
    with first_path.open() as first, second_path.open() as second, ThreadPoolExecutor() as executor:
        disk.write_settings(is_stuck=1)
        try:
            locks = [start_blocked_call(executor, try_lock, first)]
            time.sleep(22)
            locks.append(start_blocked_call(executor, try_lock, second))
            time.sleep(1)  # In which the server executes the call.
        finally:
            disk.write_settings()
        assert sorted(lock.result() for lock in locks) == [False, True]
