"""A program that keeps its files open must pause in an outage, and lose nothing."""

import functools
import os
import time

from campaign.actors.mount_user import MountUser
from campaign.file_model import CheckedFile, FileModel, parse_open_mode
from campaign.mount import Mount
from campaign.testbed import CLIENTS, FILE_SERVERS
from support.identity import create_user

INPUT_CONTENTS = bytes(range(256)) * 50
TOKEN_LIFETIME_S = 4


class JobActor(MountUser):
    name = "researcher"  # Of the user and the volume.

    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.token_path = create_user(testbed, self.name)
        testbed.run("volume", "create", self.name, "--owner", self.name,
                    "--server", FILE_SERVERS[-1])
        testbed.write_file(f"{self.name}:/input", INPUT_CONTENTS)
        self.mount = Mount(testbed, CLIENTS[1], self.name)
        self.mount.start(self.token_path)
        self.models = {mode: FileModel() for mode in ("O_WRONLY", "O_WRONLY|O_APPEND", "O_RDWR")}

    def run_operations(self):
        self.run_threads(self.open_files())

    def open_files(self):
        """Returns a function for each descriptor's thread."""
        model = FileModel()
        model.apply_write(INPUT_CONTENTS, 0)
        input_file = CheckedFile(self.mount.path / "input", "O_RDONLY", model, self.mount.host)
        return [functools.partial(self.read_input, input_file), *(
            functools.partial(self.write_output, mode,
                              os.open(self.mount.path / mode, parse_open_mode(mode) | os.O_CREAT))
            for mode in self.models)]

    def read_input(self, file, generator):
        while self.is_running():
            with self.check_calls("job_input", self.mount):
                file.perform_operation(generator)
            time.sleep(generator.uniform(0, 0.5))

    def write_output(self, mode, descriptor, generator):
        model = self.models[mode]
        while self.is_running():
            with self.check_calls("job_output", self.mount):
                data = generator.randbytes(generator.randint(1, 500))
                model.contents += data[:os.write(descriptor, data)]
                if generator.random() < 0.02:
                    os.fsync(descriptor)
                if mode == "O_RDWR" and generator.random() < 0.05:
                    model.check_contents(os.pread(descriptor, len(model.contents) + 1, 0))
            time.sleep(generator.uniform(0, 0.2))
        with self.check_calls("job_output", self.mount):
            os.close(descriptor)

    def check_outcome(self):
        for mode, model in self.models.items():
            if (contents := self.testbed.read_file(f"{self.name}:/{mode}")) != model.contents:
                self.add_violation("lost_write", f"write accepted {len(model.contents)} bytes "
                                   f"through {mode}, which differ from the {len(contents)} stored")


class ExpiringJobActor(JobActor):
    """Its token expires again and again, and a new one arrives some seconds later."""

    name = "expiring"

    def run_operations(self):
        self.run_threads([self.expire_tokens, *self.open_files()])

    def issue_token(self, lifetime):
        self.testbed.run_until_success(CLIENTS[0], "user", "token", self.name,
                                       "--lifetime", lifetime, "--output", self.token_path)

    def expire_tokens(self, generator):
        while self.is_running():
            self.issue_token(f"{TOKEN_LIFETIME_S}s")
            self.findings.fault_counts["expire_token"] += 1
            time.sleep(TOKEN_LIFETIME_S + generator.uniform(0.5, 4))
        self.issue_token("1d")
