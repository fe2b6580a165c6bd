"""P1 and P2 through the kernel's caches."""

import collections
import contextlib
import errno
import fcntl
import functools
import itertools
import os
import signal
import time

from campaign.actors.actor import Actor
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.cell import wait_until
from support.mount import is_mounted

MOUNT_HOSTS = CLIENTS[1:]
MOUNTED_VOLUME = "mounted"
LOCK_DURATION_S = 20
NUMBER_BYTES = 8
PAGE_BYTES = 4096


def get_mount_path(testbed, host):
    return testbed.directory / "nodes" / host / "mount"


def start_mount(testbed, host, volume):
    """Retries while faults keep the cell unreachable."""
    path = get_mount_path(testbed, host)
    with (testbed.directory.parent / f"mount-{host}.log").open("ab") as log_file:
        path.mkdir(exist_ok=True)
        while not is_mounted(path):
            daemon = testbed.start_program(
                host, "cellfs", "mount", path, "--volume", volume, "--foreground",
                "--cache-directory", testbed.disks[host].path, stderr=log_file)
            wait_until(lambda: is_mounted(path) or daemon.poll() is not None, timeout_s=200)
    return daemon


@contextlib.contextmanager
def tolerate_lock_expiry(contact_time):
    try:
        yield
    except OSError as error:
        if error.errno != errno.EIO or time.monotonic() < contact_time + LOCK_DURATION_S:
            raise


def encode_number(number):
    return b"%0*d" % (NUMBER_BYTES, number)


