"""A change of rights applies to the cached pages of an open file."""

import contextlib
import errno
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import wait_until
from support.identity import create_user, issue_token
from support.mount import expect_errno, read_with_sendfile

SNAPSHOT_RIGHTS_TIMEOUT_S = 5
REVOCATION_TIMEOUT_S = 10  # Includes the delivery of the change to the file servers.
# Starts read-ahead of argv[1] continually, so that some starts during any purge.
PREFETCH_SCRIPT = """
import itertools, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDONLY)
offsets = range(0, os.fstat(descriptor).st_size, 4096)
print(flush=True)
for offset in itertools.cycle(offsets):
    os.posix_fadvise(descriptor, offset, 4096, os.POSIX_FADV_WILLNEED)
    time.sleep(0.003)
"""


@pytest.mark.parametrize("change", ["acl", "mode"])
def test_open_file_is_unreadable_without_the_read_right(cell, start_mount, tmp_path, change):
    volume = cell.create_volume()
    user = f"reader-{change}"
    cell.run("user", "create", user)
    cell.run("user", "token", user, "--output", tmp_path / "token")
    owner_root = start_mount(cell, volume).path
    (owner_root / "file").write_bytes(b"data")
    (owner_root / "file").chmod(0o644)
    cell.run("acl", "set", owner_root, user, "read")

    def set_readable(is_readable):
        if change == "acl":
            cell.run("acl", "set", owner_root, user, "read" if is_readable else "l")
        else:
            (owner_root / "file").chmod(0o644 if is_readable else 0o600)

    with open(start_mount(cell, volume, token_file=tmp_path / "token").path / "file", "rb") as file:
        for _ in range(2):
            assert os.pread(file.fileno(), 4, 0) == b"data"
            set_readable(False)
            for read_range in (read_with_sendfile, os.pread):
                with expect_errno(errno.EACCES):
                    read_range(file.fileno(), 4, 0)
            set_readable(True)


def test_open_snapshot_file_is_unreadable_without_the_read_right(cell, start_mount):
    volume, user = cell.create_volume(), "snapshot-reader"
    token_file = create_user(cell, user)
    cell.write_file(f"{volume}:/file", b"data")
    cell.run("acl", "set", f"{volume}:/", user, "read")
    cell.run("volume", "snapshot", volume, "monday")
    path = start_mount(cell, volume, token_file=token_file).path / "OldFiles/monday/file"
    with open(path, "rb") as file:
        assert os.pread(file.fileno(), 4, 0) == b"data"
        cell.run("acl", "set", f"{volume}:/", user, "l")
        time.sleep(SNAPSHOT_RIGHTS_TIMEOUT_S + 1)
        assert path.stat().st_size == os.fstat(file.fileno()).st_size == 4
        with expect_errno(errno.EACCES):
            os.pread(file.fileno(), 4, 0)
        cell.run("acl", "set", f"{volume}:/", user, "read")
        wait_until(lambda: os.access(path, os.R_OK))
        assert os.pread(file.fileno(), 4, 0) == b"data"


@pytest.mark.parametrize("rights", ["l", "none"])
def test_running_program_gets_sigbus_only_without_the_read_right(cell, start_mount, rights):
    volume = cell.create_volume()
    user = f"reader-{volume}"
    token_file = create_user(cell, user)
    shutil.copy(shutil.which("cat"), start_mount(cell, volume).path)
    cell.run("acl", "set", f"{volume}:/", user, "read")
    path = start_mount(cell, volume, token_file=token_file).path / "cat"
    with subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          bufsize=0) as program:
        def echo_byte():
            # The program can fault before it waits for its next input.
            with contextlib.suppress(BrokenPipeError):
                program.stdin.write(b"x")
            return program.stdout.read(1)

        assert echo_byte() == b"x"
        cell.run("acl", "set", f"{volume}:/", user, "rlk")
        assert echo_byte() == b"x"
        cell.run("acl", "set", f"{volume}:/", user, rights)
        assert echo_byte() == b""
        assert program.wait() == -signal.SIGBUS


def test_snapshot_file_is_closed_directly_after_a_large_reply(cell, start_mount):
    """Another thread sends such a reply, so the RELEASE can overtake the end of the READ."""
    volume, data = cell.create_volume(), b"x" * 200_000
    cell.write_file(f"{volume}:/file", data)
    cell.run("volume", "snapshot", volume, "monday")
    path = start_mount(cell, volume).path / "OldFiles/monday/file"
    for _ in range(1000):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert file.read() == data


