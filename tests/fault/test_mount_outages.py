"""Outages and expired tokens pause programs, and lose neither accepted data nor track of locks."""

import errno
import fcntl
import itertools
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import stop_process, wait_until
from support.identity import create_user, issue_token
from support.mount import expect_errno, read_with_sendfile, run_program, try_lock
from support.outages import pause_server, start_outage_after_quota_check


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=2, location_servers=1)


@pytest.fixture
def volume(cell):
    name = cell.create_volume("--server", "file-1")
    cell.write_file(f"{name}:/file", b"old")
    return name


def is_denied(operation, *arguments):
    try:
        operation(*arguments)
    except PermissionError:
        return True
    return False


@pytest.fixture
def user_mount(cell, volume, start_mount):
    token_file = create_user(cell, "ada")
    cell.run("acl", "set", f"{volume}:/", "ada", "write")
    mount = start_mount(cell, volume, token_file=token_file)
    wait_until(lambda: not is_denied(os.listdir, mount.path))
    return mount


def read_failed_writes(mount):
    paths = sorted(mount.cache_directory.glob("failed-writes/*-file/0*"))
    return [(path.suffix, path.read_bytes()) for path in paths]


def wait_for_server(mount):
    wait_until(lambda: subprocess.run(["touch", mount.path / "probe"]).returncode == 0)


def test_data_outlasts_the_outage_timeout_and_is_appended_once(cell, volume, start_mount):
    mount = start_mount(cell, volume, "--outage-timeout", 2)
    with open(mount.path / "file", "ab", buffering=0) as file:
        file.write(b" before")
        os.fsync(file.fileno())
        with start_outage_after_quota_check(mount.path, pause_server, cell, "file-1"):
            file.write(b" during")
            # Three timeouts outlast the connection, so the append is sent again.
            for _ in range(3):
                with expect_errno(errno.ETIMEDOUT):
                    os.fsync(file.fileno())
        wait_for_server(mount)
        file.write(b" after")
    assert cell.read_file(f"{volume}:/file") == b"old before during after"


@pytest.mark.parametrize("event", ["expiry", "logout"])
def test_writes_wait_for_the_next_login(cell, volume, user_mount, event):
    # On Linux 6.1, a child cannot close its inherited descriptor while the fsync waits.
    next_token_file = issue_token(cell, "ada").rename(cell.directory / "next.token")
    with ThreadPoolExecutor() as executor, open(user_mount.path / "file", "ab", 0) as file:
        file.write(b" before")
        os.fsync(file.fileno())
        if event == "expiry":
            issue_token(cell, "ada", "--lifetime", "2s").rename(user_mount.token_file)
        else:
            user_mount.token_file.unlink()
        wait_until(lambda: is_denied(os.listdir, user_mount.path))
        file.write(b" during")
        sync = executor.submit(os.fsync, file.fileno())
        is_paused = not wait([sync], timeout=2).done
        next_token_file.rename(user_mount.token_file)
        sync.result()
        assert is_paused
        file.write(b" after")
    assert cell.read_file(f"{volume}:/file") == b"old before during after"


def test_shell_job_pauses_at_an_expiry_and_stores_every_line(cell, volume, user_mount):
    """Each redirection closes a duplicate of the descriptor, and that close waits for the login."""
    next_token_file = issue_token(cell, "ada").rename(cell.directory / "next.token")
    script = 'exec 3>"$0"; echo; while read line; do echo "$line" >&3 || exit 1; done'
    lines = "".join(f"{index}\n" for index in range(20)).encode()
    with subprocess.Popen(["sh", "-c", script, user_mount.path / "log"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        job.stdout.readline()
        issue_token(cell, "ada", "--lifetime", "2s").rename(user_mount.token_file)
        wait_until(lambda: is_denied(os.listdir, user_mount.path))
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                job.communicate(lines, timeout=2)
        finally:
            next_token_file.rename(user_mount.token_file)
    assert job.returncode == 0
    assert cell.read_file(f"{volume}:/log") == lines


def test_public_file_is_readable_with_an_expired_token(cell, volume, user_mount):
    cell.run("file", "mkdir", f"{volume}:/private")
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "read")
    issue_token(cell, "ada", "--lifetime", "2s").rename(user_mount.token_file)
    wait_until(lambda: is_denied(os.listdir, user_mount.path / "private"))
    assert not is_denied(os.stat, user_mount.path / "file")
    assert (user_mount.path / "file").read_bytes() == b"old"
    issue_token(cell, "ada").rename(user_mount.token_file)
    wait_until(lambda: not is_denied(os.listdir, user_mount.path / "private"))


def test_public_file_is_readable_if_a_lookup_meets_the_expiry_first(cell, volume, start_mount):
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "read")
    token_file = create_user(cell, "ada", "--lifetime", "2s")
    wait_until(lambda: b"expired" in cell.run("whoami", token_file=token_file, status=None).stderr)
    mount = start_mount(cell, volume, "--no-wait", token_file=token_file)
    assert (mount.path / "file").read_bytes() == b"old"


