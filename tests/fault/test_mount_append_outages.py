"""A file that one mount both reads and appends to, while no callback covers it."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from support.cell import wait_until
from support.mount import (LIBC, expect_errno, read_with_sendfile, run_program, start_blocked_call,
                           wait_for_lease_end)


@pytest.fixture(scope="module")
def cell(start_module_cell):
    return start_module_cell(location_servers=1)


@pytest.fixture
def volume(cell):
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    return name


@contextlib.contextmanager
def pause_server(cell):
    cell.pause_node("file-0")
    try:
        wait_for_state(cell.get_pid("file-0"), "T")
        yield
    finally:
        cell.resume_node("file-0")


def wait_for_state(process_id, state):
    wait_until(lambda: Path(f"/proc/{process_id}/stat").read_text().split()[2] == state)


def wait_for_request(process):
    wait_until(lambda: Path(f"/proc/{process.pid}/wchan").read_text() == "request_wait_answer")


def append_and_tell(file, data):
    """Unlike os.write, it does not repeat the call after EINTR."""
    assert LIBC.write(file.fileno(), data, len(data)) == len(data)
    return file.tell()


@pytest.mark.parametrize("absence", ["partition", "partition_of_shared_mount", "freeze"])
def test_reads_and_appends_see_a_remote_append(client_network, start_cell, start_mount, absence):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    with client_network.enter_client_machine():
        mount = start_mount(cell, volume, *["--shared"] * ("shared" in absence))
    other = start_mount(cell, volume)
    with (ThreadPoolExecutor() as executor, open(mount.path / "file", "rb") as reader,
          open(mount.path / "file", "ab", 0) as writer):
        writer.write(b" first")
        os.fsync(writer)
        with mount.freeze() if absence == "freeze" else client_network.drop_packets():
            with open(other.path / "file", "ab") as remote_writer:
                remote_writer.write(b" remote")
            read = executor.submit(os.pread, reader.fileno(), 7, len(b"old first"))
            append = executor.submit(append_and_tell, writer, b" last")
            assert not wait([read, append], timeout=0.5).done
        assert read.result() == b" remote"
        # The position ignores an append of another machine that the kernel had not heard of.
        assert append.result() == len(b"old first last")
        assert read_with_sendfile(reader.fileno(), 100, 0) == b"old first remote last"
    assert cell.read_file(f"{volume}:/file") == b"old first remote last"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_waiting_append_can_be_interrupted(cell, volume, start_mount, signal_number):
    mount = start_mount(cell, volume)
    with (open(mount.path / "file", "a+b", 0) as file,
          subprocess.Popen(["env", "--default-signal", "cat"], bufsize=0, stdin=subprocess.PIPE,
                           stdout=file) as writer):
        writer.stdin.write(b" first")
        wait_until(lambda: os.fstat(file.fileno()).st_size == len(b"old first"))
        os.fsync(file)
        with pause_server(cell):
            wait_for_lease_end()
            subprocess.run(["true"], check=True)  # It closes its copy of the descriptor.
            writer.stdin.write(b" interrupted")
            wait_for_request(writer)
            writer.send_signal(signal_number)
            assert writer.wait(timeout=60) == -signal_number
        assert append_and_tell(file, b" last") == len(b"old first last")
    assert cell.read_file(f"{volume}:/file") == b"old first last"


def test_waiting_append_of_another_mount_does_not_delay_a_signal(cell, volume, start_mount):
    """The file has the same inode number on both mounts."""
    with contextlib.ExitStack() as stack:
        mounts = [start_mount(cell, volume) for _ in range(2)]
        files = [stack.enter_context(open(mount.path / "file", "a+b", 0)) for mount in mounts]
        writers = [stack.enter_context(subprocess.Popen(
            ["cat"], bufsize=0, stdin=subprocess.PIPE, stdout=file)) for file in files]
        for writer in writers:
            writer.stdin.write(b"-")
        wait_until(lambda: cell.read_file(f"{volume}:/file") == b"old--")
        for file in files:
            os.fsync(file)
        with pause_server(cell):
            wait_for_lease_end()
            for writer in writers:
                writer.stdin.write(b"+")
                wait_for_request(writer)
            writers[0].kill()
            assert writers[0].wait(timeout=60) == -signal.SIGKILL
    assert cell.read_file(f"{volume}:/file") == b"old--+"


def test_concurrent_appends_outlast_an_outage(cell, volume, start_mount):
    """One of them waits for the server with the inode's lock, and the others wait for that lock."""
    def append_until_stopped(file):
        positions = []
        while not is_stopped.wait(0.01):
            positions.append(append_and_tell(file, b"-"))
        return positions

    path, is_stopped = start_mount(cell, volume).path / "file", threading.Event()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        files = [stack.enter_context(open(path, "a+b", 0)) for _ in range(3)]
        writers = [executor.submit(append_until_stopped, file) for file in files]
        try:
            with pause_server(cell):
                wait_for_lease_end()
        finally:
            is_stopped.set()
        positions = sorted(position for writer in writers for position in writer.result())
    assert positions == list(range(len(b"old-"), len(cell.read_file(f"{volume}:/file")) + 1))


