"""A backup host has disk errors and loses power during backups and pruning, and keeps every backup
that succeeded."""

import contextlib
import itertools
import signal
import subprocess

from campaign import faults
from campaign.actors.actor import Actor
from campaign.actors.tool_runner import ORDERLY_STATUSES
from campaign.testbed import CLIENTS

HOST = CLIENTS[-1]
VOLUME = "archived"


class RepositoryActor(Actor):
    """No other actor may use the disk of HOST."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.repository_options = ["--repository", testbed.disks[HOST].path / "repository"]
        self.saved_number = 0
        testbed.run("volume", "create", VOLUME)
        testbed.write_file(f"{VOLUME}:/0", b"0")
        testbed.run("backup", "run", "--volume", VOLUME, *self.repository_options)

    def run_operations(self):
        self.run_threads([self.repeat_backup])

    def repeat_backup(self, generator):
        for number in itertools.takewhile(lambda _: self.is_running(), itertools.count(1)):
            write = self.testbed.write_file(f"{VOLUME}:/{number}", b"%d" % number, status=None)
            has_succeeded = self.run_until_power_loss(generator, "run", "--volume", VOLUME)
            if has_succeeded and write.returncode == 0:
                self.saved_number = number
            if generator.random() < 0.3:
                self.run_until_power_loss(generator, "prune")
            self.check_outcome()

    def run_until_power_loss(self, generator, *arguments):
        """Returns whether the command had succeeded by then, and met no damage."""
        with contextlib.ExitStack() as stack:
            if generator.random() < 0.4:
                fault = generator.choice([faults.fail_some_disk_calls, faults.fill_disk])
                stack.enter_context(fault(self.testbed, HOST, generator))
                self.findings.fault_counts[fault.__name__] += 1
            tool = self.testbed.start_on_host(HOST, "backup", *arguments, *self.repository_options)
            with contextlib.suppress(subprocess.TimeoutExpired):
                tool.wait(0.02 * 30 ** generator.random())
            tool.kill()
            output, _ = tool.communicate()
        assert tool.returncode in (*ORDERLY_STATUSES, -signal.SIGKILL), tool
        self.testbed.disks[HOST].lose_unsynced_changes(generator)
        self.findings.fault_counts["cut_backup_host_power"] += 1
        return tool.returncode == 0 and VOLUME not in output

    def check_outcome(self):
        self.findings.operation_counts["repository"] += 1
        path = self.directory / "extracted"
        path.unlink(missing_ok=True)
        self.testbed.run("backup", "verify", *self.repository_options)
        self.testbed.run("backup", "extract", VOLUME, "--path", f"/{self.saved_number}",
                         "--output", path, *self.repository_options)
        assert path.read_text() == str(self.saved_number)
