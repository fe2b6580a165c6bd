"""Calls that wait inside the kernel for another call of the same mount, which waits for a fault."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from support.cell import wait_until
from support.known_issues import mark_known_issue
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
    wait_until(lambda: Path(f"/proc/{process.pid}/stat").read_text().split()[2] == "D")


def has_exited_within(process, timeout_s):
    try:
        process.wait(timeout_s)
    except subprocess.TimeoutExpired:
        return False
    return True


@mark_known_issue("Linux holds one rename lock for the whole mount")
def test_rename_does_not_wait_for_another_server(start_cell, start_mount):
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
            start_blocked_call(
                executor, lambda: os.rename("file", "file", src_dir_fd=source, dst_dir_fd=target))
            rename = executor.submit(os.rename, root / "source/file", root / "target/file")
            is_done = bool(wait([rename], timeout=3).done)
        finally:
            cell.resume_node("file-1")
    os.close(source)
    os.close(target)
    assert is_done


@mark_known_issue("Linux locks a directory until a creation in it ends", is_race=True)
def test_listing_does_not_wait_for_a_frozen_client(cell, start_mount):
    volume = cell.create_volume()
    root, frozen = start_mount(cell, volume).path, start_mount(cell, volume)
    os.listdir(frozen.path)
    with ThreadPoolExecutor(2) as executor, frozen.freeze():
        start_blocked_call(executor, os.mkdir, root / "directory")
        wait_until(lambda: cell.run("file", "ls", f"{volume}:/").stdout)
        assert wait([executor.submit(os.listdir, root)], timeout=2).done


@mark_known_issue("Linux waits for a directory's lock uninterruptibly")
def test_kill_ends_a_creation_that_waits_behind_another(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    root = start_mount(cell, cell.create_volume()).path
    directory = os.open(root, os.O_RDONLY)
    with ThreadPoolExecutor() as executor, subprocess.Popen(
            ["sh", "-c", "echo; read line; : >second"], cwd=root, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE) as creator:
        creator.stdout.readline()  # While it starts, a page fault can also put it in state D.
        cell.pause_node("file-0")
        try:
            start_blocked_call(executor, lambda: os.mkdir("first", dir_fd=directory))
            creator.stdin.close()
            wait_for_kernel_wait(creator)
            creator.kill()
            has_exited = has_exited_within(creator, 3)
        finally:
            cell.resume_node("file-0")
    os.close(directory)
    assert has_exited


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
