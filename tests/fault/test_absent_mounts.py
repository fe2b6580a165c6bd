"""Mounts that are frozen, partitioned or suspended while others change what they cache."""

import contextlib
import errno
import fcntl
import mmap
import os
import random
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import BIN_DIRECTORY, wait_until
from support.mount import expect_errno, read_with_sendfile

# Longer than a lease, and shorter than a hold.
ABSENCE_DURATION_S = 12
# In which the server deletes an orphan that no mount can have open.
ORPHAN_COLLECTION_DURATION_S = 3


def start_cell_with_file(start_cell, contents=b"old"):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    cell.write_file(f"{volume}:/file", contents)
    return cell, volume


def make_readers(root):
    """One function for each kind of cached result: attributes, data, listing and missing name."""
    return [lambda: (root / "file").stat().st_size, (root / "file").read_bytes,
            lambda: sorted(os.listdir(root)), (root / "added").exists]


OLD_RESULTS = [3, b"old", ["file"], False]
NEW_RESULTS = [5, b"newer", ["added", "file"], True]


def change_every_result(root):
    (root / "file").write_bytes(b"newer")
    (root / "added").touch()


@contextlib.contextmanager
def open_in_child(path):
    """Yields a function that reads the file.

    A descriptor of this process would make each new command wait for a frozen mount.
    """
    with subprocess.Popen(["sh", "-c", 'exec 3<"$0"; echo; read -r _; cat <&3', path], bufsize=0,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        reader.stdout.read(1)
        yield lambda: reader.communicate()[0]


@pytest.mark.parametrize("event", ["none", "write", "restart", "move"])
def test_open_file_survives_a_removal_while_its_mount_is_frozen(start_cell, start_mount, event):
    contents = random.randbytes(500_000)
    cell, volume = start_cell_with_file(start_cell, contents)
    frozen, other = start_mount(cell, volume), start_mount(cell, volume)
    with open_in_child(frozen.path / "file") as read_file, frozen.freeze():
        removal_time = time.monotonic() + ABSENCE_DURATION_S
        if event == "write":
            (other.path / "file").write_bytes(contents)
        elif event == "restart":
            cell.kill_node("file-0")
            cell.start_node("file-0")
        elif event == "move":
            cell.run("volume", "move", volume, "file-1")
        time.sleep(max(removal_time - time.monotonic(), 0))
        (other.path / "file").unlink()
        time.sleep(ORPHAN_COLLECTION_DURATION_S)
        frozen.resume()
        assert read_file() == contents


def test_frozen_mount_serves_nothing_stale(start_cell, start_mount):
    cell, volume = start_cell_with_file(start_cell)
    frozen = start_mount(cell, volume)
    check_reads_wait_for_return(frozen.path, start_mount(cell, volume).path, frozen.freeze())


def test_frozen_mount_serves_no_stale_pages_to_sendfile(start_cell, start_mount):
    cell, volume = start_cell_with_file(start_cell)
    frozen, other = start_mount(cell, volume), start_mount(cell, volume)
    with ThreadPoolExecutor() as executor, open(frozen.path / "file", "rb") as file:
        assert read_with_sendfile(file.fileno(), 3, 0) == b"old"
        with frozen.freeze():
            (other.path / "file").write_bytes(b"new")
            time.sleep(1)  # A loaded machine can delay the watchdog.
            read = executor.submit(read_with_sendfile, file.fileno(), 3, 0)
            assert not wait([read], timeout=1).done
        assert read.result() == b"new"


def test_partitioned_mount_serves_nothing_stale(client_network, start_cell, start_mount):
    cell, volume = start_cell_with_file(start_cell)
    with client_network.enter_client_machine():
        root = start_mount(cell, volume).path
    check_reads_wait_for_return(root, start_mount(cell, volume).path, client_network.drop_packets())


def check_reads_wait_for_return(absent_root, other_root, absence):
    readers = make_readers(absent_root)
    with ThreadPoolExecutor(5) as executor, open(absent_root / "file", "rb") as file:
        readers.append(lambda: os.pread(file.fileno(), 10, 0))
        assert [read() for read in readers] == [*OLD_RESULTS, b"old"]
        with absence:
            change_every_result(other_root)
            reads = [executor.submit(read) for read in readers]
            assert not wait(reads, timeout=1).done
        assert [read.result() for read in reads] == [*NEW_RESULTS, b"newer"]


def test_partitioned_mount_loses_its_lock_and_its_write(client_network, start_cell, start_mount):
    cell, volume = start_cell_with_file(start_cell)
    with client_network.enter_client_machine():
        root = start_mount(cell, volume).path
    other_root = start_mount(cell, volume).path
    holder = os.open(root / "file", os.O_RDWR)
    fcntl.lockf(holder, fcntl.LOCK_EX)
    with ThreadPoolExecutor() as executor, client_network.drop_packets():
        write = executor.submit(lambda: (os.write(holder, b"bad"), os.fsync(holder)))
        with open(other_root / "file", "r+b", buffering=0) as successor:
            fcntl.lockf(successor, fcntl.LOCK_EX)
            successor.write(b"new")
    with expect_errno(errno.EIO):
        write.result()
    with contextlib.suppress(OSError):
        os.close(holder)
    assert cell.read_file(f"{volume}:/file") == b"new"


@pytest.fixture
def imitate_suspend(monkeypatch, tmp_path):
    """A function that advances the clock of every process, but not the kernel's timeouts."""
    with open(tmp_path / "suspend", "w+b", buffering=0) as suspend_file:
        suspend_file.write(struct.pack("q", 0))
        suspend_duration = mmap.mmap(suspend_file.fileno(), 0)
    monkeypatch.setenv("CELLFS_SUSPEND_FILE", str(tmp_path / "suspend"))
    monkeypatch.setenv("LD_PRELOAD", str(BIN_DIRECTORY / "libcellfs_suspend_layer.so"))
    return lambda: struct.pack_into("q", suspend_duration, 0, ABSENCE_DURATION_S)


def test_nothing_is_stale_after_an_announced_suspend(start_cell, start_mount, imitate_suspend,
                                                     tmp_path):
    cell, volume = start_cell_with_file(start_cell)
    other = start_mount(cell, volume)
    with cell.config_path.open("a") as config:
        config.write(f'\n[mount]\nsuspend_marker = "{tmp_path / "marker"}"\n')
    suspended = start_mount(cell, volume)

    @contextlib.contextmanager
    def suspend_machine():
        (tmp_path / "marker").mkdir()
        wait_until(lambda: "ready for a suspend" in suspended.log_path.read_text())
        assert [read() for read in make_readers(suspended.path)] == OLD_RESULTS
        with suspended.freeze():  # Programs resume before the daemon does.
            imitate_suspend()
            yield

    check_reads_wait_for_return(suspended.path, other.path, suspend_machine())


def test_resumed_mount_drops_what_the_kernel_caches(start_cell, start_mount, imitate_suspend):
    cell, volume = start_cell_with_file(start_cell)
    suspended, other = start_mount(cell, volume), start_mount(cell, volume)
    readers = make_readers(suspended.path)
    assert [read() for read in 2 * readers] == 2 * OLD_RESULTS
    with suspended.freeze():
        imitate_suspend()
        change_every_result(other.path)
    # A real resume fires the daemon's timers. These requests wake it, and need no server.
    for _ in range(2):
        with expect_errno(errno.EOPNOTSUPP):
            os.getxattr(suspended.path, "trusted.name")
    assert readers[0]() == NEW_RESULTS[0]
    time.sleep(1)  # Other threads drop the entries, which last no longer than this.
    assert [read() for read in readers] == NEW_RESULTS
