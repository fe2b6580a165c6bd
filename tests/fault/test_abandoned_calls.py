"""A mutation takes effect before its caller gets an error, or never."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from support.cell import wait_until
from support.known_issues import mark_known_issue
from support.mount import run_program

MKDIR_WITH_HANDLER = """
import os, signal, sys
signal.signal(signal.SIGHUP, lambda *_: None)
os.mkdir(sys.argv[1])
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


@mark_known_issue("a put that has timed out is executed afterwards", is_race=True)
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


@mark_known_issue("a mkdir that has failed with EINTR is executed afterwards", is_race=True)
def test_interrupted_mkdir_has_no_effect(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    path = start_mount(cell, volume).path
    os.listdir(path)
    with pause_file_server(cell):
        caller = subprocess.Popen([sys.executable, "-c", MKDIR_WITH_HANDLER, path / "new"])
        wait_until(lambda: count_unread_bytes(cell) > 0
                   and "request_wait" in Path(f"/proc/{caller.pid}/wchan").read_text(), 10)
        caller.send_signal(signal.SIGHUP)
        with contextlib.suppress(subprocess.TimeoutExpired):
            caller.wait(timeout=3)
    is_successful = caller.wait() == 0
    cell.write_file(f"{volume}:/barrier", b"")
    assert (b"new" in cell.run("file", "ls", f"{volume}:/").stdout) == is_successful