def test_mutation_in_flight_at_the_expiry_gets_its_reply(cell, volume, user_mount, start_mount):
    for name in ("held", "private"):
        cell.run("file", "mkdir", f"{volume}:/{name}")
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "read")
    frozen = start_mount(cell, volume)
    issue_token(cell, "ada", "--lifetime", "3s").rename(user_mount.token_file)
    os.listdir(frozen.path / "held")
    names = (user_mount.path / f"private/{index}" for index in itertools.count())
    with frozen.freeze(), ThreadPoolExecutor() as executor:
        # The server holds the reply until the frozen mount's lease ends.
        is_refused = executor.submit(is_denied, os.mkdir, user_mount.path / "held/new")
        wait_until(lambda: is_denied(os.mkdir, next(names)))
        assert (user_mount.path / "file").read_bytes() == b"old"
        status = 1 if is_refused.result() else 0
    cell.run("file", "stat", f"{volume}:/held/new", status=status)


def test_expired_token_changes_nothing_anonymously(cell, volume, user_mount):
    next_token_file = issue_token(cell, "ada").rename(cell.directory / "next.token")
    cell.run("file", "mkdir", f"{volume}:/private")
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "write")
    with open(user_mount.path / "file", "ab", 0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        issue_token(cell, "ada", "--lifetime", "2s").rename(user_mount.token_file)
        wait_until(lambda: is_denied(os.listdir, user_mount.path / "private"))
        assert is_denied(os.mkdir, user_mount.path / "new")
        file.write(b" during")
        with ThreadPoolExecutor() as executor:
            sync = executor.submit(os.fsync, file.fileno())
            is_paused = not wait([sync], timeout=1).done
            next_token_file.rename(user_mount.token_file)
            sync.result()
        assert is_paused
    assert cell.read_file(f"{volume}:/file") == b"old during"


def test_writes_wait_after_a_logout_with_a_copy_of_the_token(cell, volume, user_mount):
    token_copy = shutil.copy(user_mount.token_file, cell.directory / "copy.token")
    next_token_file = issue_token(cell, "ada").rename(cell.directory / "next.token")
    with ThreadPoolExecutor() as executor, open(user_mount.path / "file", "ab", 0) as file:
        file.write(b" before")
        os.fsync(file.fileno())
        cell.run("logout", token_file=token_copy)
        wait_until(lambda: is_denied(os.listdir, user_mount.path))
        file.write(b" during")
        sync = executor.submit(os.fsync, file.fileno())
        is_paused = not wait([sync], timeout=2).done
        next_token_file.rename(user_mount.token_file)
        sync.result()
        assert is_paused
    assert cell.read_file(f"{volume}:/file") == b"old before during"


@pytest.mark.parametrize("has_missed_change", [False, True])
def test_reads_continue_after_a_logout_and_login(cell, volume, user_mount, has_missed_change):
    def read_file():
        return subprocess.check_output(["cat", user_mount.path / "file"], timeout=30)

    cell.run("file", "mkdir", f"{volume}:/private")
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "l")
    read_file()
    cell.run("acl", "set", f"{volume}:/private", "ada", "read")  # Invalidates the first session.
    read_file()
    saved_token_file = user_mount.token_file.rename(cell.directory / "saved.token")
    wait_until(lambda: is_denied(os.listdir, user_mount.path / "private"))
    assert "file" in os.listdir(user_mount.path)
    if has_missed_change:
        cell.write_file(f"{volume}:/file", b"new")
    saved_token_file.rename(user_mount.token_file)
    wait_until(lambda: not is_denied(os.listdir, user_mount.path / "private"))
    assert read_file() == (b"new" if has_missed_change else b"old")


