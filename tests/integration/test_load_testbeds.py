"""The limited links and disks of cellfs-load, its real mounts, and runs on several hosts."""

import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from support.cell import REPOSITORY_ROOT, wait_until

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
requires_fuse = pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="requires /dev/fuse")

WORKLOAD = """
duration_s = {duration_s}
cell = {{ file_servers = 1, location_servers = 1 }}

[[volume_groups]]
name = "data"
count = 1
files_per_volume = {{ distribution = "fixed", value = {file_count} }}
files_per_directory = {{ distribution = "fixed", value = 50 }}
file_size_bytes = {{ distribution = "fixed", value = 1048576 }}

[[client_groups]]
name = "others"
count = 2
volume_group = "data"
cache = false
rate = [[0, 100]]
mix = {{ stat = 1 }}

[[client_groups]]
name = "bulk"
count = 4
users = 1
host_group = "heavy"
volume_group = "data"
cache = false
io_size_bytes = {{ distribution = "fixed", value = 1048576 }}
rate = [[0, {read_rate}], [1, {read_rate}], [1, 0]]
mix = {{ read = 1 }}

[[events]]
at_s = 0
action = "check"
volume_group = "data"
"""


def write_workload(directory, read_rate, file_count=4, duration_s=2):
    path = directory / "workload.toml"
    path.write_text(
        WORKLOAD.format(read_rate=read_rate, file_count=file_count, duration_s=duration_s))
    return path


def require_disk_limits(directory):
    if os.major(directory.stat().st_dev) == 0 or not os.access("/sys/fs/cgroup", os.W_OK):
        pytest.skip("requires a block device and writable cgroups")


@requires_root
@pytest.mark.parametrize(("network", "bytes_per_s"),
                         [("gigabit", 125e6), ("packet_limited", 150_000 * 1514)])
def test_link_limits_the_servers_traffic(start_load, tmp_path, network, bytes_per_s):
    workload = write_workload(tmp_path, read_rate=round(3 * bytes_per_s / 2**20))
    result = start_load("run", workload, tmp_path, "--network", network).wait_for_result()
    bulk = result["groups"]["bulk"]
    assert bulk["is_heavy"] and not result["groups"]["others"]["is_heavy"]
    assert 0 < bulk["data_bytes"] < 2.05 * bytes_per_s < bulk["operation_count"] * 2**20
    assert result["servers"]["file-0"]["link_sent_bytes"] > 0
    assert bulk["first_response_max_ms"] > 0


@requires_root
def test_slow_disk_serves_most_reads_from_the_disk(start_load, tmp_path):
    require_disk_limits(tmp_path)
    workload = write_workload(tmp_path, read_rate=1000, file_count=300)
    result = start_load("run", workload, tmp_path, "--disk", "slow").wait_for_result()
    disk_bytes = result["servers"]["file-0"]["disk_read_bytes"]
    assert result["groups"]["bulk"]["data_bytes"] / 2 < disk_bytes < 2.3 * 250 * 2**20


@requires_root
@requires_fuse
def test_killed_run_leaves_no_cgroup_or_mount(start_load, tmp_path):
    require_disk_limits(tmp_path)
    load = start_load("run", write_workload(tmp_path, read_rate=1, duration_s=600), tmp_path,
                      "--network", "ten_gigabit", "--disk", "slow", "--mounts", 1)
    wait_until((tmp_path / "load/tools").exists, description="the first event")
    server_pid = (tmp_path / "cell/nodes/file-0/run/server.pid").read_text().strip()
    assert os.readlink(f"/proc/{server_pid}/ns/net") != os.readlink("/proc/self/ns/net")
    (lock_path,) = tmp_path.glob("load/cellfs-load-*.lock")

    def list_resources():
        mounts = Path("/proc/mounts").read_text().splitlines()
        return ([path for path, _, _ in os.walk("/sys/fs/cgroup") if path.endswith(lock_path.stem)],
                [line for line in mounts if str(tmp_path) in line])

    assert all(list_resources())
    load.process.kill()
    wait_until(lambda: not any(list_resources()), description="the removal of cgroups and mounts")


@requires_fuse
def test_mounts_are_timed_and_checked(start_load, tmp_path):
    workload = write_workload(tmp_path, read_rate=0)
    result = start_load("run", workload, tmp_path, "--mounts", 2).wait_for_result()
    mounts = result["groups"]["mounts"]
    assert mounts["read"]["count"] > 100 and mounts["mutation"]["count"] > 10
    assert list(mounts["by_server"]) == ["file-0"]

    load = start_load("run", workload, tmp_path, "--mounts", 1, "--inject-fault", "wrong_data")
    assert "a mount shows the wrong contents" in load.wait_for_result(1)["violation_examples"][0]


def test_script_gives_each_host_group_its_own_shards(tmp_path):
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    server, tools, *clients = hosts = [f"{subnet}.{number}" for number in range(1, 5)]

    def start_script(command, *arguments):
        return subprocess.Popen([sys.executable, REPOSITORY_ROOT / "bench/sharded_run.py", command,
                                 tmp_path / "shared", *arguments])

    def run_on_hosts(*arguments):
        processes = [start_script(*arguments, "--host", host) for host in hosts]
        assert [process.wait() for process in processes] == [0] * len(hosts)

    assert start_script("init", "--file-hosts", server, "--location-hosts", server,
                        "--tool-hosts", tools, "--client-hosts", *clients,
                        "--data-directory", tmp_path / "data").wait() == 0
    try:
        run_on_hosts("start")
        run_on_hosts("run", write_workload(tmp_path, read_rate=30), "--run-name", "first",
                     "--output", tmp_path / "result.json")
    finally:
        run_on_hosts("stop")
    result = json.loads((tmp_path / "result.json").read_text())
    assert result["groups"]["others"]["operation_count"] == pytest.approx(200, rel=0.3)
    workers = [os.listdir(tmp_path / f"data/shard-{index}/load/workers") for index in (1, 2)]
    assert list(map(sorted, workers)) == [["0-0", "start"], ["1-0", "start"]]
