"""P1 through the kernel's caches."""

import collections
import errno
import fcntl
import functools
import itertools
import math
import os
import re
import signal
import time

from campaign.actors.actor import Actor
from campaign.mount import Mount, record_disk_errors
from campaign.outages import MIN_HOLD_DURATION_S
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.cell import wait_until

MOUNT_HOSTS = CLIENTS[1:]
MOUNTED_VOLUME = "mounted"
NUMBER_BYTES = 8
PAGE_BYTES = 4096


def encode_number(number):
    return b"%0*d" % (NUMBER_BYTES, number)


def split_numbers(log):
    return [log[start:start + NUMBER_BYTES] for start in range(0, len(log), NUMBER_BYTES)]


def increment_under_lock(directory, hold_duration_s=0):
    with open(os.open(directory / "counter", os.O_RDWR | os.O_CREAT), "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        number = int(file.read() or 0) + 1
        time.sleep(hold_duration_s)
        os.pwrite(file.fileno(), encode_number(number), 0)
    return number


def overlaps_outage(error, contacts):
    """`contacts` holds the (begin, end) times of a mount's successive acknowledged calls."""
    bounds = [(-math.inf, -math.inf), *contacts, (math.inf, math.inf)]
    return any(min(end, error.end) - max(begin, error.begin) >= MIN_HOLD_DURATION_S
               for (begin, _), (_, end) in itertools.pairwise(bounds))


class Register:
    """A file that one mount fills with rising numbers, in place or by renaming a new file."""

    def __init__(self, name, is_replaced):
        self.name = name
        self.is_replaced = is_replaced
        self.acknowledged_number = -1

    def write_next_number(self, directory):
        path = directory / self.name
        written_path = path.with_suffix(".new") if self.is_replaced else path
        with open(os.open(written_path, os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.write(encode_number(self.acknowledged_number + 1) * (PAGE_BYTES // NUMBER_BYTES))
        written_path.rename(path)
        self.acknowledged_number += 1


class MountActor(Actor):
    """Two mounts, frozen at random, overwrite, replace, append to and read the same files."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        testbed.run("volume", "create", MOUNTED_VOLUME, "--server", FILE_SERVERS[0])
        self.mounts = [Mount(testbed, host, MOUNTED_VOLUME) for host in MOUNT_HOSTS]
        for mount in self.mounts:
            mount.start()
        self.contacts = {mount: [] for mount in self.mounts}
        self.lock_errors = {mount: [] for mount in self.mounts}
        self.appended_numbers = []
        self.counter_values = set()
        self.number_source = itertools.count()

    def run_operations(self):
        functions = [self.freeze_daemons]
        functions += [functools.partial(function, mount) for mount in self.mounts
                      for function in (self.append_numbers, self.increment_counter)]
        for index in range(4):
            register = Register(f"register{index}", is_replaced=index >= 2)
            functions += [functools.partial(self.write_register, register, self.mounts[index % 2]),
                          functools.partial(self.read_register, register, self.mounts[~index % 2])]
        self.run_threads(functions)
        for mount, errors in self.lock_errors.items():
            for error in errors:
                is_lock_error = re.search(r"\blocks?\b", error.message)
                if is_lock_error and overlaps_outage(error, self.contacts[mount]):
                    self.findings.operation_counts["lost_lock"] += 1
                else:
                    self.findings.disk_errors.append(error)

    def freeze_daemons(self, generator):
        while self.is_running():
            pid = generator.choice(self.mounts).daemon.pid
            time.sleep(generator.uniform(1, 4))
            self.findings.fault_counts["stop_mount"] += 1
            os.kill(pid, signal.SIGSTOP)
            time.sleep(generator.choice([0.2, 0.2, 1, 6]) * self.is_running())
            os.kill(pid, signal.SIGCONT)

    def write_register(self, register, mount, generator):
        while self.is_running():
            with record_disk_errors([mount], self.findings.disk_errors):
                register.write_next_number(mount.path)
            time.sleep(generator.uniform(0, 1))  # A file that changes faster is not cached.

    def read_register(self, register, mount, generator):
        wait_until(lambda: register.acknowledged_number >= 0 or not self.is_running(), math.inf)
        while self.is_running():
            begin = time.monotonic()
            try:
                with record_disk_errors([mount], self.findings.disk_errors):
                    self.read_pages(register, mount, generator.randint(1, 50))
            except OSError as error:
                if not (error.errno == errno.ESTALE and register.is_replaced
                        and time.monotonic() >= begin + MIN_HOLD_DURATION_S):
                    raise

    def read_pages(self, register, mount, read_count):
        minimum = register.acknowledged_number
        with open(mount.path / register.name, "rb", buffering=0) as file:
            for _ in range(read_count):
                if not register.is_replaced:
                    minimum = register.acknowledged_number
                self.check_page(register, os.pread(file.fileno(), PAGE_BYTES, 0), minimum)
                time.sleep(0.002)

    def check_page(self, register, page, minimum):
        self.findings.operation_counts["mount"] += 1
        if len(page) != PAGE_BYTES or page[NUMBER_BYTES:] != page[:-NUMBER_BYTES]:
            self.add_violation("partial_write", f"{register.name} holds {page[:32]}")
        elif int(page[:NUMBER_BYTES]) < minimum:
            self.add_violation("stale_read", f"{register.name} holds {page[:NUMBER_BYTES]} at "
                               f"{time.strftime('%T')}, after write {minimum} was acknowledged")

    def append_numbers(self, mount, generator):
        while self.is_running():
            number, begin = next(self.number_source), time.monotonic()
            with record_disk_errors([mount], self.findings.disk_errors):
                with open(mount.path / "log", "ab") as file:
                    file.write(encode_number(number))
                self.contacts[mount].append((begin, time.monotonic()))
                self.appended_numbers.append(number)
                self.check_log(mount.path)
            time.sleep(generator.uniform(0, 0.3))

    def increment_counter(self, mount, generator):
        while self.is_running():
            with record_disk_errors([mount], self.lock_errors[mount]):
                number = increment_under_lock(mount.path, generator.choice([0, 0.5]))
                self.findings.operation_counts["mount"] += 1
                if number in self.counter_values:
                    self.add_violation("lost_write", f"two lock holders wrote counter {number} "
                                       f"at {time.strftime('%T')}")
                self.counter_values.add(number)
            time.sleep(generator.uniform(0, 0.3))

    def check_log(self, directory):
        expected_numbers = list(self.appended_numbers)
        log = (directory / "log").read_bytes()
        counts = collections.Counter(split_numbers(log))
        self.findings.operation_counts["mount"] += 1
        for number in expected_numbers:
            if (count := counts[encode_number(number)]) != 1:
                self.add_violation("lost_write", f"append {number} appears {count} times at "
                                   f"{time.strftime('%T')}, in a log that ends with {log[-64:]}")

    def check_outcome(self):
        for mount in self.mounts:
            self.check_log(mount.path)
            number = increment_under_lock(mount.path)
            if number <= max(self.counter_values, default=0):
                self.add_violation("lost_write", f"the counter fell back to {number - 1}")
            self.counter_values.add(number)
