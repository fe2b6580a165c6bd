"""A running login session regains /cell once its user has a daemon again."""

import fcntl
import os
import re
import subprocess

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.lab_machine import run_lab_machine

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="requires root and /dev/fuse"
)


def find_daemon(machine, user):
    match = re.search(rf":(\d+) /run/cellfs-users/{user}/", machine.run("cat", "/proc/self/mounts"))
    return match and match[1]


def run_timer(machine, user):
    """Runs the command of the systemd timer, and returns the process ID of the user's daemon."""
    machine.run("/usr/libexec/cellfs/pam-hook", "remove_unused_mounts")
    return find_daemon(machine, user)


@pytest.mark.parametrize("trigger", ["login", "timer"])
def test_session_regains_its_mount_after_a_crash(start_cell, tmp_path, trigger):
    cell = start_cell(location_servers=1)
    user = "cellfscrash"
    create_user(cell, user)
    cell.write_file("root.cell:/file", b"data\n")
    with run_lab_machine(cell, tmp_path) as machine:
        (machine.root / "etc/pam.d/login").write_text("@include common-session\n")
        machine.run("useradd", "--no-create-home", "--no-log-init", user)
        script = "echo ready; while read line; do cat /cell/file; done"
        with subprocess.Popen(machine.make_login_command(user, script), stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, bufsize=0) as session:
            assert session.stdout.readline() == b"ready\n"
            for signal_option in ("-KILL", "-TERM", "-KILL"):
                pid = find_daemon(machine, user)
                machine.run("kill", signal_option, pid)
                wait_until(lambda: not (machine.root / "proc" / pid).exists())
                if trigger == "login":
                    subprocess.run(machine.make_login_command(user, "cat /cell/file"), check=True)
                else:
                    # The background task of the login may still hold the user's lock.
                    wait_until(lambda: run_timer(machine, user) not in (None, pid))
                session.stdin.write(b"\n")
                assert session.stdout.readline() == b"data\n"
        wait_until(lambda: run_timer(machine, user) is None)


@pytest.fixture
def session_with_locked_cache(start_cell, tmp_path):
    """Yields a machine, a user, that user's session without a mount, and the cache's lock file."""
    cell = start_cell(location_servers=1)
    user = "cellfscrash"
    create_user(cell, user)
    cell.write_file("root.cell:/file", b"data\n")
    with run_lab_machine(cell, tmp_path) as machine:
        (machine.root / "etc/pam.d/login").write_text("@include common-session\n")
        machine.run("useradd", "--no-create-home", "--no-log-init", user)
        subprocess.run(machine.make_login_command(user, "cat /cell/file"), check=True)
        wait_until(lambda: run_timer(machine, user) is None)
        [lock_path] = machine.root.glob(f"var/cache/cellfs-users/{user}/*/lock")
        script = "echo ready; read line; cat /cell/file"
        with open(lock_path, "r+") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_EX)  # As a daemon that still sends writes does.
            with subprocess.Popen(machine.make_login_command(user, script), stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE, bufsize=0) as session:
                assert session.stdout.readline() == b"ready\n"
                assert find_daemon(machine, user) is None
                yield machine, user, session, lock_file


def test_login_gets_its_mount_after_the_previous_daemon_releases_the_cache(
        session_with_locked_cache):
    machine, user, session, lock_file = session_with_locked_cache
    fcntl.lockf(lock_file, fcntl.LOCK_UN)
    wait_until(lambda: find_daemon(machine, user))
    assert session.communicate(b"\n")[0] == b"data\n"


def test_start_of_a_mount_is_not_repeated_after_the_logout(session_with_locked_cache):
    machine, user, session, lock_file = session_with_locked_cache
    session.communicate(b"\n")
    fcntl.lockf(lock_file, fcntl.LOCK_UN)
    # During a login, the hook repeats the start for 60 s.
    wait_until(lambda: "pam-hook" not in machine.run("ps", "-eo", "args"), timeout_s=30)
    assert find_daemon(machine, user) is None
