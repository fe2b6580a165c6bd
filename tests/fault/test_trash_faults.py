"""A move to the trash in another volume finds a remote writer despite faults."""

import os
import signal
import subprocess

import pytest


@pytest.mark.parametrize("fault", ["server_crash", "frozen_writer"])
def test_file_of_a_remote_writer_stays(start_cell, start_mount, fault):
    cell = start_cell(location_servers=1)
    home_volume, project_volume = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{home_volume}:/project", project_volume)
    cell.write_file(f"{project_volume}:/file", b"old")
    home, remote = start_mount(cell, home_volume).path, start_mount(cell, project_volume)
    # A descriptor of this process would make each child wait for the frozen mount.
    with subprocess.Popen(["sh", "-c", "exec 3>>file; echo; cat >&3"], cwd=remote.path,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        if fault == "server_crash":
            cell.kill_node("file-0")
            cell.start_node("file-0")
        else:
            os.kill(remote.process.pid, signal.SIGSTOP)
        try:
            status = subprocess.call(["gio", "trash", home / "project/file"],
                                     env={"HOME": str(home)})
        finally:
            os.kill(remote.process.pid, signal.SIGCONT)
        writer.communicate(b" new")
    assert status != 0
    assert cell.read_file(f"{project_volume}:/file") == b"old new"
