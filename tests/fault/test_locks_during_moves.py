"""Moves of a volume neither extend a dead client's locks nor end those of a live client."""

import contextlib
import itertools
import time

import pytest

from support.mappings import hold_in_process
from support.mount import try_lock
from support.volumes import wait_for_standby

HOLD_DURATION_S = 20
MOVE_DURATION_S = 45  # Two holds, and the time in which no server serves the volume.


@contextlib.contextmanager
def hold_lock(path):
    with path.open() as file:
        assert try_lock(file)
        yield


@pytest.mark.parametrize("move_interval_s, has_standby", [(0, False), (3, False), (0, True)])
def test_repeated_moves_free_only_the_lock_of_a_frozen_mount(
        start_cell, start_mount, move_interval_s, has_standby):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    if has_standby:
        cell.run("volume", "add-standby", name, "file-1")
    for file_name in ("frozen", "live"):
        cell.write_file(f"{name}:/{file_name}", b"")
    frozen, live, contender = (start_mount(cell, name) for _ in range(3))
    servers = itertools.cycle(["file-1", *([] if has_standby else ["file-2"]), "file-0"])

    def is_free(file_name):
        with (contender.path / file_name).open() as file:
            return try_lock(file)

    start_time = time.monotonic()
    with hold_in_process(hold_lock, frozen.path / "frozen"), hold_lock(live.path / "live"):
        with frozen.freeze():
            while not is_free("frozen"):
                assert time.monotonic() < start_time + MOVE_DURATION_S
                assert not is_free("live")
                if has_standby:
                    wait_for_standby(cell, name)
                cell.run("volume", "move", name, next(servers))
                time.sleep(move_interval_s)
            assert time.monotonic() > start_time + HOLD_DURATION_S
            assert not is_free("live")
