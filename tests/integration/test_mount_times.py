"""Modification times follow the order of one mount's calls, by the server's clock."""

import mmap
import os
import time

import pytest

from support.mount import requires_shared_mappings
from support.wall_clock import restart_with_clock_offset

CLOCK_TOLERANCE_S = 60


def check_order_of_times(root):
    """The first file is written first, and stored last."""
    paths = [root / name for name in ("written", "closed", "created", "touched", "rewritten")]
    for path in (paths[0], paths[3], paths[4]):
        path.touch()
    with paths[0].open("r+b", 0) as first, paths[4].open("r+b", 0) as last:
        first.write(b"data")
        paths[1].write_bytes(b"data")
        paths[2].touch()
        os.utime(paths[3])
        last.write(b"data")
    times = [path.stat().st_mtime_ns for path in paths]
    assert times == sorted(set(times))
    return times


def test_queued_write_has_the_time_of_its_call(mount_pair):
    times = check_order_of_times(mount_pair[0])
    assert (mount_pair[1] / "written").stat().st_mtime_ns == times[0]


@pytest.mark.parametrize("clock_offset_s", [-600, 600])
def test_times_follow_the_clock_of_the_server(start_cell, start_mount, clock_offset_s):
    cell = start_cell(location_servers=1)
    restart_with_clock_offset(cell, "file-0", clock_offset_s)
    times = check_order_of_times(start_mount(cell, cell.create_volume()).path)
    assert abs(times[0] / 1e9 - time.time() - clock_offset_s) < CLOCK_TOLERANCE_S


def test_delayed_write_does_not_take_the_time_back(mount_pair):
    first, second = (root / "file" for root in mount_pair)
    with first.open("wb", 0) as file:
        file.write(b"delayed")
        with second.open("ab") as remote_file:
            remote_file.write(b"remote")
        remote_time = second.stat().st_mtime_ns
    assert second.stat().st_mtime_ns >= remote_time


def test_write_replaces_a_time_in_the_future(mount_pair):
    path, future_time = mount_pair[0] / "file", time.time() + 10 * CLOCK_TOLERANCE_S
    with path.open("wb", 0) as file:
        os.utime(path, (future_time, future_time))
        file.write(b"data")
    assert abs(path.stat().st_mtime - time.time()) < CLOCK_TOLERANCE_S


@requires_shared_mappings
def test_time_that_is_set_after_a_mapped_store_is_kept(mount_pair):
    first, second = (root / "file" for root in mount_pair)
    first.write_bytes(b"old")
    with first.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"new"
        os.utime(first, (1000, 1000))
    assert (second.read_bytes(), second.stat().st_mtime) == (b"new", 1000)
