"""Several local accounts on one machine, logged in through the PAM files in packaging/login."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
import uuid
from pathlib import Path

import pytest

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, run_cellfs
from support.mount import is_mounted, run_program

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="requires root and /dev/fuse"
)


class LabMachine:
    """Installs the login files below `root`, so that the machine's own PAM files stay unchanged."""

    def __init__(self, cell, root):
        self.root = root
        self.users = []
        root.chmod(0o755)
        (root / "namespace.d").mkdir()
        for source in (REPOSITORY_ROOT / "packaging/login").iterdir():
            text = source.read_text().replace("/usr/bin/cellfs", str(BIN_DIRECTORY / "cellfs"))
            text = re.sub(r"(?<=[ =\"])(/usr/libexec/cellfs|/etc/cellfs|/run|/var)/|(?<=\n)/",
                          f"{root}/", text)
            Path(shutil.copy(source, root)).write_text(text)
        shutil.move(root / "namespace.conf", root / "namespace.d")
        rules = (root / "pam-profile").read_text().split("Session:\n")[1]
        (root / "login").write_text(rules.replace("\t", "session ").replace("optional", "required"))
        config = cell.config_path.read_text()
        (root / "client.toml").write_text(config)
        authority_file = tomllib.loads(config)["cell"]["certificate_authority_file"]
        (root / authority_file).parent.mkdir(exist_ok=True)
        shutil.copyfile(cell.directory / authority_file, root / authority_file)

    def add_user(self):
        user = f"cellfs{uuid.uuid4().hex[:8]}"
        run_program("useradd", "--no-create-home", "--no-log-init", user)
        self.users.append(user)
        return user

    def get_mount_path(self, user):
        return self.root / "cellfs-users" / user / "mount"

    def make_login_command(self, user, script):
        return [
            "unshare", "--mount", "--propagation", "unchanged", "sh", "-ec",
            # Only this bind mount is private to the login. / is then shared, as under systemd.
            'mount --make-private /; mount --bind "$0/namespace.d" /etc/security/namespace.d; '
            'mount --make-shared /; exec "$@"', self.root,
            sys.executable, REPOSITORY_ROOT / "tests/support/pam_login.py", self.root, user,
            "/bin/sh", "-ec", script,
        ]


@pytest.fixture
def machine(cell):
    # pam_namespace would cover any directory below the world-writable /tmp with a bind mount.
    root = Path(tempfile.mkdtemp(prefix="cellfs-lab-", dir="/run"))
    run_program("mount", "--make-shared", "-t", "tmpfs", "tmpfs", root)
    lab_machine = LabMachine(cell, root)
    yield lab_machine
    for user in lab_machine.users:
        run_cellfs("unmount", lab_machine.get_mount_path(user), "--force", status=None)
        run_program("userdel", "--force", user)
    run_program("umount", "--lazy", root)
    root.rmdir()


def create_home(cell, user, token_path):
    """Returns a shell command that stores the user's token, as `cellfs login` does."""
    cell.run("user", "create", user)
    cell.run("user", "token", user, "--output", token_path)
    cell.run("mountpoint", "create", f"root.cell:/{user}", cell.create_volume("--owner", user))
    return f'echo {token_path.read_text().strip()} >"$CELLFS_TOKEN_FILE"'


def test_each_user_has_a_private_view_at_the_same_path(cell, machine, tmp_path):
    first, second = machine.add_user(), machine.add_user()
    store_token = {user: create_home(cell, user, tmp_path / user) for user in machine.users}
    secret = machine.root / "cell" / first / "secret"
    first_command = machine.make_login_command(
        first, f"{store_token[first]}; echo data >{secret}; stat -c %U {secret}; cat >/dev/null"
    )
    with subprocess.Popen(first_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as first_login:
        assert first_login.stdout.readline() == f"{first}\n"
        assert run_program(*machine.make_login_command(first, f"cat {secret}")) == "data\n"

        forbidden_paths = [
            secret, secret.with_name("missing"), machine.get_mount_path(first) / first / "secret",
            machine.root / "cache/cellfs-users" / first / "mount.log",
            machine.root / "cellfs-users" / first / "private/token",
        ]
        output = run_program(*machine.make_login_command(
            second, f"{store_token[second]}; touch {machine.root}/cell/{second}/own; "
            + "".join(f"! stat {path} 2>&1; " for path in forbidden_paths)
        ))
        assert output.count("Permission denied") == len(forbidden_paths), output
        assert is_mounted(machine.get_mount_path(first))
        assert not is_mounted(machine.get_mount_path(second))
    assert first_login.returncode == 0
    assert not is_mounted(machine.get_mount_path(first))


def test_mode_bits_apply_and_setuid_is_ignored(cell, machine, start_mount, tmp_path):
    user = machine.add_user()
    store_token = create_home(cell, user, tmp_path / user)
    program = Path(shutil.copy("/usr/bin/id", start_mount(cell).path / user))
    program.chmod(0o4755)
    output = run_program(*machine.make_login_command(user, f"""
        {store_token}; cd {machine.root}/cell/{user}
        ./id -un
        umask 222; echo data >file; mkdir directory
        for path in file directory; do test -w $path || echo unwritable; done
        for path in file directory/file; do (: >$path) 2>/dev/null || echo refused; done
        cat file
    """))
    assert output.split() == [user, "unwritable", "unwritable", "refused", "refused", "data"]
