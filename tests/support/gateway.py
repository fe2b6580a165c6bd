"""An SMB gateway on a lab machine, set up with the blocks of docs/operator/samba.md."""

import contextlib
import os
import re
import shutil
import socket
import subprocess

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, wait_until
from support.kerberos import REALM, add_principal
from support.lab_machine import run_lab_machine

HOST_NAME = "files.cellfs.test"
SMB_PORT = 18445
CLIENT_OPTIONS = ["--configfile=/dev/null", "--use-kerberos=required"]
MANUAL = (REPOSITORY_ROOT / "docs/operator/samba.md").read_text()
UNIT = (REPOSITORY_ROOT / "packaging/systemd/cellfs-gateway.service").read_text()


def read_block(language):
    return re.search(rf"^```{language}\n(.*?)^```", MANUAL, re.MULTILINE | re.DOTALL)[1]


class Gateway:
    def __init__(self, cell, machine):
        self.cell, self.machine, self.root = cell, machine, machine.root
        self.address = cell.get_address("location-0")[0]
        self.service = None

    def install(self):
        keytab_path = self.cell.directory / "cifs"
        add_principal(f"cifs/{HOST_NAME}", keytab_path)
        kadmin_arguments = re.search(r"`kadmin (.*)`", MANUAL)[1].split()[:-1]
        subprocess.run(["kadmin.local", *kadmin_arguments, f"cifs/{HOST_NAME}"], check=True)
        shutil.copy(keytab_path, self.root / "etc/krb5.keytab")
        shutil.copy(self.cell.directory / "krb5.conf", self.root / "etc/krb5.conf")
        self.machine.run("ln", "-sf", "/proc/self/mounts", "/etc/mtab")  # As systemd does.
        (self.root / "usr/share/cellfs").mkdir(exist_ok=True)
        shutil.copy(REPOSITORY_ROOT / "packaging/gateway/samba.conf",
                    self.root / "usr/share/cellfs")
        (self.root / "etc/samba/smb.conf").write_text(
            f"[global]\ninterfaces = {self.address}/8\nbind interfaces only = yes\n"
            f"smb ports = {SMB_PORT}\n" + read_block("ini").replace("EXAMPLE.EDU", REALM))
        shutil.copy(self.cell.directory / "admin.token", self.root / "etc/cellfs")
        script = read_block("sh").replace("systemctl restart smbd", "rm /etc/cellfs/admin.token")
        self.machine.run("bash", "-ec", script + "smbd </dev/null &>/dev/null")

        def is_listening():
            with socket.socket() as connection:
                return connection.connect_ex((self.address, SMB_PORT)) == 0

        wait_until(is_listening)

    def start_service(self, *options, clock_offset_s=0):
        """Starts the unit's command, or replaces it."""
        self.stop_service()
        command = re.search(r"^ExecStart=(.*) \$GATEWAY_OPTIONS", UNIT, re.MULTILINE)[1].split()
        if clock_offset_s:
            shutil.copy(BIN_DIRECTORY / "libcellfs_wall_clock_layer.so", self.root / "run/layer.so")
            command[:0] = ["LD_PRELOAD=/run/layer.so", f"CELLFS_CLOCK_OFFSET_S={clock_offset_s}"]
        self.service = subprocess.Popen(self.machine.make_command(*command, *options),
                                        process_group=0)

    def stop_service(self):
        if self.service:
            os.killpg(self.service.pid, 9)
            self.service.wait()
            self.service = None

    def add_account(self, name):
        """Gives a user of the cell a local account and a ticket."""
        self.machine.run("useradd", "--no-create-home", "--home-dir", f"/cell/users/{name}", name)
        keytab_path = self.cell.directory / f"{name}.keytab"
        add_principal(name, keytab_path)
        subprocess.run(["kinit", "-k", "-t", keytab_path, "-c", self.get_ticket_path(name), name],
                       check=True)

    def get_ticket_path(self, user):
        return self.cell.directory / f"{user}.tickets"

    def make_client_command(self, user, share):
        return ["env", f"KRB5CCNAME={self.get_ticket_path(user)}", "smbclient",
                f"//{HOST_NAME}/{share}", "--ip-address", self.address, "--port", str(SMB_PORT),
                "--timeout", "300", "--no-pass", *CLIENT_OPTIONS]

    def run_smbtorture(self, user, *tests):
        """Runs on the machine, which can resolve the gateway's name."""
        (self.root / "etc/hosts").write_text(f"{self.address} {HOST_NAME}\n")
        shutil.copy(self.get_ticket_path(user), self.root / "run/tickets")
        command = self.machine.make_command(
            "env", "--chdir=/tmp", "KRB5CCNAME=/run/tickets", "smbtorture", f"//{HOST_NAME}/{user}",
            f"--option=smb ports={SMB_PORT}", "--use-krb5-ccache=/run/tickets",
            *CLIENT_OPTIONS, *tests)
        return subprocess.run(command, capture_output=True, text=True, errors="replace")

    def run_client(self, user: str, share: str, commands: str) -> str:
        """Returns what smbclient prints, which names the NT_STATUS of each failure."""
        return subprocess.run([*self.make_client_command(user, share), "--command", commands],
                              stdin=subprocess.DEVNULL, text=True, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT).stdout

    @contextlib.contextmanager
    def open_session(self, user, share):
        """Yields a function that runs a command on one connection, and returns its output."""
        # smbclient polls its input, and so would not see a line in its buffer.
        arguments = ["stdbuf", "-i0", "-oL", *self.make_client_command(user, share)]
        with subprocess.Popen(arguments, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT) as client:
            def run_command(command):
                with contextlib.suppress(BrokenPipeError):
                    os.write(client.stdin.fileno(), f"{command}\n!echo end of output\n".encode())
                output = ""
                while (line := client.stdout.readline()) and "end of output" not in line:
                    output += line
                return output

            try:
                yield run_command
            finally:
                client.kill()

    def find_daemon(self, user):
        """The process ID of the user's mount on the machine, or None."""
        mounts = (self.root / "proc/1/mounts").read_text()
        match = re.search(rf":(\d+) /run/cellfs-gateway/{user}/mount ", mounts)
        return match and int(match[1])


@contextlib.contextmanager
def run_gateway(cell, directory):
    """Needs the environment of kerberos.run_realm."""
    packages = ["samba", "samba-testsuite", "winbind"]  # smbtorture links a library of winbind.
    with run_lab_machine(cell, directory, packages) as machine:
        gateway = Gateway(cell, machine)
        try:
            gateway.install()
            gateway.start_service()
            yield gateway
        finally:
            gateway.stop_service()
