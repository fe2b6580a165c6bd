"""Calls that wait inside the kernel for another call of the same mount, which waits for a fault."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cell import wait_until
from support.mount import start_blocked_call

READER = """
import os, signal, sys
signal.signal(signal.SIGINT, lambda *_: os._exit(0))
descriptor = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True)
sys.stdin.read()
os.pread(descriptor, 4096, 4 << 20)
"""


def wait_for_kernel_wait(process):
    """A direct read waits for its request, and a cached one in state D for its page."""
    directory = Path(f"/proc/{process.pid}")
    wait_until(lambda: (directory / "wchan").read_text() == "request_wait_answer"
               or (directory / "stat").read_text().split()[2] == "D")


def has_exited_within(process, timeout_s):
    try:
        process.wait(timeout_s)
    except subprocess.TimeoutExpired:
        return False
    return True


def test_only_renames_between_directories_wait_for_another_server(start_cell, start_mount):
    cell = start_cell(file_servers=2, location_servers=1)
    for volume, server in (("healthy", "file-0"), ("paused", "file-1")):
        cell.run("volume", "create", volume, "--server", server)
        for directory in ("source", "target"):
            cell.run("file", "mkdir", f"{volume}:/{directory}")
        cell.write_file(f"{volume}:/source/file", b"")
    cell.run("mountpoint", "create", "healthy:/paused", "paused")
    root = start_mount(cell, "healthy").path
    # With these, a rename sends no request before it takes the lock.
    source, target = (os.open(root / "paused" / name, os.O_PATH) for name in ("source", "target"))
    with ThreadPoolExecutor(2) as executor:
        cell.pause_node("file-1")
        try:
            renames = [start_blocked_call(
                executor, lambda: os.rename("file", "file", src_dir_fd=source, dst_dir_fd=target))]
            executor.submit(os.rename, root / "source/file", root / "source/other").result(30)
            renames.append(executor.submit(os.rename, root / "source/other", root / "target/file"))
        finally:
            cell.resume_node("file-1")
    os.close(source)
    os.close(target)
    assert [rename.exception() for rename in renames] == [None, None]
    assert os.listdir(root / "target") == os.listdir(root / "paused/target") == ["file"]


def test_handled_signal_ends_a_read_that_waits_for_its_server(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    cell.write_file("root.cell:/file", os.urandom(8 << 20))
    path = start_mount(cell, "root.cell").path / "file"
    with subprocess.Popen([sys.executable, "-c", READER, path],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        reader.stdout.readline()
        cell.pause_node("file-0")
        try:
            reader.stdin.close()
            wait_for_kernel_wait(reader)
            reader.send_signal(signal.SIGINT)
            has_exited = has_exited_within(reader, 3)
        finally:
            cell.resume_node("file-0")
    assert has_exited
