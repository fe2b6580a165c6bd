"""One SQLite database that two mounts change at once."""

import contextlib
import multiprocessing
import sqlite3
import subprocess
import sys
import time

import pytest

from support.cell import wait_until
from support.mappings import list_failed_writes, start_processes
from support.mount import requires_shared_mappings
from support.volumes import create_pair, wait_for_standby

WRITER_COUNT = 4
STALE_WRITER_SCRIPT = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("PRAGMA synchronous = OFF; BEGIN IMMEDIATE; UPDATE counter SET value = -1")
print("locked", flush=True)
sys.stdin.read()
database.execute("COMMIT")
"""


def connect(path):
    return contextlib.closing(sqlite3.connect(path, timeout=100, isolation_level=None))


def create_database(path, journal_mode):
    with connect(path) as database:
        database.executescript(
            f"PRAGMA journal_mode = {journal_mode}; CREATE TABLE counter (value);"
            "CREATE TABLE log (data); INSERT INTO counter VALUES (0);")


def increment_counter(database):
    database.execute("BEGIN IMMEDIATE")
    value, = database.execute("SELECT value FROM counter").fetchone()
    database.execute("UPDATE counter SET value = ?", (value + 1,))
    database.execute("INSERT INTO log VALUES (randomblob(2000))")
    database.execute("COMMIT")


def check_database(path, expected_count):
    with connect(path) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert database.execute("SELECT value, (SELECT count() FROM log) FROM counter").fetchall() \
            == [(expected_count, expected_count)]


@contextlib.contextmanager
def run_writers(paths, settings):
    """Yields a function that waits until both mounts have committed `count` more transactions."""
    context = multiprocessing.get_context("fork")
    commit_counts, is_stopped = context.RawArray("q", WRITER_COUNT), context.RawValue("b", False)

    def write_until_stopped(index):
        with connect(paths[index % 2]) as database:
            database.executescript(f"PRAGMA wal_autocheckpoint = 50; {settings}")
            while not is_stopped.value:
                start_time = time.monotonic()
                increment_counter(database)
                commit_counts[index] += 1
                time.sleep(min(time.monotonic() - start_time, 0.1))  # SQLite's locks are unfair.

    def wait_for_commits(count):
        targets = [sum(commit_counts[index::2]) + count for index in range(2)]
        wait_until(lambda: all(sum(commit_counts[index::2]) >= targets[index]
                               for index in range(2)), timeout_s=150)

    with start_processes(*[(write_until_stopped, index) for index in range(WRITER_COUNT)]):
        yield wait_for_commits
        is_stopped.value = True
    check_database(paths[1], sum(commit_counts))


@requires_shared_mappings
@pytest.mark.parametrize("settings", [
    "PRAGMA synchronous = FULL", "PRAGMA synchronous = NORMAL",
    "PRAGMA synchronous = OFF; PRAGMA mmap_size = 100000000"], ids=["full", "normal", "off_mapped"])
def test_wal_mode_keeps_the_updates_of_two_mounts(mount_pair, settings):
    paths = [root / "database" for root in mount_pair]
    create_database(paths[0], "WAL")
    with run_writers(paths, settings) as wait_for_commits:
        wait_for_commits(50)


@pytest.mark.parametrize("journal_mode", [
    pytest.param("WAL", marks=requires_shared_mappings), "DELETE"])
def test_updates_survive_a_restart_a_move_and_a_failover(start_cell, start_mount, journal_mode):
    cell = start_cell(file_servers=3, location_servers=1)
    volume = create_pair(cell)
    mounts = [start_mount(cell, volume) for _ in range(2)]
    paths = [mount.path / "database" for mount in mounts]
    create_database(paths[0], journal_mode)
    with run_writers(paths, "PRAGMA synchronous = NORMAL") as wait_for_commits:
        wait_for_commits(5)
        cell.kill_node("file-1")
        cell.start_node("file-1")
        wait_for_commits(5)
        wait_for_standby(cell, volume)
        cell.run("volume", "move", volume, "file-0")
        wait_for_commits(5)
        wait_for_standby(cell, volume)
        cell.kill_node("file-0")
        wait_for_commits(5)
    assert not any(list_failed_writes(mount) for mount in mounts)


@requires_shared_mappings
def test_writer_that_lost_its_lock_does_not_overwrite_the_log(cell, start_mount):
    """It has no lock on the log itself, only on the mapped index."""
    volume = cell.create_volume()
    frozen, survivor = (start_mount(cell, volume) for _ in range(2))
    create_database(survivor.path / "database", "WAL")
    with connect(survivor.path / "database") as database:
        increment_counter(database)
        with subprocess.Popen([sys.executable, "-c", STALE_WRITER_SCRIPT, frozen.path / "database"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
            assert writer.stdout.readline() == b"locked\n"
            with frozen.freeze():
                increment_counter(database)
        assert writer.returncode != 0
        check_database(survivor.path / "database", 2)
    check_database(frozen.path / "database", 2)
