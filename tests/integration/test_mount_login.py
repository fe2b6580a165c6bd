"""Several local accounts on one machine, logged in through the PAM files in packaging/login."""

import os
import re
import shutil
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest

from support.cell import wait_until
from support.lab_machine import run_lab_machine
from support.mount import run_program

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="requires root and /dev/fuse"
)


@pytest.fixture(scope="module")
def cell(start_module_cell):
    return start_module_cell(location_servers=1)


@pytest.fixture
def machine(cell, tmp_path):
    with run_lab_machine(cell, tmp_path) as lab_machine:
        (lab_machine.root / "etc/pam.d/login").write_text("@include common-session\n")
        yield lab_machine


def add_user(machine):
    user = f"cellfs{uuid.uuid4().hex[:8]}"
    machine.run("useradd", "--no-create-home", "--no-log-init", user)
    return user


def set_session_variables(machine, text):
    (machine.root / "etc/environment").write_text(text)
    rules = machine.root / "etc/pam.d/login"
    rules.write_text("session required pam_env.so\n" + rules.read_text())


def has_mount(machine, user):
    return f" /run/cellfs-users/{user}/mount " in machine.run("cat", "/proc/self/mounts")


def has_daemon(machine, user):
    rows = machine.run("ps", "--User", user, "--format", "state=,nlwp=,comm=").splitlines()
    return any("cellfs" in row and row.split()[:2] != ["Z", "1"] for row in rows)


def create_home(cell, user, token_path):
    """Returns a shell command that stores the user's token, as `cellfs login` does."""
    cell.run("user", "create", user)
    cell.run("user", "token", user, "--output", token_path)
    cell.run("mountpoint", "create", f"root.cell:/{user}", cell.create_volume("--owner", user))
    return f'echo {token_path.read_text().strip()} >"$CELLFS_TOKEN_FILE"'


