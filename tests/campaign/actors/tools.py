"""P4 and F3: four backups, two checkers, releases and moves race for the load's hot volumes, and
are killed and frozen at random."""

import functools
import subprocess

from campaign.actors.mounts import MOUNTED_VOLUME
from campaign.actors.tool_runner import ToolRunner
from campaign.testbed import FILE_SERVERS

HOT_VOLUMES = [f"load.home.{rank}" for rank in range(3)] + [MOUNTED_VOLUME]
# The load releases these itself, because its checker has to know when each release began.
SOFTWARE_VOLUMES = [f"load.software.{rank}" for rank in range(2)]


class ToolActor(ToolRunner):
    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.repositories = [self.directory / f"repository-{index}" for index in range(3)]
        testbed.run("backup", "run", "--repository", self.repositories[-1])  # It gets pruned.
        for name in HOT_VOLUMES:
            testbed.run("volume", "add-replica", name, "--count", 2)

    def run_operations(self):
        command_lists = [
            *([["backup", "run", "--repository", repository]]
              for repository in [*self.repositories, self.repositories[0]]),
            [["backup", "prune", "--repository", self.repositories[-1]]],
            *[[["check", "run"]]] * 2,
            [["volume", "release", name] for name in HOT_VOLUMES],
            *[[["volume", "move", name, server]
               for name in HOT_VOLUMES + SOFTWARE_VOLUMES for server in FILE_SERVERS]] * 2,
        ]
        self.run_threads([functools.partial(self.repeat_tool, commands)
                          for commands in command_lists])

    def check_outcome(self):
        """A last backup and release, which build on all earlier ones, must equal the volume."""
        for repository in self.repositories:
            self.testbed.run("backup", "run", "--repository", repository)
            self.testbed.run("backup", "verify", "--repository", repository)
        for name in HOT_VOLUMES:
            directory = self.directory / name
            directory.mkdir()
            self.testbed.run("volume", "release", name)
            self.testbed.run("file", "get", f"{name}:/", directory / "volume")
            self.testbed.run("file", "get", f"{name}.readonly:/", directory / "release")
            for repository in self.repositories:
                self.testbed.run("backup", "extract", name, "--repository", repository,
                                 "--path", "/", "--output", directory / repository.name)
            for copy in directory.iterdir():
                command = ["diff", "-rq", "--no-dereference", directory / "volume", copy]
                if subprocess.run(command).returncode != 0:
                    self.add_violation("wrong_data", f"{copy} differs from the volume")


class StrictToolActor(ToolActor):
    """For scenarios in which every tool that is left alone must succeed."""

    accepted_statuses = (0,)
