"""mount --write-behind while servers, links and the daemon fail."""

import contextlib
import errno
import fcntl
import functools
import itertools
import multiprocessing
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backup import BackedUpVolume
from support.cell import wait_until
from support.identity import create_user
from support.mappings import list_failed_writes, start_processes
from support.mount import expect_errno, start_blocked_call
from support.outages import pause_server
from support.volumes import create_pair, show_volume, wait_for_standby
from support.write_behind import LocalOperations, describe_tree, hold_backlog, sync_directory

SEED_COUNT = int(os.environ.get("CELLFS_MOUNT_SEED_COUNT", 1))


@pytest.fixture
def cell(client_network, start_cell):
    return start_cell(file_servers=3, location_servers=1)


@pytest.fixture
def start_remote_mount(client_network, cell, start_mount):
    """Starts a mount with the option, whose packets client_network can drop. Once for each test."""
    def start(volume, **options):
        with client_network.enter_client_machine():
            return start_mount(cell, volume, "--write-behind", **options)

    return start


def list_names(cell, path):
    return [row["name"] for row in cell.run_json("file", "ls", path)]


def restart_server(cell, volume):
    cell.kill_node("file-1")
    cell.start_node("file-1")


def move_volume(cell, volume):
    cell.run("volume", "move", volume, "file-0")


def fail_over(cell, volume):
    cell.kill_node("file-1")
    wait_until(lambda: show_volume(cell, volume)["server"] == "file-2")


@pytest.mark.parametrize("inject_fault", [restart_server, move_volume, fail_over])
def test_a_fault_of_the_server_loses_nothing(client_network, cell, start_mount, start_remote_mount,
                                             inject_fault):
    volume = (create_pair(cell) if inject_fault is fail_over
              else cell.create_volume("--server", "file-1"))
    mount = start_remote_mount(volume)
    with hold_backlog(mount, client_network.drop_packets) as (name, tree):
        inject_fault(cell, volume)
    sync_directory(mount.path)
    assert describe_tree(start_mount(cell, volume).path / name) == tree
    assert describe_tree(mount.path / name) == tree
    assert cell.run_json("check", "run", "--volume", volume)["damaged"] == []


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_results_match_a_local_file_system_during_faults(client_network, cell, start_mount,
                                                         tmp_path, seed):
    def inject_faults():
        cell.kill_node("file-1")
        cell.start_node("file-1")
        cell.run("volume", "add-standby", volume, "file-2")
        wait_for_standby(cell, volume)
        fail_over(cell, volume)
        move_volume(cell, volume)

    def compare_results(directory):
        (tmp_path / directory).mkdir()
        (mount.path / directory).mkdir()
        expected, actual = (LocalOperations(f"{seed} {directory}", [root / directory])
                            for root in (tmp_path, mount.path))
        with contextlib.closing(expected), contextlib.closing(actual):
            while not has_ended.is_set():
                assert actual.perform_next() == expected.perform_next()

    token_file = create_user(cell, "ada")
    volume = cell.create_volume("--server", "file-1", "--owner", "ada")
    with client_network.enter_client_machine(round_trip_s=0.01):
        mount = start_mount(cell, volume, "--write-behind", token_file=token_file)
        # A command that inherited an open file could wait for the link, which this process runs.
        has_ended = multiprocessing.get_context("fork").Event()
        with start_processes(*[(compare_results, directory) for directory in "abc"]):
            inject_faults()
            has_ended.set()
        assert describe_tree(mount.path) == describe_tree(start_mount(cell, volume).path)
        mount.stop()
    assert not list(mount.cache_directory.glob("failed-writes/*"))
    assert cell.run_json("check", "run", "--volume", volume)["damaged"] == []


