"""A node's disk and clock, as native/fault_layer.cc presents them to its processes."""

import collections
import ctypes
import mmap
import os
import shutil
import struct
import subprocess
from pathlib import Path

from support.cell import BIN_DIRECTORY

CAPACITY_BYTES = 8 << 30
SECTOR_BYTES = 512
SYNC_DELAY_US = 1000
MIN_COMMIT_DURATION_S = SYNC_DELAY_US / 1e6  # A faster change has not waited for a server.
WRITE, SYNC, CREATE, RENAME = range(4)
RECORD_HEADER = struct.Struct("7q")
Record = collections.namedtuple("Record", "kind inode offset size old_file_size time_ns payload")


class Settings(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in (
        "clock_offset_s", "sync_delay_us", "is_stuck", "read_errno", "write_errno", "sync_errno",
        "error_period", "stall_countdown", "read_delay_us")]


def get_layer_environment(disk_path, state_directory):
    return {"LD_PRELOAD": BIN_DIRECTORY / "libcellfs_fault_layer.so",
            "CELLFS_FAULT_DISK": disk_path, "CELLFS_FAULT_DIRECTORY": state_directory}


def read_journal(path):
    """Skips an incomplete last record, whose operation never began."""
    data, offset = path.read_bytes(), 0
    while (start := offset + RECORD_HEADER.size) <= len(data):
        *fields, payload_size = RECORD_HEADER.unpack_from(data, offset)
        offset = start + payload_size
        if offset <= len(data):
            yield Record(*fields, data[start:offset])


def remove_path(path):
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def undo_writes(path, records, generator):
    """Reverts all sectors that `records` wrote or a random part, and any part of the growth."""
    loss_probability = generator.choice([1, 1, 0.5, 0.05])
    size = path.stat().st_size
    synced_size = min(size, records[0].old_file_size)
    with path.open("r+b") as file:
        for record in reversed(records):
            old_data = record.payload.ljust(record.size, b"\0")
            for start in range(-(record.offset % SECTOR_BYTES), record.size, SECTOR_BYTES):
                if generator.random() < loss_probability:
                    file.seek(record.offset + max(start, 0))
                    file.write(old_data[max(start, 0):start + SECTOR_BYTES])
        file.truncate(generator.choice([synced_size, size, generator.randint(synced_size, size)]))


def undo_entry_change(record):
    if record.kind == CREATE:
        return remove_path(Path(record.payload.decode()))
    source, target, old_data = record.payload.split(b"\0", 2)
    if os.path.exists(target) and not os.path.exists(source):
        os.renames(target, source)
        if record.old_file_size >= 0:
            Path(target.decode()).write_bytes(old_data)


class Disk:
    """A tmpfs at `path`. Methods that change its contents need its processes to be dead."""

    def __init__(self, path, state_directory):
        self.path = path
        self.state_directory = state_directory
        path.mkdir(parents=True)
        state_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={CAPACITY_BYTES}", "disk", path],
                       check=True)
        with (state_directory / "settings").open("w+b") as file:
            file.truncate(ctypes.sizeof(Settings))
            self.settings = Settings.from_buffer(mmap.mmap(file.fileno(), 0))
        self.settings.sync_delay_us = SYNC_DELAY_US

    def get_environment(self):
        return get_layer_environment(self.path, self.state_directory)

    def fill(self):
        """Shrinks the file system to its contents. Retries if they grow meanwhile."""
        while not self.try_resize(shutil.disk_usage(self.path).used + (1 << 20)):
            pass

    def try_resize(self, capacity_bytes=CAPACITY_BYTES):
        command = ["mount", "-o", f"remount,size={capacity_bytes}", self.path]
        return subprocess.run(command, capture_output=True).returncode == 0

    def take_unsynced_records(self):
        records = []
        for path in self.state_directory.glob("journal-*"):
            records += read_journal(path)
            path.unlink()
        records.sort(key=lambda record: record.time_ns)
        sync_times = {record.inode: record.time_ns for record in records if record.kind == SYNC}
        return [record for record in records if record.time_ns > sync_times.get(record.inode, 0)]

    def lose_unsynced_changes(self, generator):
        records = self.take_unsynced_records()
        for path in sorted(self.path.rglob("*")):
            inode = path.stat().st_ino
            writes = [record for record in records if (record.kind, record.inode) == (WRITE, inode)]
            if writes:
                undo_writes(path, writes, generator)
        entry_changes = [record for record in records if record.kind != WRITE]
        for record in reversed(entry_changes[generator.randint(0, len(entry_changes)):]):
            undo_entry_change(record)

    def corrupt_byte(self, generator):
        """Inverts a byte of a random file, outside its preallocated end."""
        paths = [path for path in sorted(self.path.rglob("*")) if path.is_file()]
        for path in generator.sample(paths, len(paths)):
            if data := path.read_bytes().rstrip(b"\0"):
                offset = generator.randrange(len(data))
                print(f"inverting byte {offset} of {len(data)} in {path}\n", end="", flush=True)
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([data[offset] ^ 0xFF]), offset)
                return

    def replace_contents(self, source_directory=None):
        self.take_unsynced_records()
        for path in self.path.iterdir():
            remove_path(path)
        if source_directory:
            shutil.copytree(source_directory, self.path, dirs_exist_ok=True)
