"""P1 for descriptors and mappings that stay open while another machine changes their file."""

import collections
import contextlib
import errno
import fcntl
import functools
import itertools
import os
import struct
import threading
import time

from campaign.actors.mount_user import CONTENDED_VOLUME, MountUser, start_mounts
from campaign.actors.mounts import encode_number, split_numbers
from campaign.file_model import (OPEN_MODES, OPTIONAL_OPERATIONS, CheckedFile, FileModel,
                                 WrongResult, parse_open_mode)
from support.mount import is_splice_cached

LOST_LOCK_ERRNOS = (errno.EIO, errno.EFAULT)


def set_flock(file, is_locked):
    fcntl.flock(file.descriptor, fcntl.LOCK_EX if is_locked else fcntl.LOCK_UN)


def set_record_lock(file, is_locked):
    lock = struct.pack("hhqqi4x", fcntl.F_WRLCK if is_locked else fcntl.F_UNLCK, 0, 0, 0, 0)
    fcntl.fcntl(file.descriptor, fcntl.F_OFD_SETLKW, lock)


def set_process_lock(file, is_locked):
    fcntl.lockf(file.descriptor, fcntl.LOCK_EX if is_locked else fcntl.LOCK_UN)


LOCK_FUNCTIONS = {"flock": set_flock, "record_lock": set_record_lock,
                  "process_lock": set_process_lock, "no_lock": None}
FILE_KINDS = [*LOCK_FUNCTIONS] * 2


class SharedFile:
    """A file that threads use in turn. Any failure leaves its contents unknown."""

    def __init__(self, kind, generator):
        self.name = f"{kind}-{generator.getrandbits(32)}"
        self.model = FileModel([name for name in OPTIONAL_OPERATIONS if generator.random() < 0.4])
        self.end_time = time.monotonic() + generator.uniform(2, 8)
        # A file that changes often is not cached, and one that changes rarely meets few races.
        self.max_pause_s = generator.choice([0.003, 0.003, 0.05, 1])
        self.modes = generator.sample([mode for mode in OPEN_MODES
                                       if kind in ("flock", "no_lock") or "RDONLY" not in mode], 3)
        self.is_known = True
        self.mutex = threading.Lock()
        self.holder_begin = None  # When the current holder asked for the lock.


class DescriptorActor(MountUser):
    """Threads on two mounts take turns at each file: under each kind of lock, or under a mutex of
    which the mounts know nothing."""

    kind_indexes = [index for index, kind in enumerate(FILE_KINDS) if kind in ("flock", "no_lock")]

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.mounts = start_mounts(testbed, CONTENDED_VOLUME)
        self.is_splice_cached = is_splice_cached(self.mounts[0].path)

    def report_former_size(self, message):
        self.add_symptom("former_size", message, time.monotonic())

    def run_operations(self):
        self.run_threads([functools.partial(self.share_files, index)
                          for index in range(len(FILE_KINDS))])

    def share_files(self, kind_index, generator):
        kind = FILE_KINDS[kind_index]
        set_lock = LOCK_FUNCTIONS[kind]
        while kind_index in self.kind_indexes and self.is_running():
            shared = SharedFile(kind, generator)
            mounts = list(self.mounts)
            if kind != "process_lock":  # That kind does not exclude threads on one mount.
                mounts += generator.sample(self.mounts, generator.randint(0, 1))
            functions = []
            with self.check_calls("create", mounts[0]):
                (mounts[0].path / shared.name).touch()
                functions = [functools.partial(self.reopen_file, kind, set_lock, shared, mount)
                             for mount in mounts]
            self.run_threads(functions, shared.name)

    def reopen_file(self, kind, set_lock, shared, mount, generator):
        while self.is_running() and shared.is_known and time.monotonic() < shared.end_time:
            close_time = time.monotonic() + generator.choice([0, 0.5, 3])
            path, mode = mount.path / shared.name, generator.choice(shared.modes)
            with (self.check_calls(f"descriptor_with_{kind}", mount,
                                   LOST_LOCK_ERRNOS if set_lock else ()),
                  contextlib.closing(CheckedFile(path, mode, shared.model, mount.host,
                                                 self.report_former_size, self.is_splice_cached))
                  as file):
                while True:
                    self.take_turn(set_lock, shared, file, generator)
                    time.sleep(generator.uniform(0, shared.max_pause_s))
                    if time.monotonic() >= close_time or not shared.is_known:
                        break

    def take_turn(self, set_lock, shared, file, generator):
        """After a failure, closing `file` releases its lock."""
        begin = time.monotonic()
        with contextlib.nullcontext() if set_lock else shared.mutex:
            try:
                if set_lock:
                    set_lock(file, True)
                if shared.is_known and shared.holder_begin:
                    shared.is_known = False
                    self.add_symptom("expiry", f"{shared.name} has two lock holders",
                                     shared.holder_begin)
                shared.holder_begin = begin
                for _ in range(generator.randint(1, 3) * shared.is_known):
                    file.perform_operation(generator)
                    self.findings.operation_counts["mount"] += 1
                os.fsync(file.descriptor)
                shared.holder_begin = None
                if set_lock:
                    set_lock(file, False)
            except (OSError, WrongResult) as error:
                was_known, shared.is_known = shared.is_known, False
                if was_known or isinstance(error, OSError):
                    raise