@pytest.mark.time_limit
def test_readers_wait_for_the_backlog_but_maintenance_does_not(client_network, cell, start_mount,
                                                               start_remote_mount, tmp_path):
    """The maintenance must end within the lease."""
    backed_up_volume = BackedUpVolume(cell, tmp_path, "--server", "file-1")
    volume = backed_up_volume.name
    mount, observer = start_remote_mount(volume), start_mount(cell, volume)
    with ThreadPoolExecutor() as executor:
        with hold_backlog(mount, client_network.drop_packets) as (name, tree):
            listing = start_blocked_call(executor, describe_tree, observer.path / name)
            backed_up_volume.back_up()
            assert cell.run_json("check", "run", "--volume", volume)["damaged"] == []
            move_volume(cell, volume)
            assert list_names(cell, f"{volume}.backup:/{name}") == ["stored"]
            assert not listing.done()
        assert listing.result() == tree


def unlock_file(file):
    fcntl.flock(file, fcntl.LOCK_UN)


@pytest.mark.parametrize("synchronize", [os.fsync, unlock_file])
def test_fsync_and_unlock_wait_for_other_files(cell, start_mount, synchronize):
    volume = cell.create_volume("--server", "file-1")
    mount = start_mount(cell, volume, "--write-behind")
    with open(mount.path / "file", "wb") as file, ThreadPoolExecutor() as executor:
        fcntl.flock(file, fcntl.LOCK_EX)
        with hold_backlog(mount, functools.partial(pause_server, cell, "file-1")) as (name, tree):
            call = start_blocked_call(executor, synchronize, file)
            assert not call.done()
        call.result()
    assert cell.read_file(f"{volume}:/{name}/link") == tree["link"][0]


def test_a_lower_quota_keeps_the_backlog(client_network, cell, start_remote_mount):
    volume = cell.create_volume("--server", "file-1")
    mount = start_remote_mount(volume)
    (mount.path / "large").write_bytes(bytes(20 << 20))
    with hold_backlog(mount, client_network.drop_packets) as (name, tree):
        cell.run("volume", "set", volume, "--quota", "1M")
    sync_directory(mount.path)
    with expect_errno(errno.EDQUOT):
        (mount.path / "late").write_bytes(b"data")
    assert cell.read_file(f"{volume}:/{name}/link") == tree["link"][0]


def read_failed_writes(mount):
    """Returns the log, and the data of the writes in their order."""
    directory, = wait_until(lambda: list(mount.cache_directory.glob("failed-writes/*/errors.log")))
    return (wait_until(directory.read_text),
            [path.read_bytes() for path in sorted(directory.parent.glob("0*"))])


def test_a_revocation_refuses_the_backlog(client_network, cell, start_remote_mount):
    token_file = create_user(cell, "ada")
    volume = cell.create_volume("--server", "file-1", "--owner", "ada")
    mount = start_remote_mount(volume, token_file=token_file)
    with hold_backlog(mount, client_network.drop_packets) as (name, _):
        cell.run("user", "disable", "ada")
        wait_until(lambda: cell.run("quota", volume, token_file=token_file, status=None
                                    ).returncode != 0)
    assert b"first version" in read_failed_writes(mount)[1]
    assert list_names(cell, f"{volume}:/{name}") == ["stored"]


