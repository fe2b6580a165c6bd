"""A running login session regains /cell once its user has a daemon again."""

import os
import re
import subprocess

import pytest

from support.identity import create_user
from support.known_issues import mark_known_issue
from support.lab_machine import run_lab_machine

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="requires root and /dev/fuse"
)


@mark_known_issue("a session binds the mount once, so a new daemon does not reach it")
def test_session_regains_its_mount_after_a_crash(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    user = "cellfscrash"
    create_user(cell, user)
    cell.write_file("root.cell:/file", b"data")
    with run_lab_machine(cell, tmp_path) as machine:
        (machine.root / "etc/pam.d/login").write_text("@include common-session\n")
        machine.run("useradd", "--no-create-home", "--no-log-init", user)
        session = subprocess.Popen(
            machine.make_login_command(user, "echo ready; read line; cat /cell/file"),
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert session.stdout.readline() == b"ready\n"
        mounts = machine.run("cat", "/proc/self/mounts")
        machine.run("kill", "-9", re.search(rf":(\d+) /run/cellfs-users/{user}/", mounts)[1])
        # A further login starts a new daemon.
        subprocess.run(machine.make_login_command(user, "sleep 2; cat /cell/file"), check=True)
        assert session.communicate(b"\n")[0] == b"data"
