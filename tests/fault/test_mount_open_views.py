"""Open files of releases and snapshots while calls are unavailable or limited."""

import contextlib
import os
import time

from support.cell import wait_until
from support.identity import create_user

LEASE_DURATION_S = 5


def test_cached_open_file_of_a_replaced_release_is_readable_in_an_outage(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    cell.run("volume", "add-replica", volume, "file-0")
    cell.run("volume", "release", volume)
    path = start_mount(cell, f"{volume}.readonly", "--outage-timeout", "3s").path / "file"
    with path.open("rb") as file:
        assert os.pread(file.fileno(), 3, 0) == b"old"
        cell.write_file(f"{volume}:/file", b"new")
        cell.run("volume", "release", volume)
        wait_until(lambda: path.read_bytes() == b"new")
        cell.pause_node("file-0")
        try:
            time.sleep(LEASE_DURATION_S + 1)
            assert os.pread(file.fileno(), 3, 0) == b"old"
        finally:
            cell.resume_node("file-0")


def test_idle_snapshot_files_do_not_exhaust_a_call_cap(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    token_file = create_user(cell, "ada")
    volume = cell.create_volume("--owner", "ada")
    root = start_mount(cell, volume, token_file=token_file).path
    names = [str(index) for index in range(100)]
    for name in names:
        (root / name).touch()
    cell.run("volume", "snapshot", volume, "monday")
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context((root / "OldFiles/monday" / name).open("rb"))
        cell.run("user", "cap", "ada", "--calls", 20)
        for _ in range(20):
            time.sleep(0.5)
            start_time = time.monotonic()
            (root / "output").write_bytes(b"x")
            assert time.monotonic() - start_time < 1.5
