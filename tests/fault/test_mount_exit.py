"""The pages of open files when their daemon ends, is frozen or cannot start threads."""

import contextlib
import errno
import fcntl
import mmap
import os
import resource
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from support.cell import wait_until
from support.mappings import load_bytes, map_file
from support.mount import (expect_errno, is_splice_cached, read_with_sendfile,
                           requires_shared_mappings, run_program, start_blocked_call)

# Dirties a page, and prints its first bytes after one line of input.
MAPPER_SCRIPT = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:1] = b"m"
print(flush=True)
sys.stdin.readline()
print(mapping[:3])
"""
# Overwrites the file, or reads it through the page cache, until a call fails.
LOOP_SCRIPT = """
import mmap, os, sys
is_writer = sys.argv[2] == "write"
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC if is_writer else os.O_RDONLY)
data = bytes(1 << 20) if is_writer else mmap.mmap(descriptor, 1 << 20, access=mmap.ACCESS_COPY)
target = descriptor if is_writer else os.memfd_create("target")
while True:
    os.pwrite(target, data, 0)
"""


@pytest.fixture
def volume(cell):
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    return name


def end_mount(mount, method):
    if method == "unmount":
        mount.cell.run("unmount", "--force", mount.path)
    else:
        getattr(mount.process, method)()
    mount.process.wait(timeout=60)


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_ended_mount_fails_a_wait_for_a_lock(cell, volume, start_mount, lock):
    local, remote = (start_mount(cell, volume) for _ in range(2))
    waiter = os.open(local.path / "file", os.O_WRONLY)
    with ThreadPoolExecutor() as executor, open(remote.path / "file", "ab") as holder:
        lock(holder, fcntl.LOCK_EX)
        call = start_blocked_call(executor, lock, waiter, fcntl.LOCK_EX)
        end_mount(local, "terminate")
        with expect_errno(errno.ENOTCONN):
            call.result()
    with contextlib.suppress(OSError):
        os.close(waiter)


@requires_shared_mappings
@pytest.mark.parametrize("method", ["terminate", "unmount", "kill"])
def test_ended_mount_serves_no_pages(cell, volume, start_mount, method):
    mount = start_mount(cell, volume)
    # A sendfile through the page cache ends at the kernel's size without a request.
    offsets = [0] if is_splice_cached(mount.path) else [0, 3]
    descriptor = os.open(mount.path / "file", os.O_RDONLY)
    with subprocess.Popen([sys.executable, "-c", MAPPER_SCRIPT, mount.path / "file"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mapper:
        try:
            assert mapper.stdout.readline() == b"\n"
            assert read_with_sendfile(descriptor, 3, 0) == b"mld"
            end_mount(mount, method)
            if method != "kill":
                assert cell.read_file(f"{volume}:/file") == b"mld"
            writer = start_mount(cell, volume)
            (writer.path / "file").write_bytes(b"longer")
            for offset in offsets:
                with expect_errno(errno.ENOTCONN, errno.EIO):
                    read_with_sendfile(descriptor, 3, offset)
            assert mapper.communicate(b"\n")[0] == b""
            assert mapper.returncode == -signal.SIGBUS
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)


def test_crash_during_a_blocked_invalidation_ends_waiting_reads(cell, volume, start_mount):
    def start_loop(loop_mount, mode):
        return subprocess.Popen([sys.executable, "-c", LOOP_SCRIPT, loop_mount.path / "file", mode])

    def has_blocked_invalidation():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has exited.
            return any("folio_wait" in path.read_text()
                       for path in Path(f"/proc/{mount.process.pid}/task").glob("*/wchan"))

    def pause_in_blocked_invalidation():
        mount.resume()
        time.sleep(0.01)
        mount.pause()
        return has_blocked_invalidation()

    cell.write_file(f"{volume}:/file", bytes(1 << 20))
    mount, remote = start_mount(cell, volume), start_mount(cell, volume)
    resource.prlimit(mount.process.pid, resource.RLIMIT_CORE, (0, 0))
    writer, readers = start_loop(remote, "write"), [start_loop(mount, "read") for _ in range(6)]
    try:
        wait_until(pause_in_blocked_invalidation)
        mount.process.send_signal(signal.SIGABRT)
        mount.resume()
        assert mount.process.wait(timeout=60) == -signal.SIGABRT
        assert all(reader.wait(timeout=60) == 1 for reader in readers)
    finally:
        mount.stop()
        for process in (writer, *readers):
            process.kill()
            process.wait()
    mount.start()
    assert (mount.path / "file").read_bytes() == bytes(1 << 20)


@requires_shared_mappings
def test_forced_unmount_with_a_short_timeout_keeps_dirty_pages(cell, volume, start_mount):
    mount = start_mount(cell, volume)
    with subprocess.Popen([sys.executable, "-c", MAPPER_SCRIPT, mount.path / "file"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mapper:
        assert mapper.stdout.readline() == b"\n"
        with mount.freeze():
            unmount = cell.start_command("unmount", "--force", "--timeout", "10ms", mount.path)
            time.sleep(1)
        assert unmount.wait(timeout=60) in (0, 3)
        assert mount.process.wait(timeout=60) == 0
        mapper.kill()
    assert cell.read_file(f"{volume}:/file") == b"mld"


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_daemon_stays_coherent_at_the_process_limit(cell, volume, start_mount):
    mount, writer = start_mount(cell, volume), start_mount(cell, volume)
    mount.restart_as_nobody()
    run_program("prlimit", "--nproc=1", "--pid", mount.process.pid, user="nobody", group="nogroup")
    with open(mount.path / "file", "rb") as file:
        for contents in (b"new", b"longer"):
            assert read_with_sendfile(file.fileno(), 1, 0)
            (writer.path / "file").write_bytes(contents)
            assert read_with_sendfile(file.fileno(), 10, 0) == contents


@requires_shared_mappings
@pytest.mark.parametrize("last_offset", [100, 100 * mmap.PAGESIZE], ids=["dirty", "clean"])
def test_frozen_daemon_with_a_dirty_page_serves_no_stale_page(cell, volume, start_mount,
                                                              last_offset):
    cell.write_file(f"{volume}:/file", bytes(last_offset) + b"old")
    frozen, writer = start_mount(cell, volume), start_mount(cell, volume)
    with (open(frozen.path / "file", "rb") as reader,
          mmap.mmap(reader.fileno(), 0, access=mmap.ACCESS_COPY) as view,
          map_file(frozen.path / "file", close_errno=errno.EIO) as (_, mapping),
          open(writer.path / "file", "r+b", buffering=0) as remote,
          ThreadPoolExecutor() as executor):
        assert view[last_offset:] == b"old"
        mapping[:1] = b"m"
        with frozen.freeze():
            os.pwrite(remote.fileno(), b"new", last_offset)
            os.fsync(remote)
            reads = [executor.submit(load_bytes, view, last_offset, 3)]
            if last_offset >= mmap.PAGESIZE:  # See "Limits" in docs/user/posix.md.
                reads.append(executor.submit(read_with_sendfile, reader.fileno(), 3, last_offset))
            wait(reads, timeout=1)
        assert [read.result() for read in reads] == [b"new"] * len(reads)
