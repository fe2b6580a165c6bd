"""What must work while a minority is broken, and what must not without a majority."""

import itertools
import signal
import time

from campaign.actors.actor import Actor
from campaign.testbed import CLIENTS, FILE_SERVERS, LOCATION_SERVERS

MAX_PROGRESS_GAP_MS = 15_000


class ProgressActor(Actor):
    """Takes new volumes through their life cycle, with a copy on the last file server, which may
    be broken."""

    def run_operations(self):
        progress_times = [time.monotonic()]
        for index in itertools.takewhile(lambda _: self.is_running(), itertools.count()):
            if self.run_life_cycle(f"progress.{index}"):
                self.findings.operation_counts["life_cycle"] += 1
                progress_times.append(time.monotonic())
        for earlier, later in itertools.pairwise([*progress_times, time.monotonic()]):
            self.findings.check_limit("progress_gap_ms", round((later - earlier) * 1000),
                                      MAX_PROGRESS_GAP_MS)

    def run_life_cycle(self, name):
        commands = [
            ["volume", "create", name, "--server", FILE_SERVERS[0]],
            ["file", "put", "-", f"{name}:/file"],
            ["volume", "add-replica", name, *FILE_SERVERS[-2:]],
            ["volume", "release", name],
            ["file", "get", f"{name}.readonly:/file", "-"],
            ["volume", "move", name, FILE_SERVERS[1]],
            ["volume", "snapshot", name],
        ]
        return all(map(self.try_command, commands))

    def try_command(self, command):
        result = self.testbed.run_on_host(CLIENTS[0], *command)
        print(time.strftime("%T"), *command, result.returncode, result.stderr.strip(), flush=True)
        return result.returncode == 0


class MajorityActor(Actor):
    """Freezes three of the five location servers. No other fault may be active."""

    def run_operations(self):
        self.refused_names = set()
        self.run_threads([self.freeze_majorities])

    def freeze_majorities(self, generator):
        for index in itertools.takewhile(lambda _: self.is_running(), itertools.count()):
            nodes = generator.sample(LOCATION_SERVERS, 3)
            self.findings.fault_counts["stop_majority"] += 1
            for node in nodes:
                self.testbed.stop_server(node)
            self.check_without_majority(f"minority.{index}")
            for node in nodes:
                self.testbed.signal_server(node, signal.SIGCONT)
            time.sleep(generator.uniform(1, 3))

    def check_without_majority(self, name):
        status = self.testbed.run("volume", "create", name, "--timeout", 3, status=None).returncode
        if status == 0:
            self.add_violation("change_without_majority", f"volume {name} was created")
        elif status == 1:
            self.refused_names.add(name)
        path = f"ready.{FILE_SERVERS[0]}:/file"
        self.testbed.write_file(path, name.encode())
        assert self.testbed.read_file(path) == name.encode()
        self.testbed.run("backup", "run", "--repository", self.directory / "repository-minority")
        self.findings.operation_counts["without_majority"] += 4

    def check_outcome(self):
        names = {volume["name"] for volume in self.testbed.run_json("volume", "list")}
        for name in names & self.refused_names:
            self.add_violation("not_linearizable", f"volume {name} exists, but was refused")
