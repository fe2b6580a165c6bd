"""Readers of the end of a file to which another mount appends."""

import contextlib
import fcntl
import multiprocessing
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.mappings import run_processes
from support.mount import call_libc, get_kernel_size, is_splice_cached, read_with_sendfile

LOAD_DURATION_S = 5
# An assumption in docs/internals/guarantees.md.
MAX_PREEMPTION_S = 1
RECORD = b"y" * 100
MNT_DETACH = 2
# Exits at the first zero, or after argv[2] seconds.
READER_SCRIPT = """
import os, sys, time
descriptor, end_time = os.open(sys.argv[1], os.O_RDONLY), time.monotonic() + float(sys.argv[2])
while time.monotonic() < end_time:
    assert 0 not in os.pread(descriptor, 4096, 0)
"""


def append_record(path):
    with path.open("ab") as file:
        file.write(RECORD)


def change_mode(path):
    path.chmod(0o644)


def add_link(path):
    path.with_name(f"link-{time.monotonic_ns()}").hardlink_to(path)


@pytest.mark.parametrize("change_locally", [append_record, change_mode, add_link])
def test_local_change_causes_no_zeros_and_no_wait_for_a_lease(start_cell, start_mount,
                                                              change_locally):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", RECORD)
    local_path, remote_path = (start_mount(cell, volume).path / "log" for _ in range(2))
    uses_page_cache = is_splice_cached(local_path.parent)
    end_time = time.monotonic() + LOAD_DURATION_S

    def repeat_change(change, path):
        while (start_time := time.monotonic()) < end_time:
            change(path)
            assert time.monotonic() - start_time < 4

    def follow_file():
        offset = 0
        with local_path.open("rb") as file:
            while time.monotonic() < end_time:
                data = read_with_sendfile(file.fileno(), 16384, offset)
                if uses_page_cache:
                    data = data.partition(b"\0")[0]  # The padding in docs/user/posix.md.
                assert set(data) == set(RECORD)
                offset += len(data) - 1

    with ThreadPoolExecutor() as executor:
        calls = [executor.submit(repeat_change, append_record, remote_path),
                 executor.submit(repeat_change, change_locally, local_path),
                 executor.submit(follow_file), executor.submit(follow_file)]
    for call in calls:
        call.result()


@pytest.mark.time_limit
@pytest.mark.parametrize("change_locally", [change_mode, add_link])
def test_preempted_local_change_keeps_the_size_of_remote_appends(mount_pair, change_locally):
    acknowledged_size = multiprocessing.get_context("fork").RawValue("q", 0)
    shared_cpus = {random.choice(list(os.sched_getaffinity(0)))}

    def append_records(path):
        with open(path, "ab", buffering=0) as file:
            while time.monotonic() < end_time:
                file.write(RECORD)
                os.fsync(file)
                acknowledged_size.value += len(RECORD)

    def occupy_cpu():
        os.sched_setaffinity(0, shared_cpus)
        while time.monotonic() < end_time:
            pass

    def repeat_change_at_idle_priority(path):
        with path.open("rb") as file:
            os.sched_setaffinity(0, shared_cpus)
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
            while (start_time := time.monotonic()) < end_time:
                change_locally(path)
                is_within_limit = time.monotonic() - start_time < MAX_PREEMPTION_S
                min_size = acknowledged_size.value
                assert get_kernel_size(file.fileno()) >= min_size or not is_within_limit

    local_path, remote_path = (root / "log" for root in mount_pair)
    remote_path.touch()
    end_time = time.monotonic() + LOAD_DURATION_S
    run_processes((append_records, remote_path), (occupy_cpu,),
                  (repeat_change_at_idle_priority, local_path))


def test_descheduled_reader_gets_no_zeros(mount_pair):
    local_path, remote_path = (root / "log" for root in mount_pair)
    command = [sys.executable, "-c", READER_SCRIPT, local_path, str(2 * LOAD_DURATION_S)]
    with remote_path.open("wb", 0) as writer, contextlib.ExitStack() as stack:
        readers = [stack.enter_context(subprocess.Popen(command)) for _ in range(4)]
        while all(reader.poll() is None for reader in readers):
            writer.write(b"x")
            os.fsync(writer)
            time.sleep(0.01)
    assert [reader.returncode for reader in readers] == [0] * len(readers)


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_file_that_is_opened_after_a_lazy_unmount_grows(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", RECORD)
    local, remote = (start_mount(cell, volume) for _ in range(2))
    root = os.open(local.path, os.O_PATH)
    call_libc("umount2", bytes(local.path), MNT_DETACH)
    with open(os.open("log", os.O_RDONLY, dir_fd=root), "rb") as file:
        os.close(root)
        append_record(remote.path / "log")
        assert get_kernel_size(file.fileno()) == 2 * len(RECORD)
        assert read_with_sendfile(file.fileno(), 1000, 0) == 2 * RECORD


def check_sendfile_after_fstat(mount):
    path = mount.path / "log"
    path.write_bytes(RECORD)
    end_time = time.monotonic() + LOAD_DURATION_S

    def append_records():
        with open(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC), "wb", 0) as file:
            while time.monotonic() < end_time:
                file.write(RECORD)

    with ThreadPoolExecutor(1) as executor, path.open("rb") as file:
        appender = executor.submit(append_records)
        while not appender.done():
            size = os.fstat(file.fileno()).st_size
            assert read_with_sendfile(file.fileno(), 1, size - 1) == RECORD[-1:]
        appender.result()