# A lost fcntl lock fails all changes of its process. So each such file gets its own actor.
DESCRIPTOR_ACTORS = (DescriptorActor, *(
    type(DescriptorActor.__name__, (DescriptorActor,), {"kind_indexes": [index]})
    for index in range(len(FILE_KINDS)) if index not in DescriptorActor.kind_indexes))


def find_append_violations(log, attempted_numbers, acknowledged_numbers):
    counts = collections.Counter(split_numbers(log))
    violations = [f"append {number} appears {count} times" for number in attempted_numbers
                  if not (number in acknowledged_numbers)
                  <= (count := counts.pop(encode_number(number), 0)) <= 1]
    return violations + [f"nobody appended {record}" for record in counts]


class AppendActor(MountUser):
    """Two mounts append without locks, through descriptors that they keep open."""

    WRITE_FLAGS_BY_MODE = {"O_WRONLY|O_APPEND": 0, "O_RDWR|O_APPEND": 0,
                           "O_WRONLY": os.RWF_APPEND, "O_RDWR": os.RWF_APPEND}

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.mounts = start_mounts(testbed, CONTENDED_VOLUME)
        self.number_sources = {mode: itertools.count() for mode in self.WRITE_FLAGS_BY_MODE}
        self.acknowledged_numbers = {mode: set() for mode in self.WRITE_FLAGS_BY_MODE}
        for mode in self.WRITE_FLAGS_BY_MODE:
            (self.mounts[0].path / mode).touch()

    def run_operations(self):
        self.run_threads([functools.partial(self.append_numbers, mode, mount)
                          for mode in self.WRITE_FLAGS_BY_MODE for mount in self.mounts])

    def append_numbers(self, mode, mount, generator):
        while self.is_running():
            close_time = time.monotonic() + generator.uniform(0.1, 5)
            with (self.check_calls("appending_descriptor", mount),
                  open(os.open(mount.path / mode, parse_open_mode(mode)), "wb") as file):
                while time.monotonic() < min(close_time, self.end_time):
                    number = next(self.number_sources[mode])
                    os.pwritev(file.fileno(), [encode_number(number)], -1,
                               self.WRITE_FLAGS_BY_MODE[mode])
                    os.fsync(file)
                    self.acknowledged_numbers[mode].add(number)
                    time.sleep(generator.uniform(0, 0.3))

    def check_outcome(self):
        for mode, numbers in self.acknowledged_numbers.items():
            self.findings.operation_counts["mount"] += len(numbers)
            log = self.testbed.read_file(f"{CONTENDED_VOLUME}:/{mode}")
            attempted_numbers = range(next(self.number_sources[mode]))
            if violations := find_append_violations(log, attempted_numbers, numbers):
                self.add_violation("lost_write", f"{len(violations)} of {len(numbers)} appends "
                                                 f"through {mode} are wrong: {violations[:3]}")
