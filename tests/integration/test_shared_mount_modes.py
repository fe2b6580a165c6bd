"""A shared mount applies mode bits also where the kernel does not know them."""

import contextlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.mount import call_libc, run_program

OWNER, STRANGER, GROUP = 60001, 60002, 60003
PR_CAPBSET_DROP, CAP_SYS_PTRACE = 24, 19
# Prints the owner of each file that it opens.
OPEN_EACH_NAME = """
import os, sys
for line in sys.stdin:
    try:
        descriptor = os.open(line.strip(), os.O_RDWR | os.O_CREAT, 0o666)
        print(os.fstat(descriptor).st_uid, flush=True)
        os.close(descriptor)
    except PermissionError:
        print("denied", flush=True)
"""
# Prints the name of each expression's error.
EVALUATE_EACH_LINE = """
import errno, os, sys
for line in sys.stdin:
    try:
        eval(line)
        print(flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""
REMOVALS = ["os.unlink('file')", "os.rename('file', 'other')", "os.rename('other', 'file')"]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


def start_untraced_mount(cell, start_mount, volume):
    """The bounding set belongs to a thread, and the daemon inherits it."""
    with ThreadPoolExecutor(1) as executor:
        executor.submit(call_libc, "prctl", PR_CAPBSET_DROP, CAP_SYS_PTRACE).result()
        return executor.submit(start_mount, cell, volume, "--shared").result()


def is_permitted(user, *arguments, groups=()):
    result = subprocess.run(arguments, user=user, group=user, extra_groups=groups,
                            capture_output=True, text=True)
    assert result.returncode == 0 or "Permission denied" in result.stderr, result.stderr
    return result.returncode == 0


@pytest.mark.parametrize("program, name", [
    ("cat", "file"), ("stat", "file"), ("ls", "."), ("touch", "new")])
@pytest.mark.parametrize("user, groups, is_expected",
                         [(STRANGER, [], False), (STRANGER, [GROUP], True), (OWNER, [], True)])
def test_first_use_of_a_mount_point_applies_the_mode_of_its_volume(
        cell, start_mount, program, name, user, groups, is_expected):
    parent, child = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{parent}:/child", child)
    root = start_mount(cell, child, "--shared").path
    (root / "file").write_bytes(b"private")
    os.chown(root, OWNER, GROUP)
    root.chmod(0o770)
    path = start_mount(cell, parent, "--shared").path / "child" / name
    assert is_permitted(user, program, path, groups=groups) == is_expected


def test_untraced_users_pass_a_mount_point_that_stat_shows_as_private(cell, start_mount):
    parent, child = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{parent}:/child", child)
    cell.write_file(f"{child}:/file", b"public")
    path = start_untraced_mount(cell, start_mount, parent).path / "child"
    assert run_program("stat", "--format=%a", path, user=STRANGER) == "700\n"
    with ThreadPoolExecutor(8) as executor:
        assert all(executor.map(lambda program: is_permitted(STRANGER, program, path / "file"),
                                ["stat", "cat"] * 4))
    assert run_program("stat", "--format=%a", path, user=STRANGER) == "755\n"


def test_mount_point_has_its_extended_attributes_before_its_first_use(cell, start_mount):
    parent, child = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{parent}:/child", child)
    os.setxattr(start_mount(cell, child).path, "user.label", b"value")
    assert os.getxattr(start_mount(cell, parent).path / "child", "user.label") == b"value"


def test_racing_creation_does_not_open_a_private_file(cell, start_mount):
    volume = cell.create_volume()
    first, second = (start_mount(cell, volume, "--shared").path for _ in range(2))
    first.chmod(0o777)
    with subprocess.Popen([sys.executable, "-c", OPEN_EACH_NAME], user=STRANGER, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        for index in range(100):
            print(second / str(index), file=process.stdin, flush=True)
            os.close(os.open(first / str(index), os.O_WRONLY | os.O_CREAT, 0o600))
            assert process.stdout.readline().strip() in ("denied", str(STRANGER))


@pytest.mark.parametrize("change", ["chmod 600 directory/file", "chmod 700 directory",
                                    "mv directory/file private/", "rm directory/file"])
def test_snapshot_follows_the_current_modes(cell, start_mount, change):
    volume = cell.create_volume()
    root = start_mount(cell, volume, "--shared").path
    os.chown(root, OWNER, OWNER)
    run_program("sh", "-ec", "umask 022; mkdir -m 700 private; mkdir directory; "
                "echo data >directory/file", cwd=root, user=OWNER)
    cell.run("volume", "snapshot", volume, "before")
    copy = root / "OldFiles/before/directory/file"
    assert is_permitted(STRANGER, "cat", copy)
    run_program("sh", "-ec", change, cwd=root, user=OWNER)
    assert not is_permitted(STRANGER, "cat", copy)
    assert is_permitted(OWNER, "cat", copy)


def test_write_clears_set_id_bits_of_the_current_mode(cell, start_mount):
    volume = cell.create_volume()
    first, second = (start_mount(cell, volume, "--shared").path / "file" for _ in range(2))
    second.write_bytes(b"x")
    os.chown(second, OWNER, OWNER)
    for mode, expected_mode in (0o600, 0o600), (0o6770, 0o770):
        second.chmod(0o2775)
        with open(first, "wb") as file:
            second.chmod(mode)
            run_program(sys.executable, "-c", f"import os; os.write({file.fileno()}, b'data')",
                        user=OWNER, group=OWNER, pass_fds=[file.fileno()])
        assert second.stat().st_mode & 0o7777 == expected_mode


@pytest.mark.parametrize("user", [0, OWNER])
@pytest.mark.parametrize("command", ["mkdir child/new", "ln -s target child/new",
                                     "touch child", "test -w child"])
def test_first_creation_in_a_mount_point_succeeds(cell, start_mount, command, user):
    parent, child = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{parent}:/child", child)
    os.chown(start_mount(cell, child, "--shared").path, OWNER, OWNER)
    root = start_mount(cell, parent, "--shared").path
    result = subprocess.run(["sh", "-c", command], cwd=root, user=user, capture_output=True)
    assert result.returncode == 0, result.stderr


def test_missing_name_below_two_unused_mount_points_gives_enoent(cell, start_mount):
    parent, child, grandchild = (cell.create_volume() for _ in range(3))
    cell.run("mountpoint", "create", f"{parent}:/child", child)
    cell.run("mountpoint", "create", f"{child}:/grandchild", grandchild)
    cell.run("volume", "snapshot", child, "before")
    root = start_mount(cell, parent, "--shared").path
    with pytest.raises(FileNotFoundError):
        os.open(root / "child/OldFiles/before/grandchild/missing", os.O_RDONLY)


@pytest.mark.parametrize("may_trace", [True, False])
def test_owner_can_change_the_mode_of_an_unused_mount_point(cell, start_mount, may_trace):
    parent, child = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{parent}:/child", child)
    os.chown(start_mount(cell, child, "--shared").path, OWNER, OWNER)
    if may_trace:
        root = start_mount(cell, parent, "--shared").path
    else:
        root = start_untraced_mount(cell, start_mount, parent).path
        run_program("ls", "-ld", root / "child/OldFiles", root / "child", user=OWNER)
    run_program("chmod", "700", root / "child", user=OWNER)


@contextlib.contextmanager
def start_evaluator(directory):
    """Yields a function that evaluates an expression as STRANGER."""
    with subprocess.Popen([sys.executable, "-Ic", EVALUATE_EACH_LINE], user=STRANGER, text=True,
                          cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        def get_error(expression):
            print(expression, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        yield get_error


@pytest.mark.parametrize("expression", [*REMOVALS, "os.chmod('file', 0o666)"])
def test_former_owner_is_refused_after_a_remote_chown(cell, start_mount, expression):
    volume = cell.create_volume()
    local, remote = (start_mount(cell, volume, "--shared").path / "sticky" for _ in range(2))
    remote.mkdir()
    remote.chmod(0o1777)
    with start_evaluator(local) as get_error:
        assert not get_error("os.mknod('other'), os.mknod('file'), os.stat('file')")
        os.chown(remote / "file", OWNER, OWNER)
        assert get_error(expression) == "EPERM"
        os.chown(local / "file", STRANGER, STRANGER)
        assert not get_error(expression)


def test_new_owner_can_change_the_mode_after_a_remote_chown_and_a_stat(cell, start_mount):
    volume = cell.create_volume()
    local, remote = (start_mount(cell, volume, "--shared").path / "inner" for _ in range(2))
    remote.mkdir()
    (remote / "file").touch()
    with start_evaluator(local) as get_error:
        assert not get_error("os.stat('file')")
        os.chown(remote / "file", STRANGER, STRANGER)
        assert not get_error("os.stat('file'), os.chmod('file', 0o600)")


@pytest.mark.parametrize("expression", REMOVALS)
def test_sticky_bit_protects_a_file_that_replaces_another(cell, start_mount, expression):
    volume = cell.create_volume()
    local, remote = (start_mount(cell, volume, "--shared").path for _ in range(2))
    remote.chmod(0o1777)
    with start_evaluator(local) as get_error, ThreadPoolExecutor(1) as executor:
        for _ in range(50):
            assert not get_error("[open(name, 'w').close() for name in ('other', 'file')]")
            (remote / "protected").touch()
            removal = executor.submit(get_error, expression)
            (remote / "protected").rename(remote / "file")
            assert removal.result() in ("", "EPERM")
            assert (remote / "file").stat().st_uid == 0
            (remote / "file").unlink()
