"""Mounts of a local cell."""

import contextlib
import ctypes
import errno
import fcntl
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cell import stop_process, wait_until

LEASE_S = 5
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
# scripts/test_kernel.sh shortens the stress tests, because its CPUs are emulated.
CHANGE_COUNT = int(os.environ.get("CELLFS_MOUNT_CHANGE_COUNT", 300))
# For running the tests with further options on each mount, such as --write-behind.
EXTRA_OPTIONS = tuple(os.environ.get("CELLFS_MOUNT_OPTIONS", "").split())
LIBC = ctypes.CDLL(None, use_errno=True)
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
HAS_SHARED_MAPPINGS = KERNEL_VERSION >= (6, 6)

requires_shared_mappings = pytest.mark.skipif(
    not HAS_SHARED_MAPPINGS, reason="shared mappings in read-write volumes require Linux 6.6")


def call_libc(function_name, *arguments):
    if getattr(LIBC, function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), function_name)


def rename_with_flags(source, target, flags):
    """Both paths are absolute."""
    call_libc("renameat2", -1, bytes(source), -1, bytes(target), flags)


def try_lock(file, lock=fcntl.flock, operation=fcntl.LOCK_EX):
    try:
        lock(file, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def read_with_sendfile(descriptor, length, offset):
    """Like os.pread, but the kernel does not check the file's attributes first."""
    read_end, write_end = os.pipe()
    with open(read_end, "rb") as reader, open(write_end, "wb"):
        return reader.read(os.sendfile(write_end, descriptor, offset, length))


def wait_for_lease_end():
    """For a mount that has just lost its server. Nothing outside its daemon shows that end."""
    time.sleep(LEASE_S)


def count_cached_pages(descriptor):
    """It sends no request. 0 before Linux 6.5, which added the system call."""
    sys_cachestat, byte_range, counts = 451, (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    if LIBC.syscall(sys_cachestat, descriptor, byte_range, counts, 0) != 0:
        assert ctypes.get_errno() == errno.ENOSYS
    return counts[0]


def is_splice_cached(directory):
    """Whether this kernel's sendfile and splice use the page cache in spite of direct I/O.

    They do from Linux 6.5 on, unless the kernel has upstream commit 10bd6b329652.
    """
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        file.write(b"-")
        os.fsync(file)
        read_with_sendfile(file.fileno(), 1, 0)
        return count_cached_pages(file.fileno()) > 0


def make_resized_file_reader(read_range, directory):
    """Returns read_range for a file without zeros whose size changes. It asserts that it gets none.

    Only a sendfile through the page cache may return the padding of the last page, which is cut
    off. docs/user/posix.md states that limit of the kernel.
    """
    may_return_padding = read_range is read_with_sendfile and is_splice_cached(directory)

    def read_checked_range(descriptor, length, offset):
        data = read_range(descriptor, length, offset)
        if may_return_padding:
            return data.partition(b"\0")[0]
        assert b"\0" not in data
        return data

    return read_checked_range


def get_kernel_size(descriptor):
    """The size that the kernel holds. It sends no request."""
    at_empty_path, at_statx_dont_sync, statx_size = 0x1000, 0x4000, 0x200
    fields = (ctypes.c_uint64 * 32)()
    call_libc("statx", descriptor, b"", at_empty_path | at_statx_dont_sync, statx_size, fields)
    return fields[5]


def start_blocked_call(executor, function, *arguments, wait_channel="request_wait_answer"):
    """Returns the call's future once it has ended or waits, by default for a FUSE reply."""
    wait_channel_paths = []

    def run_call():
        wait_channel_paths.append(Path(f"/proc/self/task/{threading.get_native_id()}/wchan"))
        return function(*arguments)

    future = executor.submit(run_call)
    wait_until(lambda: future.done() or any(
        path.read_text().startswith(wait_channel) for path in wait_channel_paths))
    return future


@contextlib.contextmanager
def repeat_call(function, *arguments):
    """Repeats the call on another thread during the block."""
    is_stopped = threading.Event()

    def call_until_stopped():
        while not is_stopped.is_set():
            function(*arguments)

    with ThreadPoolExecutor() as executor:
        calls = executor.submit(call_until_stopped)
        try:
            yield
        finally:
            is_stopped.set()
        calls.result()


@contextlib.contextmanager
def follow_file(path):
    """Reads the end of a file without zeros repeatedly during the block."""
    read_range, offset = make_resized_file_reader(read_with_sendfile, path.parent), 0

    def read_end(descriptor):
        nonlocal offset
        offset += max(len(read_range(descriptor, 16384, offset)) - 1, 0)

    with path.open("rb") as file, repeat_call(read_end, file.fileno()):
        yield


@contextlib.contextmanager
def open_on_ending_mount(path):
    """Opens the file for reading. Its close fails once the daemon has ended."""
    file = open(path, "rb")
    try:
        yield file
    finally:
        with contextlib.suppress(OSError):
            file.close()


def is_mounted(path):
    """Reads the mount table, so it sends no request to a daemon."""
    return f" {path} fuse.cellfs " in Path("/proc/self/mounts").read_text()


def run_program(*arguments, **options):
    """Returns the standard output of a program that must succeed."""
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=300, **options
    )
    assert result.returncode == 0, f"{arguments} failed: {result.stderr}{result.stdout[-2000:]}"
    return result.stdout


@contextlib.contextmanager
def expect_errno(*error_numbers):
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno in error_numbers, error.value


class Mount:
    """One `cellfs mount --foreground` process, which stands for one client machine."""

    def __init__(self, cell, directory, options, token_file):
        self.cell = cell
        self.path = directory / "mount"
        self.cache_directory = directory / "cache"
        self.log_path = directory / "mount.log"
        self.options = options
        self.token_file = token_file
        self.process = None
        self.path.mkdir(parents=True)

    def start(self):
        """In pytest's process group, a stopped daemon gets SIGHUP if that group is orphaned."""
        with self.log_path.open("ab") as log_file:
            self.process = self.cell.start_command(
                "mount", self.path, "--foreground", "--cache-directory", self.cache_directory,
                *self.options, token_file=self.token_file, stderr=log_file, process_group=0,
            )
        wait_until(lambda: is_mounted(self.path) or self.process.poll() is not None)
        assert self.process.poll() is None, self.log_path.read_text()

    def stop(self):
        self.resume()
        if is_mounted(self.path):
            self.cell.run("unmount", self.path, "--force", "--timeout", 10, status=None)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(timeout=1)
        self.process.kill()
        self.process.wait()

    def restart_as_nobody(self):
        """Requires root."""
        self.stop()
        directory = self.path.parent
        for name in ("client.toml", "ca.pem", "admin.token"):
            (directory / name).write_bytes((self.cell.directory / name).read_bytes())
        run_program("chown", "--recursive", "nobody", directory)
        self.token_file = directory / "admin.token"
        self.options += ("--local-user", "nobody", "--config", directory / "client.toml")
        self.start()

    def count_received_bytes(self):
        """Over the daemon's open connections."""
        sockets = run_program("ss", "--tcp", "--info", "--processes", "--oneline", "--numeric")
        return sum(map(int, re.findall(rf"pid={self.process.pid},.*bytes_received:(\d+)", sockets)))

    def pause(self):
        stop_process(self.process.pid)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def freeze(self):
        self.pause()
        try:
            yield
        finally:
            self.resume()


@pytest.fixture
def start_mount(start_cell):
    """start_mount(cell, volume=None, *options, token_file=None) returns a Mount.

    It depends on start_cell so that mounts end before their cells do.
    """
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("requires /dev/fuse")
    directory = Path(tempfile.mkdtemp(prefix="cellfs-mounts-"))
    directory.chmod(0o755)
    mounts = []

    def start(cell, volume=None, *options, token_file=None):
        options += ("--volume", volume) if volume else ()
        options += tuple(option for option in EXTRA_OPTIONS if option not in options)
        mounts.append(Mount(cell, directory / str(len(mounts)), options, token_file))
        mounts[-1].start()
        return mounts[-1]

    yield start
    for mount in mounts:
        mount.stop()
    log_text = "".join(mount.log_path.read_text(errors="replace") for mount in mounts)
    shutil.rmtree(directory)
    print(log_text[-20000:])
    for marker in ("invariant failed", "Sanitizer", "runtime error:", "terminate called"):
        assert marker not in log_text, f"a mount's log contains '{marker}'"
    assert all(mount.process.returncode in (0, -signal.SIGKILL) for mount in mounts)


@pytest.fixture
def mount_pair(cell, start_mount):
    """The paths of two independent mounts of a new volume."""
    volume = cell.create_volume()
    return start_mount(cell, volume).path, start_mount(cell, volume).path
