"""Draws a schedule of faults from a seed, and executes it."""

import collections
import contextlib
import dataclasses
import datetime
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from campaign.bridge import Bridge
from campaign.disk_errors import DiskFault
from campaign.faults import ERROR_KINDS_BY_FAULT, NETWORK_FAULTS, corrupt_disk
from campaign.testbed import FILE_SERVERS, HOSTS, LOCATION_SERVERS

# Targets that are resolved when their fault begins.
SYNC_SITE = "sync-site"
FOLLOWERS = [f"follower-{index}" for index in range(len(LOCATION_SERVERS) - 1)]

Injection = collections.namedtuple("Injection", "start_s duration_s fault target seed")


@dataclasses.dataclass
class FaultSequence:
    """Faults that follow one another. Those of different sequences overlap."""

    faults: list
    targets: list
    duration_range_s: tuple = (0.1, 8)
    gap_range_s: tuple = (0.2, 2)
    target_count: int = 1

    def draw_injections(self, generator, end_s):
        time_s = generator.uniform(*self.gap_range_s)
        while time_s < end_s:
            shortest_s, longest_s = self.duration_range_s
            duration_s = shortest_s * (longest_s / shortest_s) ** generator.random()
            fault = generator.choice(self.faults)
            for target in generator.sample(self.targets, self.target_count):
                yield Injection(time_s, min(duration_s, end_s - time_s), fault, target,
                                generator.getrandbits(32))
            time_s += duration_s + generator.uniform(*self.gap_range_s)


def draw_schedule(sequences, seed, duration_s):
    generator = random.Random(seed)
    return sorted((injection for sequence in sequences
                   for injection in sequence.draw_injections(generator, duration_s)),
                  key=lambda injection: injection.start_s)


def format_time(monotonic_time):
    """As in the servers' logs."""
    wall_time = datetime.datetime.fromtimestamp(monotonic_time + time.time() - time.monotonic())
    return wall_time.time().isoformat("milliseconds")


class Scheduler:
    def __init__(self, testbed):
        self.testbed = testbed
        self.disk_faults = []
        self.fault_intervals = []
        # A host has any number of network faults, and one other fault at a time.
        self.host_locks = {host: threading.Lock() for host in HOSTS}
        self.control_channels = {node: Bridge(testbed, node, node, "control_address")
                                 for node in LOCATION_SERVERS}

    def run_schedule(self, schedule, duration_s):
        """Returns the names of the injected faults. None begins after `duration_s`."""
        start_time = time.monotonic()
        self.end_time = start_time + duration_s
        futures, resolved_s = [], None
        with ThreadPoolExecutor(len(schedule) + 1) as executor:
            for injection in schedule:
                time.sleep(max(0, start_time + injection.start_s - time.monotonic()))
                host = injection.target
                if host not in HOSTS:
                    if resolved_s != injection.start_s:
                        hosts_by_role, resolved_s = self.resolve_roles(), injection.start_s
                    host = hosts_by_role[host]
                end_time = start_time + injection.start_s + injection.duration_s
                futures.append(executor.submit(self.inject_fault, injection, host, end_time))
        return [name for future in futures if (name := future.result())]

    def resolve_roles(self):
        def is_follower(node):
            reply = self.control_channels[node].call("GetServerStatus", timeout_ms=100)
            return not (reply and reply["status"].get("is_sync_site"))

        return dict(zip([SYNC_SITE, *FOLLOWERS], sorted(LOCATION_SERVERS, key=is_follower)))

    def inject_fault(self, injection, host, end_time):
        def log_step(step):
            print(f"{format_time(time.monotonic())} {step} {injection.fault.__name__} {host}\n",
                  end="", flush=True)

        is_exclusive = injection.fault not in NETWORK_FAULTS
        with self.host_locks[host] if is_exclusive else contextlib.nullcontext():
            if (begin_time := time.monotonic()) > self.end_time:
                return None
            log_step("begin")
            with injection.fault(self.testbed, host, random.Random(injection.seed)):
                time.sleep(max(0, end_time - time.monotonic()))
            log_step("end")
        self.fault_intervals.append((begin_time, time.monotonic()))
        if host in FILE_SERVERS and (kinds := ERROR_KINDS_BY_FAULT.get(injection.fault)):
            repair_time = math.inf if injection.fault is corrupt_disk else time.monotonic()
            self.disk_faults.append(DiskFault(kinds, host, begin_time, repair_time))
        return injection.fault.__name__
