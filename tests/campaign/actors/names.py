"""Paths that change their meaning while they are in use."""

import contextlib
import errno
import functools
import itertools
import json
import os
import threading
import time

from campaign.actors.mount_user import CONTENDED_VOLUME, MountUser, start_mounts
from campaign.actors.mounts import NUMBER_BYTES, encode_number
from campaign.file_model import WrongResult
from campaign.testbed import CLIENTS
from support.cell import wait_until

RECORD_COUNT = 40_000  # A file has several cache blocks.
FIRST_RELEASE_COUNT = 4


class ReplacedFile:
    """Each version repeats its number. `has_gaps`: a version is unlinked before the next exists."""

    def __init__(self, name, has_gaps):
        self.name = name
        self.has_gaps = has_gaps
        self.min_number = 0  # Earlier versions are known to have lost the name.
        self.linked_number = None  # The version that is known to have it, if has_gaps.
        self.is_losing_name = threading.Event()

    def write_version(self, directory, number):
        path = directory / self.name
        path.with_suffix(".new").write_bytes(encode_number(number) * RECORD_COUNT)
        self.is_losing_name.set()
        if self.has_gaps:
            self.linked_number = None
            path.unlink(missing_ok=True)
            self.min_number = number
        path.with_suffix(".new").rename(path)
        self.min_number = self.linked_number = number
        self.is_losing_name.clear()

    def read_version(self, directory, generator):
        min_number, linked_number = self.min_number, self.linked_number
        try:
            descriptor = os.open(directory / self.name, generator.choice([os.O_RDONLY, os.O_RDWR]))
        except FileNotFoundError:
            if self.has_gaps and (linked_number is None or linked_number != self.linked_number):
                return
            raise
        records = set()
        try:
            for index in generator.sample(range(RECORD_COUNT), 3):
                time.sleep(generator.choice([0] * 10 + [0.005] * 10 + [0.3]))
                records.add(os.pread(descriptor, NUMBER_BYTES, index * NUMBER_BYTES))
        finally:
            os.close(descriptor)
        if len(records) > 1 or min(records) < encode_number(min_number):
            raise WrongResult(f"{self.name} holds {records} after version {min_number}")


class OpenRaceActor(MountUser):
    """Opens race with renames and unlinks on the same and on another mount."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.mounts = start_mounts(testbed, CONTENDED_VOLUME)
        self.files = [ReplacedFile("renamed", False), ReplacedFile("unlinked", True)]
        for file in self.files:
            file.write_version(self.mounts[0].path, 0)

    def run_operations(self):
        self.run_threads([*(functools.partial(self.replace_file, file) for file in self.files),
                          *(functools.partial(self.read_file, file, mount)
                            for file in self.files for mount in self.mounts)])

    def replace_file(self, file, generator):
        for number in itertools.takewhile(lambda _: self.is_running(), itertools.count(1)):
            mount = generator.choice(self.mounts)
            with self.check_calls("replacement", mount):
                file.write_version(mount.path, number)
            time.sleep(generator.uniform(0, generator.choice([0.05, 0.05, 0.5])))

    def read_file(self, file, mount, generator):
        while self.is_running():
            with self.check_calls(f"open_of_{file.name}_file", mount, [errno.ESTALE]):
                file.read_version(mount.path, generator)
            if generator.random() < 0.7:  # The next open is the first one during the removal.
                file.is_losing_name.wait(1)
            time.sleep(generator.uniform(0, generator.choice([0.0005, 0.005])))


def check_refusal(expected_errno, function, *arguments, **options):
    try:
        function(*arguments, **options)
    except OSError as error:
        if error.errno != expected_errno:
            raise
    else:
        raise WrongResult(f"{function.__name__} succeeded instead of failing with "
                          f"{errno.errorcode[expected_errno]}")


class VolumeNameActor(MountUser):
    """Two volumes take turns at one name, one is restored, and others get their first release. A
    path must lead to the new volume as soon as the command has returned."""

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.mounts = start_mounts(testbed, "parent")
        self.unreleased_volumes = [f"unreleased.{index}" for index in range(FIRST_RELEASE_COUNT)]
        testbed.run("volume", "create", "active", "spare.0", "emptied", *self.unreleased_volumes,
                    "--replicas", 2)
        for name in ("active", "emptied", *self.unreleased_volumes):
            testbed.run("mountpoint", "create", f"parent:/{name}", name)
        for name in ("active", "spare.0"):
            testbed.run("file", "mkdir", f"{name}:/directory")
        self.dump_path = self.directory / "empty.dump"
        testbed.run("volume", "dump", "emptied", "--output", self.dump_path)

    def run_operations(self):
        self.run_threads([self.swap_volumes, self.restore_volume, self.release_volumes])

    def rename_volume(self, old_name, new_name):
        """Returns False if the attempt that took effect had an unknown outcome."""
        def try_rename():
            statuses.append(self.testbed.run_on_host(CLIENTS[0], "volume", "rename", old_name,
                                                     new_name).returncode)
            return statuses[-1] == 0 or new_name in (volume["name"] for volume in json.loads(
                self.testbed.run_until_success(CLIENTS[0], "volume", "list", "--json").stdout))

        statuses = []
        wait_until(try_rename, timeout_s=200, description=f"the rename of {old_name}")
        return statuses[-1] == 0

    def swap_volumes(self, generator):
        is_acknowledged = True
        for number in itertools.takewhile(lambda _: self.is_running(), itertools.count(1)):
            mount = generator.choice(self.mounts)
            with contextlib.ExitStack() as stack:
                old_directories = []
                if is_acknowledged:
                    with self.check_calls("open_of_directory", mount):
                        old_directories.append(os.open(mount.path / "active/directory", os.O_PATH))
                        stack.callback(os.close, old_directories[0])
                is_acknowledged = all([self.rename_volume("active", f"spare.{number}"),
                                       self.rename_volume(f"spare.{number - 1}", "active")])
                if is_acknowledged:
                    with self.check_calls("path_after_volume_rename", mount):
                        self.check_path(mount.path / "active" / str(number), old_directories)
            time.sleep(generator.uniform(0, generator.choice([0.2, 2])))

    def check_path(self, path, old_directories):
        path.write_bytes(b"contents")
        listing = self.testbed.run_until_success(CLIENTS[0], "file", "ls", "active:/", "--json")
        if path.name not in (entry["name"] for entry in json.loads(listing.stdout)):
            raise WrongResult(f"file {path.name} is not in the volume that has the name")
        for descriptor in old_directories:
            check_refusal(errno.EXDEV, os.rename, path, "moved", dst_dir_fd=descriptor)

    def restore_volume(self, generator):
        while self.is_running():
            mount = generator.choice(self.mounts)
            with self.check_calls("path_after_restore", mount):
                os.mkdir(mount.path / "emptied/directory")  # EEXIST in the replaced volume.
            time.sleep(generator.uniform(0, 2))
            self.testbed.run_until_success(CLIENTS[0], "volume", "restore", "emptied", "--input",
                                           self.dump_path, "--discard-current")

    def release_volumes(self, generator):
        for name in itertools.takewhile(lambda _: self.is_running(), self.unreleased_volumes):
            mount = generator.choice(self.mounts)
            with self.check_calls("path_before_first_release", mount):
                os.mkdir(mount.path / name / "released")
            time.sleep(generator.uniform(0, 7))  # An idle mount's lease ends after 5 s.
            self.testbed.run_until_success(CLIENTS[0], "volume", "release", name)
            with self.check_calls("path_after_first_release", mount):
                check_refusal(errno.EROFS, os.mkdir, mount.path / name / "unreleased")
