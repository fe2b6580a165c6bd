"""Readers reach the last healthy copy within the promised 10 s."""

import time
from pathlib import Path

COPIES = ["file-0", "file-1", "file-2", "file-3"]


def test_reads_reach_each_copy_while_the_other_three_are_frozen(start_cell, start_mount):
    cell = start_cell(file_servers=len(COPIES))
    volume = cell.create_volume()
    for server in COPIES:
        cell.write_file(f"{volume}:/{server}/file", server.encode())
    cell.run("volume", "add-replica", volume, *COPIES)
    cell.run("volume", "release", volume)
    mount = start_mount(cell, f"{volume}.readonly")

    for survivor in COPIES:
        frozen_servers = set(COPIES) - {survivor}
        for server in frozen_servers:
            cell.pause_node(server)
        for read_file, path in (
            (Path.read_bytes, mount.path / survivor / "file"),
            (cell.read_file, f"{volume}.readonly:/{survivor}/file"),
        ):
            start_time = time.monotonic()
            assert read_file(path) == survivor.encode()
            duration_s = time.monotonic() - start_time
            print(f"{path}: {duration_s:.3f} s")
            assert duration_s < 10
        for server in frozen_servers:
            cell.resume_node(server)
