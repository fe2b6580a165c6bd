"""Homes in the cell, set up as lab-machines.md says, through Debian's login, sshd and cron."""

import os
import pty
import re
import shutil
import socket
import subprocess
import time
import uuid

import pytest

from support.cell import REPOSITORY_ROOT, wait_until
from support.kerberos import REALM, add_principal, run_realm
from support.lab_machine import run_lab_machine
from support.mount import run_program

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="requires root and /dev/fuse"
)

PASSWORD = uuid.uuid4().hex
SSH_PORT = 18022
HOOK = "usr/libexec/cellfs/pam-hook"
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


@pytest.fixture(scope="module")
def cell(start_module_cell):
    cell = start_module_cell(location_servers=1)
    with run_realm(cell, login_lifetime="1h"):
        add_principal("host/lab.cellfs.test", cell.directory / "host")
        yield cell


@pytest.fixture
def machine(cell, tmp_path):
    with run_lab_machine(cell, tmp_path) as lab_machine:
        root = lab_machine.root
        (root / "etc/krb5.conf").write_text((cell.directory / "krb5.conf").read_text().replace(
            "[libdefaults]", "[libdefaults]\ndns_canonicalize_hostname = false"))
        shutil.copy(cell.directory / "host", root / "etc/krb5.keytab")
        # A busy test machine must not look like an outage. The outage test undoes this.
        (root / HOOK).write_text(re.sub(r"(token_wait_seconds|login_wait_ms)=[\d.]+", r"\1=60000",
                                        (root / HOOK).read_text()))
        start_sshd(lab_machine, cell.get_address("location-0")[0])
        yield lab_machine


def start_sshd(machine, host):
    manual = next((REPOSITORY_ROOT / "docs").rglob("lab-machines.md")).read_text()
    documented_lines = re.search(r"^GSSAPIAuthentication.*?(?=^```)", manual, re.M | re.S)[0]
    machine.run("sh", "-c", "id sshd || useradd --system sshd")
    for name in "host", "user", "other":
        machine.run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", f"/run/{name}_key")
    (machine.root / "etc/ssh/sshd_config").write_text(
        f"ListenAddress {host}:{SSH_PORT}\nHostKey /run/host_key\nUsePAM yes\nPermitRootLogin no\n"
        f"GSSAPIStrictAcceptorCheck no\n{documented_lines}")
    (machine.root / "run/ssh_config").write_text(
        f"HostName {host}\nPort {SSH_PORT}\nStrictHostKeyChecking no\nLogLevel error\n"
        "UserKnownHostsFile /dev/null\nIdentitiesOnly yes\nGSSAPIAuthentication yes\n"
        "GSSAPIDelegateCredentials yes\nGSSAPIServerIdentity lab.cellfs.test\n")
    (machine.root / "run/askpass").write_text(f"#!/bin/sh\necho {PASSWORD}\n")
    (machine.root / "run/askpass").chmod(0o755)
    machine.run("/usr/sbin/sshd")

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex((host, SSH_PORT)) == 0

    wait_until(is_listening)


def add_user(cell, machine):
    user = f"u{uuid.uuid4().hex[:8]}"
    roster = cell.directory / "roster.csv"
    roster.write_text(f"user\n{user}\n")
    cell.run("user", "import", roster)
    add_principal(user, cell.directory / user, PASSWORD)
    machine.run("useradd", "--no-log-init", "--home-dir", f"/cell/users/{user}",
                "--password", "*K*", "--shell", "/bin/bash", user)
    return user


def make_ssh_command(machine, user, method, script, key="user"):
    return machine.make_command(
        "SSH_ASKPASS=/run/askpass", "SSH_ASKPASS_REQUIRE=force", "ssh", "-F", "/run/ssh_config",
        "-i", f"/run/{key}_key", f"-oPreferredAuthentications={method}", f"{user}@lab",
        f"set -e; {script}")


def run_ssh(*arguments):
    return run_program(*make_ssh_command(*arguments))


def install_keytab(cell, machine, user):
    command = make_ssh_command(machine, user, "password", "cat >/var/lib/cellfs-users/$USER/keytab")
    subprocess.run(command, input=(cell.directory / user).read_bytes(), check=True)


def wait_for_logout(machine, user):
    def is_token_removed():
        machine.run(f"/{HOOK}", "close_session", user)  # As any later login or logout does.
        return not (machine.root / f"run/cellfs-users/{user}/private/token").exists()

    wait_until(is_token_removed)


def test_console_login(cell, machine):
    user = add_user(cell, machine)
    cell.write_file(f"user.{user}:/.profile", b"pwd >result; exit\n")
    terminal, child_terminal = pty.openpty()
    with subprocess.Popen(machine.make_command("setsid", "--ctty", "--wait", "login", user),
                          stdin=child_terminal, stdout=child_terminal, stderr=child_terminal):
        output = b""
        while b"Password" not in output:
            output += os.read(terminal, 4096)
        os.write(terminal, f"{PASSWORD}\n".encode())
    os.close(child_terminal)
    os.close(terminal)
    assert cell.read_file(f"user.{user}:/result") == f"/cell/users/{user}\n".encode()