def test_unmount_returns_while_read_ahead_of_a_snapshot_waits_for_a_login(cell, start_mount):
    user = "snapshot-owner"
    token_file = create_user(cell, user)
    volume = cell.create_volume("--owner", user)
    cell.write_file(f"{volume}:/file", b"x" * (64 << 20))
    cell.run("volume", "snapshot", volume, "monday")
    mount = start_mount(cell, volume, token_file=token_file)
    command = [sys.executable, "-c", PREFETCH_SCRIPT, mount.path / "OldFiles/monday/file"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as reader:
        try:
            assert reader.stdout.readline() == b"\n"
            issue_token(cell, user, "--lifetime", "3s").replace(token_file)
            time.sleep(3 + SNAPSHOT_RIGHTS_TIMEOUT_S + 1)
            assert reader.poll() is None
        finally:
            reader.kill()
    with cell.start_command("unmount", mount.path) as unmount:
        try:
            assert unmount.wait(timeout=60) == 0
        except subprocess.TimeoutExpired:
            mount.process.terminate()  # After SIGKILL, neither process could end.
            raise


def test_public_file_is_readable_between_the_steps_of_a_logout(cell, start_mount):
    """`cellfs logout` revokes the token, and then removes its file."""
    volume, token_file = cell.create_volume(), create_user(cell, "leaving")
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "read")
    cell.run("acl", "set", f"{volume}:/", "leaving", "write")
    cell.write_file(f"{volume}:/public", b"data")
    root = start_mount(cell, volume, token_file=token_file).path
    assert os.access(root, os.W_OK)
    cell.run("logout", token_file=shutil.copy(token_file, cell.directory / "copy.token"))
    wait_until(lambda: not os.access(root, os.W_OK))
    assert (root / "public").read_bytes() == b"data"
    with expect_errno(errno.EACCES):
        (root / "new").touch()
    issue_token(cell, "leaving").replace(token_file)
    wait_until(lambda: os.access(root, os.W_OK))
    (root / "new").touch()


def open_release_file(cell, start_mount):
    """The user may read it only as a member of a group. Returns the user and its token too."""
    volume = cell.create_volume("--server", "file-0")
    user = f"reader-{volume}"
    token_file = create_user(cell, user)
    cell.run("group", "create", f"group-{user}")
    cell.run("group", "add", f"group-{user}", user)
    cell.run("acl", "set", f"{volume}:/", f"group-{user}", "read")
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "l")
    cell.write_file(f"{volume}:/file", b"data")
    cell.run("volume", "add-replica", volume, "file-1")
    cell.run("volume", "release", volume)
    path = start_mount(cell, f"{volume}.readonly", token_file=token_file).path / "file"
    wait_until(lambda: os.access(path, os.R_OK))
    return path.open("rb"), user, token_file


def is_refused(read_range, file):
    try:
        os.fstat(file.fileno())  # Its cached attributes must not admit the read.
        assert read_range(file.fileno(), 4, 0) == b"data"
    except PermissionError:
        return True
    return False


@pytest.mark.parametrize("change", ["membership", "logout", "disable"])
def test_open_release_file_is_unreadable_without_the_read_right(cell, start_mount, change):
    file, user, token_file = open_release_file(cell, start_mount)
    with file:
        assert not is_refused(os.pread, file)
        if change == "membership":
            cell.run("group", "remove", f"group-{user}", user)
        elif change == "logout":
            token_file.unlink()
        else:
            cell.run("user", "disable", user)
        time.sleep(REVOCATION_TIMEOUT_S)
        assert is_refused(os.pread, file)


def test_read_of_an_open_release_file_waits_for_a_login_after_an_expiry(cell, start_mount):
    file, user, token_file = open_release_file(cell, start_mount)
    with file, ThreadPoolExecutor() as executor:
        assert not is_refused(os.pread, file)
        issue_token(cell, user, "--lifetime", "3s").replace(token_file)
        end_time = time.monotonic() + 3 + REVOCATION_TIMEOUT_S
        try:
            while True:
                read = executor.submit(os.pread, file.fileno(), 4, 0)
                if wait([read], timeout=3).not_done:
                    break
                assert read.result() == b"data" and time.monotonic() < end_time
                time.sleep(0.1)
        finally:
            issue_token(cell, user).replace(token_file)
        assert read.result() == b"data"
