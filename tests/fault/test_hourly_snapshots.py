"""Hourly snapshots, with an interval of a second."""

import contextlib
import random
import shutil
import subprocess
import time

import pytest

from support.cell import wait_until
from support.colleagues import can_read, create_colleagues
from support.monitoring import fetch_metrics
from support.volumes import create_pair, show_volume, wait_for_standby, write_continuously
from support.wall_clock import restart_with_clock_offset

MIB = 1 << 20


def shorten_interval(cell, node, retained_count=250):
    path = cell.get_node_config_path(node)
    path.write_text(path.read_text().replace(
        "[file_server]\n", f"[file_server]\nhourly_snapshot_count = {retained_count}\n"))
    cell.set_node_setting(node, "file_server", "hourly_snapshot_interval", "1s")


def list_hourly_names(cell, volume):
    rows = cell.run_json("volume", "list-snapshots", volume)
    return [row["name"] for row in rows if row["kind"] == "hourly"]


def write_and_await_snapshot(cell, path, contents):
    """Returns the name of the snapshot that has `contents`."""
    cell.write_file(path, contents)
    return wait_until(lambda: [row["snapshot"] for row in cell.run_json("file", "versions", path)
                               if row["size"] == len(contents)])[0]


def test_deleted_file_returns_without_a_majority(start_cell, start_mount):
    cell = start_cell()
    shorten_interval(cell, "file-0")
    ada, ben = create_colleagues(cell, "ada", "ben")
    ada.run("file", "mkdir", "user.ada:/paper")
    ada.run("share", "user.ada:/paper", "ben", "read")
    home = start_mount(cell, "user.ada", token_file=ada.token).path
    for node in "location-1", "location-2":
        cell.kill_node(node)

    name = write_and_await_snapshot(cell, "user.ada:/paper/text", b"today")
    (home / "paper/text").unlink()
    assert (home / "OldFiles" / name / "paper/text").read_bytes() == b"today"
    version = ben.run_json("file", "versions", "user.ada:/paper/text")[0]
    assert version["size"] == len(b"today")
    ada.run("volume", "delete-snapshot", "user.ada", name, status=1)
    ada.run("acl", "set", "user.ada:/paper", "ben", "none")
    ben.run("file", "restore", "user.ada:/paper/text", "user.ben:/text", "--snapshot",
            version["snapshot"], status=1)
    ada.run("file", "restore", home / "paper/text")
    assert (home / "paper/text").read_bytes() == b"today"
    assert not can_read(ben, "user.ada:/paper/text")
    assert list_hourly_names(cell, "user.ben") == []


