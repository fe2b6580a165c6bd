"""The kernel's link count of a file while one of its names is removed."""

import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

LOAD_DURATION_S = 5
REMOVER = """
import os, sys
print(flush=True)
for _ in sys.stdin:
    exec(sys.argv[1])
    print(flush=True)
"""


def test_file_can_be_linked_after_an_unlink_that_overlaps_a_stat(start_cell, start_mount):
    path = start_mount(start_cell(location_servers=1)).path / "file"
    path.touch()
    end_time = time.monotonic() + LOAD_DURATION_S

    def link_and_unlink():
        while time.monotonic() < end_time:
            path.with_name("link").hardlink_to(path)
            path.with_name("link").unlink()

    with ThreadPoolExecutor() as executor:
        linker = executor.submit(link_and_unlink)
        while not linker.done():
            path.stat()
    linker.result()


def test_local_unlink_does_not_hide_a_remote_one(mount_pair):
    local, remote = mount_pair
    (local / "file").touch()
    for name in ("local", "remote"):
        (local / name).mkdir()
    end_time = time.monotonic() + LOAD_DURATION_S

    def link_and_unlink():
        while time.monotonic() < end_time:
            (local / "local/link").hardlink_to(local / "file")
            (local / "local/link").unlink()

    link_counts = set()
    with ThreadPoolExecutor() as executor:
        linker = executor.submit(link_and_unlink)
        while not linker.done():
            (remote / "remote/link").hardlink_to(remote / "file")
            (remote / "remote/link").unlink()
            link_counts.add((local / "file").stat().st_nlink)
    linker.result()
    assert max(link_counts) <= 2


@pytest.mark.parametrize("statement", ["os.unlink('link')", "os.rename('other', 'link')"],
                         ids=["unlink", "rename"])
def test_stat_before_a_preempted_removal_returns(mount_pair, statement):
    local, _ = mount_pair
    (local / "file").touch()
    descriptor = os.open(local / "file", os.O_PATH)
    with (subprocess.Popen([sys.executable, "-Ic", REMOVER, statement], cwd=local, bufsize=0,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as remover,
          subprocess.Popen(["sha256sum", "/dev/zero"]) as cpu_load):
        try:
            remover.stdout.readline()
            cpus = {random.choice([*os.sched_getaffinity(0)])}
            for process in (remover, cpu_load):
                os.sched_setaffinity(process.pid, cpus)
            os.sched_setscheduler(remover.pid, os.SCHED_BATCH, os.sched_param(0))
            os.setpriority(os.PRIO_PROCESS, remover.pid, 19)
            end_time = time.monotonic() + LOAD_DURATION_S
            while time.monotonic() < end_time:
                (local / "other").touch()
                (local / "link").hardlink_to(local / "file")
                remover.stdin.write(b"\n")
                time.sleep(random.uniform(0, 0.01))
                assert os.fstat(descriptor).st_nlink in (1, 2)
                remover.stdout.readline()
                (local / "new").hardlink_to(local / "file")
                assert os.fstat(descriptor).st_nlink == 2
                (local / "new").unlink()
                (local / "link").unlink(missing_ok=True)
        finally:
            cpu_load.kill()
            os.close(descriptor)
