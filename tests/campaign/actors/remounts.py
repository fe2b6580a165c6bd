"""Mounts whose host loses power, and that then start again with the same disk cache."""

import itertools
import os
import time

from campaign.actors.actor import Actor
from campaign.mount import Mount, record_disk_errors
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.cell import wait_until


class RemountActor(Actor):
    """A scenario can have only one, because it needs its host's disk for itself."""

    def __init__(self, testbed, seed, volume):
        super().__init__(testbed, seed)
        self.mount = Mount(testbed, CLIENTS[0], volume)

    def use_mount(self, generator):
        raise NotImplementedError

    def repeat_mount(self, generator):
        while self.is_running():
            self.mount.start()
            cut_time = min(self.end_time, time.monotonic() + generator.uniform(0.5, 6))
            while time.monotonic() < cut_time:
                with record_disk_errors([self.mount], self.findings.disk_errors):
                    self.use_mount(generator)
                    self.findings.operation_counts["mount"] += 1
                time.sleep(0.01)
            self.findings.fault_counts["cut_mount_power"] += 1
            self.mount.cut_power(generator)


class ReleaseMountActor(RemountActor):
    """P2: reads a volume to which each release adds a file."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed, "published.readonly")
        testbed.run("volume", "create", "published", "--server", FILE_SERVERS[0], "--replicas", 3)
        self.shown_count = 0  # The files in the newest release that the mount has shown.
        self.publish_number(0)

    def publish_number(self, number):
        self.testbed.run_until_success(CLIENTS[1], "file", "put", "-", f"published:/{number}",
                                       stdin=str(number))
        self.testbed.run_until_success(CLIENTS[1], "volume", "release", "published")
        self.published_count = number + 1

    def run_operations(self):
        self.run_threads([self.publish_numbers, self.repeat_mount])

    def publish_numbers(self, generator):
        for number in itertools.takewhile(lambda _: self.is_running(), itertools.count(1)):
            self.publish_number(number)
            time.sleep(generator.uniform(0, 0.5))

    def use_mount(self, generator):
        self.check_release()

    def check_release(self):
        """Returns the number of files in the release."""
        numbers = sorted(map(int, os.listdir(self.mount.path)))
        if len(numbers) < self.shown_count:
            self.add_violation("release_regression", f"{numbers} follow {self.shown_count} files")
        self.shown_count = max(self.shown_count, len(numbers))
        last_name = str(len(numbers) - 1)
        if (numbers != list(range(len(numbers)))
                or (self.mount.path / last_name).read_text() != last_name):
            self.add_violation("mixed_release", f"the mount shows {numbers}")
        return len(numbers)

    def check_outcome(self):
        self.mount.start()
        wait_until(lambda: self.check_release() == self.published_count,
                   description="the newest release")
        self.testbed.run("unmount", self.mount.path)


class CacheActor(RemountActor):
    """P1: reads files that it has cached, and that it or another host then rewrites."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed, "cached")
        testbed.run("volume", "create", "cached")
        self.other_mount = Mount(testbed, CLIENTS[1], "cached")
        self.other_mount.start()
        self.contents_by_name = {}

    def run_operations(self):
        self.run_threads([self.repeat_mount])

    def use_mount(self, generator):
        name = str(generator.randrange(10))
        if name not in self.contents_by_name or generator.random() < 0.05:
            self.contents_by_name.pop(name, None)  # A failed write leaves them unknown.
            contents = generator.randbytes(300_000)
            (generator.choice([self.mount, self.other_mount]).path / name).write_bytes(contents)
            self.contents_by_name[name] = contents
        elif (self.mount.path / name).read_bytes() != self.contents_by_name[name]:
            self.add_violation("wrong_data", f"cached file {name} at {time.strftime('%T')}")
