"""What a cell must reach by itself once its faults have ended."""

import re

from campaign.testbed import FILE_SERVERS
from support.cell import wait_until
from support.volumes import wait_for_jobs, wait_for_replicas

CRASH_PATTERN = re.compile(
    r"invariant failed|Sanitizer|runtime error:|terminate called|exited with status 13[2-69]")


def wait_for_recovery(testbed):
    def has_succeeded(*arguments):
        result = testbed.run(*arguments, "--timeout", 5, status=None)
        return result.returncode == 0 and not result.stderr

    wait_until(lambda: has_succeeded("volume", "list"), description="a location majority")
    for node in FILE_SERVERS:
        wait_until(lambda: has_succeeded("partition", "list", node), description=node)


def check_volumes(testbed):
    """Requires that no disk of a file server was lost."""
    wait_for_jobs(testbed)
    wait_until(lambda: not testbed.run_json("claim", "list"), description="the end of all claims")
    report = testbed.run_json("check", "run")
    # Only the volumes that actors damage or repair on purpose may need a repair.
    assert all(name.startswith(("claimed.", "damaged")) for name in report["damaged"]), report
    for volume in testbed.run_json("volume", "list"):
        assert testbed.run_json("volume", "show", volume["name"])["state"] == "online", volume
        if volume["replica_count"]:
            wait_for_replicas(testbed, volume["name"])


def find_crashes(directory):
    return [f"unexpected_exit: {path.relative_to(directory)}: {line}"
            for pattern in ("*.log", "cell/nodes/*/log/*.log", "client-*/load/*.log")
            for path in directory.glob(pattern)
            for line in path.read_text(errors="replace").splitlines() if CRASH_PATTERN.search(line)]
