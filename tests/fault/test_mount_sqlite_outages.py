"""SQLite on two mounts, one of which stops at a chosen call for longer than its locks last."""

import contextlib
import errno
import fcntl
import os
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.mappings import run_processes
from support.mount import (CHANGE_COUNT, expect_errno, repeat_call, requires_shared_mappings,
                           run_program)

ROW_COUNT = 200
# Runs argv[2], then argv[4] and a close. Those pause before the first call of function argv[3].
PAUSING_SCRIPT = """
import ctypes, sqlite3, sys
path, setup, function_name, statement = sys.argv[1:]
database = sqlite3.connect(path, isolation_level=None)
database.executescript(setup)

library = ctypes.CDLL("libsqlite3.so.0")
library.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_void_p)
vfs = library.sqlite3_vfs_find(None)
set_system_call = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p,
                                   ctypes.c_void_p)(vfs[18])

@ctypes.CFUNCTYPE(*[ctypes.c_long] * 5)
def pause_and_call(*arguments):
    set_system_call(vfs, function_name.encode(), None)
    print("paused", flush=True)
    sys.stdin.read()
    return getattr(ctypes.CDLL(None), function_name)(*map(ctypes.c_long, arguments))

assert set_system_call(vfs, function_name.encode(), pause_and_call) == 0
if statement:
    database.execute(statement).fetchall()
    print("returned", flush=True)
database.close()
"""
# Prints the values of the first row and, after a pause in that transaction, of row argv[3].
READER_SCRIPT = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript(f"PRAGMA mmap_size = {sys.argv[2]}; BEGIN")
for row_id in (1, int(sys.argv[3])):
    print(*database.execute("SELECT value FROM item WHERE rowid = ?", (row_id,)).fetchone(),
          flush=True)
    sys.stdin.read()