def test_each_user_has_a_private_view_at_the_same_path(cell, machine, tmp_path):
    first, second = add_user(machine), add_user(machine)
    store_token = {user: create_home(cell, user, tmp_path / user) for user in (first, second)}
    secret = Path("/cell") / first / "secret"
    first_command = machine.make_login_command(
        first, f"{store_token[first]}; echo data >{secret}; stat -c %U {secret}; cat >/dev/null"
    )
    with subprocess.Popen(first_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as first_login:
        assert first_login.stdout.readline() == f"{first}\n"
        assert run_program(*machine.make_login_command(first, f"cat {secret}")) == "data\n"

        forbidden_paths = [
            secret, secret.with_name("missing"), f"/run/cellfs-users/{first}/mount/{first}/secret",
            f"/var/cache/cellfs-users/{first}/mount.log",
            f"/run/cellfs-users/{first}/private/token",
        ]
        output = run_program(*machine.make_login_command(
            second, f"{store_token[second]}; touch /cell/{second}/own; "
            + "".join(f"! stat {path} 2>&1; " for path in forbidden_paths)
        ))
        assert output.count("Permission denied") == len(forbidden_paths), output
        assert has_mount(machine, first)
        assert not has_mount(machine, second)
    assert first_login.returncode == 0
    assert not has_mount(machine, first)


def test_mount_of_a_nested_login_serves_other_logins(cell, machine, tmp_path):
    first, second = add_user(machine), add_user(machine)
    store_token = create_home(cell, second, tmp_path / second)
    (machine.root / "etc/pam.d/su").write_text(
        "auth required pam_permit.so\naccount required pam_permit.so\n@include common-session\n")
    script = f"su {second} -c '{store_token}; echo data >/cell/{second}/file; echo $?; cat'"
    with subprocess.Popen(machine.make_login_command(first, script), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as nested_login:
        assert nested_login.stdout.readline() == "0\n"
        command = machine.make_login_command(second, f"cat /cell/{second}/file")
        assert run_program(*command) == "data\n"


def test_concurrent_first_logins_both_get_their_mount(cell, machine):
    cell.write_file("root.cell:/motd", b"welcome")
    first, second = add_user(machine), add_user(machine)
    machine.run("rm", "--dir", "--force", "/cell")
    trace_path = machine.root / "tmp/trace"
    trace_path.touch()
    # If /cell is absent, pam_namespace tries to open it twice, and then calls mkdirat.
    tracer = ["strace", "--output=/tmp/trace", "--trace-path=cell",
              "--inject=openat:signal=STOP:when=2"]
    command = machine.make_login_command(first, "cat /cell/motd", tracer)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True,
                          start_new_session=True) as first_login:
        try:
            wait_until(lambda: re.search("stopped by SIGSTOP|exited with", trace_path.read_text()))
            assert run_program(*machine.make_login_command(second, "cat /cell/motd")) == "welcome"
        finally:
            os.killpg(first_login.pid, signal.SIGCONT)
        assert first_login.stdout.read() == "welcome"
    assert '"cell"' in trace_path.read_text()


def test_token_is_removed_at_a_logout_after_the_daemon_has_ended(cell, machine, tmp_path):
    user = add_user(machine)
    store_token = create_home(cell, user, tmp_path / user)
    token_path = machine.root / f"run/cellfs-users/{user}/private/token"
    command = machine.make_login_command(user, f"{store_token}; echo ready; cat")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as login:
        assert login.stdout.readline() == b"ready\n" and token_path.read_text()
        # The hook's background task would replace the daemon.
        wait_until(lambda: "pam-hook" not in machine.run("ps", "-eo", "args"))
        source = machine.run("findmnt", "--noheadings", "--output=SOURCE",
                             f"/run/cellfs-users/{user}/mount")
        machine.run("kill", source.strip().split(":")[-1])
        # The daemon outlives its mount, and keeps the token meanwhile.
        wait_until(lambda: not has_mount(machine, user) and not has_daemon(machine, user))
        assert token_path.exists()
    wait_until(lambda: not token_path.exists(), 10)


def test_logout_leaves_no_readable_contents_in_the_cache(cell, machine, tmp_path):
    user = add_user(machine)
    store_token = create_home(cell, user, tmp_path / user)
    cell.write_file(f"root.cell:/{user}/secret", b"private text " * 10_000)
    run_program(*machine.make_login_command(
        user, f"{store_token}; grep --quiet private /cell/{user}/secret"))
    wait_until(lambda: not has_mount(machine, user))
    cache_directory = machine.root / "var/cache/cellfs-users" / user
    wait_until(lambda: any(cache_directory.rglob("*.keys")))
    stored_data = b"".join(path.read_bytes() for path in cache_directory.rglob("*.data"))
    assert len(stored_data) > 60_000 and b"private text" not in stored_data


def test_failed_login_hook_leaves_no_writable_directory(machine):
    machine.run("mount", "--mkdir", "-t", "tmpfs", "-o", "ro", "cache", "/var/cache/cellfs-users")
    command = machine.make_login_command(add_user(machine), "! mkdir /cell/users 2>&1")
    assert "Permission denied" in run_program(*command)


def test_zombie_does_not_keep_a_mount(machine):
    user = add_user(machine)
    command = machine.make_command("python3", "-uc", f"""
import os, subprocess
zombie = subprocess.Popen(["true"], user="{user}")
print(os.waitid(os.P_PID, zombie.pid, os.WEXITED | os.WNOWAIT).si_status)
os.read(0, 1)""")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() == b"0\n"
        run_program(*machine.make_login_command(user, "true"))
        assert not has_mount(machine, user)


def test_mode_bits_apply_and_setuid_is_ignored(cell, machine, start_mount, tmp_path):
    user = add_user(machine)
    store_token = create_home(cell, user, tmp_path / user)
    program = Path(shutil.copy("/usr/bin/id", start_mount(cell).path / user))
    program.chmod(0o4755)
    output = run_program(*machine.make_login_command(user, f"""
        {store_token}; cd /cell/{user}
        ./id -un
        umask 222; echo data >file; mkdir directory
        for path in file directory; do test -w $path || echo unwritable; done
        for path in file directory/file; do (: >$path) 2>/dev/null || echo refused; done
        cat file
    """))
    assert output.split() == [user, "unwritable", "unwritable", "refused", "refused", "data"]


def test_session_variables_reach_only_processes_of_the_user(machine):
    user = add_user(machine)
    set_session_variables(machine, "CHOSEN=by-user\nKRB5CCNAME=FILE:by-user\n")
    records = machine.root / "records"
    records.mkdir()
    records.chmod(0o777)
    record_process = "cat /proc/$$/environ /proc/$$/cmdline >>/records/$(id -un)\n"
    wrapper, hook = records / "cellfs", machine.root / "usr/libexec/cellfs/pam-hook"
    wrapper.write_text(f'#!/bin/sh\n{record_process}exec /usr/bin/cellfs "$@"\n')
    wrapper.chmod(0o755)
    hook.write_text(hook.read_text().replace("/usr/bin/cellfs", "/records/cellfs")
                    .replace("\n", "\n" + record_process, 1))
    run_program(*machine.make_login_command(user, 'test "$CHOSEN" = by-user'))
    root_record = (records / "root").read_text()
    assert "close_session" in root_record and "by-user" not in root_record
    assert "KRB5CCNAME=FILE:by-user" in (records / user).read_text()


@pytest.mark.time_limit
def test_logins_do_not_wait_for_an_outage_and_get_their_files_afterwards(cell, machine):
    cell.write_file("root.cell:/motd", b"welcome")
    set_session_variables(machine, "KRB5CCNAME=MEMORY:empty\n")
    script = "echo ready; cat >/dev/null; cd /cell; test -d .; cat motd"
    commands = [machine.make_login_command(add_user(machine), script) for _ in range(3)]
    cell.kill_node("location-0")
    start_time = time.monotonic()
    logins = [subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
              for command in commands]
    lines = [login.stdout.readline() for login in logins]
    elapsed_s = time.monotonic() - start_time
    cell.start_node("location-0")
    assert [login.communicate()[0] for login in logins] == ["welcome"] * 3
    assert lines == ["ready\n"] * 3 and elapsed_s < 3
