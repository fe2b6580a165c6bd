"""P3: operators on several hosts change the same few volume names."""

import collections
import json
import time

from campaign.actors.actor import Actor
from campaign.linearizability import ABSENT, Command, Entry, is_linearizable
from campaign.testbed import CLIENTS, FILE_SERVERS

VERB_WEIGHTS = {"show": 8, "set": 4, "create": 3, "move": 2, "release": 2, "remove": 1}
NAME_LIFETIME_S = 4  # Bounds the unknown outcomes of one history, and so the search.


def parse_result(verb, process):
    """Returns a Command's result."""
    if process.returncode == 3:
        return None
    output = json.loads(process.stdout)
    if verb == "show":
        return Entry(*(output[field] for field in Entry._fields))
    return output[{"create": "id", "release": "release"}.get(verb, "name")]


class LocationActor(Actor):
    def run_operations(self):
        self.histories = collections.defaultdict(list)
        self.run_threads([self.run_operator] * 5)

    def run_operator(self, generator):
        while self.is_running():
            name = f"name{int(time.monotonic() / NAME_LIFETIME_S) - generator.randrange(2)}"
            [verb] = generator.choices(list(VERB_WEIGHTS), VERB_WEIGHTS.values())
            self.run_command(generator, name, verb)
            time.sleep(generator.uniform(0, 0.1))

    def run_command(self, generator, name, verb):
        server, quota = generator.choice(FILE_SERVERS), generator.randrange(1 << 30, 1 << 40)
        argument, options = {
            "create": ((server, quota), ["--server", server, "--quota", f"{quota}B"]),
            "set": (quota, ["--quota", f"{quota}B"]),
            "move": (server, [server]),
        }.get(verb, (None, []))
        begin = time.monotonic()
        process = self.testbed.run_on_host(generator.choice(CLIENTS), "volume", verb, name,
                                           *options, "--json", "--timeout", 2)
        end = time.monotonic()
        if process.returncode not in (0, 1, 3):
            self.add_violation("unexpected_exit", process)
        elif "may be out of date" in process.stderr:
            return
        elif process.returncode != 1:
            result = parse_result(verb, process)
            self.histories[name].append(Command(begin, end, verb, argument, result))
        elif f"no such volume: {name}" in process.stderr:
            self.histories[name].append(Command(begin, end, "show", None, ABSENT))

    def check_outcome(self):
        self.run_threads([lambda generator, name=name: self.run_command(generator, name, "show")
                          for name in [*self.histories, "name0"]])
        for name, history in self.histories.items():
            self.findings.operation_counts["location"] += len(history)
            if not is_linearizable(history):
                path = self.directory / f"{name}.history"
                path.write_text("\n".join(map(str, sorted(history))))
                self.add_violation("not_linearizable", f"the commands on {name}, in {path.name}")
        self.check_volume_ids([command for history in self.histories.values() for command in history
                               if command.verb == "create" and command.result])

    def check_volume_ids(self, creates):
        creates.sort(key=lambda command: command.result)
        for index, create in enumerate(creates):
            for other in creates[index + 1:]:
                if other.result == create.result or other.end < create.begin:
                    self.add_violation("not_linearizable", f"the IDs of {create} and {other}")
