"""The result of a change that waited for its server agrees with its effect."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cell import wait_until
from support.mount import start_blocked_call
from support.outages import pause_server, start_outage_after_quota_check

# It uses ctypes, because os.fchmod repeats the call after EINTR.
MODE_CHANGER = """
import ctypes, os, signal, sys
libc = ctypes.CDLL(None, use_errno=True)
signal.signal(signal.SIGHUP, lambda *_: None)
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT, 0o600)
os.write(file, b"stored")
os.fsync(file)
print(flush=True)
input()
os.write(file, b"queued")
print(flush=True)
print(libc.fchmod(file, 0o666) and ctypes.get_errno(), flush=True)
os.fsync(file)
"""


def test_fchmod_that_accompanies_a_queued_write_gets_no_eintr(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    path, other_path = (start_mount(cell, volume).path / "file" for _ in range(2))
    with subprocess.Popen([sys.executable, "-c", MODE_CHANGER, path], bufsize=0,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as caller:
        caller.stdout.readline()
        with start_outage_after_quota_check(path.parent, pause_server, cell, "file-0"):
            caller.stdin.write(b"\n")
            caller.stdout.readline()
            wait_until(lambda: "request_wait" in Path(f"/proc/{caller.pid}/wchan").read_text())
            caller.send_signal(signal.SIGHUP)
            error_number = int(caller.stdout.readline())
    assert (error_number, other_path.stat().st_mode & 0o777) in {
        (errno.EINTR, 0o600), (errno.ETIMEDOUT, 0o600), (errno.ETIMEDOUT, 0o666)}


@pytest.mark.parametrize("operation", ["rmdir", "rename", "rename_to_free_name"])
def test_delayed_removal_spares_a_directory_that_has_moved(client_network, start_cell, start_mount,
                                                           operation):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    other_root = start_mount(cell, volume).path
    with client_network.enter_client_machine():
        root = start_mount(cell, volume).path
    for name in ("spool", "empty"):
        (root / name).mkdir()
    (root / "spool/job").write_bytes(b"contents")
    call = [os.rmdir] if operation == "rmdir" else [os.rename, root / "empty"]
    with ThreadPoolExecutor() as executor, os.scandir(root / "spool") as entries:
        with client_network.drop_packets():
            removal = start_blocked_call(executor, *call, root / "spool")
            (other_root / "spool").rename(other_root / "archive")
            if operation != "rename_to_free_name":
                (other_root / "spool").mkdir()
        removal.result()
        assert [entry.name for entry in entries] == ["job"]
        assert (root / "archive/job").read_bytes() == b"contents"
    assert sorted(os.listdir(root)) == ["archive", "empty" if operation == "rmdir" else "spool"]


def test_contended_rmdir_gets_no_estale(cell, start_mount):
    volume = cell.create_volume()

    def create_and_remove(path):
        for _ in range(300):
            with contextlib.suppress(FileExistsError):
                path.mkdir()
            with contextlib.suppress(FileNotFoundError):
                path.rmdir()

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(create_and_remove,
                          [start_mount(cell, volume).path / "lock" for _ in range(4)]))
