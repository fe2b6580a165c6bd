"""P4: the tools that hold claims for long are interrupted, and no volume is served half changed."""

import filecmp
import functools
import os
import random
import shutil
import time

from campaign.actors.tool_runner import ToolRunner
from campaign.testbed import CLIENTS, FILE_SERVERS


def are_trees_equal(first, second):
    names = sorted(os.listdir(first))
    return names == sorted(os.listdir(second)) and all(
        filecmp.cmp(first / name, second / name, shallow=False) for name in names)


class RewriteActor(ToolRunner):
    """Every complete download of the volume must equal one of expected_trees."""

    def __init__(self, testbed, seed, name):
        super().__init__(testbed, seed)
        self.name = name
        self.expected_trees = []
        self.command_lists = [[["volume", "move", name, server] for server in FILE_SERVERS]]

    def create_filled_volume(self, name, *options):
        tree, generator = self.directory / f"tree-{name}", random.Random(name)
        tree.mkdir()
        for index in range(generator.randint(30, 60)):
            (tree / str(index)).write_bytes(generator.randbytes(generator.randrange(200_000)))
        self.testbed.run("volume", "create", name, *options)
        self.testbed.run("file", "put", tree, f"{name}:/tree")
        self.expected_trees.append(tree)

    def run_operations(self):
        self.run_threads([self.repeat_download, *(functools.partial(self.repeat_tool, commands)
                                                  for commands in self.command_lists)])

    def repeat_download(self, generator):
        while self.is_running():
            self.check_download()
            time.sleep(generator.uniform(0, 0.3))

    def check_download(self):
        """Returns the command's result."""
        tree = self.directory / f"download-{self.name}"
        shutil.rmtree(tree, ignore_errors=True)
        result = self.testbed.run_on_host(CLIENTS[0], "file", "get", f"{self.name}:/tree", tree)
        if result.returncode == 0:
            self.findings.operation_counts["download"] += 1
            if not any(are_trees_equal(tree, expected) for expected in self.expected_trees):
                self.add_violation("wrong_data", f"volume {self.name} at {time.strftime('%T')}")
        return result

    def check_outcome(self):
        result = self.check_download()
        assert result.returncode == 0, result


class RepairActor(RewriteActor):
    """Two checkers repair damaged data from the read-only copies."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed, "damaged")
        self.create_filled_volume(self.name, "--replicas", 2)
        testbed.run("volume", "release", self.name)
        self.command_lists += [
            [["volume", "damage", self.name, "--seed", index] for index in range(100)],
            *[[["check", "run", "--volume", self.name]]] * 2]


class RestoreActor(RewriteActor):
    """Two operators restore different dumps into one volume."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed, "restored")
        for name in (self.name, "alternative"):
            self.create_filled_volume(name)
            dump_path = self.directory / f"{name}.dump"
            testbed.run("volume", "dump", name, "--output", dump_path)
            self.command_lists.append(
                [["volume", "restore", self.name, "--input", dump_path, "--discard-current"]])
