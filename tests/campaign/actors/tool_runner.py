import contextlib
import signal
import subprocess
import time

from campaign.actors.actor import Actor
from campaign.actors.claims import CLAIM_DURATION_S
from campaign.testbed import CLIENTS

TOOL_TIMEOUT_S = 240
ORDERLY_STATUSES = (0, 1, 3)


class ToolRunner(Actor):
    """Runs commands, and kills and freezes them at random. They may fail, because servers do."""

    accepted_statuses = ORDERLY_STATUSES

    def repeat_tool(self, commands, generator):
        while self.is_running():
            command = generator.choice(commands)
            tool = self.testbed.start_on_host(generator.choice(CLIENTS), *command)
            accepted_statuses = self.disturb_tool(tool, generator)
            output = "".join(tool.communicate(timeout=TOOL_TIMEOUT_S))
            self.findings.operation_counts["tool"] += 1
            if tool.returncode not in accepted_statuses:
                self.add_violation("tool_failure", f"{command}: {tool.returncode}: {output[-900:]}")
            time.sleep(generator.uniform(0, 0.5))

    def disturb_tool(self, tool, generator):
        """Returns the exit statuses that are then correct."""
        delay_s, draw = generator.uniform(0.01, 0.3), generator.random()
        with contextlib.suppress(subprocess.TimeoutExpired):
            tool.wait(delay_s)
        if tool.poll() is not None or draw > 0.5:
            return self.accepted_statuses
        if draw > 0.25:
            self.findings.fault_counts["kill_tool"] += 1
            tool.kill()
            return (*self.accepted_statuses, -signal.SIGKILL)
        self.findings.fault_counts["stop_tool"] += 1
        outlives_lease = draw < 0.02 and time.monotonic() + CLAIM_DURATION_S < self.end_time
        tool.send_signal(signal.SIGSTOP)
        time.sleep(CLAIM_DURATION_S + 1 if outlives_lease else delay_s * 3)
        tool.send_signal(signal.SIGCONT)
        return ORDERLY_STATUSES if outlives_lease else self.accepted_statuses
