"""What other clients see of mounts with --write-behind during random faults."""

import collections
import multiprocessing
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from campaign.disk import Disk
from support.backup import read_tree
from support.cell import wait_until
from support.change_history import (Step, View, compute_digest, list_violations, read_steps,
                                    record_changes, view_log_size)
from support.faulty_disk import FaultyDisk
from support.mappings import start_processes
from support.outages import pause_server
from support.volumes import show_volume, wait_for_standby

FAULT_COUNT = int(os.environ.get("CELLFS_HISTORY_FAULT_COUNT", 3))
FIRST_SEED = int(os.environ.get("CELLFS_HISTORY_SEED", 0))
SEED_COUNT = int(os.environ.get("CELLFS_MOUNT_SEED_COUNT", 1))
SERVERS = ["file-1", "file-2", "file-3"]
MAX_OUTAGE_S = float(os.environ.get("CELLFS_HISTORY_OUTAGE_S", 1))  # Far below the lease.


class JournaledDisk(FaultyDisk, Disk):
    def __init__(self, cell, directory, server):
        directory.mkdir()
        self.state_directory = directory
        super().__init__(cell, directory, server)


class Faults:
    """Each returns once `volume` is served again."""

    def __init__(self, cell, client_network, mount, volume, disks, generator, observe_volume):
        self.cell, self.client_network, self.mount = cell, client_network, mount
        self.volume, self.disks, self.generator = volume, disks, generator
        self.observe_volume = observe_volume

    def get_server(self):
        return show_volume(self.cell, self.volume)["server"]

    def choose_other_server(self):
        return self.generator.choice([name for name in SERVERS if name != self.get_server()])

    def continue_outage(self):
        time.sleep(self.generator.uniform(0, MAX_OUTAGE_S))

    def cut_server_power(self):
        server = self.get_server()
        self.cell.kill_node(server)
        self.disks[server].lose_unsynced_changes(self.generator)
        self.cell.start_node(server)

    def freeze_server(self):
        with pause_server(self.cell, self.get_server()):
            self.continue_outage()

    def observe_during_outage(self, outage):
        """The observer starts while the mount cannot send its backlog."""
        with ThreadPoolExecutor() as executor:
            with outage:
                self.continue_outage()
                observation = executor.submit(self.observe_volume)
                wait([observation], 0.5)
            observation.result()

    def freeze_mount(self):
        self.observe_during_outage(self.mount.freeze())

    def cut_off_mount(self):
        self.observe_during_outage(self.client_network.drop_packets())

    def move_volume(self):
        self.cell.run("volume", "move", self.volume, self.choose_other_server())

    def add_standby(self):
        standby = self.choose_other_server()
        self.cell.run("volume", "add-standby", self.volume, standby)
        wait_for_standby(self.cell, self.volume)
        return standby

    def hand_over(self):
        self.cell.run("volume", "move", self.volume, self.add_standby())
        self.cell.run("volume", "remove-standby", self.volume)

    def fail_over(self):
        server, standby = self.get_server(), self.add_standby()
        self.cell.kill_node(server)
        self.disks[server].lose_unsynced_changes(self.generator)
        wait_until(lambda: self.get_server() == standby)
        self.cell.start_node(server)
        self.cell.run("volume", "remove-standby", self.volume)


FAULTS = [Faults.cut_server_power, Faults.freeze_server, Faults.freeze_mount, Faults.cut_off_mount,
          Faults.move_volume, Faults.hand_over, Faults.fail_over]


def view_snapshot(cell, volume, names, output_directory, requires_sync=False):
    """Returns a View for each directory in `names`."""
    start_time = time.monotonic()
    cell.run("volume", "snapshot", volume)
    end_time = time.monotonic()
    cell.run("file", "get", f"{volume}.backup:/", output_directory)
    return {name: View("snapshot", start_time, end_time, "digest",
                       compute_digest(read_tree(output_directory / name)), requires_sync)
            for name in names}