def test_lock_outlasts_a_logout_in_a_volume_that_anybody_can_list(cell, volume, user_mount):
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "l")
    next_token_file = issue_token(cell, "ada").rename(cell.directory / "next.token")
    path = user_mount.path / "file"
    with open(path, "ab", 0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        user_mount.token_file.unlink()
        time.sleep(8)  # The mount notices within 1 s, and renews its locks every 5 to 6 s.
        next_token_file.rename(user_mount.token_file)
        wait_until(lambda: os.access(path, os.W_OK))
        file.write(b" after")
    assert cell.read_file(f"{volume}:/file") == b"old after"


def test_lock_call_after_a_logout_does_not_end_another_lock(cell, volume, user_mount):
    cell.run("file", "mkdir", f"{volume}:/private")
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "read")
    path = user_mount.path / "file"
    with open(path, "ab", 0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        saved_token_file = user_mount.token_file.rename(cell.directory / "saved.token")
        wait_until(lambda: is_denied(os.listdir, user_mount.path / "private"))
        assert subprocess.call(["flock", "--shared", path, "true"], timeout=60) != 0
        saved_token_file.rename(user_mount.token_file)
        wait_until(lambda: os.access(path, os.W_OK))
        file.write(b" after")
    assert cell.read_file(f"{volume}:/file") == b"old after"


def test_write_that_waits_for_a_login_outlasts_a_server_crash(cell, volume, user_mount):
    with ThreadPoolExecutor() as executor, open(user_mount.path / "file", "ab", 0) as file:
        file.write(b" before")
        os.fsync(file.fileno())
        saved_token_file = user_mount.token_file.rename(cell.directory / "saved.token")
        wait_until(lambda: is_denied(os.listdir, user_mount.path))
        file.write(b" during")
        server_pid = cell.get_pid("file-1")
        stop_process(server_pid)
        sync = executor.submit(os.fsync, file.fileno())
        is_paused = not wait([sync], timeout=2).done
        os.kill(server_pid, signal.SIGKILL)  # Its supervisor restarts it.
        saved_token_file.rename(user_mount.token_file)
        sync.result()
        assert is_paused
    assert cell.read_file(f"{volume}:/file") == b"old before during"


def test_reads_of_an_open_file_wait_for_a_new_token(cell, user_mount):
    with ThreadPoolExecutor() as executor, open(user_mount.path / "file", "rb", 0) as file:
        issue_token(cell, "ada", "--lifetime", "2s").rename(user_mount.token_file)
        wait_until(lambda: is_denied(os.listdir, user_mount.path))
        read = executor.submit(file.read)
        is_paused = not wait([read], timeout=1).done
        cell.run("user", "token", "ada", "--output", user_mount.token_file)
        assert read.result() == b"old" and is_paused


def test_refused_data_is_recoverable_and_new_opens_work(cell, volume, user_mount):
    path = user_mount.path / "file"
    with open(path, "rb"):
        descriptor = os.open(path, os.O_WRONLY)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        cell.run("acl", "set", f"{volume}:/", "ada", "read")
        os.pwrite(descriptor, b"refused", 2)
        with expect_errno(errno.EACCES):
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
        for finish in (os.fsync, os.close):
            with expect_errno(errno.EACCES):
                finish(descriptor)
        assert read_failed_writes(user_mount) == [(".offset-2", b"refused")]
        cell.run("acl", "set", f"{volume}:/", "ada", "write")
        path.write_bytes(b"saved again")
    assert cell.read_file(f"{volume}:/file") == b"saved again"


def test_lost_lock_ends_with_its_holder(cell, volume, start_mount):
    frozen, other = start_mount(cell, volume), start_mount(cell, volume)
    with open(frozen.path / "file", "rb"), open(frozen.path / "file", "ab", 0) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with frozen.freeze(), open(other.path / "file", "rb") as successor:
            fcntl.flock(successor, fcntl.LOCK_EX)
        with expect_errno(errno.EIO), holder:
            holder.write(b" unprotected")
        save_command = ["sh", "-c", 'printf new >"$0"', frozen.path / "file"]
        wait_until(lambda: subprocess.run(save_command).returncode == 0, timeout_s=10)
    assert cell.read_file(f"{volume}:/file") == b"new"


def test_sendfile_sees_each_own_append_while_callbacks_end(cell, volume, start_mount):
    mount, other = start_mount(cell, volume), start_mount(cell, volume)

    def end_callbacks():
        for index in range(100):
            (other.path / "file").chmod(0o644 + index % 2)
        cell.kill_node("file-1")
        cell.start_node("file-1")
        wait_for_server(other)

    size = len(b"old")
    with open(mount.path / "file", "r+b", 0) as file, ThreadPoolExecutor() as executor:
        faults = executor.submit(end_callbacks)
        while not faults.done():
            os.pwritev(file.fileno(), [b"new"], -1, os.RWF_APPEND)
            time.sleep(0.002)  # Lets a size update run while the append is queued.
            assert read_with_sendfile(file.fileno(), 10, size) == b"new"
            size += len(b"new")
        faults.result()


def test_no_lock_remains_of_a_close_or_a_failed_request_in_an_outage(cell, volume, start_mount):
    mount, other = start_mount(cell, volume, "--outage-timeout", 2), start_mount(cell, volume)
    with open(mount.path / "file", "ab") as requester:
        with open(mount.path / "file", "rb") as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            cell.pause_node("file-1")
            with expect_errno(errno.ETIMEDOUT):
                fcntl.lockf(requester, fcntl.LOCK_EX)
        with expect_errno(errno.ETIMEDOUT):
            fcntl.flock(requester, fcntl.LOCK_EX)
        cell.resume_node("file-1")
        wait_for_server(mount)
        # This lock keeps the mount's renewals going, so a forgotten one would never lapse.
        fcntl.lockf(requester, fcntl.LOCK_EX, 1, 100)
        with open(other.path / "file", "ab") as successor:
            assert try_lock(successor)
            fcntl.lockf(successor, fcntl.LOCK_EX | fcntl.LOCK_NB, 100, 0)


def test_release_of_an_inherited_descriptor_keeps_later_locks(mount_pair):
    first, second = (root / "file" for root in mount_pair)
    first.touch()
    with open(first, "rb") as reader:
        fcntl.lockf(reader, fcntl.LOCK_SH)
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[reader.fileno()])
    with child, open(first, "ab") as holder, open(second, "ab") as contender:
        fcntl.lockf(holder, fcntl.LOCK_EX, 1, 0)
        child.communicate()
        fcntl.lockf(contender, fcntl.LOCK_EX, 1, 1)  # Waits for the end of the shared lock.
        assert not try_lock(contender, fcntl.lockf)


