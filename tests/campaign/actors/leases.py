"""The exclusive lease and delegated locks. Nothing here calls msync, or fsync before an unlock.

No fault may keep a mount from its server for as long as its locks last.
"""

import contextlib
import functools
import mmap
import os
import sqlite3
import time

from campaign.actors.descriptors import LOCK_FUNCTIONS
from campaign.actors.mount_user import MountUser, start_mounts
from campaign.actors.mounts import NUMBER_BYTES, encode_number
from campaign.disk import MIN_COMMIT_DURATION_S
from campaign.file_model import CheckedFile, FileModel, WrongResult, copy_memory
from campaign.testbed import CLIENTS, FILE_SERVERS

VOLUME = "leased"
# After a recall, a mount asks for no delegation for 5 s.
VISIT_GAP_RANGE_S = (0.5, 8)


class LeaseUser(MountUser):
    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.mounts = start_mounts(testbed, VOLUME)

    @contextlib.contextmanager
    def map_file(self, name, mount, generator):
        with contextlib.closing(CheckedFile(mount.path / name, "O_RDWR", FileModel(),
                                            mount.host)) as file:
            file.map_file(generator)
            yield file

    def generate_turns(self, is_visitor, generator):
        """A resident works steadily, with pauses around the idle return of a delegation after 2 s.
        A visitor takes a few turns now and then."""
        while self.is_running():
            yield from range(generator.randint(1, 3))
            if is_visitor:
                time.sleep(generator.uniform(*VISIT_GAP_RANGE_S))
            else:
                time.sleep(generator.uniform(1.9, 2.1) if generator.random() < 0.003 else 0.02)


class CounterActor(LeaseUser):
    """Two mounts increment a file's number under a lock, by system calls or through a mapping."""

    COUNTERS = [(kind, is_mapped) for kind in ("flock", "record_lock")
                for is_mapped in (False, True)]

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.values = dict.fromkeys(self.COUNTERS, 0)
        self.holders = {}
        for kind, is_mapped in self.COUNTERS:
            (self.mounts[0].path / f"{kind}-{is_mapped}").write_bytes(encode_number(0))

    def run_operations(self):
        self.run_threads([self.move_volume, *(
            functools.partial(self.use_counter, counter, mount, (index + mount_index) % 2)
            for index, counter in enumerate(self.COUNTERS)
            for mount_index, mount in enumerate(self.mounts))])
        if not self.findings.operation_counts["delegated_lock"]:
            self.add_violation("invalid_round", "no mount granted a lock itself")

    def move_volume(self, generator):
        while self.is_running():
            result = self.testbed.run_on_host(CLIENTS[0], "volume", "move", VOLUME,
                                              generator.choice(FILE_SERVERS), "--timeout", 10)
            self.findings.fault_counts["move_volume"] += result.returncode == 0
            time.sleep(generator.uniform(3, 8))

    def use_counter(self, counter, mount, is_visitor, generator):
        kind, is_mapped = counter
        with (self.check_calls("counter_descriptor", mount, checks_delay=False),
              self.map_file(f"{kind}-{is_mapped}", mount, generator) as file):
            for _ in self.generate_turns(is_visitor, generator):
                start_time = time.monotonic()
                LOCK_FUNCTIONS[kind](file, True)
                is_delegated = time.monotonic() < start_time + MIN_COMMIT_DURATION_S
                self.findings.operation_counts.update(increment=1, delegated_lock=int(is_delegated))
                if self.holders.setdefault(counter, mount) is not mount:
                    raise WrongResult(f"{counter} has two lock holders")
                self.increment_value(counter, file, is_mapped and generator.random() < 0.8)
                time.sleep(generator.choice([0, 0, 0.01]))
                del self.holders[counter]
                LOCK_FUNCTIONS[kind](file, False)

    def increment_value(self, counter, file, uses_mapping):
        value, new_value = bytearray(NUMBER_BYTES), encode_number(self.values[counter] + 1)
        if uses_mapping:
            copy_memory(file.mapping[:NUMBER_BYTES], value)
            copy_memory(new_value, file.mapping[:NUMBER_BYTES])
        else:
            os.preadv(file.descriptor, [value], 0)
            os.pwrite(file.descriptor, new_value, 0)
        if value != encode_number(self.values[counter]):
            raise WrongResult(f"{counter} holds {value}, not {self.values[counter]}")
        self.values[counter] += 1

    def check_outcome(self):
        for (kind, is_mapped), value in self.values.items():
            if self.testbed.read_file(f"{VOLUME}:/{kind}-{is_mapped}") != encode_number(value):
                self.add_violation("lost_write", f"{kind}-{is_mapped} does not end at {value}")


