"""Shows that a round's file servers have moved connections between their event loops."""

import json
import time

from campaign.actors.actor import Actor
from campaign.testbed import FILE_SERVERS


class MigrationActor(Actor):
    def run_operations(self):
        last_counts = dict.fromkeys(FILE_SERVERS, 0)
        while self.is_running():
            time.sleep(1)
            for server, last_count in last_counts.items():
                result = self.testbed.run("server", "status", server, "--json", "--timeout", 1,
                                          status=None)
                if result.returncode != 0:
                    continue
                for metric in json.loads(result.stdout)["metrics"]:
                    if metric["name"] == "cellfs_rpc_migrations_total":
                        count = last_counts[server] = int(metric["value"])
                        has_restarted = count < last_count
                        self.findings.maxima["migration_count"] += (
                            count if has_restarted else count - last_count)
        if not self.findings.maxima["migration_count"]:
            self.add_violation("invalid_round", "no connection has migrated")
