"""Readers on a mount that truncates a file while another mount uses it."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from support.cell import wait_until
from support.mount import (CHANGE_COUNT, LIBC, get_kernel_size, read_with_sendfile, repeat_call,
                           start_blocked_call)

LOAD_DURATION_S = 10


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


def test_append_behind_a_truncation_is_not_interrupted(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", b"old")
    local, remote, frozen = (start_mount(cell, volume) for _ in range(3))
    path, remote_path = local.path / "log", remote.path / "log"
    with (path.open("rb") as reader, path.open("ab") as appender,
          remote_path.open("ab", 0) as remote_appender, ThreadPoolExecutor(2) as executor):
        os.stat(frozen.path / "log")
        with frozen.freeze():
            truncation = executor.submit(os.truncate, path, 0)
            wait_until(lambda: remote_path.stat().st_size == 0)
            thread_id = executor.submit(threading.get_native_id).result()
            # os.write would repeat the call after EINTR.
            append = executor.submit(LIBC.write, appender.fileno(), b"local", 5)
            wait_until(lambda: append.done() or "\nState:\tD" in Path(
                f"/proc/{thread_id}/status").read_text())
            remote_appender.write(b"remote,")
            wait_until(lambda: os.pread(reader.fileno(), 100, 0).startswith(b"remote,")
                       or truncation.done())
        truncation.result()
        assert append.result() == 5
        assert appender.tell() <= len(b"remote,local")
    assert len(remote_path.read_bytes()) == len(b"remote,local")


def test_reply_to_a_truncated_append_exposes_no_zeros(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", b"x" * 10_000)
    local, remote, frozen = (start_mount(cell, volume) for _ in range(3))
    path, remote_path = local.path / "log", remote.path / "log"
    with (path.open("rb") as reader, ThreadPoolExecutor(2) as executor,
          open(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC), "ab", 0) as appender):
        def append_and_read():
            appender.write(b"+")
            return read_with_sendfile(reader.fileno(), 100, 0)

        os.stat(frozen.path / "log")
        # The append is stored, and its reply waits for the frozen mount's confirmation.
        with frozen.freeze():
            contents = executor.submit(append_and_read)
            wait_until(lambda: remote_path.stat().st_size == 10_001)
            truncation = executor.submit(os.truncate, remote_path, 3)
            wait_until(lambda: os.pread(reader.fileno(), 100, 0) == b"xxx")
        truncation.result()
        # On a slow machine, the frozen mount's lease can end before the truncation.
        assert contents.result() in (b"xxx", b"x" * 100)


def test_call_that_overlaps_a_truncation_gets_one_of_the_two_sizes(cell, start_mount):
    """The kernel ignores the size in the reply to a READ that an invalidation has overtaken."""
    volume = cell.create_volume()
    local, remote, observer = (start_mount(cell, volume) for _ in range(3))
    for name in map(str, range(5)):
        (remote.path / name).write_bytes(b"x" * 100_000)
        with (local.path / name).open("rb") as file, ThreadPoolExecutor() as executor:
            with local.freeze():
                read = start_blocked_call(executor, read_with_sendfile, file.fileno(), 100, 0,
                                          wait_channel=("folio_wait", "request_wait"))
                truncation = executor.submit(os.truncate, remote.path / name, 3)
                wait_until(lambda: (observer.path / name).stat().st_size == 3)
            truncation.result()
            assert read_with_sendfile(file.fileno(), 100, 0) == b"xxx"
            assert read.result() in (b"xxx", b"x" * 100)


def test_seek_finds_a_truncation_although_invalidations_overtake_its_reply(mount_pair):
    local_path, remote_path = (root / "file" for root in mount_pair)
    local_path.write_bytes(b"x" * CHANGE_COUNT)
    with local_path.open("rb") as file, repeat_call(remote_path.chmod, 0o644):
        for size in reversed(range(CHANGE_COUNT)):
            os.truncate(remote_path, size)
            assert get_kernel_size(file.fileno()) == size
            assert os.lseek(file.fileno(), 0, os.SEEK_END) == size


def check_truncations_beside_appends(start_cell, start_mount, appender_count):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", b"")
    paths = [start_mount(cell, volume).path / "log" for _ in range(2)]
    end_time = time.monotonic() + LOAD_DURATION_S

    def append_records(path):
        with path.open("ab", 0) as file:
            while time.monotonic() < end_time:
                file.write(b"x" * random.choice([80, 5000, 70000]))
                time.sleep(random.random() * 0.01)

    def read_start(path):
        with path.open("rb") as file:
            while time.monotonic() < end_time:
                os.pread(file.fileno(), 200_000, 0)
                time.sleep(random.random() * 0.005)

    def truncate_file():
        while (start_time := time.monotonic()) < end_time:
            os.truncate(paths[1], 0)
            assert time.monotonic() - start_time < 4
            time.sleep(random.random() * 0.2)

    executor = ThreadPoolExecutor(5)
    calls = [executor.submit(function, path)
             for function in (append_records, read_start) for path in paths[:appender_count]]
    calls.append(executor.submit(truncate_file))
    executor.shutdown(wait=False)  # Only the unmount would end a call that hangs.
    wait(calls, timeout=120)
    for call in calls:
        call.result(timeout=0)


@pytest.mark.time_limit
def test_truncation_does_not_wait_for_a_remote_appender(start_cell, start_mount):
    check_truncations_beside_appends(start_cell, start_mount, 1)


def test_truncation_does_not_wait_for_appenders_on_two_mounts(start_cell, start_mount):
    check_truncations_beside_appends(start_cell, start_mount, 2)


def test_log_has_no_zeros_while_another_mount_truncates_it(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", b"")
    local, remote = (start_mount(cell, volume).path / "log" for _ in range(2))
    end_time = time.monotonic() + 2 * LOAD_DURATION_S

    def repeat_on_file(path, flags, max_pause_s, function):
        with open(os.open(path, flags), "rb", 0) as file:
            while time.monotonic() < end_time:
                function(file.fileno())
                time.sleep(random.random() * max_pause_s)

    def append_record(descriptor):
        os.write(descriptor, b"x" * random.choice([16, 320, 9600]))

    def check_contents(descriptor):
        assert os.pread(descriptor, 1 << 20, 0).count(0) == 0

    loads = [(remote, os.O_WRONLY, 0.3, lambda descriptor: os.ftruncate(descriptor, 0))]
    for path in (local, local, remote):
        loads += [(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC, 0.004, append_record),
                  (path, os.O_RDONLY, 0.002, check_contents)]
    with ThreadPoolExecutor(len(loads)) as executor:
        list(executor.map(lambda load: repeat_on_file(*load), loads))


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


def test_reads_succeed_while_two_mounts_truncate_to_different_sizes(start_cell, start_mount):
    check_reads_beside_rewrites(start_cell, start_mount,
                                lambda path: os.truncate(path, random.randrange(200)))


@pytest.mark.parametrize("query", [Path.stat, Path.read_bytes])
def test_query_after_a_remote_truncation_does_not_wait_for_an_appender(cell, start_mount, query):
    volume = cell.create_volume()
    local_path, remote_path = (start_mount(cell, volume).path / "log" for _ in range(2))
    local_path.write_bytes(bytes(1 << 20))
    is_stopped = threading.Event()

    def append_records():
        with local_path.open("ab", buffering=0) as file:
            while not is_stopped.wait(0.01):
                file.write(b"record")

    with ThreadPoolExecutor(2) as executor:
        appender = executor.submit(append_records)
        try:
            wait_until(lambda: remote_path.stat().st_size > 1 << 20)
            os.truncate(remote_path, 0)
            time.sleep(1)
            executor.submit(query, local_path).result(timeout=30)
        finally:
            is_stopped.set()
        appender.result()


def test_sendfile_returns_local_appends_while_another_mount_appends(cell, start_mount):
    volume = cell.create_volume()
    local_path, remote_path = (start_mount(cell, volume).path / "log" for _ in range(2))
    local_path.touch()
    is_stopped = threading.Event()

    def append_records(path, flags, record):
        with open(os.open(path, os.O_APPEND | flags), "wb", 0) as file:
            while not is_stopped.wait(0.001):
                file.write(record)

    def read_log():
        with local_path.open("rb") as file:
            while not is_stopped.wait(0.003):
                os.pread(file.fileno(), 8 << 20, 0)

    with (ThreadPoolExecutor(3) as executor, local_path.open("ab", 0) as writer,
          local_path.open("rb") as reader):
        tasks = [executor.submit(append_records, local_path, os.O_RDWR, b"l" * 100),
                 executor.submit(append_records, remote_path, os.O_WRONLY | os.O_SYNC, b"r" * 4500),
                 executor.submit(read_log)]
        try:
            end_time = time.monotonic() + 3 * LOAD_DURATION_S
            while time.monotonic() < end_time:
                writer.truncate(0)
                for index in range(10):
                    writer.write(record := b"<%d>" % index)
                    data = b""
                    while chunk := read_with_sendfile(reader.fileno(), 32 << 10, len(data)):
                        data += chunk
                    assert record in data
        finally:
            is_stopped.set()
    for task in tasks:
        task.result()


def test_file_opened_during_a_truncation_has_an_acknowledged_append(mount_pair):
    local_path, remote_path = (root / "file" for root in mount_pair)
    local_path.touch()
    end_time = time.monotonic() + LOAD_DURATION_S
    with ThreadPoolExecutor(1) as executor:
        while time.monotonic() < end_time:
            size = local_path.stat().st_size + 1
            with remote_path.open("ab") as file:
                file.write(b"x")
            truncation = executor.submit(os.truncate, local_path, size + 1)
            time.sleep(random.random() * random.choice([0.0003, 0.003]))
            with open(os.open(local_path, os.O_RDONLY), "rb", 0) as file:
                assert os.pread(file.fileno(), 1, size - 1) == b"x"
            truncation.result()
