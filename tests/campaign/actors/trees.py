"""P1 for every kind of system call, and for transfers that the mount pipelines."""

import contextlib
import errno
import itertools
import os
import shutil
import time

from campaign.actors.actor import Actor
from campaign.actors.mounts import MOUNT_HOSTS, MOUNTED_VOLUME
from campaign.mount import Mount, record_disk_errors
from campaign.outages import MIN_HOLD_DURATION_S
from support.random_operations import Operations

OPERATIONS_PER_TREE = 200
ERRNOS_BY_TEXT = {os.strerror(number): number for number in errno.errorcode}


def is_prefix(result, expected_result):
    return (isinstance(result, bytes) and isinstance(expected_result, bytes)
            and len(result) > 0 and expected_result.startswith(result))


def close_after_stale_error(operations):
    """close repeats the error of a write that could not be stored."""
    try:
        operations.close()
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise


class TreeActor(Actor):
    """Alternates between the mounts of a MountActor, which must precede it."""

    def run_operations(self):
        self.mounts = [Mount(self.testbed, host, MOUNTED_VOLUME) for host in MOUNT_HOSTS]
        self.run_threads([self.compare_trees, self.transfer_files])

    def compare_trees(self, generator):
        for index in itertools.takewhile(lambda _: self.is_running(), itertools.count()):
            roots = [mount.path / f"tree{index}" for mount in self.mounts]
            with record_disk_errors(self.mounts, self.findings.disk_errors):
                self.compare_tree(generator.getrandbits(32), roots, self.directory / roots[0].name)
                if self.is_running():
                    shutil.rmtree(generator.choice(roots))
                    if any(root.name in os.listdir(root.parent) for root in roots):
                        self.add_violation("stale_read", f"the removed {roots[0].name} is listed")

    def compare_tree(self, seed, roots, local_root):
        """Performs the same operations in `roots` and in `local_root`."""
        local_root.mkdir()
        roots[0].mkdir()
        expected, actual = Operations(seed, [local_root] * len(roots)), Operations(seed, roots)
        with contextlib.closing(expected), contextlib.closing(actual):
            for index in range(OPERATIONS_PER_TREE):
                if not expected.has_unlinked_file():
                    earliest_unlink_time = time.monotonic()
                name, result = actual.perform_next()
                _, expected_result = expected.perform_next()
                self.findings.operation_counts["mount"] += 1
                if result != expected_result or not self.is_running():
                    break
                time.sleep(0.002)
            if result == expected_result:
                return
            if (result == os.strerror(errno.ESTALE) and expected.has_unlinked_file()
                    and time.monotonic() >= earliest_unlink_time + MIN_HOLD_DURATION_S):
                close_after_stale_error(actual)
                return
            description = (f"operation {index} of seed {seed}, {name}, gave {result!r:.80} instead "
                           f"of {expected_result!r:.80} at {time.strftime('%T')}")
            if isinstance(result, str) and result in ERRNOS_BY_TEXT:
                raise OSError(ERRNOS_BY_TEXT[result], description)
            # If a later page fails, the kernel returns the pages before it instead of the error.
            if name == "read_data" and is_prefix(result, expected_result):
                raise OSError(errno.EIO, description)
            self.add_violation("wrong_data", description)

    def transfer_files(self, generator):
        while self.is_running():
            contents = generator.randbytes(generator.randrange(3 << 20))
            with record_disk_errors(self.mounts, self.findings.disk_errors):
                (generator.choice(self.mounts).path / "large").write_bytes(contents)
                for mount in self.mounts:
                    self.findings.operation_counts["mount"] += 1
                    if (mount.path / "large").read_bytes() != contents:
                        self.add_violation("wrong_data", f"the large file on {mount.host} at "
                                           f"{time.strftime('%T')}")
            time.sleep(generator.uniform(0, 1))
