"""The result of a change that waited for its server agrees with its effect."""

import errno
import signal
import subprocess
import sys
from pathlib import Path

from support.cell import wait_until

# It uses ctypes, because os.fchmod repeats the call after EINTR.
MODE_CHANGER = """
import ctypes, os, signal, sys
libc = ctypes.CDLL(None, use_errno=True)
signal.signal(signal.SIGHUP, lambda *_: None)
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT, 0o600)
os.write(file, b"stored")
os.fsync(file)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
while any(open(f"{task.path}/stat").read().rpartition(") ")[2][0] != "T"
          for task in os.scandir(f"/proc/{sys.argv[2]}/task")):
    pass
os.write(file, b"queued")
print(flush=True)
print(libc.fchmod(file, 0o666) and ctypes.get_errno(), flush=True)
os.fsync(file)
"""


def test_fchmod_that_accompanies_a_queued_write_gets_no_eintr(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    path, other_path = (start_mount(cell, volume).path / "file" for _ in range(2))
    with subprocess.Popen([sys.executable, "-c", MODE_CHANGER, path, str(cell.get_pid("file-0"))],
                          stdout=subprocess.PIPE) as caller:
        try:
            caller.stdout.readline()
            wait_until(lambda: "request_wait" in Path(f"/proc/{caller.pid}/wchan").read_text())
            caller.send_signal(signal.SIGHUP)
            error_number = int(caller.stdout.readline())
        finally:
            cell.resume_node("file-0")
    assert (error_number, other_path.stat().st_mode & 0o777) in {
        (errno.EINTR, 0o600), (errno.ETIMEDOUT, 0o600), (errno.ETIMEDOUT, 0o666)}
