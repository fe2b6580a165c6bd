"""A move to the trash in another volume finds a remote writer despite faults."""

import os
import shutil
import signal
import subprocess

import pytest

from support.cell import wait_until
from support.known_issues import mark_known_issue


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


@mark_known_issue("a mount without a login cannot answer the query for writers", is_race=True)
def test_logout_of_a_remote_reader_does_not_prevent_the_move(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    home_volume, project_volume = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{home_volume}:/project", project_volume)
    for name in ("file", "other"):
        cell.write_file(f"{project_volume}:/{name}", b"old")
    token_file = shutil.copy(cell.directory / "admin.token", tmp_path / "token")
    home = start_mount(cell, home_volume).path
    remote = start_mount(cell, project_volume, token_file=token_file).path
    assert (remote / "other").read_bytes() == b"old"
    os.unlink(token_file)
    wait_until(lambda: not os.access(remote / "other", os.R_OK))
    subprocess.run(["gio", "trash", home / "project/file"], env={"HOME": str(home)}, check=True)
