"""P1, P2 and P5: runs cellfs-load, which records and checks the history of file calls."""

import json
import re
import time
from pathlib import Path

from campaign.disk_errors import DiskError
from campaign.findings import Findings
from campaign.testbed import CLIENTS
from support.cell import wait_until

WORKLOAD_DIRECTORY = Path(__file__).with_name("workloads")
SHARD_HOSTS = CLIENTS[:2]
RELEASE_EVENT = '[[events]]\nat_s = {}\naction = "release"\nvolume_group = "software"\n'
START_PATTERN = re.compile(r"starts at Unix time ([\d.]+)")
MAX_UNVERIFIED_FRACTION = 0.05
# Any other error is a wrong answer. The round compares EIO and ENOSPC with its faults.
ACCEPTED_FAILURES = {"backlog_full", "busy", "outcome_unknown", "unanswered", "ETIMEDOUT", "EIO",
                     "ENOSPC"}


class Load:
    """The constructor fills the cell."""

    def __init__(self, testbed, scenario, options):
        self.testbed = testbed
        self.scenario = scenario
        self.rate_scale = options.rate_scale
        self.directory = options.directory
        self.workload_path = self.directory / "workload.toml"
        workload = "\n".join([
            f"seed = {options.seed}\nduration_s = {options.duration + scenario.load_extension_s}",
            *((WORKLOAD_DIRECTORY / f"{name}.toml").read_text() for name in scenario.workloads),
            *map(RELEASE_EVENT.format, range(options.duration))])
        if scenario.has_standbys:
            workload = workload.replace("[[volume_groups]]", "[[volume_groups]]\nstandby = true")
        self.workload_path.write_text(workload)
        key_path = testbed.directory / "secrets/token-signing.key"
        fill = self.start_program(CLIENTS[0], "fill", "--token-key-file", key_path)
        assert fill.wait() == 0, self.get_log_path(CLIENTS[0]).read_text()

    def get_log_path(self, host):
        return self.directory / f"load-{host}.log"

    def start_program(self, host, verb, *options):
        with self.get_log_path(host).open("ab") as log_file:
            return self.testbed.start_program(
                host, "cellfs-load", verb, self.workload_path, "--run-name", "load",
                "--directory", self.directory / host, "--config", self.testbed.config_path,
                "--exchange-directory", self.directory / "exchange",
                *options, stdout=log_file, stderr=log_file)

    def start_shards(self):
        """Returns when the clients begin."""
        self.shards = [
            self.start_program(
                host, "run", "--shard-index", index, "--shard-count", len(SHARD_HOSTS),
                "--clock-skew", 0.02, "--rate-scale", self.rate_scale,
                "--output", self.directory / f"{host}.json", *self.scenario.load_options,
                "--allow-io-errors")
            for index, host in enumerate(SHARD_HOSTS)]
        for host in SHARD_HOSTS:
            match = wait_until(lambda: START_PATTERN.search(self.get_log_path(host).read_text()))
        self.start_time = float(match[1]) - time.time() + time.monotonic()
        time.sleep(max(0, self.start_time - time.monotonic()))

    def collect_findings(self):
        for shard in self.shards:
            shard.wait()
            assert (self.directory / f"{SHARD_HOSTS[0]}.json").exists(), (
                self.get_log_path(SHARD_HOSTS[0]).read_text())
        result = json.loads((self.directory / f"{SHARD_HOSTS[0]}.json").read_text())
        findings = Findings(violations=result["violation_examples"])
        findings.operation_counts["file"] = result["verification"]["checked_result_count"]
        unverified_count = result["verification"].get("unverified_result_count", 0)
        findings.maxima["unverified_results"] = unverified_count
        # An overload leaves too many mutations without a reply for the checker to order them.
        is_overloaded = not {"overload", "retry_storm"}.isdisjoint(self.scenario.workloads)
        max_count = MAX_UNVERIFIED_FRACTION * findings.operation_counts["file"]
        if unverified_count > max_count and not is_overloaded:
            findings.violations.append(f"invalid_round: {unverified_count} results are unverified")
        findings.disk_errors = [
            DiskError(error["kind"], error["message"], self.start_time + error["begin_s"],
                      self.start_time + error["end_s"]) for error in result["disk_errors"]]
        findings.violations += [
            f"spurious_error: {count} operations of {name} failed with {reason}"
            for name, group in result["groups"].items()
            for reason, count in group["failures"].items() if reason not in ACCEPTED_FAILURES]
        self.scenario.check_load_result(result, findings)
        return findings
