"""A mount shows releases that its cache disk cannot record, and no remount goes back."""

import contextlib
import errno
import os

import pytest

from support.cell import wait_until
from support.mount import expect_errno, run_program
from support.volumes import wait_for_replicas

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


@pytest.fixture
def cell(start_cell):
    cell = start_cell(file_servers=3, location_servers=3)
    cell.run("volume", "create", "software", "--server", "file-0")
    cell.run("volume", "add-replica", "software", "file-0", "file-1", "file-2")
    release_version(cell, b"1")
    wait_for_replicas(cell, "software")
    return cell


@pytest.fixture
def mount(cell, start_mount):
    return start_mount(cell, "software.readonly", "--outage-timeout", "3s")


def release_version(cell, version):
    cell.write_file("software:/version", version)
    cell.run("volume", "release", "software")


def read_version(mount):
    with contextlib.suppress(TimeoutError):
        return (mount.path / "version").read_bytes()


@contextlib.contextmanager
def fail_cache_disk(mount):
    run_program("mount", "-t", "tmpfs", "-o", "ro", "failed", mount.cache_directory)
    try:
        yield
    finally:
        run_program("umount", "--lazy", mount.cache_directory)


def kill_location_majority(cell):
    for node in ("location-0", "location-1"):
        cell.kill_node(node)


def test_first_read_does_not_need_every_copy(cell, mount):
    cell.kill_node("file-1")
    with fail_cache_disk(mount):
        assert wait_until(lambda: read_version(mount)) == b"1"


@pytest.mark.parametrize("has_majority", [True, False])
def test_remount_does_not_return_to_the_release_of_a_lagging_copy(cell, mount, has_majority):
    assert wait_until(lambda: read_version(mount)) == b"1"
    cell.kill_node("file-1")
    with fail_cache_disk(mount):
        release_version(cell, b"2")
        wait_until(lambda: read_version(mount) == b"2")
        mount.stop()
    for node in ("file-0", "file-2"):
        cell.kill_node(node)
    cell.start_node("file-1")
    wait_until(lambda: cell.run("file", "get", "software.readonly:/version", "-",
                                status=None).stdout == b"1")
    if not has_majority:
        kill_location_majority(cell)
    mount.start()
    with expect_errno(errno.ETIMEDOUT):
        (mount.path / "version").read_bytes()
    for node in ("file-0", "file-2"):
        cell.start_node(node)
    assert wait_until(lambda: read_version(mount)) == b"2"


@pytest.mark.parametrize("is_killed, is_copy_down, has_majority", [
    (False, True, False), (True, True, True), (True, False, False)])
def test_remount_reads_during_an_outage(cell, mount, is_killed, is_copy_down, has_majority):
    assert wait_until(lambda: read_version(mount)) == b"1"
    if is_killed:
        mount.process.kill()
        mount.process.wait()
    mount.stop()
    if is_copy_down:
        cell.kill_node("file-0")
    if not has_majority:
        kill_location_majority(cell)
    mount.start()
    assert wait_until(lambda: read_version(mount)) == b"1"
