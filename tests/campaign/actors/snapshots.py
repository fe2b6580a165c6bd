"""A named snapshot keeps its contents while the volume is overwritten and moved."""

import functools
import itertools
import time

from campaign.actors.tool_runner import ToolRunner
from campaign.mount import Mount
from campaign.testbed import CLIENTS, FILE_SERVERS

VOLUME = "versioned"


def make_contents(number):
    return f"{number:9}\n" * 20_000


class SnapshotActor(ToolRunner):
    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        testbed.run("volume", "create", VOLUME)
        self.retained_numbers = []
        self.deleted_numbers = []

    def run_operations(self):
        moves = [["volume", "move", VOLUME, server] for server in FILE_SERVERS]
        self.run_threads([self.take_snapshots, functools.partial(self.repeat_tool, moves)])

    def take_snapshots(self, generator):
        def try_command(verb, number):
            return self.testbed.run_on_host(
                CLIENTS[1], "volume", verb, VOLUME, f"state{number}").returncode == 0

        for number in itertools.takewhile(lambda _: self.is_running(), itertools.count()):
            self.testbed.run_until_success(CLIENTS[1], "file", "put", "-", f"{VOLUME}:/file",
                                           stdin=make_contents(number))
            if try_command("snapshot", number):
                self.retained_numbers.append(number)
            if self.retained_numbers and generator.random() < 0.4:
                number = self.retained_numbers.pop(generator.randrange(len(self.retained_numbers)))
                if try_command("delete-snapshot", number):
                    self.deleted_numbers.append(number)
            time.sleep(generator.uniform(0, 0.5))

    def check_outcome(self):
        mount = Mount(self.testbed, CLIENTS[1], VOLUME)
        mount.start()
        for number in self.retained_numbers + self.deleted_numbers:
            self.findings.operation_counts["snapshot"] += 1
            path = mount.path / f"OldFiles/state{number}/file"
            expected_contents = number in self.retained_numbers and make_contents(number)
            if (path.exists() and path.read_text()) != expected_contents:
                self.add_violation("wrong_data", f"snapshot state{number}")
