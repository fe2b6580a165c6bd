import random
import time
from concurrent.futures import ThreadPoolExecutor

from campaign.findings import Findings


class Actor:
    """The constructor runs before the faults, and each other step in a forked process."""

    def __init__(self, testbed, seed):
        self.testbed = testbed
        self.seed = seed
        self.directory = testbed.directory.parent
        self.findings = Findings()
        self.end_time = None

    def run_operations(self):
        """Runs until end_time, while faults are injected."""
        raise NotImplementedError

    def check_outcome(self):
        """Runs after all faults and all actors' operations have ended."""

    def is_running(self):
        return time.monotonic() < self.end_time

    def run_threads(self, functions, seed=None):
        """Passes each function its own random generator, derived from `seed` or the round's."""
        seed = self.seed if seed is None else seed
        with ThreadPoolExecutor(max(1, len(functions))) as executor:
            futures = [executor.submit(function, random.Random(f"{seed} {index}"))
                       for index, function in enumerate(functions)]
        for future in futures:
            future.result()

    def add_violation(self, kind, description):
        self.findings.violations.append(f"{kind}: {description}")
