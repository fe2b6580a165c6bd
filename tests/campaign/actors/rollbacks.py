"""P2 across rollbacks, which publish older versions of cached files under a newer number."""

import json

from campaign.actors.actor import Actor
from campaign.mount import Mount
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.cell import wait_until

VOLUME = "reverted"
FILE_NAMES = ["first", "second"]


class RollbackActor(Actor):
    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        testbed.run("volume", "create", VOLUME, "--server", FILE_SERVERS[0], "--replicas", 3)
        self.shown_text = f"{0:016x}"
        self.release = self.publish_text(self.shown_text)
        self.mount = Mount(testbed, CLIENTS[1], f"{VOLUME}.readonly")
        self.mount.start()

    def run_command(self, *arguments, **options):
        return self.testbed.run_until_success(CLIENTS[1], *arguments, **options)

    def publish_text(self, text):
        """Returns the number of a release in which every file holds `text`."""
        for name in FILE_NAMES:
            self.run_command("file", "put", "-", f"{VOLUME}:/{name}", stdin=text)
        return self.run_release_command("release")

    def run_release_command(self, verb, *arguments):
        result = self.run_command("volume", verb, VOLUME, *arguments, "--json")
        return json.loads(result.stdout)["release"]

    def wait_for_text(self, new_text):
        """The mount must switch from shown_text to `new_text` once, for all files."""
        def has_switched():
            for name in FILE_NAMES * 2:
                text = (self.mount.path / name).read_text()
                self.findings.operation_counts["mount"] += 1
                if text not in (self.shown_text, new_text):
                    self.add_violation("mixed_release", f"{name}: {text} follows {self.shown_text}")
                self.shown_text = text
            return self.shown_text == new_text

        wait_until(has_switched, timeout_s=200, description=f"release {self.release}")
        has_switched()

    def run_operations(self):
        self.run_threads([self.release_and_roll_back])

    def release_and_roll_back(self, generator):
        while self.is_running():
            old_release, old_text = self.release, self.shown_text
            text = f"{generator.getrandbits(64):016x}"
            self.release = self.publish_text(text)
            self.wait_for_text(text)
            if generator.random() < 0.7:
                self.release = self.run_release_command("rollback", old_release)
                self.findings.operation_counts["rollback"] += 1
                self.wait_for_text(old_text)
