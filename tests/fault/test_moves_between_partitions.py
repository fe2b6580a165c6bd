"""A volume moves between two partitions of one file server."""

import errno
import itertools
import os
import shutil

import pytest

from support.cell import wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.mount import try_lock
from support.volumes import (count_stored_copies, get_tree, list_snapshot_names, put_random_tree,
                             show_volume, wait_for_jobs, wait_for_standby, write_continuously)

SERVER = FAULTY_SERVER


class Partitions:
    """Two partitions of SERVER, of which the fault layer affects both."""

    def __init__(self, cell, directory):
        self.cell = cell
        self.disk = FaultyDisk(cell, directory)
        (directory / "second").mkdir()
        cell.run("partition", "add", SERVER, directory / "second")
        self.directories = {row["store"]: row["directory"]
                            for row in cell.run_json("partition", "list", SERVER)}

    def get_stores(self, name):
        """Returns the volume's store and the other one."""
        store = show_volume(self.cell, name)["store"]
        (other_store,) = self.directories.keys() - {store}
        return store, other_store

    def move_volume(self, name):
        _, target = self.get_stores(name)
        self.cell.run("volume", "move", name, SERVER, "--partition", target)
        assert show_volume(self.cell, name)["store"] == target

    def interrupt_moves(self):
        """Yields a volume with its source and target for each sync of a move, once that failed."""
        cell, disk = self.cell, self.disk
        for sync_index in itertools.count(1):
            name = cell.create_volume("--server", SERVER)
            cell.write_file(f"{name}:/file", b"contents")
            source, target = self.get_stores(name)
            failure_count = disk.count_failures()
            disk.write_settings(sync_errno=errno.EIO, error_period=sync_index)
            with cell.start_command("volume", "move", name, SERVER, "--partition", target) as move:
                wait_until(lambda: move.poll() is not None or (
                    disk.count_failures() > failure_count and cell.run_json("job", "list")))
                move.kill()
            disk.kill_server()
            is_last = disk.count_failures() == failure_count
            yield name, source, target
            if is_last:
                break
        assert sync_index > 4

    def check_only_copy(self, name, copy_count):
        cell = self.cell
        wait_for_jobs(cell)
        wait_until(lambda: show_volume(cell, name)["state"] == "online")
        assert cell.read_file(f"{name}:/file") == b"contents"
        wait_until(lambda: count_stored_copies(cell, SERVER) == copy_count)
        assert not cell.run_json("volume", "list", "--removed")


@pytest.fixture(name="partitions")
def create_partitions(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    if show_volume(cell, "root.cell")["server"] == SERVER:
        cell.run("volume", "move", "root.cell", HEALTHY_SERVER)
    return Partitions(cell, tmp_path)


def test_move_keeps_snapshots_locks_open_files_and_writes(partitions, start_mount, tmp_path):
    cell = partitions.cell
    name = cell.create_volume("--server", SERVER)
    files = put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 50)
    cell.run("volume", "snapshot", name, "before")
    cell.run("file", "rm", f"{name}:/tree/0")
    holder, contender = start_mount(cell, name), start_mount(cell, name)
    with (holder.path / "locked").open("w") as locked, \
            (holder.path / "unlinked").open("w+b", buffering=0) as unlinked:
        assert try_lock(locked)
        unlinked.write(b"first")
        (holder.path / "unlinked").unlink()
        with write_continuously(cell, f"{name}:/written") as written_files:
            for _ in range(5):
                partitions.move_volume(name)
                unlinked.write(b".")
                os.fsync(unlinked.fileno())
                with (contender.path / "locked").open() as file:
                    assert not try_lock(file)
        assert os.pread(unlinked.fileno(), 100, 0) == b"first....."
    assert get_tree(cell, f"{name}:/written", tmp_path / "copy") == written_files
    assert list_snapshot_names(cell, name) == ["before"]
    assert (contender.path / "OldFiles/before/tree/0").read_bytes() == files["0"]
    wait_until(lambda: count_stored_copies(cell, SERVER) == 1)


def test_standby_takes_over_after_the_move(partitions):
    cell = partitions.cell
    name = cell.create_volume("--server", SERVER)
    cell.run("volume", "add-standby", name, HEALTHY_SERVER)
    cell.write_file(f"{name}:/before", b"before")
    partitions.move_volume(name)
    cell.write_file(f"{name}:/after", b"after")
    wait_for_standby(cell, name)
    cell.kill_node(SERVER)
    assert [cell.read_file(f"{name}:/{file}") for file in ("before", "after")] == [
        b"before", b"after"]


def test_partition_is_named_by_directory_or_refused(partitions):
    cell = partitions.cell
    name = cell.create_volume("--server", HEALTHY_SERVER)
    for store, directory in partitions.directories.items():
        for _ in range(2):  # As after an interruption.
            cell.run("volume", "move", name, SERVER, "--partition", f"{directory}/")
            assert show_volume(cell, name)["store"] == store
    assert b"--partition" in cell.run("volume", "move", name, SERVER).stderr
    refusal = cell.run("volume", "move", name, SERVER, "--partition", "/absent", status=None)
    assert refusal.returncode != 0 and b"has no partition /absent" in refusal.stderr


def test_one_copy_remains_after_a_crash_at_any_sync(partitions):
    for copy_count, (name, _, _) in enumerate(partitions.interrupt_moves(), 1):
        partitions.disk.restart_server()
        partitions.check_only_copy(name, copy_count)


@pytest.mark.parametrize("absent_index", [0, 1], ids=["source", "target"])
def test_volume_survives_a_restart_without_one_of_the_disks(partitions, absent_index):
    cell = partitions.cell
    for name, *stores in partitions.interrupt_moves():
        directory = partitions.directories[stores[absent_index]]
        os.rename(directory, f"{directory}.absent")
        os.mkdir(directory)
        partitions.disk.restart_server()
        for job in cell.run_json("job", "list"):
            cell.run("job", "cancel", job["id"], "--timeout", "1s", status=None)
        partitions.disk.kill_server()
        shutil.rmtree(directory)
        os.rename(f"{directory}.absent", directory)
        partitions.disk.restart_server()
        wait_for_jobs(cell)
        wait_until(lambda: show_volume(cell, name)["state"] == "online")
        assert cell.read_file(f"{name}:/file") == b"contents"