def test_waiting_append_ends_after_the_outage_timeout(cell, volume, start_mount):
    mount = start_mount(cell, volume, "--outage-timeout", 3)
    with open(mount.path / "file", "a+b", 0) as file:
        with pause_server(cell):
            wait_for_lease_end()
            with expect_errno(errno.ETIMEDOUT):
                file.write(b" refused")
        assert append_and_tell(file, b" new") == len(b"old new")
    assert cell.read_file(f"{volume}:/file") == b"old new"


def test_first_append_of_a_plain_descriptor_gets_the_true_position(cell, volume, start_mount):
    mount = start_mount(cell, volume)
    with ThreadPoolExecutor() as executor, open(mount.path / "file", "r+b", 0) as file:
        with pause_server(cell):
            wait_for_lease_end()
            append = executor.submit(os.pwritev, file.fileno(), [b" new"], -1, os.RWF_APPEND)
            assert not wait([append], timeout=0.5).done
        assert append.result() == 4 and file.tell() == len(b"old new")
    assert cell.read_file(f"{volume}:/file") == b"old new"


def test_daemon_makes_no_request_of_its_own_in_an_outage(cell, volume, start_mount):
    """The kernel cannot freeze a thread that waits for a FUSE reply, so a suspend would fail."""
    mount = start_mount(cell, volume)
    with open(mount.path / "file", "a+b", 0), pause_server(cell):
        wait_for_lease_end()
        assert "request_wait_answer" not in [
            path.read_text() for path in Path(f"/proc/{mount.process.pid}/task").glob("*/wchan")]


def test_daemon_with_a_waiting_append_exits_with_its_watchdog(cell, volume, start_mount):
    mount = start_mount(cell, volume)
    daemon_id = mount.process.pid
    watchdog_id = int(run_program("pgrep", "--parent", daemon_id))
    with expect_errno(errno.ENOTCONN), open(mount.path / "file", "a+b", 0) as file:
        with pause_server(cell), ThreadPoolExecutor() as executor:
            start_blocked_call(executor, file.write, b"+")
            for process_id in (watchdog_id, daemon_id):
                os.kill(process_id, signal.SIGKILL)
            assert mount.process.wait(timeout=60) == -signal.SIGKILL


def test_interrupted_append_near_the_quota_is_stored_once(cell, start_mount):
    """Over half of the remaining quota is not queued. Python repeats a write after EINTR."""
    volume = cell.create_volume("--quota", "100K")
    script = """if True:
        import os, signal, sys
        signal.signal(signal.SIGHUP, lambda *_: print(flush=True))
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(descriptor, b"-")
        os.fsync(descriptor)
        print(flush=True)
        sys.stdin.read()
        print(flush=True)
        os.write(descriptor, bytes(60000))
        os.fsync(descriptor)"""
    path = start_mount(cell, volume).path / "file"
    command = [sys.executable, "-c", script, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        with pause_server(cell):
            writer.stdin.close()
            writer.stdout.readline()
            wait_for_state(writer.pid, "S")
            writer.send_signal(signal.SIGHUP)
            writer.stdout.readline()
    assert writer.returncode == 0
    assert len(cell.read_file(f"{volume}:/file")) == 60001
