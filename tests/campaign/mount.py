"""Mounts on the testbed's client hosts."""

import contextlib
import errno
import re
import threading
import time

from campaign.disk_errors import DiskError
from support.cell import wait_until
from support.mount import EXTRA_OPTIONS, is_mounted


class Mount:
    """Its paths depend only on `host` and `volume`, so several actors can use one daemon."""

    def __init__(self, testbed, host, volume, *options):
        self.testbed = testbed
        self.host = host
        self.volume = volume
        self.options = dict.fromkeys([*options, *EXTRA_OPTIONS])
        self.cache_directory = testbed.disks[host].path / volume
        self.path = testbed.directory / "nodes" / host / "mount" / volume
        self.log_path = testbed.directory.parent / f"mount-{host}-{volume}.log"

    def start(self, token_file=None):
        """Retries while faults keep the cell unreachable."""
        self.path.mkdir(parents=True, exist_ok=True)
        with self.log_path.open("ab") as log_file:
            while not is_mounted(self.path):
                self.daemon = self.testbed.start_program(
                    self.host, "cellfs", "mount", self.path, "--volume", self.volume,
                    "--cache-directory", self.cache_directory, "--foreground", *self.options,
                    token_file=token_file, stderr=log_file)
                self.testbed.mount_daemons[self.host].append(self.daemon)
                wait_until(lambda: is_mounted(self.path) or self.daemon.poll() is not None,
                           timeout_s=200)

    def cut_power(self, generator):
        """Nothing else may be using the host's disk."""
        self.daemon.kill()
        self.daemon.wait()
        assert self.testbed.disks[self.host].try_resize()  # Undoing a write can take space.
        self.testbed.disks[self.host].lose_unsynced_changes(generator)
        # The daemon's watchdog has already removed the mount if the exit took over a second.
        result = self.testbed.run("unmount", self.path, status=None)
        assert not is_mounted(self.path), result

    def read_failure_causes(self, log_offset):
        """Returns those of the calling thread's requests."""
        log = self.log_path.read_bytes()[log_offset:].decode(errors="replace")
        return re.findall(f"process {threading.get_native_id()} failed: (.*)", log)


@contextlib.contextmanager
def record_disk_errors(mounts, disk_errors):
    """Catches an error that a server's disk may have caused, and appends it with its cause."""
    begin, log_offsets = time.monotonic(), [mount.log_path.stat().st_size for mount in mounts]
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EIO, errno.ENOSPC, errno.ETIMEDOUT):
            raise
        causes = sum(map(Mount.read_failure_causes, mounts, log_offsets), [])
        disk_errors.append(DiskError(errno.errorcode[error.errno], "; ".join(causes), begin,
                                     time.monotonic()))
