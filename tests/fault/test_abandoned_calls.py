"""A mutation takes effect before its caller gets an error, or never."""

import contextlib
import errno
import fcntl
import json
import os
import signal
import subprocess
import sys
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cell import BIN_DIRECTORY, stop_process, wait_until
from support.mount import KERNEL_VERSION, expect_errno, run_program, start_blocked_call
from support.outages import start_outage_after_quota_check

# Exits with the errno of its statement, which it runs after a line of input.
CALLER_WITH_HANDLER = """
import fcntl, os, signal, sys
signal.signal(signal.SIGHUP, lambda *_: None)
log = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
os.write(log, b"-")
exec(sys.argv[2])
os.listdir()
print(flush=True)
input()
try:
    exec(sys.argv[1])
except OSError as error:
    os._exit(error.errno)
os._exit(0)
"""

# The mount queues writes only after a first one has shown the quota.
QUEUING_WRITER = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY)
os.pwrite(file, b"old", 0)
os.fsync(file)
print(flush=True)
input()
exec(sys.argv[2])
print(flush=True)
os.close(file)
"""


@contextlib.contextmanager
def pause_file_server(cell):
    pid = cell.get_pid("file-0")
    stop_process(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def count_unread_bytes(cell):
    """The longest receive queue of the file server's connections."""
    sockets = run_program("ss", "-Htn", "state", "established",
                          "src", "%s:%d" % cell.get_address("file-0"))
    return max(int(line.split()[0]) for line in sockets.splitlines())


def test_put_is_not_executed_after_its_timeout(start_cell):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    with cell.start_command("file", "put", "-", f"{volume}:/file", "--timeout", "4s",
                            stdin=subprocess.PIPE, stderr=subprocess.PIPE) as put:
        put.stdin.write(b"abandoned")
        put.stdin.flush()
        # The command has resolved the path once it has read its input.
        wait_until(lambda: fcntl.ioctl(put.stdin, termios.FIONREAD, bytes(4)) == bytes(4))
        with pause_file_server(cell):
            error_text = put.communicate()[1]
    assert put.returncode == 3 and b"may have been executed" in error_text
    cell.write_file(f"{volume}:/barrier", b"")
    assert cell.read_file(f"{volume}:/file") == b"old"


@pytest.mark.parametrize("byte_count", [10, 2000])
def test_put_is_not_executed_after_it_is_killed(start_cell, byte_count):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    with cell.start_command("file", "put", "-", f"{volume}:/file", stdin=subprocess.PIPE) as put:
        put.stdin.write(bytes(byte_count))
        put.stdin.flush()
        wait_until(lambda: fcntl.ioctl(put.stdin, termios.FIONREAD, bytes(4)) == bytes(4))
        with pause_file_server(cell):
            put.stdin.close()
            wait_until(lambda: count_unread_bytes(cell) > 0)
            put.kill()
            put.wait()
    cell.write_file(f"{volume}:/barrier", b"")
    assert cell.read_file(f"{volume}:/file") == b"old"


