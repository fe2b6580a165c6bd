"""Partitions and a repository stay between 90 and 100% full while volumes are written, backed up,
released and moved. Nothing is lost, no removal is refused, and the space returns."""

import functools
import itertools
import random
import shutil
import time

from campaign.actors.tool_runner import ToolRunner
from campaign.bridge import Bridge
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.cell import wait_until

MIB = 1 << 20
PARTITION_BYTES = 256 * MIB
MAX_REMOVED_BYTES = 16 * MIB  # Below a tenth of what a partition holds besides its reserve.
REPOSITORY_BYTES = 64 * MIB
REPOSITORY_HOST = CLIENTS[-1]
RETURN_TIMEOUT_S = 30
HOT_VOLUMES = [f"load.home.{rank}" for rank in range(3)]


def accept_full_disk_errors(result, findings):
    """Every file server is full for the whole round."""
    findings.maxima["refused_operations"] = len(findings.disk_errors)
    findings.disk_errors = [error for error in findings.disk_errors if "full" not in error.message]


def make_contents(path):
    generator = random.Random(path)
    return generator.randbytes(int(4 * MIB * 200 ** -generator.random()))


class SpaceActor(ToolRunner):
    """No other actor may use the disk of REPOSITORY_HOST."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.repository_disk = testbed.disks[REPOSITORY_HOST]
        self.repository_options = ["--repository", self.repository_disk.path / "repository"]
        self.backups = [["backup", "run", "--volume", name, *self.repository_options]
                        for name in HOT_VOLUMES]
        for command in self.backups:
            testbed.run(*command)
        assert self.repository_disk.try_resize(REPOSITORY_BYTES)
        self.file_numbers = itertools.count()
        self.volume_ids = {}
        self.sizes_by_path = {server: {} for server in FILE_SERVERS}  # Of acknowledged files.
        self.run_threads([functools.partial(self.fill_partition, server)
                          for server in FILE_SERVERS])

    def fill_partition(self, server, generator):
        self.testbed.run("volume", "create", f"filler.{server}", "--server", server, "--quota", 0)
        self.volume_ids[server] = self.testbed.run_json("volume", "show", f"filler.{server}")["id"]
        self.testbed.kill_processes(server)  # It chooses its segment size at start.
        assert self.testbed.disks[server].try_resize(PARTITION_BYTES)
        self.testbed.power_on(server)
        self.testbed.write_file(f"filler.{server}:/large", generator.randbytes(150 * MIB))
        wait_until(lambda: not self.add_file(server), timeout_s=120, description="a full disk")

    def add_file(self, server):
        """Returns False if the partition is full."""
        path = f"filler.{server}:/{self.seed}-{next(self.file_numbers)}"
        contents = make_contents(path)
        result = self.testbed.write_file(path, contents, status=None)
        if result.returncode == 0:
            self.sizes_by_path[server][path] = len(contents)
        else:
            self.remove_file(path)
        return b"is full" not in result.stderr

    def remove_file(self, path):
        result = self.testbed.run("file", "rm", path, status=None)
        self.findings.operation_counts["removal"] += 1
        if b"is full" in result.stderr:
            self.add_violation("spurious_error", f"removing {path}: {result.stderr}")

    def run_operations(self):
        moved_volumes = [*HOT_VOLUMES, f"filler.{FILE_SERVERS[0]}"]  # The last one never fits.
        command_lists = [
            self.backups,
            [["backup", "prune", *self.repository_options]],
            [["volume", "move", name, server] for name in moved_volumes for server in FILE_SERVERS]]
        self.run_threads([
            self.repeat_padding,
            *(functools.partial(self.repeat_refill, server) for server in FILE_SERVERS),
            *(functools.partial(self.repeat_tool, commands) for commands in command_lists)])

    def repeat_refill(self, server, generator):
        while self.is_running():
            if not self.add_file(server):
                self.findings.fault_counts["fill_partition"] += 1
                time.sleep(generator.uniform(0, 2))
                self.remove_files(server, generator.randrange(MAX_REMOVED_BYTES), generator)
        self.remove_files(server, MAX_REMOVED_BYTES, generator)  # The load ends with restores.

    def remove_files(self, server, byte_count, generator):
        sizes_by_path = self.sizes_by_path[server]
        while byte_count > 0 and sizes_by_path:
            path = generator.choice(sorted(sizes_by_path))
            byte_count -= sizes_by_path.pop(path)
            self.truncate_file(server, path)
            self.remove_file(path)

    def truncate_file(self, server, path):
        """After a crash, a removed file keeps its data until mounts have had time to report it."""
        inode = self.testbed.run_json("file", "stat", path)["inode"]
        header = {"view": {"volume_id": self.volume_ids[server]}, "sequence": 1}

        def try_truncation():
            bridge = Bridge(self.testbed, CLIENTS[0], server)
            with bridge.process:
                return bridge.call("SetAttributes", header=header, inode=inode, changes={"size": 0})

        wait_until(try_truncation, description=f"the truncation of {path}")

    def repeat_padding(self, generator):
        """Shrinks the repository's file system until at most a tenth is free."""
        while self.is_running():
            used_bytes = shutil.disk_usage(self.repository_disk.path).used
            self.repository_disk.try_resize(int(used_bytes / generator.uniform(0.9, 1)))
            time.sleep(generator.uniform(0.2, 2))
        assert self.repository_disk.try_resize()

    def get_used_bytes(self, server):
        return shutil.disk_usage(self.testbed.disks[server].path).used

    def check_outcome(self):
        self.run_threads([functools.partial(self.check_partition, server)
                          for server in FILE_SERVERS])
        for command in self.backups:
            self.testbed.run(*command)
        self.testbed.run("backup", "verify", *self.repository_options)

    def check_partition(self, server, generator):
        for path in self.sizes_by_path[server]:
            if self.testbed.read_file(path) != make_contents(path):
                self.add_violation("wrong_data", path)
            self.testbed.run("file", "rm", path)
        self.testbed.run("file", "rm", f"filler.{server}:/large")
        # What remains is the ballast and the load's volumes.
        wait_until(lambda: self.get_used_bytes(server) < PARTITION_BYTES / 3, RETURN_TIMEOUT_S,
                   f"the free space of {server}")
        self.testbed.write_file(f"filler.{server}:/large", generator.randbytes(128 * MIB))