def increment_under_lock(directory):
    with open(os.open(directory / "counter", os.O_RDWR | os.O_CREAT), "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        number = int(file.read() or 0) + 1
        os.pwrite(file.fileno(), encode_number(number), 0)
    return number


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
        self.daemons = [start_mount(testbed, host, MOUNTED_VOLUME) for host in MOUNT_HOSTS]
        self.paths = [get_mount_path(testbed, host) for host in MOUNT_HOSTS]
        self.appended_numbers = []
        self.counter_values = set()
        self.number_source = itertools.count()

    def run_operations(self):
        functions = [self.freeze_daemons]
        functions += [functools.partial(function, path) for path in self.paths
                      for function in (self.append_numbers, self.increment_counter)]
        for index in range(4):
            register = Register(f"register{index}", is_replaced=index >= 2)
            functions += [functools.partial(self.write_register, register, self.paths[index % 2]),
                          functools.partial(self.read_register, register, self.paths[~index % 2])]
        self.run_threads(functions)

    def freeze_daemons(self, generator):
        while self.is_running():
            pid = generator.choice(self.daemons).pid
            time.sleep(generator.uniform(1, 4))
            self.findings.fault_counts["stop_mount"] += 1
            os.kill(pid, signal.SIGSTOP)
            time.sleep(generator.choice([0.2, 0.2, 1, 6]) * self.is_running())
            os.kill(pid, signal.SIGCONT)

    def write_register(self, register, directory, generator):
        while self.is_running():
            with self.tolerate_disk_errors():
                register.write_next_number(directory)
            time.sleep(generator.uniform(0, 1))  # A file that changes faster is not cached.

    def read_register(self, register, directory, generator):
        wait_until(lambda: register.acknowledged_number >= 0, timeout_s=200)
        while self.is_running():
            minimum = register.acknowledged_number
            # A mount that is cut off cannot keep a file that another has unlinked.
            with (self.tolerate_disk_errors(*[errno.ESTALE] * register.is_replaced),
                  open(directory / register.name, "rb", buffering=0) as file):
                for _ in range(generator.randint(1, 50)):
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

    def append_numbers(self, directory, generator):
        while self.is_running():
            number = next(self.number_source)
            with self.tolerate_disk_errors():
                with open(directory / "log", "ab") as file:
                    file.write(encode_number(number))
                self.appended_numbers.append(number)
                self.check_log(directory)
            time.sleep(generator.uniform(0, 0.3))

    def increment_counter(self, directory, generator):
        contact_time = time.monotonic()
        while self.is_running():
            with self.tolerate_disk_errors(), tolerate_lock_expiry(contact_time):
                begin_time = time.monotonic()
                number = increment_under_lock(directory)
                contact_time = begin_time
                self.findings.operation_counts["mount"] += 1
                if number in self.counter_values:
                    self.add_violation("lost_write", f"two lock holders wrote counter {number} "
                                       f"at {time.strftime('%T')}")
                self.counter_values.add(number)
            time.sleep(generator.uniform(0, 0.3))

    def check_log(self, directory):
        expected_numbers = list(self.appended_numbers)
        log = (directory / "log").read_bytes()
        counts = collections.Counter(log[start:start + NUMBER_BYTES]
                                     for start in range(0, len(log), NUMBER_BYTES))
        self.findings.operation_counts["mount"] += 1
        for number in expected_numbers:
            if (count := counts[encode_number(number)]) != 1:
                self.add_violation("lost_write", f"append {number} appears {count} times at "
                                   f"{time.strftime('%T')}, in a log that ends with {log[-64:]}")

    def check_outcome(self):
        for path in self.paths:
            self.check_log(path)
            number = increment_under_lock(path)
            if number <= max(self.counter_values, default=0):
                self.add_violation("lost_write", f"the counter fell back to {number - 1}")
            self.counter_values.add(number)


class ReleaseMountActor(Actor):
    """A mount whose host loses power reads a volume to which each release adds a file."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        testbed.run("volume", "create", "published", "--server", FILE_SERVERS[0], "--replicas", 3)
        self.publish_number(0)

    def publish_number(self, number):
        def run_command(*arguments):
            wait_until(lambda: self.testbed.run_on_host(
                CLIENTS[1], *arguments, stdin=str(number)).returncode == 0, timeout_s=200)

        run_command("file", "put", "-", f"published:/{number}")
        run_command("volume", "release", "published")
        self.published_count = number + 1

    def run_operations(self):
        self.run_threads([self.publish_numbers, self.read_releases])

    def publish_numbers(self, generator):
        for number in itertools.takewhile(lambda _: self.is_running(), itertools.count(1)):
            self.publish_number(number)
            time.sleep(generator.uniform(0, 0.5))

    def read_releases(self, generator):
        path, shown_count = get_mount_path(self.testbed, CLIENTS[0]), 0
        while self.is_running():
            daemon = start_mount(self.testbed, CLIENTS[0], "published.readonly")
            kill_time = min(self.end_time, time.monotonic() + generator.uniform(0.5, 6))
            while time.monotonic() < kill_time:
                # ESTALE: no reachable copy retains the release that the listing was opened on.
                with self.tolerate_disk_errors(errno.ESTALE):
                    shown_count = self.check_release(path, shown_count)
                time.sleep(0.01)
            self.findings.fault_counts["cut_mount_power"] += 1
            daemon.kill()
            daemon.wait()
            self.testbed.disks[CLIENTS[0]].lose_unsynced_changes(generator)
            self.testbed.run("unmount", path)

    def check_outcome(self):
        start_mount(self.testbed, CLIENTS[0], "published.readonly")
        path = get_mount_path(self.testbed, CLIENTS[0])
        wait_until(lambda: self.check_release(path, 0) == self.published_count,
                   description="the newest release")
        self.testbed.run("unmount", path)

    def check_release(self, path, shown_count):
        """Returns the number of files in the newest release that the mount has shown."""
        self.findings.operation_counts["mount"] += 1
        numbers = sorted(map(int, os.listdir(path)))
        if len(numbers) < shown_count:
            self.add_violation("release_regression", f"{numbers} follow {shown_count} files")
        last_name = str(len(numbers) - 1)
        if numbers != list(range(len(numbers))) or (path / last_name).read_text() != last_name:
            self.add_violation("mixed_release", f"the mount shows {numbers}")
        return max(shown_count, len(numbers))
