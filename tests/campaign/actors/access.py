"""A changed ACL applies to what other machines have cached as soon as the change returns."""

import time

from campaign.actors.actor import Actor
from campaign.mount import Mount, record_disk_errors
from campaign.testbed import CLIENTS
from support.identity import create_user

USER = "visitor"
VOLUME = "guarded"


class AccessActor(Actor):
    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        token_path = create_user(testbed, USER)
        testbed.run("volume", "create", VOLUME)
        testbed.write_file(f"{VOLUME}:/file", b"contents")
        testbed.run("acl", "set", f"{VOLUME}:/", USER, "l")
        self.mount = Mount(testbed, CLIENTS[2], VOLUME)
        self.mount.start(token_path)

    def run_operations(self):
        self.run_threads([self.change_rights])

    def change_rights(self, generator):
        while self.is_running():
            for rights in ("rl", "l"):
                self.testbed.run_until_success(CLIENTS[1], "acl", "set", f"{VOLUME}:/", USER,
                                               rights)
                with record_disk_errors([self.mount], self.findings.disk_errors):
                    if self.try_read() != ("r" in rights):
                        self.add_violation("stale_read", f"rights {rights} did not apply at "
                                           f"{time.strftime('%T')}")
                    self.findings.operation_counts["access"] += 1
                time.sleep(generator.uniform(0, 1))  # What changes faster is not cached.

    def try_read(self):
        try:
            return bool((self.mount.path / "file").read_bytes())
        except PermissionError:
            return False