@pytest.mark.parametrize("method", ["password", "gssapi-with-mic"])
def test_ssh_with_kerberos(cell, machine, method):
    user = add_user(cell, machine)
    machine.run("sh", "-c", f"/run/askpass | kinit -f {user}")
    run_ssh(machine, user, method, "pwd >result")
    assert cell.read_file(f"user.{user}:/result") == f"/cell/users/{user}\n".encode()


def test_ticket_of_another_principal_does_not_replace_the_token(cell, machine):
    user, visitor = add_user(cell, machine), add_user(cell, machine)
    rules = machine.root / "etc/krb5.conf"
    rules.write_text(rules.read_text().replace("[libdefaults]",
                                               "[libdefaults]\nk5login_directory = /run"))
    (machine.root / "run" / user).write_text(f"{user}@{REALM}\n{visitor}@{REALM}\n")
    machine.run("sh", "-c", f"/run/askpass | kinit -f {visitor}")
    script = "echo ready; cat; cellfs whoami"
    with subprocess.Popen(make_ssh_command(machine, user, "password", script), **PIPES) as session:
        assert session.stdout.readline() == "ready\n"
        run_ssh(machine, user, "gssapi-with-mic", "true")
        assert session.communicate()[0].split()[:2] == ["user:", user]
    wait_for_logout(machine, user)
    assert visitor in run_ssh(machine, user, "gssapi-with-mic", "cellfs whoami")


def test_ssh_key_in_a_private_home_needs_a_session_or_a_keytab(cell, machine):
    def is_accepted(key):
        return subprocess.call(make_ssh_command(machine, user, "publickey", "true", key)) == 0

    user = add_user(cell, machine)
    script = "umask 077; mkdir .ssh; cat /run/user_key.pub >.ssh/authorized_keys; echo ready; cat"
    with subprocess.Popen(make_ssh_command(machine, user, "password", script), **PIPES) as session:
        assert session.stdout.readline() == "ready\n"
        assert is_accepted("user")
    wait_for_logout(machine, user)
    assert not is_accepted("user")

    install_keytab(cell, machine, user)
    wait_for_logout(machine, user)
    run_ssh(machine, user, "publickey", "pwd >result")
    assert cell.read_file(f"user.{user}:/result") == f"/cell/users/{user}\n".encode()
    assert not is_accepted("other")


def test_cron_job_uses_the_keytab(cell, machine):
    user = add_user(cell, machine)
    install_keytab(cell, machine, user)
    wait_for_logout(machine, user)
    (machine.root / "etc/crontab").write_text(f"@reboot {user} pwd >partial; mv partial result\n")
    machine.run("sh", "-c", "rm -rf /etc/cron.d/* /var/spool/cron; "
                "mkdir -p /var/spool/cron/crontabs; cron")
    result = wait_until(lambda: cell.read_file(f"user.{user}:/result", status=None))
    assert result == f"/cell/users/{user}\n".encode()


def test_unlocking_the_screen_renews_the_token(cell, machine):
    user = add_user(cell, machine)
    run_ssh(machine, user, "password", f"""
        cellfs logout; kdestroy
        python3 /usr/libexec/cellfs/pam_unlock.py $USER wrong && exit 1
        python3 /usr/libexec/cellfs/pam_unlock.py $USER {PASSWORD}
        timeout 60 sh -c 'until test -s $CELLFS_TOKEN_FILE && echo new >result; do sleep 0.1; done'
    """)
    assert cell.read_file(f"user.{user}:/result") == b"new\n"


@pytest.mark.time_limit
@pytest.mark.parametrize("nodes", [["file-0"], ["location-0", "file-0"]], ids=["server", "cell"])
def test_logins_in_an_outage_get_a_shell_and_later_their_home(cell, machine, nodes):
    shutil.copy(REPOSITORY_ROOT / "packaging/login/pam-hook", machine.root / HOOK)
    users = [add_user(cell, machine) for _ in range(3)]
    script = "echo ready; timeout 60 sh -c 'until echo back >~/result; do sleep 0.1; done'"
    for node in nodes:
        cell.kill_node(node)
    start_time = time.monotonic()
    logins = [subprocess.Popen(make_ssh_command(machine, user, "password", script), **PIPES)
              for user in users]
    lines = [login.stdout.readline() for login in logins]
    elapsed_s = time.monotonic() - start_time
    for node in nodes:
        cell.start_node(node)
    for login in logins:
        login.communicate()
    assert [cell.read_file(f"user.{user}:/result") for user in users] == [b"back\n"] * 3
    assert lines == ["ready\n"] * 3 and elapsed_s < 3
