"""Readers on a mount that truncates a file while another mount uses it."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.known_issues import mark_known_issue
from support.mount import start_blocked_call

LOAD_DURATION_S = 10


@mark_known_issue("stat waits for the truncation, to give the kernel no old size", is_race=True)
def test_stat_does_not_wait_for_a_frozen_client(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    writer, local, frozen = (start_mount(cell, volume) for _ in range(3))
    path = local.path / "file"
    path.stat()
    with open(writer.path / "file", "ab") as file:
        file.write(b"+")
    os.stat(frozen.path / "file")
    with ThreadPoolExecutor() as executor, frozen.freeze():
        start_blocked_call(executor, os.truncate, path, 1)
        start_time = time.monotonic()
        path.stat()
        assert time.monotonic() - start_time < 2


def test_no_call_fails_or_waits_for_a_lease(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    local_path, remote_path = (start_mount(cell, volume).path / "log" for _ in range(2))
    local_path.touch()
    end_time = time.monotonic() + LOAD_DURATION_S

    def append_record():
        with remote_path.open("ab") as file:
            file.write(b"y" * 100)

    def repeat_operation(operation):
        while (start_time := time.monotonic()) < end_time:
            operation()
            assert time.monotonic() - start_time < 3

    with ThreadPoolExecutor() as executor:
        list(executor.map(repeat_operation, [
            lambda: os.truncate(local_path, 50), local_path.read_bytes, append_record]))


def check_reads_beside_rewrites(start_cell, start_mount, rewrite_file):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    names = ["a", "b", "c", "d"]
    for name in names:
        cell.write_file(f"{volume}:/{name}", b"old")
    roots = [start_mount(cell, volume).path for _ in range(2)]
    end_time = time.monotonic() + LOAD_DURATION_S

    def repeat_operations(root):
        while time.monotonic() < end_time:
            path = root / random.choice(names)
            random.choice([rewrite_file, rewrite_file, Path.read_bytes])(path)

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(repeat_operations, roots * 3))


def test_reads_succeed_while_two_mounts_open_with_truncation(start_cell, start_mount):
    def rewrite_file(path):
        with path.open(random.choice(["wb", "w+b"])) as file:
            file.write(b"x" * 100)

    check_reads_beside_rewrites(start_cell, start_mount, rewrite_file)


@mark_known_issue("the kernel ignores probes while a truncation waits for a READ", is_race=True)
def test_reads_succeed_while_two_mounts_truncate_to_different_sizes(start_cell, start_mount):
    check_reads_beside_rewrites(start_cell, start_mount,
                                lambda path: os.truncate(path, random.randrange(200)))