def test_an_expired_lease_is_fenced_by_a_change_but_not_by_a_read(client_network, cell,
                                                                  start_mount):
    """Two volumes share the wait for the expiry."""
    volumes = [cell.create_volume("--server", "file-1") for _ in range(2)]
    with client_network.enter_client_machine():
        mounts = [start_mount(cell, volume, "--write-behind") for volume in volumes]
    reader = start_mount(cell, volumes[1], "--no-wait")
    with contextlib.ExitStack() as files:
        def open_and_write(directory):
            (directory / "tree").mkdir()
            (directory / "tree/closed").write_bytes(b"closed")
            file = open(directory / "stored", "r+b", buffering=0)
            files.callback(close_quietly, file)
            file.write(b"overwritten")
            other = mounts[1].path / directory.name
            other.write_bytes(b"late")
            return file

        @contextlib.contextmanager
        def start_outage():
            os.listdir(mounts[1].path)
            (mounts[1].path / "stored").write_bytes(b"stored")
            sync_directory(mounts[1].path)
            with client_network.drop_packets():
                yield

        with hold_backlog(mounts[0], start_outage, open_and_write) as (name, file):
            cell.write_file(f"{volumes[0]}:/other", b"other")
            assert not (reader.path / name).exists()
        sync_directory(mounts[1].path)
        assert (reader.path / name).read_bytes() == b"late"
        assert not list_failed_writes(mounts[1])

        for call in (lambda: os.fsync(file), lambda: os.fsync(file), lambda: file.read(1),
                     (mounts[0].path / "next").mkdir):
            with expect_errno(errno.EIO):
                call()
    log_text, writes = read_failed_writes(mounts[0])
    assert writes == [b"closed", b"overwritten"]
    assert f'mkdir "{name}/tree"' in log_text and f'write "{name}/stored" offset=0' in log_text
    assert os.listdir(mounts[0].path / name) == ["stored"]
    wait_until(lambda: read_if_possible(mounts[0].path / name / "stored") == b"stored")
    (mounts[0].path / "next").mkdir()
    sync_directory(mounts[0].path)


def close_quietly(file):
    with contextlib.suppress(OSError):
        file.close()


def read_if_possible(path):
    """The kernel reports a close to the daemon after it has returned."""
    with contextlib.suppress(OSError):
        return path.read_bytes()


def test_a_killed_daemon_leaves_a_prefix(cell, start_mount):
    """Four mounts share the wait for the expiry."""
    def list_states(index):
        """Step by step, what round `index` leaves beside the earlier files and the log."""
        data = b"%d," % index * 500
        return [{}, {"new": b""}, {"new": data}, {f"file-{index}": data}]

    def change_until_killed(root, synced_rounds, has_backlog):
        with contextlib.suppress(OSError), open(root / "log", "ab", buffering=0) as log:
            for index in itertools.count():
                (root / "new").write_bytes(list_states(index)[2]["new"])
                (root / "new").rename(root / f"file-{index}")
                log.write(b"+")
                if index % 100 == 0:
                    os.fsync(log)
                    synced_rounds.append(index + 1)
                if index == 150:
                    has_backlog.set()

    def kill_during_changes(mount):
        synced_rounds, has_backlog = [], threading.Event()
        writer = threading.Thread(target=change_until_killed,
                                  args=[mount.path, synced_rounds, has_backlog])
        writer.start()
        assert has_backlog.wait(120)
        mount.process.kill()
        writer.join()
        return synced_rounds[-1]

    volumes = [cell.create_volume() for _ in range(4)]
    mounts = [start_mount(cell, volume, "--write-behind") for volume in volumes]
    observers = [start_mount(cell, volume, "--no-wait").path for volume in volumes]
    with ThreadPoolExecutor() as executor:
        synced_round_counts = list(executor.map(kill_during_changes, mounts))
    for observer, synced_round_count in zip(observers, synced_round_counts):
        files = {path.name: path.read_bytes() for path in observer.iterdir()}
        round_count = len(files.pop("log"))
        assert round_count >= synced_round_count
        for index in range(round_count):
            assert {f"file-{index}": files.pop(f"file-{index}")} == list_states(index)[3]
        assert files in list_states(round_count)


def test_unmount_stores_the_backlog(cell, start_mount):
    volume = cell.create_volume("--server", "file-1")
    mount = start_mount(cell, volume, "--write-behind")
    with hold_backlog(mount, functools.partial(pause_server, cell, "file-1")) as (name, tree):
        unmount = cell.start_command("unmount", mount.path, "--timeout", 120)
    assert unmount.wait() == 0
    assert cell.read_file(f"{volume}:/{name}/link") == tree["link"][0]