"""


def connect(path):
    return contextlib.closing(sqlite3.connect(path, timeout=100, isolation_level=None))


def add_rows(database):
    database.execute("INSERT INTO item WITH RECURSIVE series (number) AS (VALUES (1) UNION ALL "
                     "SELECT number + 1 FROM series LIMIT ?) SELECT 0, randomblob(500) FROM series",
                     (ROW_COUNT,))


def create_database(path):
    with connect(path) as database:
        database.executescript("PRAGMA journal_mode = WAL;"
                               "CREATE TABLE item (value, data); CREATE INDEX i ON item (value)")
        add_rows(database)


def count_rows(path):
    with connect(path) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return database.execute("SELECT count() FROM item").fetchone()[0]


@contextlib.contextmanager
def pause_sqlite(path, setup, function_name, statement):
    """The process continues and ends after the block."""
    with subprocess.Popen([sys.executable, "-c", PAUSING_SCRIPT, path, setup, function_name,
                           statement], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"paused\n"
        yield process


@requires_shared_mappings
@pytest.mark.parametrize("function_name, statement", [
    ("ftruncate", "PRAGMA wal_checkpoint"), ("unlink", "")], ids=["checkpoint", "close"])
def test_process_that_lost_its_lock_undoes_no_commit(cell, start_mount, function_name, statement):
    """A checkpoint truncates the database to its former size, and a close removes the log."""
    volume = cell.create_volume()
    frozen, survivor = (start_mount(cell, volume) for _ in range(2))
    path = survivor.path / "database"
    create_database(path)
    with contextlib.ExitStack() as stack:
        with (pause_sqlite(frozen.path / "database", "UPDATE item SET value = 1", function_name,
                           statement), frozen.freeze()):
            database = stack.enter_context(connect(path))
            add_rows(database)
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            add_rows(database)
        assert count_rows(frozen.path / "database") == 3 * ROW_COUNT
    assert count_rows(path) == 3 * ROW_COUNT


@requires_shared_mappings
@pytest.mark.parametrize("mapped_bytes", [0, 1 << 30])
def test_reader_that_lost_its_lock_gets_no_mixed_snapshot(cell, start_mount, mapped_bytes):
    volume = cell.create_volume()
    frozen, survivor = (start_mount(cell, volume) for _ in range(2))
    create_database(survivor.path / "database")
    with (connect(survivor.path / "database") as writer,
          subprocess.Popen([sys.executable, "-c", READER_SCRIPT, frozen.path / "database",
                            str(mapped_bytes), str(ROW_COUNT)],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader):
        assert reader.stdout.readline() == b"0\n"
        writer.execute("SELECT count() FROM item").fetchall()  # Recalls the reader's leases.
        with frozen.freeze():
            writer.executescript("UPDATE item SET value = 1; PRAGMA wal_checkpoint(TRUNCATE)")
        output = reader.communicate()[0]
        assert output in (b"", b"0\n")


@requires_shared_mappings
def test_commit_that_returns_as_its_daemon_is_killed_is_kept(cell, start_mount):
    """SQLite commits by a store to its index, and ignores the error of the unlock that follows."""
    volume = cell.create_volume()
    failing, survivor = (start_mount(cell, volume) for _ in range(2))
    create_database(survivor.path / "database")
    with connect(survivor.path / "database") as database:
        database.execute("UPDATE item SET value = 1")
        with pause_sqlite(failing.path / "database", "BEGIN; UPDATE item SET value = 2", "fcntl",
                          "COMMIT") as writer:
            failing.process.kill()
            failing.process.wait()
            assert writer.communicate()[0] == b"returned\n"
        database.execute("UPDATE item SET value = value + 10")
        assert database.execute("SELECT DISTINCT value FROM item").fetchall() == [(12,)]
    assert count_rows(survivor.path / "database") == ROW_COUNT


def test_process_that_lost_its_lock_changes_no_other_file_until_it_unlocks(cell, start_mount):
    """As SQLite would change its rollback journal."""
    def write_journal():
        with journal.open("r+b") as file:
            file.write(b"stale")

    def copy_to_journal():
        with (open(root / "source", "rb") as source,
              open(os.open(journal, os.O_WRONLY), "wb") as file):
            os.copy_file_range(source.fileno(), file.fileno(), 5)

    volume = cell.create_volume()
    frozen, survivor = (start_mount(cell, volume) for _ in range(2))
    root, journal = frozen.path, frozen.path / "journal"
    (root / "source").write_bytes(b"stale")
    with (root / "database").open("wb") as database, ThreadPoolExecutor() as executor:
        fcntl.lockf(database, fcntl.LOCK_EX)
        with frozen.freeze(), (survivor.path / "database").open("r+b") as successor:
            fcntl.lockf(successor, fcntl.LOCK_EX)
            (survivor.path / "journal").write_bytes(b"current")
        for change in (write_journal, copy_to_journal, journal.unlink,
                       lambda: os.truncate(journal, 0), lambda: (root / "source").rename(journal)):
            with expect_errno(errno.EIO):
                executor.submit(change).result()
        assert (survivor.path / "journal").read_bytes() == b"current"
        run_processes((os.mkdir, root / "directory"))
        with contextlib.suppress(OSError):
            fcntl.lockf(database, fcntl.LOCK_UN)
        write_journal()
    assert (survivor.path / "journal").read_bytes() == b"stalent"


def test_unlock_by_another_thread_fails_no_change(mount_pair):
    def lock_and_unlock(file):
        for operation in (fcntl.LOCK_EX, fcntl.LOCK_UN):
            fcntl.lockf(file, operation)

    path = mount_pair[0] / "journal"
    with (mount_pair[0] / "database").open("wb") as file, repeat_call(lock_and_unlock, file):
        for _ in range(CHANGE_COUNT):
            path.write_bytes(b"data")
            os.truncate(path, 1)
            path.unlink()


@requires_shared_mappings
def test_power_loss_during_the_write_back_of_the_index_tears_no_commit(client_network, start_cell,
                                                                       start_mount):
    """The link delivers one TLS record of the write-back. That has the index's first page."""
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    with client_network.enter_client_machine():
        run_program("ip", "link", "set", "eth0", "gso_max_segs", 1)
        failing = start_mount(cell, volume)
    path = start_mount(cell, volume).path / "database"
    create_database(path)
    with connect(path) as database:
        database.execute("UPDATE item SET value = 1")
        with pause_sqlite(failing.path / "database", "BEGIN; UPDATE item SET value = 2", "fcntl",
                          "COMMIT") as writer:
            run_program("nft", "-f", "-", input="""table ip power_loss { chain input {
                type filter hook input priority 0; iif client quota over 19000 bytes drop; }; }""")
            writer.stdin.close()
            values = database.execute("SELECT DISTINCT value FROM item").fetchall()
            failing.process.kill()
        database.execute("UPDATE item SET value = value + 10 WHERE rowid = 1")
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        assert database.execute("SELECT DISTINCT value FROM item WHERE rowid > 1").fetchall() \
            == values
    assert count_rows(path) == ROW_COUNT
