"""No change is acknowledged while the former primary catches up after a handover."""

import errno
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.faulty_disk import FaultyDisk
from support.node_firewall import NodeFirewall
from support.raw_calls import CallError, call_method
from support.volumes import show_volume, wait_for_standby

CATCH_UP_TIMEOUT_S = 3


@pytest.fixture
def cell(client_network, start_cell):
    return start_cell(file_servers=2, location_servers=1)


def create_volume_with_standby(cell):
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-standby", name, "file-1")
    cell.write_file(f"{name}:/file", b"old")
    wait_for_standby(cell, name)
    return name


def write_and_sync(file):
    file.write(b"new")
    os.fsync(file.fileno())


def write_and_unlock(file):
    fcntl.flock(file, fcntl.LOCK_EX)
    file.write(b"new")
    fcntl.flock(file, fcntl.LOCK_UN)


def append_synchronously(file):
    """Returns the end of the write, because the close would also wait."""
    descriptor = os.open(file.name, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    os.write(descriptor, b"new")
    end_time = time.monotonic()
    os.close(descriptor)
    return end_time


def write_and_close(file):
    file.write(b"new")
    file.close()


@pytest.mark.parametrize("options", [(), ("--write-behind",)], ids=["default", "write_behind"])
def test_mount_waits_for_the_former_primary(cell, start_mount, options):
    firewall = NodeFirewall(cell, "file-1")
    operations = [write_and_sync, write_and_unlock, append_synchronously]
    operations += [] if options else [write_and_close]
    names = [create_volume_with_standby(cell) for _ in operations]
    mounts = [start_mount(cell, name, *options) for name in names]

    def measure_operation(operation, name, mount):
        with (mount.path / "file").open("r+b", buffering=0) as file:
            start_time = time.monotonic()
            cell.run("volume", "move", name, "file-1")
            return operation.__name__, (operation(file) or time.monotonic()) - start_time

    with firewall.drop_packets("file-0"), ThreadPoolExecutor(len(operations)) as executor:
        durations_s = dict(executor.map(measure_operation, operations, names, mounts))
    assert min(durations_s.values()) >= CATCH_UP_TIMEOUT_S, durations_s


def try_fail_disk_during_hold(cell, directory, monkeypatch):
    """Returns the futures of two held calls, or None if the hold may have timed out first."""
    disk = FaultyDisk(cell, directory, "file-1")
    with monkeypatch.context() as patch:
        patch.setattr(cell, "get_environment", lambda *_, **__: disk.environment)
        firewall = NodeFirewall(cell, "file-1")
    other_name = cell.create_volume("--server", "file-1")
    name = create_volume_with_standby(cell)
    request = ("view {{ volume_id: {id} incarnation: {incarnation} kind: VIEW_KIND_READ_WRITE }} "
               "inodes: 1").format_map(show_volume(cell, name))
    with firewall.drop_packets("file-0"), ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        cell.run("volume", "move", name, "file-1")
        mkdir = executor.submit(cell.run, "file", "mkdir", f"{name}:/directory", "--timeout", 5,
                                status=None)
        # A mount's fsync makes this call.
        acknowledgement = executor.submit(
            call_method, cell, cell.directory / "admin.token", "file-1", "AwaitAcknowledgement",
            request)
        wait_until(lambda: b"directory" in cell.run("file", "ls", f"{name}:/").stdout)
        disk.write_settings(sync_errno=errno.EIO)
        cell.run("file", "mkdir", f"{other_name}:/failure", "--timeout", 0.2, status=None)
        wait_until(lambda: disk.count_failures() > 0)
        is_in_time = time.monotonic() - start_time < CATCH_UP_TIMEOUT_S
    return (mkdir, acknowledgement) if is_in_time else None


def test_held_write_is_not_acknowledged_after_its_only_disk_has_failed(
        client_network, start_cell, tmp_path_factory, monkeypatch):
    mkdir, acknowledgement = wait_until(
        lambda: try_fail_disk_during_hold(start_cell(file_servers=2, location_servers=1),
                                          tmp_path_factory.mktemp("disk"), monkeypatch),
        timeout_s=120, description="a disk failure within the hold")
    assert mkdir.result().returncode != 0
    with pytest.raises(CallError, match="has failed"):
        acknowledgement.result()
