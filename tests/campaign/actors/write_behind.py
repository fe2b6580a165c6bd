"""The promises of `mount --write-behind`: visibility, the prefix after a crash, and fsync."""

import collections
import contextlib
import functools
import itertools
import multiprocessing
import os
import signal
import time

from campaign.actors.actor import Actor
from campaign.disk import MIN_COMMIT_DURATION_S
from campaign.mount import Mount
from campaign.schedule import format_time
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.backup import read_tree
from support.change_history import (View, compute_digest, list_violations, read_steps,
                                    record_changes, view_log_size)
from support.mappings import start_processes

VIOLATION_KINDS = {"stale": "stale_read", "lost_sync": "lost_write", "not_a_prefix": "not_a_prefix"}
Writer = collections.namedtuple("Writer", "volume observation_gap_range_s is_killed awaits_sync")
# The lease needs 1 s without other clients, and a mount that is recalled sooner backs off.
WRITERS = [Writer(f"{sharing}.{ending}", gap_range_s, ending != "kept", ending == "synced")
           for sharing, gap_range_s in [("sole", (2.5, 5)), ("shared", (0.1, 2))]
           for ending in ("kept", "killed", "synced")]


class WriteBehindActor(Actor):
    """One process on each volume records its changes. Snapshots and another mount observe them.

    No fault may keep a mount from its server for as long as its lease lasts.
    """

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.mounts, self.observers = {}, {}
        self.may_fail = {writer: multiprocessing.Event() for writer in WRITERS}
        self.views, self.snapshots = collections.defaultdict(list), collections.defaultdict(list)
        for writer, server in zip(WRITERS, itertools.cycle(FILE_SERVERS)):
            testbed.run("volume", "create", writer.volume, "--server", server)
            testbed.run("file", "mkdir", f"{writer.volume}:/files")
            self.mounts[writer] = Mount(testbed, CLIENTS[1], writer.volume, "--write-behind")
            self.observers[writer] = Mount(testbed, CLIENTS[2], writer.volume)
            self.mounts[writer].start()
            self.observers[writer].start()

    def get_record_path(self, writer):
        return self.directory / f"steps-{writer.volume}"

    def run_operations(self):
        # The writers need processes of their own, because each command that an observer starts
        # would close their descriptors. A daemonic process may have no children.
        multiprocessing.current_process().daemon = False
        has_ended = multiprocessing.Event()
        with start_processes(*[(self.run_writer, writer, has_ended) for writer in WRITERS]):
            self.run_threads([functools.partial(self.observe_writer, writer) for writer in WRITERS])
            has_ended.set()

    def kill_mount(self, writer):
        with contextlib.suppress(ProcessLookupError):  # Its writer has killed it.
            os.kill(self.mounts[writer].daemon.pid, signal.SIGKILL)

    def run_writer(self, writer, has_ended):
        may_fail = self.may_fail[writer]
        record_changes(self.mounts[writer].path / "files", self.get_record_path(writer),
                       f"{self.seed} {writer.volume}", has_ended, may_fail, keeps_files_open=True,
                       pause_s=0.004,
                       after_sync=lambda: may_fail.is_set() and self.kill_mount(writer))

    def observe_writer(self, writer, generator):
        remaining_s = self.end_time - time.monotonic()
        end_time = self.end_time - writer.is_killed * generator.uniform(0, remaining_s * 0.7)
        while True:
            time.sleep(generator.uniform(*writer.observation_gap_range_s))
            if time.monotonic() >= end_time:
                break
            if generator.randrange(2):
                self.take_snapshot(writer)
                continue
            observer_path = self.observers[writer].path
            self.views[writer].append(view_log_size("mount", observer_path / "files"))
            if generator.randrange(2):
                (observer_path / "foreign").write_bytes(b"foreign change")
        if writer.is_killed:
            # The writer kills it directly after its next fsync, unless this thread is first.
            self.may_fail[writer].set()
            while writer.awaits_sync and self.is_running():
                time.sleep(0.1)
            self.kill_mount(writer)
            self.findings.fault_counts["kill_mount"] += 1

    def take_snapshot(self, writer):
        start_time = time.monotonic()
        name = f"at{start_time * 1000:.0f}"
        if self.testbed.run_on_host(CLIENTS[0], "volume", "snapshot", writer.volume,
                                    name).returncode == 0:
            self.snapshots[writer].append((name, start_time, time.monotonic()))

    def check_outcome(self):
        for writer in WRITERS:
            root, now = self.observers[writer].path, time.monotonic()
            sources = [(f"OldFiles/{name}", *times, False)
                       for name, *times in self.snapshots[writer]]
            for path, start_time, end_time, requires_sync in [*sources,
                                                              (".", now, now, writer.is_killed)]:
                digest = compute_digest(read_tree(root / path / "files"))
                self.views[writer].append(
                    View(path, start_time, end_time, "digest", digest, requires_sync))
            self.check_views(writer, read_steps(self.get_record_path(writer)))
            assert not list(self.mounts[writer].cache_directory.glob("failed-writes/*"))
        if not self.findings.operation_counts["local_change"]:
            self.add_violation("invalid_round", "no mount held a volume's lease")

    def check_views(self, writer, steps):
        self.findings.operation_counts.update(
            write_behind_change=len(steps), write_behind_view=len(self.views[writer]),
            local_change=sum(not step.is_queued and step.duration_s < MIN_COMMIT_DURATION_S
                             for step in steps if not step.is_synced))
        for kind, view in list_violations(steps, self.views[writer]):
            self.add_violation(VIOLATION_KINDS[kind], f"{writer.volume} through {view.source} from "
                               f"{format_time(view.start_time)} to {format_time(view.end_time)}")
