"""Calls for which the kernel itself moves data into or out of a file's pages, or uses its size."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.mappings import map_file, store_bytes
from support.mount import repeat_call, requires_shared_mappings
from support.volumes import wait_for_standby

MIB = 1 << 20


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=2, location_servers=1)


@pytest.fixture
def root(cell, start_mount):
    """It has the file `target`, and the uncached file `source/file` on file-1."""
    cell.run("mountpoint", "create", "root.cell:/source", cell.create_volume("--server", "file-1"))
    cell.write_file("root.cell:/source/file", b"r" * 16 * MIB)
    cell.write_file("root.cell:/target", b"--")
    return start_mount(cell).path


@requires_shared_mappings
def test_copy_keeps_a_concurrent_store_beside_its_range(root):
    """After a COPY_FILE_RANGE request, the kernel discards the target's pages, even dirty ones."""
    with (map_file(root / "target") as (target, mapping), ThreadPoolExecutor() as executor,
          open(root / "source/file", "rb") as source):
        copy = executor.submit(os.copy_file_range, source.fileno(), target, 16 * MIB, 0, 1)
        wait_until(lambda: os.pread(target, 1, 1) == b"r", interval_s=0)
        store_bytes(mapping, 0, b"m")
        copy.result()
        assert mapping[:] == b"mr"


@pytest.mark.parametrize("has_standby", [False, True])
def test_copy_sees_each_acknowledged_append_during_moves(cell, start_mount, has_standby):
    def append_and_copy():
        writer.write(b"x")
        os.fsync(writer)
        copied_counts.append(
            os.copy_file_range(reader.fileno(), target.fileno(), 1, len(copied_counts), 0))

    volume, copied_counts = cell.create_volume("--server", "file-0"), []
    if has_standby:
        cell.run("volume", "add-standby", volume, "file-1")
    local, remote = (start_mount(cell, volume).path for _ in range(2))
    with (open(remote / "log", "ab", 0) as writer, open(local / "log", "rb") as reader,
          open(local / "copy", "wb") as target, repeat_call(append_and_copy)):
        for server in ("file-1", "file-0", "file-1"):
            if has_standby:
                wait_for_standby(cell, volume)
            cell.run("volume", "move", volume, server)
    assert set(copied_counts) == {1}
