"""A mutation takes effect before its caller gets an error, or never."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.cell import wait_until
from support.mount import run_program

# Exits with the errno of its statement, which it runs after a line of input.
CALLER_WITH_HANDLER = """
import os, signal, sys
signal.signal(signal.SIGHUP, lambda *_: None)
log = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
os.write(log, b"-")
print(flush=True)
input()
try:
    exec(sys.argv[1])
except OSError as error:
    os._exit(error.errno)
os._exit(0)
"""


@contextlib.contextmanager
def pause_file_server(cell):
    cell.pause_node("file-0")
    try:
        yield
    finally:
        cell.resume_node("file-0")


def count_unread_bytes(cell):
    """The longest receive queue of the file server's connections."""
    port = cell.get_address("file-0")[1]
    sockets = run_program("ss", "-Htn", "state", "established", f"sport = :{port}")
    return max(int(line.split()[0]) for line in sockets.splitlines())


def test_put_is_not_executed_after_its_timeout(start_cell):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    with cell.start_command("file", "put", "-", f"{volume}:/file", "--timeout", "4s",
                            stdin=subprocess.PIPE) as put:
        wait_until(lambda: put.poll() is not None or any(
            "pipe" in path.read_text() for path in Path(f"/proc/{put.pid}").glob("task/*/wchan")))
        with pause_file_server(cell):
            put.communicate(b"abandoned")
    assert put.returncode != 0
    cell.write_file(f"{volume}:/barrier", b"")
    assert cell.read_file(f"{volume}:/file") == b"old"


@pytest.fixture
def interrupt_call(start_cell, start_mount):
    """Yields a context manager that keeps the server paused, and a signalled caller waiting."""
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/log", b"old")
    path = start_mount(cell, volume).path

    @contextlib.contextmanager
    def interrupt(statement, signal_number):
        caller = subprocess.Popen([sys.executable, "-c", CALLER_WITH_HANDLER, statement], cwd=path,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with caller.stdin, caller.stdout:
            caller.stdout.readline()
            os.listdir(path)
            with pause_file_server(cell):
                caller.stdin.write(b"\n")
                caller.stdin.flush()
                wait_until(lambda: count_unread_bytes(cell) > 0
                           and "request_wait" in Path(f"/proc/{caller.pid}/wchan").read_text())
                caller.send_signal(signal_number)
                yield caller
        caller.wait()
        cell.write_file(f"{volume}:/barrier", b"")

    return interrupt, path


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_abandoned_mkdir_is_not_executed_later(interrupt_call, signal_number):
    interrupt, path = interrupt_call
    with interrupt("os.mkdir('new')", signal_number) as caller:
        assert caller.wait(timeout=60) in (errno.EINTR, errno.ETIMEDOUT, -signal.SIGKILL)
    assert sorted(os.listdir(path)) == ["barrier", "log"]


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
    assert (path / "log").read_bytes() == b"old-+"
