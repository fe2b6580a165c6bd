"""Runs cellfs-load on a small workload."""

import json
import subprocess

import pytest

from support.cell import BIN_DIRECTORY

WORKLOAD = """
seed = 3
warmup_s = 0.5
duration_s = {duration_s}

[cell]
file_servers = 3
location_servers = 3

[[volume_groups]]
name = "data"
count = 2
replicas = 2
placement = "single"
files_per_volume = {{ distribution = "uniform", min = 10, max = 20 }}
files_per_directory = {{ distribution = "fixed", value = 6 }}
file_size_bytes = {{ distribution = "lognormal", median = 5000, sigma = 3.0, max = 1500000 }}

[[client_groups]]
name = "writer"
count = 6
volume_group = "data"
rate = [[0, {write_rate}]]
io_size_bytes = {{ distribution = "uniform", min = 1, max = 9000 }}
[client_groups.mix]
stat = 4
lookup = 2
lookup_missing = 1
list = 1
read = 4
write = 2
append = 1
create = 1
remove = 1
rename = 1
set_attributes = 1

[[client_groups]]
name = "reader"
count = 4
volume_group = "data"
access = "read_only"
cache = false
behavior = "storm"
volume_choice = {{ distribution = "own" }}
rate = [[0, 300]]
mix = {{ stat = 4, lookup_missing = 1, list = 1, read = 2 }}
"""


def write_workload(directory, events=(), duration_s=2, write_rate=300):
    text = WORKLOAD.format(duration_s=duration_s, write_rate=write_rate)
    for event in events:
        text += "[[events]]\n"
        text += "".join(f"{key} = {json.dumps(value)}\n" for key, value in event.items())
    path = directory / "workload.toml"
    path.write_text(text)
    return path


class LoadProcess:
    def __init__(self, command, workload, directory, *options):
        self.output_path = directory / "result.json"
        arguments = [command, workload, "--directory", directory, *options]
        if command != "fill":
            arguments += ["--output", self.output_path]
        self.process = subprocess.Popen(
            [BIN_DIRECTORY / "cellfs-load", *map(str, arguments)],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        )

    def wait_for_output(self, status=0):
        output, _ = self.process.communicate(timeout=300)
        assert self.process.returncode == status, output
        return output

    def wait_for_result(self, status=0):
        output = self.wait_for_output(status)
        assert self.output_path.exists(), output
        return json.loads(self.output_path.read_text())


@pytest.fixture
def start_load():
    started = []

    def start(*arguments):
        started.append(LoadProcess(*arguments))
        return started[-1]

    yield start
    for load in started:
        load.process.kill()
        load.process.wait()