def test_snapshots_expire_beside_backups_and_checks(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    shorten_interval(cell, "file-0", retained_count=2)
    volume = cell.create_volume()
    with write_continuously(cell, f"{volume}:/log") as files:
        first_name = wait_until(lambda: list_hourly_names(cell, volume))[0]
        while first_name in list_hourly_names(cell, volume):
            cell.run("backup", "run", "--repository", tmp_path / "backup")
            cell.run("check", "run")
    assert files

    # An idle volume keeps the snapshot of its current contents, and gets no other.
    last_name = write_and_await_snapshot(cell, f"{volume}:/last", b"last")
    wait_until(lambda: len(list_hourly_names(cell, volume)) == 1 and
               cell.run_json("file", "versions", f"{volume}:/last"))
    assert list_hourly_names(cell, volume) == [last_name]
    assert fetch_metrics(cell, "file-0")['cellfs_hourly_snapshots_total{event="taken"}'] > 0
    cell.set_node_setting("file-0", "file_server", "hourly_snapshot_count", 0)
    wait_until(lambda: cell.run("volume", "list-snapshots", volume, status=None).returncode == 0)
    wait_until(lambda: list_hourly_names(cell, volume) == [])


def test_snapshots_survive_a_failover_a_move_and_a_restore(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    for node in "file-0", "file-1", "file-2":
        shorten_interval(cell, node)
    wait_until(lambda: cell.run("status", status=None).returncode == 0)
    volume = create_pair(cell)
    path = f"{volume}:/text"
    with write_continuously(cell, f"{volume}:/log"):
        write_and_await_snapshot(cell, path, b"1")
        cell.run("volume", "dump", volume, "--output", tmp_path / "dump")
        wait_for_standby(cell, volume)
        cell.kill_node("file-1")
        write_and_await_snapshot(cell, path, b"22")
        cell.start_node("file-1")
        wait_for_standby(cell, volume)
        cell.run("volume", "move", volume, "file-0")
        write_and_await_snapshot(cell, path, b"333")
    assert show_volume(cell, volume)["server"] == "file-0"
    cell.run("volume", "restore", volume, "--input", tmp_path / "dump")
    write_and_await_snapshot(cell, path, b"4444")

    for row in cell.run_json("file", "versions", path):
        cell.run("file", "restore", path, f"{volume}:/{row['size']}", "--snapshot", row["snapshot"])
    assert [cell.read_file(f"{volume}:/{size}") for size in (1, 2, 3)] == [b"1", b"22", b"333"]


def test_clock_that_steps_back_replaces_no_snapshot(start_cell):
    cell = start_cell(location_servers=1)
    shorten_interval(cell, "file-0")
    volume = cell.create_volume()

    def read_snapshot_ids():
        return {row["name"]: row["id"] for row in cell.run_json("volume", "list-snapshots", volume)}

    with write_continuously(cell, f"{volume}:/log"):
        wait_until(read_snapshot_ids)
        start_time_s = time.time()
        wait_until(lambda: len(read_snapshot_ids()) >= 5)
        former_ids = read_snapshot_ids()
        restart_with_clock_offset(cell, "file-0", round(start_time_s - time.time()) - 1)
        wait_until(lambda: not cell.run("volume", "list-snapshots", volume, status=None).returncode)
        last_id = max(read_snapshot_ids().values())
        wait_until(lambda: max(read_snapshot_ids().values()) >= last_id + 3)
    assert former_ids.items() <= read_snapshot_ids().items()


@contextlib.contextmanager
def shrink_disk(cell, node, saved_directory):
    """The node then has 128 MiB, of which about 100 hold data."""
    path = cell.get_data_directory(node)
    cell.kill_node(node)
    shutil.copytree(path, saved_directory)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "cellfs-test", path]).returncode:
        pytest.skip("requires the right to mount a tmpfs")
    try:
        shutil.copytree(saved_directory, path, dirs_exist_ok=True)
        cell.start_node(node)
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


@pytest.mark.parametrize("small_server", ["file-1", "file-2"], ids=["primary", "standby"])
def test_snapshots_give_way_to_writes(start_cell, tmp_path, small_server):
    cell = start_cell(file_servers=3, location_servers=1)
    shorten_interval(cell, "file-1")
    with shrink_disk(cell, small_server, tmp_path / "data"):
        wait_until(lambda: cell.run("status", status=None).returncode == 0)
        volume = create_pair(cell)
        path = f"{volume}:/data"
        cell.write_file(path, b"named")
        cell.run("volume", "snapshot", volume, "kept")
        first_name = write_and_await_snapshot(cell, path, random.randbytes(8 * MIB))

        # They would retain 1.5 times the disk.
        for size in range(8 * MIB + 1, 8 * MIB + 19):
            previous_names = list_hourly_names(cell, volume)
            contents = random.randbytes(size)
            wait_until(lambda: cell.write_file(path, contents, status=None).returncode == 0)
            wait_until(lambda: list_hourly_names(cell, volume) != previous_names)
        assert first_name not in list_hourly_names(cell, volume)
        wait_for_standby(cell, volume)
        cell.run("file", "restore", path, "--snapshot", "kept", "--overwrite")
        assert cell.read_file(path) == b"named"
