"""A mount whose cache disk has failed enters a released volume although a copy answers late."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.identity import create_user
from support.mount import start_blocked_call
from support.volumes import wait_for_replicas

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")

VOLUME_COUNT = 4


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=2, location_servers=1)


@pytest.fixture
def paths(cell, start_mount):
    """A file in each of several released volumes that the mount has not entered."""
    token_file = create_user(cell, "ada")
    parent = cell.create_volume("--server", "file-0", "--owner", "ada")
    volumes = [cell.create_volume("--server", "file-0", "--owner", "ada")
               for _ in range(VOLUME_COUNT)]
    for volume in volumes:
        cell.run("volume", "add-replica", volume, "file-0", "file-1")
        cell.run("mountpoint", "create", f"{parent}:/{volume}", volume)
        cell.write_file(f"{volume}:/file", b"released")
        cell.run("volume", "release", volume)
        wait_for_replicas(cell, volume)
    mount = start_mount(cell, parent, token_file=token_file)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "failed", mount.cache_directory],
                   check=True)
    yield [mount.path / volume / "file" for volume in volumes]
    subprocess.run(["umount", "--lazy", mount.cache_directory], check=True)


def test_first_read_waits_for_a_stalled_copy(cell, paths):
    with ThreadPoolExecutor(1) as executor:
        cell.pause_node("file-1")
        try:
            contents = start_blocked_call(executor, paths[0].read_bytes)
            assert not wait([contents], timeout=3).done
        finally:
            cell.resume_node("file-1")
    assert contents.result() == b"released"


def test_first_read_waits_for_a_busy_copy(cell, paths):
    cell.run("user", "cap", "ada", "--calls", 2, "--server", "file-1")
    assert [path.read_bytes() for path in paths] == [b"released"] * VOLUME_COUNT