class SharedPageActor(LeaseUser):
    """Without locks, each mount marks bytes of the same pages by stores and by writes. Each of
    those four lanes has every fourth byte, and marks them in order."""

    NAME = "pages"
    LANE_COUNT = 4
    FILE_BYTES = 3 * mmap.PAGESIZE

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.mark_counts = [0] * self.LANE_COUNT
        (self.mounts[0].path / self.NAME).write_bytes(b"-" * self.FILE_BYTES)

    def run_operations(self):
        self.run_threads([functools.partial(self.mark_bytes, lane)
                          for lane in range(self.LANE_COUNT)])

    def mark_bytes(self, lane, generator):
        mount, uses_mapping = self.mounts[lane % 2], lane < 2
        with (self.check_calls("page_descriptor", mount, checks_delay=False),
              self.map_file(self.NAME, mount, generator) as file):
            for offset in range(lane, self.FILE_BYTES, self.LANE_COUNT):
                if not self.is_running():
                    break
                if uses_mapping:
                    min_counts, contents = list(self.mark_counts), bytearray(self.FILE_BYTES)
                    copy_memory(file.mapping[:self.FILE_BYTES], contents)
                    self.check_marks(contents, min_counts)
                    copy_memory(b"x", file.mapping[offset:offset + 1])
                else:
                    os.pwrite(file.descriptor, b"x", offset)
                    os.fsync(file.descriptor)
                self.mark_counts[lane] += 1
                time.sleep(generator.choice([0, 0.01, 0.01, 0.2]) * (1 if uses_mapping else 5))

    def check_marks(self, contents, min_counts):
        self.findings.operation_counts["shared_page"] += 1
        for lane, min_count in enumerate(min_counts):
            marks = contents[lane::self.LANE_COUNT]
            if marks[:min_count].strip(b"x") or marks[self.mark_counts[lane] + 1:].strip(b"-"):
                raise WrongResult(f"lane {lane} has {marks.count(b'x')} marks and a gap at "
                                  f"{marks.find(b'-')}, after {min_count} had returned")

    def check_outcome(self):
        with self.check_calls("final_pages", self.mounts[0]):
            self.check_marks(self.testbed.read_file(f"{VOLUME}:/{self.NAME}"), self.mark_counts)


class SqliteActor(LeaseUser):
    """Two mounts add consecutive numbers to a database. Its locks need a process of their own."""

    journal_mode = "WAL"

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.numbers = []
        with self.connect_database(self.mounts[0]) as database:
            database.execute(f"PRAGMA journal_mode = {self.journal_mode}")
            database.execute("CREATE TABLE numbers (number INTEGER PRIMARY KEY, padding)")

    def connect_database(self, mount):
        return contextlib.closing(sqlite3.connect(mount.path / f"{self.journal_mode}.db",
                                                  timeout=120, isolation_level=None))

    def run_operations(self):
        self.run_threads([functools.partial(self.add_numbers, mount, is_visitor)
                          for is_visitor, mount in enumerate(self.mounts)])

    def add_numbers(self, mount, is_visitor, generator):
        with self.connect_database(mount) as database:
            for _ in self.generate_turns(is_visitor, generator):
                database.execute("BEGIN IMMEDIATE")
                number = database.execute("INSERT INTO numbers VALUES (NULL, randomblob(?))",
                                          [generator.randrange(3000)]).lastrowid
                database.execute("COMMIT")
                self.numbers.append(number)

    def check_outcome(self):
        self.findings.operation_counts["sqlite_commit"] += len(self.numbers)
        with self.connect_database(self.mounts[1]) as database:
            numbers = [number for number, in database.execute("SELECT number FROM numbers")]
            integrity = database.execute("PRAGMA integrity_check").fetchall()
        if numbers != sorted(self.numbers) or integrity != [("ok",)]:
            self.add_violation("lost_write", f"{self.journal_mode}.db has {len(numbers)} rows "
                                             f"after {len(self.numbers)} commits: {integrity}")


class SqliteJournalActor(SqliteActor):
    journal_mode = "DELETE"


LEASE_ACTORS = (CounterActor, SharedPageActor, SqliteActor, SqliteJournalActor)
