"""Mappings, sendfile and lseek on open descriptors whose callbacks end."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import wait_until
from support.mount import (count_cached_pages, expect_errno, is_splice_cached, open_on_ending_mount,
                           read_with_sendfile, requires_shared_mappings, run_program,
                           start_blocked_call, wait_for_lease_end)

LARGE_FILE_BYTES = 16 << 20


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=2, location_servers=1)


def create_volume_with_file(cell, contents):
    volume = cell.create_volume("--server", "file-1")
    cell.write_file(f"{volume}:/file", contents)
    return volume


@requires_shared_mappings
def test_open_file_is_current_throughout_a_move(cell, start_mount):
    volume = create_volume_with_file(cell, bytes(8))
    first, second = (start_mount(cell, volume).path / "file" for _ in range(2))
    with (open(first, "rb") as reader, open(second, "r+b") as writer,
          open(os.open(first, os.O_WRONLY), "wb") as seeker,
          mmap.mmap(reader.fileno(), 8, prot=mmap.PROT_READ) as mapping):
        size = 8
        for server in ("file-0", "file-1", "file-0"):
            move = cell.start_command("volume", "move", volume, server)
            while move.poll() is None:
                size += 1
                expected = (b"%08d" % size).ljust(size)
                os.pwrite(writer.fileno(), expected, 0)
                os.fsync(writer)
                assert mapping[:] == expected[:8]
                assert read_with_sendfile(reader.fileno(), 2, size - 1) == b" "
                fcntl.flock(seeker, fcntl.LOCK_SH)
                assert os.lseek(seeker.fileno(), 0, os.SEEK_END) == size
            assert move.returncode == 0


def test_appending_descriptor_seeks_to_the_truncated_end(cell, start_mount):
    """The restart's invalidation overtakes the reply to lseek, so the kernel ignores its size."""
    volume = create_volume_with_file(cell, bytes(1000))
    mount, other = start_mount(cell, volume), start_mount(cell, volume)
    with ThreadPoolExecutor() as executor, open(mount.path / "file", "ab") as file:
        os.truncate(other.path / "file", 10)
        cell.kill_node("file-1")
        seek = start_blocked_call(executor, os.lseek, file.fileno(), 0, os.SEEK_END)
        cell.start_node("file-1")
        assert seek.result() == 10


@pytest.mark.parametrize("absence", ["partition", "freeze"])
def test_absent_mount_gives_no_false_end_of_file(client_network, start_cell, start_mount, absence):
    """A sendfile through the page cache ends at the kernel's size without a request."""
    cell = start_cell(file_servers=2, location_servers=1)
    volume = create_volume_with_file(cell, b"old")
    with client_network.enter_client_machine():
        absent = start_mount(cell, volume)
    other = start_mount(cell, volume)
    functions = [os.pread] if is_splice_cached(absent.path) else [os.pread, read_with_sendfile]
    with ThreadPoolExecutor() as executor, open(absent.path / "file", "rb") as file:
        assert file.read() == b"old"
        with client_network.drop_packets() if absence == "partition" else absent.freeze():
            (other.path / "file").write_bytes(b"oldnew")
            reads = [executor.submit(function, file.fileno(), 10, 3) for function in functions]
            assert not wait(reads, timeout=1).done
        assert {read.result() for read in reads} == {b"new"}
        wait_until(lambda: read_with_sendfile(file.fileno(), 10, 3) == b"new")
        assert os.lseek(file.fileno(), 0, os.SEEK_END) == 6


def test_sendfile_loop_with_o_append_passes_the_old_end(client_network, start_cell, start_mount):
    def read_until_end():
        contents = b""
        while data := read_with_sendfile(file.fileno(), 10, len(contents)):
            contents += data
        return contents

    cell = start_cell(file_servers=2, location_servers=1)
    volume = create_volume_with_file(cell, b"old")
    with client_network.enter_client_machine():
        absent = start_mount(cell, volume)
    other = start_mount(cell, volume)
    with ThreadPoolExecutor() as executor, open(absent.path / "file", "a+b") as file:
        assert read_with_sendfile(file.fileno(), 10, 0) == b"old"
        with client_network.drop_packets():
            (other.path / "file").write_bytes(b"oldnew")
            read = executor.submit(read_until_end)
            assert not wait([read], timeout=1).done
        assert read.result() == b"oldnew"


@requires_shared_mappings
def test_dirty_page_is_revoked_and_kept_in_an_outage(cell, start_mount):
    volume = create_volume_with_file(cell, b"old")
    path = start_mount(cell, volume).path / "file"
    # A writable descriptor of this process would make each new command wait for the server.
    script = ("import mmap, os, sys; pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0); "
              "pages[:] = b'new'; print(flush=True); sys.stdin.read(); pages.flush()")
    with (open(path, "rb") as reader,
          subprocess.Popen([sys.executable, "-c", script, path], stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE) as writer):
        writer.stdout.read(1)
        assert count_cached_pages(reader.fileno()) == 1
        cell.pause_node("file-1")
        try:
            wait_until(lambda: count_cached_pages(reader.fileno()) == 0)
        finally:
            cell.resume_node("file-1")
    assert writer.returncode == 0 and cell.read_file(f"{volume}:/file") == b"new"


def test_reads_of_a_dead_server_block_no_other_volume_and_no_kill(cell, start_mount):
    for name, server in (("dead", "file-1"), ("healthy", "file-0")):
        volume = cell.create_volume("--server", server)
        cell.run("mountpoint", "create", f"root.cell:/{name}", volume)
    cell.run("volume", "move", "root.cell", "file-0", status=None)
    mount, other = start_mount(cell), start_mount(cell)
    names = [f"dead/{index}" for index in range(20)]
    for name in names:
        with open(other.path / name, "wb") as file:
            file.truncate(LARGE_FILE_BYTES)
    (other.path / "healthy/file").write_bytes(b"old")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(names)) as executor:
        *files, healthy = (stack.enter_context(open_on_ending_mount(mount.path / name))
                           for name in [*names, "healthy/file"])
        cell.kill_node("file-1")
        reads = [executor.submit(read_with_sendfile, file.fileno(), 1, LARGE_FILE_BYTES // 2)
                 for file in files]
        try:
            wait_for_lease_end()
            assert read_with_sendfile(healthy.fileno(), 3, 0) == b"old"
            (other.path / "healthy/file").write_bytes(b"new")
            assert read_with_sendfile(healthy.fileno(), 3, 0) == b"new"
            pid = mount.process.pid
            os.kill(int(run_program("ps", "-o", "pid=", "--ppid", pid)), signal.SIGKILL)
        finally:
            mount.process.kill()
        for read in reads:
            with expect_errno(errno.ENOTCONN, errno.ECONNABORTED):
                read.result()