def test_location_change_is_not_proposed_after_its_timeout(start_cell):
    cell = start_cell(location_servers=3)
    sync_site = cell.wait_for_sync_site()
    follower_pids = [cell.get_pid(f"location-{index}") for index in range(3)
                     if f"location-{index}" != sync_site]
    environment = cell.get_environment()
    with subprocess.Popen(
            [BIN_DIRECTORY / "cellfs-rpc-bridge", environment["CELLFS_CONFIG"],
             cell.directory / "admin.token", sync_site, "%s:%d" % cell.get_address(sync_site)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as bridge:
        def allocate_id(client_id, timeout_ms=10_000):
            request = {"count": 1, "request_id": {"client_id": client_id, "sequence": 1}}
            print("AllocateIds", timeout_ms, json.dumps(request), file=bridge.stdin, flush=True)
            return int(json.loads(bridge.stdout.readline().split(" ", 1)[1]).get("first_id", 0))

        first_id = wait_until(lambda: allocate_id(1))
        for pid in follower_pids:
            stop_process(pid)
        try:
            assert not allocate_id(2, timeout_ms=50)
        finally:
            for pid in follower_pids:
                os.kill(pid, signal.SIGCONT)
        assert wait_until(lambda: allocate_id(3)) == first_id + 1


@pytest.fixture
def interrupt_call(start_cell, start_mount):
    """Yields a context manager that keeps the server paused, and a signalled caller waiting."""
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", b"old")
    cell.write_file(f"{volume}:/quota", b"")  # Its creation would outdate the caller's listing.
    path = start_mount(cell, volume).path

    @contextlib.contextmanager
    def interrupt(statement, signal_number, setup=""):
        caller = subprocess.Popen([sys.executable, "-c", CALLER_WITH_HANDLER, statement, setup],
                                  cwd=path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with caller.stdin, caller.stdout:
            caller.stdout.readline()
            with start_outage_after_quota_check(path, pause_file_server, cell):
                caller.stdin.write(b"\n")
                caller.stdin.flush()
                wait_until(lambda: count_unread_bytes(cell) > 0
                           and "request_wait" in Path(f"/proc/{caller.pid}/wchan").read_text())
                caller.send_signal(signal_number)
                yield caller
        caller.wait()
        cell.write_file(f"{volume}:/barrier", b"")

    return interrupt, start_mount(cell, volume).path  # The caller's mount has its own cache.


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_abandoned_mkdir_is_not_executed_later(interrupt_call, signal_number):
    interrupt, path = interrupt_call
    with interrupt("os.mkdir('new')", signal_number) as caller:
        assert caller.wait(timeout=60) in (errno.EINTR, errno.ETIMEDOUT, -signal.SIGKILL)
    assert sorted(os.listdir(path)) == ["barrier", "log", "quota"]


def test_mkdir_that_returns_eintr_has_no_effect(interrupt_call):
    interrupt, path = interrupt_call
    with (interrupt("os.mkdir('new')", signal.SIGHUP) as caller,
          contextlib.suppress(subprocess.TimeoutExpired)):
        caller.wait(timeout=1)
    assert (caller.returncode, "new" in os.listdir(path)) in {
        (0, True), (errno.EINTR, False), (errno.ETIMEDOUT, False)}


def test_handled_signal_does_not_repeat_a_synchronous_append(interrupt_call):
    interrupt, path = interrupt_call
    with (interrupt("os.write(log, b'+')", signal.SIGHUP) as caller,
          contextlib.suppress(subprocess.TimeoutExpired)):
        caller.wait(timeout=1)
    assert (caller.returncode, (path / "log").read_bytes()) == (0, b"old-+")


@pytest.mark.parametrize("byte_count", [1, 2000])
def test_synchronous_append_is_not_stored_after_its_error(interrupt_call, byte_count):
    interrupt, path = interrupt_call
    statement = f"""
try:
    os.write(log, bytes({byte_count}))
except TimeoutError:
    print(flush=True)
    os.write(log, b"next")
"""
    with interrupt(statement, signal.SIGHUP) as caller:
        caller.stdout.readline()
    assert (caller.returncode, (path / "log").read_bytes()) == (0, b"old-next")


def test_synchronous_append_behind_a_queued_write_is_not_stored_after_its_error(interrupt_call):
    interrupt, path = interrupt_call
    # os.write would repeat the call after EINTR.
    statement = "os.write(buffered, b'first'); print(libc.write(log, b'+', 1), flush=True)"
    setup = ("import ctypes; libc = ctypes.CDLL(None);"
             "buffered = os.open('log', os.O_WRONLY | os.O_APPEND)")
    with interrupt(statement, signal.SIGHUP, setup) as caller:
        assert int(caller.stdout.readline()) == -1
    assert (caller.returncode, (path / "log").read_bytes()) == (0, b"old-first")


def test_synchronous_append_after_fcntl_is_not_stored_after_its_error(interrupt_call):
    interrupt, path = interrupt_call
    setup = ("import ctypes, fcntl; file = os.open('log', os.O_RDWR | os.O_SYNC);"
             "fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND); os.read(file, 3)")
    statement = ("print(ctypes.CDLL(None).write(file, b'+', 1), flush=True);"
                 "os.write(log, b'next')")
    with interrupt(statement, signal.SIGHUP, setup) as caller:
        byte_count = max(int(caller.stdout.readline()), 0)
    assert (path / "log").stat().st_size == len(b"old-next") + byte_count


def check_large_synchronous_append(interrupt_call, buffer_bytes, buffer_count):
    interrupt, path = interrupt_call
    setup = f"""
import ctypes, mmap
data = mmap.mmap(-1, {buffer_bytes})
buffer = [ctypes.addressof(ctypes.c_char.from_buffer(data)), len(data)]
buffers = (ctypes.c_size_t * {2 * buffer_count})(*buffer * {buffer_count})
"""
    statement = (f"print(ctypes.CDLL(None).writev(log, buffers, {buffer_count}), flush=True);"
                 "os.write(log, b'next')")
    with interrupt(statement, signal.SIGHUP, setup) as caller:
        byte_count = max(int(caller.stdout.readline()), 0)
    assert (path / "log").stat().st_size == len(b"old-next") + byte_count


@pytest.mark.parametrize("byte_count", [1 << 20, 3 << 20])
def test_large_synchronous_append_is_not_stored_after_its_error(interrupt_call, byte_count):
    check_large_synchronous_append(interrupt_call, byte_count, 1)


def test_synchronous_append_of_two_parts_is_not_stored_after_its_error(interrupt_call):
    check_large_synchronous_append(interrupt_call, 1, 300)


def test_synchronous_append_in_a_stopped_server_is_not_stored_after_its_error(start_cell,
                                                                              start_mount):
    record_bytes = 70_000
    script = f"""
import os, signal, sys
signal.signal(signal.SIGHUP, lambda *_: None)
log, byte_count = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC), 0
try:
    while True:
        byte_count += os.write(log, bytes({record_bytes}))
except TimeoutError:
    print(byte_count)
"""
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", b"")
    path = start_mount(cell, volume).path / "log"

    def interrupt_unread_append():
        with pause_file_server(cell):
            if count_unread_bytes(cell) >= record_bytes:
                writer.send_signal(signal.SIGHUP)
                return writer.communicate(timeout=60)[0]

    with subprocess.Popen([sys.executable, "-c", script, path], stdout=subprocess.PIPE) as writer:
        try:
            wait_until(lambda: cell.run_json("file", "stat", f"{volume}:/log")["size"])
            byte_count = int(wait_until(interrupt_unread_append))
        finally:
            writer.kill()
    cell.write_file(f"{volume}:/barrier", b"")
    assert len(cell.read_file(f"{volume}:/log")) == byte_count


@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_unlock_that_takes_effect_does_not_return_eintr(interrupt_call, function):
    interrupt, _ = interrupt_call
    # Python's own functions repeat a call after EINTR.
    arguments = "fcntl.LOCK_UN" if function == "flock" else "os.F_ULOCK, ctypes.c_long(0)"
    setup = ("import ctypes; libc = ctypes.CDLL(None, use_errno=True);"
             f"fcntl.{function}(log, fcntl.LOCK_EX)")
    with interrupt(f"libc.{function}(log, {arguments}); print(ctypes.get_errno(), flush=True)",
                   signal.SIGHUP, setup) as caller:
        assert int(caller.stdout.readline()) == errno.ETIMEDOUT


def test_write_of_a_killed_program_does_not_replace_a_later_one(client_network, start_cell,
                                                                start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    with client_network.enter_client_machine():
        path = start_mount(cell, volume).path / "file"
    with subprocess.Popen([sys.executable, "-c", QUEUING_WRITER, path, "os.write(file, b'bad')"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as writer:
        writer.stdout.readline()
        with start_outage_after_quota_check(path.parent, client_network.drop_packets):
            writer.stdin.write(b"\n")
            writer.stdout.readline()
            wait_until(lambda: "request_wait" in Path(f"/proc/{writer.pid}/wchan").read_text())
            writer.kill()
            writer.wait()
            descriptor = os.open(start_mount(cell, volume).path / "file", os.O_WRONLY)
            os.write(descriptor, b"new")
            os.close(descriptor)
    os.listdir(path.parent)
    assert path.read_bytes() == b"new"


@pytest.fixture
def kill_writer(client_network, start_cell, start_mount):
    """Returns a context manager that keeps a mount cut off after its writer was killed."""
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    with client_network.enter_client_machine():
        mount = start_mount(cell, volume)

    @contextlib.contextmanager
    def kill(statement, is_reconnecting=False):
        command = [sys.executable, "-c", QUEUING_WRITER, mount.path / "file", statement]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              bufsize=0) as writer:
            writer.stdout.readline()
            with start_outage_after_quota_check(mount.path, client_network.drop_packets):
                writer.stdin.write(b"\n")
                writer.stdout.readline()
                if is_reconnecting:
                    wait_until(lambda: run_program(
                        "nsenter", f"--net=/proc/{mount.process.pid}/ns/net", "ss", "-Htn",
                        "state", "syn-sent", "dst", "%s:%d" % cell.get_address("file-0")))
                writer.kill()
                writer.wait(timeout=60)
                yield
        # The append follows the abandoned writes, whose failure does not concern it.
        with open(mount.path / "file", "ab") as file:
            file.write(b"+")

    return kill, mount, start_mount(cell, volume).path / "file"


@pytest.mark.parametrize("is_reconnecting", [False, True])
def test_conflicting_write_of_a_killed_program_is_saved(kill_writer, is_reconnecting):
    kill, mount, remote_path = kill_writer
    with kill("os.write(file, b'bad' * 100_000); print(flush=True); input()", is_reconnecting):
        remote_path.write_bytes(b"new")
    assert remote_path.read_bytes() == (mount.path / "file").read_bytes() == b"new+"
    saved_paths = mount.cache_directory.glob("failed-writes/*/*.offset-0")
    assert [path.read_bytes() for path in saved_paths] == [b"bad" * 100_000]


def test_killed_program_does_not_fail_the_writes_of_another(client_network, start_cell,
                                                            start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old---")
    with client_network.enter_client_machine():
        path = start_mount(cell, volume).path / "file"
    remote_path = start_mount(cell, volume).path / "file"

    def start_writer(statement):
        writer = subprocess.Popen(
            [sys.executable, "-c", QUEUING_WRITER, path,
             f"{statement}; print(flush=True); input()"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        writer.stdout.readline()
        return writer

    with (start_writer("os.pwrite(file, b'own', 3)") as running_writer,
          start_writer("os.pwrite(file, b'bad', 0)") as killed_writer):
        with start_outage_after_quota_check(path.parent, client_network.drop_packets):
            for writer in (killed_writer, running_writer):
                writer.stdin.write(b"\n")
                writer.stdout.readline()
            killed_writer.kill()
            killed_writer.wait(timeout=60)
            with open(remote_path, "r+b") as file:
                file.write(b"new")
        running_writer.communicate(b"\n")
    assert running_writer.returncode == 0
    assert remote_path.read_bytes() == path.read_bytes() == b"newown"


@pytest.fixture
def abandon_write(client_network, start_cell, start_mount):
    """Returns a context manager, a mount's path of a file, and another mount's.

    In the block, the first mount is cut off, and has queued b"bad" through the descriptor. The
    block's end kills a process that shares the descriptor, and writes b"new" on the other mount.
    """
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old---")
    with client_network.enter_client_machine():
        path = start_mount(cell, volume).path / "file"
    remote_path = start_mount(cell, volume).path / "file"

    @contextlib.contextmanager
    def abandon(descriptor):
        script = QUEUING_WRITER.replace("os.open(sys.argv[1], os.O_WRONLY)", str(descriptor))
        statement = "os.pwrite(file, b'bad', 0); os.pwrite(file, b'!', 9); print(); input()"
        with subprocess.Popen([sys.executable, "-uc", script, path, statement], bufsize=0,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              pass_fds=[descriptor]) as writer:
            writer.stdout.readline()
            with start_outage_after_quota_check(path.parent, client_network.drop_packets):
                writer.stdin.write(b"\n")
                writer.stdout.readline()
                yield
                writer.kill()
                writer.wait(timeout=60)
                with open(remote_path, "r+b") as file:
                    file.write(b"new")

    return abandon, path, remote_path


@pytest.mark.parametrize("flags, offsets, expected", [
    (os.O_WRONLY, [5], b"new--+"), (os.O_WRONLY, [1, 1], b"n+w---"),
    (os.O_WRONLY | os.O_APPEND, [0], b"new---+")], ids=["sent", "unsent", "append"])
def test_conflict_of_a_killed_program_fails_only_its_descriptor(abandon_write, flags, offsets,
                                                                expected):
    abandon, path, remote_path = abandon_write
    shared = os.open(path, os.O_WRONLY)
    with open(os.open(path, flags), "wb") as other:
        try:
            with abandon(shared):
                for offset in offsets:
                    os.pwrite(other.fileno(), b"+", offset)
            os.fsync(other)
            with expect_errno(errno.EIO):
                os.fsync(shared)
            with expect_errno(errno.EIO):
                os.pwrite(shared, b"late", 0)
        finally:
            with contextlib.suppress(OSError):
                os.close(shared)
    assert remote_path.read_bytes() == path.read_bytes() == expected


@pytest.mark.skipif(KERNEL_VERSION < (6, 18),
                    reason="the killed program's close would wait for chmod's inode lock")
def test_conflict_of_a_killed_program_keeps_the_chmod_of_another(abandon_write):
    abandon, path, remote_path = abandon_write
    shared = os.open(path, os.O_WRONLY)
    try:
        with ThreadPoolExecutor() as executor:
            with abandon(shared):
                change = start_blocked_call(executor, os.fchmod, shared, 0o640)
            change.result()
    finally:
        with contextlib.suppress(OSError):
            os.close(shared)
    assert (remote_path.stat().st_mode & 0o777, remote_path.read_bytes()) == (0o640, b"new---")


def test_writes_of_a_killed_program_reach_an_unchanged_file(kill_writer):
    kill, mount, remote_path = kill_writer
    with kill("for index in range(40): os.pwrite(file, b'x', 4 + 2 * index)"):
        pass
    assert remote_path.read_bytes() == b"old" + b"\0x" * 40 + b"+"
    assert not (mount.cache_directory / "failed-writes").exists()


def test_synchronous_append_that_the_network_delays_is_not_stored_after_its_error(
        client_network, start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", b"old")
    with client_network.enter_client_machine():
        mount = start_mount(cell, volume)
    enter_command = ["nsenter", f"--net=/proc/{mount.process.pid}/ns/net"]
    with subprocess.Popen([sys.executable, "-c", CALLER_WITH_HANDLER,
                           "os.write(log, bytes(2000))", ""],
                          cwd=mount.path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
        caller.stdout.readline()
        # The last packet of the append waits for about 5 s.
        run_program(*enter_command,
                    *"tc qdisc add dev eth0 root tbf rate 1kbit burst 1600 limit 1mb".split())
        caller.stdin.write(b"\n")
        caller.stdin.flush()
        wait_until(lambda: "request_wait" in Path(f"/proc/{caller.pid}/wchan").read_text())
        caller.send_signal(signal.SIGHUP)
    time.sleep(10)
    run_program(*enter_command, "tc", "qdisc", "delete", "dev", "eth0", "root")
    cell.write_file(f"{volume}:/barrier", b"")
    is_stored = cell.read_file(f"{volume}:/log") != b"old-"
    assert is_stored == (caller.returncode == 0)


def test_blocked_termination_signal_does_not_end_a_call(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/directory/file", b"data")
    path = start_mount(cell, volume).path / "directory/file"
    # os.open would repeat the call after EINTR.
    script = """
import ctypes, os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
os.kill(os.getpid(), signal.SIGHUP)
libc = ctypes.CDLL(None, use_errno=True)
sys.exit(ctypes.get_errno() if libc.open(sys.argv[1].encode(), os.O_RDONLY) < 0 else 0)
"""
    with pause_file_server(cell):
        caller = subprocess.Popen([sys.executable, "-Ic", script, path])
        wait_until(lambda: Path(f"/proc/{caller.pid}/wchan").read_text() == "request_wait_answer")
        caller.send_signal(signal.SIGALRM)
        with contextlib.suppress(subprocess.TimeoutExpired):
            caller.wait(timeout=1)  # Only the failure depends on it.
    assert caller.wait(timeout=60) == 0
