"""Operators' commands that reshape the cell while it is in use."""

import functools
import itertools
import time

from campaign.actors.actor import Actor
from campaign.actors.mount_user import CONTENDED_VOLUME
from campaign.actors.tool_runner import ToolRunner
from campaign.actors.tools import SOFTWARE_VOLUMES
from campaign.testbed import CLIENTS, FILE_SERVERS

USERS_PER_BATCH = 5000


class PlacementActor(ToolRunner):
    """Takes volumes and read-only copies away from under the other actors and the load. It must
    follow a ReleaseMountActor."""

    def run_operations(self):
        command_lists = [
            [["volume", verb, name, server] for verb in ("add-replica", "remove-replica")
             for name in [*SOFTWARE_VOLUMES, "published"] for server in FILE_SERVERS],
            [["balance"], *(["server", "drain", server, *options]
                            for server in FILE_SERVERS[:2] for options in ([], ["--cancel"]))],
        ]
        self.run_threads([functools.partial(self.repeat_tool, commands)
                          for commands in command_lists])


class CallbackActor(ToolRunner):
    """Ends the callbacks on CONTENDED_VOLUME without changing its files. It must follow an actor
    that creates that volume."""

    def run_operations(self):
        command_lists = [
            [["volume", "move", CONTENDED_VOLUME, server] for server in FILE_SERVERS[:2]],
            [["volume", "snapshot", CONTENDED_VOLUME],
             *(["acl", "set", f"{CONTENDED_VOLUME}:/", "system:authuser", rights]
               for rights in ("read", "none"))],
        ]
        self.run_threads([functools.partial(self.repeat_tool, commands)
                          for commands in command_lists])


class DirectoryActor(Actor):
    """P3: creates so many users that the location servers write and exchange snapshots."""

    def run_operations(self):
        self.statuses = []
        for batch in itertools.takewhile(lambda _: self.is_running(), range(20)):
            names = self.list_names(batch)
            self.statuses.append(
                self.testbed.run_on_host(CLIENTS[0], "user", "create", *names).returncode)
            time.sleep(0.5)

    @staticmethod
    def list_names(batch):
        return [f"{'u' * 110}{batch}.{index}" for index in range(USERS_PER_BATCH)]

    def check_outcome(self):
        users = self.testbed.run_json("user", "list")
        names = {user["name"] for user in users}
        if len({user["id"] for user in users}) != len(users):
            self.add_violation("not_linearizable", "two users have the same ID")
        for batch, status in enumerate(self.statuses):
            self.findings.operation_counts["location"] += 1
            count = len(names.intersection(self.list_names(batch)))
            if count != {0: USERS_PER_BATCH, 1: 0, 3: count}.get(status):
                self.add_violation("not_linearizable",
                                   f"batch {batch} exited with {status}, and created {count} users")
