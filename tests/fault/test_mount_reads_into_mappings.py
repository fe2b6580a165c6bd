"""A direct read whose buffer is a shared mapping, while the kernel drops that mapping's pages."""

import ctypes
import mmap
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.known_issues import check_known_issue
from support.mappings import map_file, run_processes
from support.mount import requires_shared_mappings, start_blocked_call

pytestmark = requires_shared_mappings

MIB = 1 << 20


def read_with_preadv(source, buffer):
    return os.preadv(source.fileno(), [buffer], 8 * MIB)


def read_at_position(source, buffer):
    source.seek(8 * MIB)
    return source.readinto(buffer)


@pytest.mark.parametrize("read_into", [read_with_preadv, read_at_position])
@pytest.mark.parametrize("purge", ["mmap", "mmap_and_fault", "recall"])
def test_blocked_read_survives_a_purge(start_cell, start_mount, read_into, purge):
    read_during_purge(start_cell, start_mount, read_into, purge, is_same_mount=True)


@pytest.mark.known_issue("the mount that answers the read does not see the write-back")
def test_read_from_another_mount_survives_a_purge(start_cell, start_mount):
    read_during_purge(start_cell, start_mount, read_with_preadv, "mmap", is_same_mount=False)


def read_during_purge(start_cell, start_mount, read_into, purge, is_same_mount):
    cell = start_cell(file_servers=2, location_servers=1)
    cell.run("mountpoint", "create", "root.cell:/source", cell.create_volume("--server", "file-1"))
    local, remote = start_mount(cell).path, start_mount(cell).path
    source_root = local if is_same_mount else start_mount(cell).path
    (remote / "source/file").write_bytes(b"r" * (9 * MIB))
    (remote / "target").write_bytes(b"--")
    with (map_file(local / "target") as (target, mapping), ThreadPoolExecutor() as executor,
          open(source_root / "source/file", "rb", 0) as source,
          memoryview(mapping)[:1] as buffer):
        assert mapping[:] == b"--"
        cell.pause_node("file-1")
        read = start_blocked_call(executor, read_into, source, buffer)
        if purge == "recall":
            with open(remote / "target", "r+b") as file:
                os.pwrite(file.fileno(), b"w", 1)
        else:
            mmap.mmap(target, 0).close()
        if purge == "mmap_and_fault":
            assert mapping[:] == b"--"
        cell.resume_node("file-1")
        assert read.result() == 1
        with check_known_issue():
            assert mapping[:] == (b"rw" if purge == "recall" else b"r-")


def test_workers_that_map_and_fill_their_slices_lose_none(cell, start_mount):
    def fill_slices(first_index):
        for index in range(first_index, slice_count, worker_count):
            with (open(root / "target", "r+b") as target, open(root / "source", "rb") as source,
                  mmap.mmap(target.fileno(), MIB, offset=index * MIB) as mapping):
                assert source.readinto(mapping) == MIB
                mapping.flush()

    slice_count, worker_count, data = 64, 4, random.randbytes(MIB)
    root = start_mount(cell, cell.create_volume()).path
    (root / "source").write_bytes(data)
    with open(root / "target", "wb") as file:
        file.truncate(slice_count * MIB)
    run_processes(*[(fill_slices, index) for index in range(worker_count)])
    contents = (root / "target").read_bytes()
    assert [index for index in range(slice_count)
            if contents[index * MIB:(index + 1) * MIB] != data] == []


def test_write_back_without_a_purge_interrupts_no_read(cell, start_mount):
    """Python would hide EINTR, so this calls the C library."""
    libc = ctypes.CDLL(None, use_errno=True)
    sync_file_range_write_and_wait = 7
    root = start_mount(cell, cell.create_volume()).path
    (root / "source").write_bytes(b"abcd")
    (root / "target").write_bytes(b"----")
    with map_file(root / "target") as (target, mapping), open(root / "source", "rb") as source:
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        for offset in range(4):
            assert libc.read(source.fileno(), ctypes.c_void_p(address + offset), 1) == 1
            assert libc.sync_file_range(target, ctypes.c_int64(0), ctypes.c_int64(0),
                                        sync_file_range_write_and_wait) == 0
        assert mapping[:] == b"abcd"
