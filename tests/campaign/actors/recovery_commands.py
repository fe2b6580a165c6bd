"""Recovery commands run at random moments, while disks are destroyed or only unmounted. No
acknowledged write may be lost, unless its disk was destroyed or a restore named its volume."""

import contextlib
import functools
import itertools
import shutil
import tempfile
import time

from campaign import faults
from campaign.actors.tool_runner import ToolRunner
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.cell import wait_until
from support.volumes import show_volume

DESTROYED_SERVER = FILE_SERVERS[-1]
SERVERS_BY_VOLUME = {f"recoverable.{index}": server
                     for index, server in enumerate([*FILE_SERVERS[:2], *[DESTROYED_SERVER] * 4])}
NAMED_VOLUME = "recoverable.named"


def get_destruction_log_path(testbed):
    """Faults and actors run in different processes."""
    return testbed.directory.parent / "disk-destructions"


@contextlib.contextmanager
def destroy_disk(testbed, host, generator):
    with faults.empty_disk(testbed, host, generator):
        with get_destruction_log_path(testbed).open("a") as log_file:
            log_file.write(f"{time.monotonic()}\n")
        yield


@contextlib.contextmanager
def unmount_disk(testbed, host, generator):
    """The server runs on an empty mount point. Mounting the disk hides what it wrote there."""
    disk = testbed.disks[host]
    with tempfile.TemporaryDirectory(dir=testbed.directory) as image:
        with faults.kill_node(testbed, host, generator):
            shutil.copytree(disk.path, image, dirs_exist_ok=True)
            disk.replace_contents()
        yield
        with faults.kill_node(testbed, host, generator):
            disk.replace_contents(image)


class RecoveryCommandActor(ToolRunner):
    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.repository_options = ["--repository", self.directory / "repository-recovery"]
        # When each acknowledged write began, by volume and file name.
        self.write_times = {volume: {} for volume in SERVERS_BY_VOLUME}
        get_destruction_log_path(testbed).write_text("0\n")
        for volume, server in {**SERVERS_BY_VOLUME, NAMED_VOLUME: FILE_SERVERS[0]}.items():
            testbed.run("volume", "create", volume, "--server", server)
        # The load's volumes on DESTROYED_SERVER get no backup, because its checker expects no
        # restore. Only a run without --volume exports the database.
        testbed.run("backup", "run", "--server", FILE_SERVERS[0], *self.repository_options)
        testbed.run("backup", "run", "--volume", *SERVERS_BY_VOLUME, *self.repository_options)

    def run_operations(self):
        def make_tool_thread(*commands):
            return functools.partial(self.repeat_tool, [
                [*command, *self.repository_options, "--timeout", 15] for command in commands])

        restore_server = ["backup", "restore-server", DESTROYED_SERVER]
        self.run_threads([
            *(functools.partial(self.repeat_write, volume) for volume in SERVERS_BY_VOLUME),
            make_tool_thread(restore_server),
            make_tool_thread(["backup", "restore-cell"], [*restore_server, "--to", FILE_SERVERS[0]],
                             ["backup", "restore-server", FILE_SERVERS[1]],
                             ["backup", "restore", NAMED_VOLUME]),
            make_tool_thread(["backup", "run", "--volume", *SERVERS_BY_VOLUME], ["backup", "prune"],
                             ["check", "run", "--volume", *SERVERS_BY_VOLUME])])

    def repeat_write(self, volume, generator):
        for number in itertools.takewhile(lambda _: self.is_running(), itertools.count()):
            begin_time = time.monotonic()
            result = self.testbed.run_on_host(generator.choice(CLIENTS), "file", "put", "-",
                                              f"{volume}:/file-{number}", "--timeout", 5)
            if result.returncode == 0:
                self.write_times[volume][f"file-{number}"] = begin_time
            self.check_writes(volume)
            time.sleep(generator.uniform(0, 0.3))

    def check_writes(self, volume):
        """Returns whether the volume answered."""
        listing = self.testbed.run_on_host(CLIENTS[0], "file", "ls", f"{volume}:/", "--timeout", 5)
        if listing.returncode != 0:
            return False
        destruction_time = float(get_destruction_log_path(self.testbed).read_text().split()[-1])
        write_times = self.write_times[volume]
        self.findings.operation_counts["recovery_listing"] += 1
        for name in write_times.keys() - set(listing.stdout.split()):
            begin_time = write_times.pop(name)
            if SERVERS_BY_VOLUME[volume] != DESTROYED_SERVER or begin_time > destruction_time:
                self.add_violation("lost_write", f"{volume}:/{name} was acknowledged")
        return True

    def check_outcome(self):
        def restore_volumes():
            self.testbed.run("backup", "restore-server", DESTROYED_SERVER,
                             *self.repository_options, status=None)
            return all(show_volume(self.testbed, volume)["state"] == "online"
                       for volume in SERVERS_BY_VOLUME)

        wait_until(restore_volumes, timeout_s=120, description="the restored volumes")
        for volume in SERVERS_BY_VOLUME:
            wait_until(lambda: self.check_writes(volume), description=volume)