def test_sendfile_reaches_the_size_from_fstat_during_local_appends(cell, start_mount):
    check_sendfile_after_fstat(start_mount(cell, cell.create_volume()))


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_sendfile_reaches_the_size_from_fstat_on_a_shared_mount(cell, start_mount):
    check_sendfile_after_fstat(start_mount(cell, cell.create_volume(), "--shared"))


def test_sendfile_shows_a_cached_append_only_at_its_stored_offset(mount_pair):
    local_path, remote_path = (root / "log" for root in mount_pair)
    local_path.write_bytes(b"start")
    with local_path.open("r+b", 0) as local_file, remote_path.open("ab", 0) as remote_file:
        fcntl.fcntl(local_file, fcntl.F_SETFL, os.O_APPEND)
        for _ in range(20):
            read_with_sendfile(local_file.fileno(), 4096, 0)
            local_file.write(b",local")
            data = read_with_sendfile(local_file.fileno(), 4096, 0)
            remote_file.write(b",remote")
            os.fsync(remote_file)
            os.fsync(local_file)
            assert remote_path.read_bytes().startswith(data)


@pytest.mark.parametrize("method", ["pread", "fstat", "lseek", "sendfile"])
def test_every_result_includes_the_acknowledged_appends(mount_pair, method):
    acknowledged_size = multiprocessing.get_context("fork").RawValue("q", 0)

    def append_records(path):
        with open(path, "ab", buffering=0) as file:
            while time.monotonic() < end_time:
                file.write(b"x" * 37)
                os.fsync(file.fileno())
                acknowledged_size.value += 37

    def check_size(path):
        descriptor = os.open(path, os.O_RDONLY)
        while time.monotonic() < end_time:
            size = acknowledged_size.value
            if method == "fstat":
                assert os.fstat(descriptor).st_size >= size
            elif method == "lseek":
                assert os.lseek(descriptor, 0, os.SEEK_END) >= size
            else:
                read_range = os.pread if method == "pread" else read_with_sendfile
                data = read_range(descriptor, 4096, max(size - 100, 0))
                assert len(data) >= min(size, 100) and b"\0" not in data

    local_path, remote_path = (root / "log" for root in mount_pair)
    remote_path.touch()
    end_time = time.monotonic() + LOAD_DURATION_S
    run_processes((append_records, remote_path), *[(check_size, local_path)] * 6)


def test_lookup_leaves_the_growth_of_a_file_to_the_daemon(mount_pair):
    """A thread that adopts a larger size zeroes the cached bytes beyond it, however late."""
    local_path, remote_path = (root / "log" for root in mount_pair)
    remote_path.write_bytes(RECORD)
    with contextlib.ExitStack() as stack:
        descriptor = os.open(local_path, os.O_PATH)
        stack.callback(os.close, descriptor)
        append_record(remote_path)
        add_link(remote_path)
        for path in local_path.parent.iterdir():
            os.close(os.open(path, os.O_PATH))
        assert get_kernel_size(descriptor) == len(RECORD)
        assert local_path.stat().st_size == get_kernel_size(descriptor) == 2 * len(RECORD)


def test_lookup_of_a_grown_file_updates_its_mode(mount_pair):
    local_path, remote_path = (root / "script" for root in mount_pair)
    remote_path.touch()
    assert local_path.stat().st_size == 0
    remote_path.write_text("#!/bin/sh\necho complete\n")
    remote_path.chmod(0o755)
    link_path = remote_path.with_name("link")
    link_path.hardlink_to(remote_path)
    assert subprocess.check_output([local_path.with_name("link")]) == b"complete\n"


@pytest.mark.time_limit
@pytest.mark.parametrize("change_locally", [change_mode, add_link])
def test_preempted_local_change_zeroes_no_spliced_bytes(mount_pair, change_locally):
    shared_cpus = {random.choice(list(os.sched_getaffinity(0)))}

    def append_records(path):
        with open(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC), "wb", 0) as file:
            while time.monotonic() < end_time:
                file.write(RECORD)

    def interrupt_cpu():
        os.sched_setaffinity(0, shared_cpus)
        while (start_time := time.monotonic()) < end_time:
            while time.monotonic() < start_time + 0.002:
                pass
            time.sleep(random.uniform(0, 0.0005))

    def repeat_change_at_idle_priority(path):
        os.sched_setaffinity(0, shared_cpus)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while time.monotonic() < end_time:
            change_locally(path)

    def splice_last_bytes(path):
        """The pipe refers to the cached pages, so it shows what happens to them after a call."""
        read_end, write_end = os.pipe()
        fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 1 << 20)
        with path.open("rb") as file:
            while time.monotonic() < end_time:
                for _ in range(200):
                    os.sendfile(write_end, file.fileno(), get_kernel_size(file.fileno()) - 1, 1)
                assert 0 not in os.read(read_end, 200)

    local_path, remote_path = (root / "log" for root in mount_pair)
    remote_path.write_bytes(RECORD)
    end_time = time.monotonic() + LOAD_DURATION_S
    run_processes((append_records, remote_path), (interrupt_cpu,), (splice_last_bytes, local_path),
                  (repeat_change_at_idle_priority, local_path))
