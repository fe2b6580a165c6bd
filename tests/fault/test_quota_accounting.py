"""What a volume's quota counts, and when it returns."""

import errno
import os
import random
import subprocess
import sys

from support.cell import wait_until
from support.mount import expect_errno, requires_shared_mappings, run_program
from support.volumes import show_volume

KIB = 1 << 10
MIB = 1 << 20


def start_upload(cell, name):
    """Returns the process once the volume stores its unnamed file."""
    upload = cell.start_command("file", "put", "-", f"{name}:/file", stdin=subprocess.PIPE)
    upload.stdin.write(random.randbytes(3 * MIB))
    upload.stdin.flush()
    wait_until(lambda: show_volume(cell, name)["used_bytes"] >= MIB)
    return upload


def wait_for_empty_volume(cell, name):
    wait_until(lambda: show_volume(cell, name)["used_bytes"] == 0, description="the deletion")


def test_killed_upload_is_deleted_after_a_restart(start_cell):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    with start_upload(cell, name) as upload:
        upload.kill()
    cell.run("server", "restart", "file-0")
    wait_for_empty_volume(cell, name)


def test_unnamed_file_of_a_restored_dump_is_deleted(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    name, target = cell.create_volume(), cell.create_volume()
    with start_upload(cell, name) as upload:
        cell.run("volume", "dump", name, "--output", tmp_path / "dump")
        upload.kill()
    cell.run("file", "mkdir", f"{target}:/starts-a-search")
    cell.run("volume", "restore", target, "--input", tmp_path / "dump")
    assert show_volume(cell, target)["used_bytes"] >= MIB
    wait_for_empty_volume(cell, target)


def test_fallocate_reserves_the_quota_until_its_file_is_removed(cell, start_mount):
    volume = cell.create_volume("--quota", "1M")
    first, second = start_mount(cell, volume).path, start_mount(cell, volume).path
    with open(first / "reserved", "wb") as file, open(second / "other", "wb", buffering=0) as other:
        os.posix_fallocate(file.fileno(), 0, 600 * KIB)
        assert (second / "reserved").stat().st_blocks * 512 == 600 * KIB
        with expect_errno(errno.EDQUOT):
            os.posix_fallocate(other.fileno(), 0, 600 * KIB)
        other.write(bytes(424 * KIB))
        os.fsync(other)
        file.write(b"x" * 300 * KIB)
    assert (second / "reserved").read_bytes() == b"x" * 300 * KIB + bytes(300 * KIB)
    (second / "reserved").unlink()
    with open(second / "other", "ab") as other:
        os.posix_fallocate(other.fileno(), 0, 1024 * KIB)


@requires_shared_mappings
def test_reserved_range_of_a_full_volume_can_be_written_through_a_mapping(cell, start_mount):
    volume = cell.create_volume("--quota", "1M")
    path = start_mount(cell, volume).path / "file"
    script = """import mmap, os, sys
with open(sys.argv[1], "w+b") as file:
    file.truncate(3 << 20)
    os.posix_fallocate(file.fileno(), 1 << 20, 1 << 20)
    with mmap.mmap(file.fileno(), 0) as mapping:
        mapping[1 << 20:2 << 20] = b"x" * (1 << 20)
        mapping.flush()
"""
    run_program(sys.executable, "-c", script, path)
    assert cell.read_file(f"{volume}:/file") == bytes(MIB) + b"x" * MIB + bytes(MIB)


def test_fallocate_counts_only_the_data_within_its_range(cell, start_mount):
    mount = start_mount(cell, cell.create_volume("--quota", "1M"))
    with (mount.path / "file").open("wb", buffering=0) as file:
        file.write(b"x" * 900 * KIB)
        os.posix_fallocate(file.fileno(), 0, 950 * KIB)
        with expect_errno(errno.EDQUOT):
            os.posix_fallocate(file.fileno(), 900 * KIB, 900 * KIB)


def test_erasure_of_a_large_file_continues_after_a_restore(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    name, target = cell.create_volume(), cell.create_volume()
    path = start_mount(cell, name).path / "image"

    def dump_during_erasure():
        with path.open("wb", buffering=0) as file:
            for page in range(20_000):
                os.pwrite(file.fileno(), b"data", page * 256 * KIB)
        path.unlink()
        while show_volume(cell, name)["used_bytes"] > 0:
            dump = cell.run("volume", "dump", name, "--output", "-").stdout
            if b"cellfs.deleted" in dump:
                return dump
        return None

    dump = wait_until(dump_during_erasure, timeout_s=200)
    cell.run("volume", "restore", target, "--input", "-", stdin=dump)
    wait_for_empty_volume(cell, target)
