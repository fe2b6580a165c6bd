"""What programs hold open in a mount survives moves of their volume."""

import fcntl
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest


def move_around(cell, name):
    for server in ("file-1", "file-2", "file-0", "file-1", "file-0", "file-3"):
        cell.run("volume", "move", name, server)


def test_locks_and_unlinked_files_survive(cell, start_mount):
    name = cell.create_volume("--server", "file-0")
    first, second = start_mount(cell, name).path, start_mount(cell, name).path
    with (open(first / "locked", "wb") as holder, open(second / "locked", "wb") as contender,
          open(first / "unlinked", "w+b", buffering=0) as orphan):
        fcntl.flock(holder, fcntl.LOCK_EX)
        orphan.write(b"before ")
        os.fsync(orphan)
        os.unlink(first / "unlinked")
        move_around(cell, name)

        with pytest.raises(BlockingIOError):
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        orphan.write(b"after")
        os.fsync(orphan)
        assert os.pread(orphan.fileno(), 100, 0) == b"before after"
        fcntl.flock(holder, fcntl.LOCK_UN)
        fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_appends_happen_once_and_are_visible_at_once(cell, start_mount):
    name = cell.create_volume("--server", "file-0")
    first, second = start_mount(cell, name).path, start_mount(cell, name).path
    stop = threading.Event()

    def append_records():
        expected = b""
        while not stop.is_set():
            record = b"%d," % len(expected)
            with open(first / "log", "ab") as log:
                log.write(record)
            expected += record
            assert (second / "log").read_bytes() == expected

    with ThreadPoolExecutor(1) as executor:
        appender = executor.submit(append_records)
        try:
            move_around(cell, name)
        finally:
            stop.set()
        appender.result()
