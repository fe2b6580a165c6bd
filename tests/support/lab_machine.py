"""A client machine with the login files of cellfs-client installed and enabled.

It is a copy-on-write view of this machine's root, in mount and process namespaces of its own. So
its accounts, PAM files and services never affect this machine, and end with it.
"""

import contextlib
import shutil
import subprocess
import tomllib
from pathlib import Path

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT
from support.mount import run_program

START_SCRIPT = """
mount -t tmpfs -o mode=755 tmpfs "$1"; cd "$1"; mkdir root
for path in / /usr /etc /var /var/lib/pam /var/cache/debconf; do
  mountpoint -q $path || continue
  layer=layer${path////-}; mkdir -p $layer/{upper,work}
  mount -t overlay overlay -o lowerdir=$path,upperdir=$layer/upper,workdir=$layer/work root$path
done
cd root; ln -sfT /run var/run
mount -t proc proc proc; mount --rbind /dev dev; mount --rbind /sys sys
mount -t tmpfs -o mode=755 tmpfs run; mount -t tmpfs tmpfs tmp
for package in cron libpam-krb5 openssh-server "${@:4}"; do
  tar -cC "$2/build/unpacked/$package" . | tar -x --keep-directory-symlink
done
touch usr/bin/cellfs; mount --bind -o ro "$3/cellfs" usr/bin/cellfs
install -m 644 "$3/pam_cellfs.so" "$(dirname usr/lib/*/security/pam_env.so)"
install -Dt usr/libexec/cellfs "$2"/packaging/login/* "$2"/tests/support/pam_*.py
install -Dm 644 "$2/packaging/login/namespace.conf" etc/security/namespace.d/cellfs.conf
install -Dm 644 "$2/packaging/login/pam-profile" usr/share/pam-configs/cellfs
mkdir -p etc/cellfs run/sshd run/old
# An initramfs, as in the tests of other kernels, cannot be pivoted.
if pivot_root . run/old; then umount -l /run/old; else mount --move . /; fi
# / is shared, as under systemd. The shell stays, to reap orphans.
exec chroot . bash -ec 'mount --make-rshared /; echo ready; cat; exit'
"""


class LabMachine:
    def __init__(self, pid):
        self.pid = pid
        self.root = Path(f"/proc/{pid}/root")

    def make_command(self, *arguments):
        return ["nsenter", f"--mount=/proc/{self.pid}/ns/mnt",
                f"--pid=/proc/{self.pid}/ns/pid_for_children",
                "env", "-i", "PATH=/usr/sbin:/usr/bin", *map(str, arguments)]

    def run(self, *arguments):
        return run_program(*self.make_command(*arguments))

    def make_login_command(self, user, script, launcher=()):
        return self.make_command(*launcher, "python3", "/usr/libexec/cellfs/pam_login.py",
                                 "/etc/pam.d", user, "/bin/sh", "-ec", script)

    def install_client(self, cell):
        config = cell.config_path.read_text()
        (self.root / "etc/cellfs/client.toml").write_text(config)
        authority_file = tomllib.loads(config)["cell"]["certificate_authority_file"]
        shutil.copyfile(cell.directory / authority_file, self.root / "etc/cellfs" / authority_file)
        self.run("env", "DEBIAN_FRONTEND=noninteractive", "pam-auth-update", "--force",
                 "--enable", "cellfs", "krb5")


@contextlib.contextmanager
def run_lab_machine(cell, directory, packages=()):
    """`packages` are further ones that scripts/packages/test.txt unpacks."""
    command = ["unshare", "--mount", "--pid", "--kill-child", "bash", "-ec", START_SCRIPT,
               "bash", directory, REPOSITORY_ROOT, BIN_DIRECTORY, *packages]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        machine = LabMachine(int(run_program("pgrep", "--parent", str(process.pid))))
        machine.install_client(cell)
        yield machine