@pytest.mark.time_limit  # No outage of the mount may outlast its lease.
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_other_clients_see_a_prefix_with_every_returned_change(client_network, start_cell,
                                                               start_mount, tmp_path, seed):
    """With an even seed, the writers' mount is cut off and killed at the end."""
    cell, generator = start_cell(file_servers=4, location_servers=1), random.Random(seed)
    disks = {server: JournaledDisk(cell, tmp_path / server, server) for server in SERVERS}
    cell.run("status", "--wait")
    volume, names = cell.create_volume("--server", SERVERS[0]), ["first", "second"]
    for name in names:
        cell.run("file", "mkdir", f"{volume}:/{name}")
    other_mounts = {"default": start_mount(cell, volume),
                    "write_behind": start_mount(cell, volume, "--write-behind")}
    views, counts = collections.defaultdict(list), collections.Counter()

    def add_snapshot_views(**options):
        output_directory = tmp_path / f"snapshot-{len(views[names[0]])}"
        for name, view in view_snapshot(cell, volume, names, output_directory, **options).items():
            views[name].append(view)

    def observe_volume():
        source = generator.choice(["snapshot", *other_mounts])
        if source == "snapshot":
            return add_snapshot_views()
        for name in names:
            views[name].append(view_log_size(source, other_mounts[source].path / name))
        if generator.randrange(2):
            (other_mounts[source].path / source).write_bytes(b"foreign change")

    context = multiprocessing.get_context("fork")
    has_ended, may_fail = context.Event(), context.Event()
    with client_network.enter_client_machine():
        mount = start_mount(cell, volume, "--write-behind")
    faults = Faults(cell, client_network, mount, volume, disks, generator, observe_volume)
    with start_processes(*[(record_changes, mount.path / name, tmp_path / name, f"{seed} {name}",
                            has_ended, may_fail) for name in names]):
        for _ in range(FAULT_COUNT):
            time.sleep(generator.uniform(0, 2.5))  # The lease needs 1 s without other mounts.
            inject_fault = generator.choice(FAULTS)
            inject_fault(faults)
            counts[inject_fault.__name__] += 1
            time.sleep(generator.uniform(0, 1.5))
            observe_volume()
        if seed % 2 == 0:
            time.sleep(2.5)
            may_fail.set()
            with client_network.drop_packets():
                time.sleep(1)
                mount.process.kill()
                mount.process.wait()
        has_ended.set()
    add_snapshot_views(requires_sync=may_fail.is_set())

    for name in names:
        steps = read_steps(tmp_path / name)
        counts.update(steps=len(steps), syncs=sum(step.is_synced for step in steps))
        counts.update(f"{view.source}_views" for view in views[name])
        assert list_violations(steps, views[name]) == []
        final_index = max(index for index, step in enumerate(steps)
                          if step.digest == views[name][-1].value)
        counts["unsynced_steps_lost"] += len(steps) - 1 - final_index
    print("counts:", dict(counts))
    for checked_mount in (mount, *other_mounts.values()):
        assert not list(checked_mount.cache_directory.glob("failed-writes/*"))
    assert cell.run_json("check", "run", "--volume", volume)["damaged"] == []


@pytest.mark.parametrize("value, requires_sync, expected_kinds", [
    ("third", False, []), ("fourth", False, []), ("second", True, []), ("second", False, ["stale"]),
    ("first", True, ["lost_sync"]), ("fifth", False, ["not_a_prefix"]),
    ("reordered", True, ["not_a_prefix"])])
def test_the_checker_finds_violations(value, requires_sync, expected_kinds):
    steps = [Step(index, digest, 0, index < 2)
             for index, digest in enumerate(["first", "second", "third", "fourth", "fifth"])]
    view = View("snapshot", 2.1, 2.2, "digest", value, requires_sync)
    assert [kind for kind, _ in list_violations(steps, [view])] == expected_kinds


@pytest.mark.parametrize("start_time, expected_kinds", [(1.1, []), (2.1, ["stale"])])
def test_the_checker_requires_a_queued_write_after_a_later_call(start_time, expected_kinds):
    steps = [Step(0, "first", 0, True), Step(1, "second", 0, False, is_queued=True),
             Step(2, "third", 0, False)]
    view = View("snapshot", start_time, start_time + 0.1, "digest", "first", False)
    assert [kind for kind, _ in list_violations(steps, [view])] == expected_kinds