def test_mount_points_of_a_dead_server_can_be_listed(cell, volume, start_mount):
    root = start_mount(cell, cell.create_volume("--server", "file-0"), "--outage-timeout", 20).path
    for name in ("entered", "other"):
        cell.run("mountpoint", "create", root / name, volume)
    assert os.listdir(root / "entered") == ["file"]
    cell.kill_node("file-1")
    lease_end = time.monotonic() + 6
    while time.monotonic() < lease_end:
        assert run_program("ls", "-l", root).count("\nd") == 2
        for path in root.iterdir():
            assert os.access(path, os.R_OK) and os.listxattr(path) == []
        time.sleep(0.2)


@pytest.mark.parametrize("renews_token", [False, True])
def test_cached_program_starts_with_no_server(cell, volume, start_mount, renews_token):
    cell.run("file", "put", "/bin/echo", f"{volume}:/bin/echo")
    cell.run("volume", "add-replica", volume, "file-0", "file-1")
    cell.run("volume", "release", volume)
    mount = start_mount(cell, f"{volume}.readonly", "--outage-timeout", 5,
                        token_file=issue_token(cell, "admin"))

    def run_cached_program():
        assert run_program(mount.path / "bin/echo", "cached") == "cached\n"
        assert not (mount.path / "bin/missing").exists()

    run_cached_program()
    if renews_token:
        issue_token(cell, "admin").rename(mount.token_file)
    for node in cell.get_nodes():
        cell.kill_node(node)
    lease_end = time.monotonic() + 7
    while time.monotonic() < lease_end:
        run_cached_program()
        time.sleep(0.2)
