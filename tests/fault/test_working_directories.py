"""The parent and the path of a working directory follow a move by another machine."""

import ast
import contextlib
import os
import random
import socket
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from support.identity import create_user
from support.cell import wait_until
from support.mount import run_program, start_blocked_call
from support.threads import freeze_threads

LEASE_DURATION_S = 5
RELOCATION_TIMEOUT_S = 1.2
EVALUATOR = """
import errno, os, sys
from pathlib import Path
for line in sys.stdin:
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(repr(errno.errorcode[error.errno]), flush=True)
"""
READ_NOTES = "Path('../notes').read_text()"
WRITE_NOTES = "Path('../notes').write_text('written')"


@contextlib.contextmanager
def start_evaluator(directory):
    """Yields a function that evaluates an expression in a process that works in `directory`."""
    # The process that called chdir exits.
    with subprocess.Popen(["setsid", "--fork", sys.executable, "-I", "-c", EVALUATOR], text=True,
                          cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        def evaluate_expression(expression):
            print(expression, file=process.stdin, flush=True)
            return ast.literal_eval(process.stdout.readline())

        try:
            assert evaluate_expression("os.getcwd()") == str(directory)
            yield evaluate_expression
        finally:
            evaluate_expression("os.chdir('/')")


def create_tree(root):
    (root / "old/work/inner").mkdir(parents=True)
    (root / "new").mkdir()
    for name in ("old", "new"):
        (root / name / "notes").write_text(name)


@pytest.mark.parametrize("idle_time_s", [0, LEASE_DURATION_S + 2])
@pytest.mark.parametrize("options", [[], ["--shared"]], ids=["private", "shared"])
def test_ancestors_follow_remote_moves(cell, start_mount, options, idle_time_s):
    if options and os.geteuid() != 0:
        pytest.skip("requires root")
    volume = cell.create_volume()
    local, remote = start_mount(cell, volume, *options).path, start_mount(cell, volume).path
    create_tree(remote)
    with start_evaluator(local / "old/work/inner") as evaluate_expression:
        assert evaluate_expression("Path('../../notes').read_text()") == "old"
        time.sleep(idle_time_s)
        for source, target in [("old/work", "new/moved"), ("new/moved", "old/work")] * 3:
            os.rename(remote / source, remote / target)
            assert evaluate_expression("Path('../../notes').read_text()") == target[:3]
            assert evaluate_expression("os.getcwd()") == str(local / target / "inner")


@pytest.mark.time_limit
@pytest.mark.parametrize("target", ["old/renamed", "new/work"])
def test_move_does_not_wait_for_the_cached_entries_of_an_idle_mount(mount_pair, target):
    """It would have to wait at least 1 s from the lookup."""
    durations_s = []
    for index in range(9):
        local, remote = (root / str(index) for root in mount_pair)
        create_tree(remote)
        (remote / "old/work/file").touch()
        start_time = time.monotonic()
        for name in ("file", "inner"):
            os.stat(local / "old/work" / name)
        os.rename(remote / "old/work", remote / target)
        durations_s.append(time.monotonic() - start_time)
        os.unlink(remote / target / "file")
        assert not (local / "old/work").exists() and not (local / target / "file").exists()
    assert statistics.median(durations_s) < 1


def test_getcwd_follows_local_and_remote_renames(mount_pair):
    local, remote = mount_pair
    create_tree(remote)
    with start_evaluator(local / "old/work") as evaluate_expression:
        for root, source, target in [(remote, "old/work", "old/renamed"),
                                     (local, "old/renamed", "new/work"),
                                     (remote, "new/work", "old/renamed")]:
            os.rename(root / source, root / target)
            assert evaluate_expression("os.getcwd()") == str(local / target)


@pytest.mark.parametrize("expression, expected_result", [
    (READ_NOTES, "new"), (WRITE_NOTES, len("written")), ("os.unlink('../notes')", None),
    ("sorted(os.listdir('..'))", ["notes", "work"])], ids=["read", "write", "unlink", "list"])
def test_old_parent_is_unused_after_a_move_that_the_mount_missed(cell, start_mount, expression,
                                                                 expected_result):
    volume = cell.create_volume()
    local, remote = start_mount(cell, volume), start_mount(cell, volume).path
    create_tree(remote)
    with start_evaluator(local.path / "old/work") as evaluate_expression:
        assert evaluate_expression(READ_NOTES) == "old"
        with local.freeze():
            os.rename(remote / "old/work", remote / "new/work")
        # A call that locks the old parent keeps the kernel from moving the directory.
        assert evaluate_expression(expression) in (expected_result, "ESTALE")
        assert (remote / "old/notes").read_text() == "old"
        wait_until(lambda: evaluate_expression("os.getcwd()") == str(local.path / "new/work"))


def check_creations_during_moves(mount_pair, tmp_path, parent_path):
    local, remote = mount_pair
    create_tree(remote)
    (remote / "old/archive").mkdir()
    stop_path = tmp_path / "stop"
    # The calls keep the old parent locked, so that the kernel cannot move the directory.
    expression = (f"any(os.mkdir('{parent_path}/' + os.urandom(8).hex())"
                  f" for _ in iter(Path('{stop_path}').exists, True))")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as executor:
        evaluators = [stack.enter_context(start_evaluator(local / "old/work")) for _ in range(3)]
        calls = [executor.submit(evaluator, expression) for evaluator in evaluators]
        try:
            for source, target in [("work", "archive/work"), ("archive/work", "work")]:
                wait(calls, timeout=1)
                os.rename(remote / "old" / source, remote / "old" / target)
                wait(calls, timeout=4)
        finally:
            stop_path.touch()
        assert [call.result() for call in calls] == [False] * len(calls)


def test_absolute_path_is_unaffected_by_a_move_of_the_working_directory(mount_pair, tmp_path):
    check_creations_during_moves(mount_pair, tmp_path, mount_pair[0] / "old")


def test_creations_in_the_parent_succeed_during_a_move(mount_pair, tmp_path):
    check_creations_during_moves(mount_pair, tmp_path, "..")


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_untraced_creations_succeed_during_a_move(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    local, remote = start_mount(cell, volume), start_mount(cell, volume)
    local.restart_as_nobody()
    check_creations_during_moves((local.path, remote.path), tmp_path, local.path / "old")


@pytest.mark.parametrize("is_move_missed", [False, True])
def test_continuous_creations_reach_the_new_parent(cell, start_mount, is_move_missed):
    volume = cell.create_volume()
    local, remote = start_mount(cell, volume), start_mount(cell, volume).path
    create_tree(remote)
    marker = local.path.parent / "moved"
    # Each name says whether the move had returned before the call began.
    creation = f"os.mkdir('../%s-%s' % (os.path.exists('{marker}'), os.urandom(8).hex()))"
    is_stopped = threading.Event()

    def create_directories(evaluate_expression):
        results = set()
        while not is_stopped.is_set():
            results.add(evaluate_expression(creation))
        return results

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(8) as executor:
        evaluators = [stack.enter_context(start_evaluator(local.path / "old/work"))
                      for _ in range(8)]
        calls = [executor.submit(create_directories, evaluator) for evaluator in evaluators]
        try:
            wait_until(lambda: any(remote.glob("old/False-*")), 60)
            with local.freeze() if is_move_missed else contextlib.nullcontext():
                os.rename(remote / "old/work", remote / "new/work")
                marker.touch()
            wait_until(lambda: any(remote.glob("new/True-*")), 30)
        finally:
            is_stopped.set()
        results = set().union(*(call.result() for call in calls))
    assert results <= ({None, "ESTALE"} if is_move_missed else {None})
    assert not any(remote.glob("old/True-*"))


def mount_volumes_on_separate_servers(start_cell, start_mount, extra_volume_count):
    """Returns the cell and two mounts of a volume, where file-N is a volume on that server."""
    cell = start_cell(file_servers=1 + extra_volume_count, location_servers=1)
    cell.run("volume", "create", "home", "--server", "file-0")
    servers = [f"file-{index + 1}" for index in range(extra_volume_count)]
    for server in servers:
        cell.run("volume", "create", server, "--server", server)
        cell.run("mountpoint", "create", f"home:/{server}", server)
    local, remote = start_mount(cell, "home").path, start_mount(cell, "home").path
    for root in [remote, *(local / server for server in servers)]:
        create_tree(root)
    return cell, local, remote


def prepare_file_rename(stack, root):
    """Returns a function whose rename below `root` sends no request before it takes the lock."""
    source, target = (os.open(root / name, os.O_PATH) for name in ("old", "new"))
    for descriptor in (source, target):
        stack.callback(os.close, descriptor)
    return lambda: os.rename("notes", "file", src_dir_fd=source, dst_dir_fd=target)


@pytest.mark.time_limit
def test_move_does_not_wait_for_a_stalled_rename_in_another_volume(start_cell, start_mount):
    cell, local, remote = mount_volumes_on_separate_servers(start_cell, start_mount, 1)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        evaluate_expression = stack.enter_context(start_evaluator(local / "old/work"))
        rename_file = prepare_file_rename(stack, local / "file-1")
        cell.pause_node("file-1")
        try:
            start_blocked_call(executor, rename_file)
            start_time = time.monotonic()
            os.rename(remote / "old/work", remote / "new/work")
            duration_s = time.monotonic() - start_time
        finally:
            cell.resume_node("file-1")
        wait_until(lambda: evaluate_expression(READ_NOTES) == "new", 30)
    assert duration_s < LEASE_DURATION_S / 2


def test_outdated_relocation_does_not_expose_the_old_parent(start_cell, start_mount):
    cell, local, remote = mount_volumes_on_separate_servers(start_cell, start_mount, 2)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as executor:
        evaluate_expression = stack.enter_context(start_evaluator(local / "old/work"))
        servers = ["file-1", "file-2"]
        renames = [prepare_file_rename(stack, local / server) for server in servers]
        try:
            for server in servers:
                cell.pause_node(server)
            first_rename = start_blocked_call(executor, renames[0])
            # The relocation to "new" queues for the rename lock between the two renames of files.
            os.rename(remote / "old/work", remote / "new/work")
            second_rename = executor.submit(start_blocked_call, executor, renames[1])
            os.rename(remote / "new/work", remote / "old/work")
            cell.resume_node("file-1")
            first_rename.result()
            second_rename.result()
            result = evaluate_expression("os.mkdir('../result')")
        finally:
            for server in servers:
                cell.resume_node(server)
        wait_until(lambda: evaluate_expression(READ_NOTES) == "old", 30)
    assert result in (None, "ESTALE")
    assert sorted(os.listdir(remote / "new")) == ["notes"]


@contextlib.contextmanager
def delay_relocation(cell, start_mount):
    """Yields the paths of two mounts, and an evaluator in a directory that moves to "new"."""
    volume = cell.create_volume()
    local, remote = start_mount(cell, volume), start_mount(cell, volume).path
    create_tree(remote)
    with start_evaluator(local.path / "old/work") as evaluate_expression:
        with freeze_threads(local.process.pid, "relocate"):
            os.rename(remote / "old/work", remote / "new/work")
            yield local.path, remote, evaluate_expression


def test_lookup_during_a_relocation_does_not_expose_an_old_parent(cell, start_mount):
    with delay_relocation(cell, start_mount) as (local, remote, evaluate_expression):
        os.close(os.open(local / "new/work", os.O_PATH))  # The kernel moves the directory.
        os.rename(remote / "new/work", remote / "old/work")
        assert evaluate_expression("os.mkdir('../result')") in (None, "ESTALE")
    assert os.listdir(remote / "new") == ["notes"]


def test_query_by_absolute_path_succeeds_during_a_relocation(cell, start_mount):
    with delay_relocation(cell, start_mount) as (local, _, evaluate_expression):
        assert evaluate_expression(f"os.stat('{local}/old/notes').st_size") == len("old")
        assert evaluate_expression(f"os.access('{local}/old/notes', os.R_OK)") is True


def run_crossing_moves(mount_pair, round_count=10):
    """Each mount moves a directory that the other uses. Returns the durations and the results."""
    def move_and_create(index):
        local, remote = (mount_pair[side] / f"tree-{index}" for side in (index, 1 - index))
        create_tree(remote)
        with start_evaluator(local / "old/work") as evaluate_expression:
            for round_index in range(round_count):
                source, target = ("new", "old") if round_index % 2 else ("old", "new")
                barrier.wait(60)
                start_time = time.monotonic()
                os.rename(remote / source / "work", remote / target / "work")
                durations_s.append(time.monotonic() - start_time)
                results.add(evaluate_expression(f"os.mkdir('../{round_index}')"))
                assert str(round_index) not in os.listdir(remote / source)

    barrier, durations_s, results = threading.Barrier(2), [], set()
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(move_and_create, range(2)))
    return durations_s, results


@pytest.mark.time_limit
def test_crossing_moves_do_not_wait_for_a_timeout(mount_pair):
    # The first two rounds, and a few later ones, wait up to 1.1 s for cached entries to expire.
    durations_s, results = run_crossing_moves(mount_pair, round_count=50)
    assert statistics.median(durations_s) < 0.6
    assert statistics.quantiles(durations_s, n=10)[-1] < RELOCATION_TIMEOUT_S
    assert results <= {None, "ESTALE"}


def test_cached_entries_of_the_old_parent_do_not_outlast_crossing_moves(mount_pair):
    def move_and_read(index, round_index):
        local, remote = (mount_pair[side] / f"{index}-{round_index}" for side in (index, 1 - index))
        with start_evaluator(local / "old/work") as evaluate_expression:
            barrier.wait(60)
            assert evaluate_expression(READ_NOTES) == "old"
            barrier.wait(60)
            os.rename(remote / "old/work", remote / "new/work")
            return evaluate_expression(READ_NOTES)

    barrier = threading.Barrier(2)
    with ThreadPoolExecutor(2) as executor:
        for round_index in range(6):
            for index in range(2):
                create_tree(mount_pair[1 - index] / f"{index}-{round_index}")
            results = executor.map(move_and_read, range(2), [round_index] * 2)
            assert set(results) <= {"new", "ESTALE"}


@pytest.mark.time_limit
def test_new_path_of_a_moved_directory_waits_for_a_local_move(start_cell, start_mount):
    cell, local, remote = mount_volumes_on_separate_servers(start_cell, start_mount, 1)
    other_root = start_mount(cell, "file-1")
    with start_evaluator(local / "old/work"), ThreadPoolExecutor(2) as executor:
        os.listdir(other_root.path / "old")
        # The frozen mount has a callback, so the local move waits for its lease.
        with other_root.freeze():
            move = executor.submit(os.rename, local / "file-1/old/work", local / "file-1/new/work")
            wait_until(lambda: b"work" in cell.run("file", "ls", "file-1:/new").stdout)
            os.rename(remote / "old/work", remote / "new/work")
            names = start_blocked_call(executor, os.listdir, local / "new/work")
            wait([names], timeout=0.2)
        move.result()
        assert names.result() == ["inner"]


def test_path_through_proc_does_not_reach_the_old_parent(mount_pair):
    local, remote = mount_pair
    create_tree(remote)
    (remote / "old/archive").mkdir()
    (remote / "old/work/up").symlink_to("..")
    is_moved = threading.Event()
    creation = "os.mkdir('/proc/self/cwd/up/{}-' + os.urandom(8).hex())"

    def create_directories(evaluate_expression):
        while not is_moved.is_set():
            evaluate_expression(creation.format("before"))
        return evaluate_expression(creation.format("after"))

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as executor:
        evaluators = [stack.enter_context(start_evaluator(local / "old/work")) for _ in range(3)]
        calls = [executor.submit(create_directories, evaluator) for evaluator in evaluators]
        try:
            wait_until(lambda: any(remote.glob("old/before-*")), 60)
            os.rename(remote / "old/work", remote / "old/archive/work")
        finally:
            is_moved.set()
        # The previous test covers ESTALE.
        assert {call.result() for call in calls} <= {None, "ESTALE"}
    assert not any(remote.glob("old/after-*"))


def test_getcwd_follows_random_moves_of_ancestors(mount_pair):
    local, remote = mount_pair
    generator = random.Random(1)
    parents = dict.fromkeys("abcde", "")

    def get_path(name):
        return get_path(parents[name]) / name if name else Path()

    for name in parents:
        (remote / name).mkdir()
    end_time = time.monotonic() + 15
    with start_evaluator(local / "a") as evaluate_expression:
        while time.monotonic() < end_time:
            name, parent = generator.choice([*parents]), generator.choice(["", *parents])
            if name not in get_path(parent).parts:
                os.rename(remote / get_path(name), remote / get_path(parent) / name)
                parents[name] = parent
                assert evaluate_expression("os.getcwd()") == str(local / get_path("a"))


def test_parent_follows_a_move_through_a_second_mount_point(cell, start_mount):
    parent, child = cell.create_volume(), cell.create_volume()
    for name in ("first", "second"):
        cell.run("mountpoint", "create", f"{parent}:/{name}", child)
    root = start_mount(cell, parent).path
    create_tree(root / "first")
    with start_evaluator(root / "first/old/work") as evaluate_expression:
        assert evaluate_expression(READ_NOTES) == "old"
        os.rename(root / "second/old/work", root / "second/new/work")
        assert evaluate_expression(READ_NOTES) in ("new", "ESTALE")


@pytest.mark.parametrize("options, idle_time_s", [
    ([], 0), (["--shared"], 0), (["--shared"], LEASE_DURATION_S + 2)])
def test_parent_follows_a_moved_mount_point(cell, start_mount, options, idle_time_s):
    if options and os.geteuid() != 0:
        pytest.skip("requires root")
    parent, child = cell.create_volume(), cell.create_volume()
    local, remote = start_mount(cell, parent, *options).path, start_mount(cell, parent).path
    create_tree(remote)
    cell.run("mountpoint", "create", f"{parent}:/old/child", child)
    with start_evaluator(local / "old/child") as evaluate_expression:
        assert evaluate_expression(READ_NOTES) == "old"
        time.sleep(idle_time_s)
        os.rename(remote / "old/child", remote / "new/child")
        assert evaluate_expression(READ_NOTES) == "new"


def test_parent_follows_a_move_in_a_release(cell, start_mount):
    volume = cell.create_volume()
    source = start_mount(cell, volume).path
    create_tree(source)
    cell.run("volume", "release", volume)
    root = start_mount(cell, f"{volume}.readonly").path
    with start_evaluator(root / "old/work") as evaluate_expression:
        os.rename(source / "old/work", source / "new/work")
        cell.run("volume", "release", volume)
        wait_until(lambda: evaluate_expression(READ_NOTES) == "new")


def test_inaccessible_new_parent_gives_an_error(cell, start_mount):
    token_file = create_user(cell, "directory-guest")
    volume = cell.create_volume()
    cell.run("acl", "set", f"{volume}:/", "directory-guest", "rlidwk")
    remote = start_mount(cell, volume).path
    create_tree(remote)
    (remote / "new").chmod(0o700)
    local = start_mount(cell, volume, token_file=token_file).path
    with start_evaluator(local / "old/work") as evaluate_expression:
        os.rename(remote / "old/work", remote / "new/work")
        assert evaluate_expression(WRITE_NOTES) == "EACCES"
        assert evaluate_expression(f"Path('{local}/old/notes').read_text()") == "old"
        (remote / "new").chmod(0o755)
        wait_until(lambda: evaluate_expression(READ_NOTES) == "new", 30)


def test_parent_follows_a_move_after_a_lazy_unmount(mount_pair):
    local, remote = mount_pair
    create_tree(remote)
    with start_evaluator(local / "old/work") as evaluate_expression:
        assert evaluate_expression("os.chdir('.')") is None
        run_program("fusermount3", "-uz", local)
        os.rename(remote / "old/work", remote / "new/work")
        assert evaluate_expression(READ_NOTES) == "new"


def test_parent_of_an_open_directory_follows_a_move_after_a_lazy_unmount(mount_pair):
    local, remote = mount_pair
    create_tree(remote)
    descriptor = os.open(local / "old/work", os.O_RDONLY)
    try:
        run_program("fusermount3", "-uz", local)
        os.rename(remote / "old/work", remote / "new/work")
        assert os.stat("../notes", dir_fd=descriptor).st_ino == (remote / "new/notes").stat().st_ino
    finally:
        os.close(descriptor)


def test_removed_directory_keeps_its_parent(mount_pair):
    local, remote = mount_pair
    create_tree(remote)
    with start_evaluator(local / "old/work/inner") as evaluate_expression:
        (remote / "old/work/inner").rmdir()
        assert evaluate_expression("os.chdir('..')") is None
        assert evaluate_expression(READ_NOTES) == "old"


def check_path_descriptor(local, remote, idle_time_s, name="", parent_path=".."):
    create_tree(remote)
    descriptor = os.open(local / "old/work" / name, os.O_PATH)
    try:
        time.sleep(idle_time_s)
        for source, target in [("old", "new"), ("new", "old")] * 2:
            os.rename(remote / source / "work", remote / target / "work")
            assert os.stat(parent_path, dir_fd=descriptor).st_ino == (remote / target).stat().st_ino
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("idle_time_s", [0, LEASE_DURATION_S + 2])
@pytest.mark.parametrize("name, parent_path", [("", ".."), ("inner", "../..")])
def test_parent_of_a_path_descriptor_follows_a_remote_move(mount_pair, name, parent_path,
                                                           idle_time_s):
    check_path_descriptor(*mount_pair, idle_time_s, name, parent_path)


@pytest.mark.parametrize("holding_time_s", [0, LEASE_DURATION_S])
def test_parent_of_an_inherited_path_descriptor_follows_a_remote_move(mount_pair, holding_time_s):
    local, remote = mount_pair
    create_tree(remote)
    with start_evaluator(Path("/")) as evaluate_expression:
        descriptor = evaluate_expression(f"os.open('{local}/old/work', os.O_PATH)")
        time.sleep(holding_time_s)
        assert evaluate_expression("os.fork() and os._exit(0)") == 0
        time.sleep(2 * LEASE_DURATION_S + 2)
        os.rename(remote / "old/work", remote / "new/work")
        parent_inode = evaluate_expression(f"os.stat('..', dir_fd={descriptor}).st_ino")
        assert parent_inode == (remote / "new").stat().st_ino


@contextlib.contextmanager
def run_processes_with_many_descriptors():
    descriptors = [os.open(os.devnull, os.O_RDONLY) for _ in range(800)]
    with contextlib.ExitStack() as stack:
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        shell = stack.enter_context(subprocess.Popen(
            ["bash", "-c", "for _ in {1..300}; do cat <&0 & done; echo; wait"], cwd="/",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=descriptors))
        shell.stdout.readline()
        yield


@pytest.mark.time_limit  # Its processes would delay the scans of other tests' mounts.
def test_descriptors_of_unrelated_processes_do_not_hide_a_path_descriptor(mount_pair):
    local, remote = mount_pair
    assert not (local / "missing").exists()
    with run_processes_with_many_descriptors():
        time.sleep(4)  # The scan of the new processes begins.
        check_path_descriptor(local, remote, LEASE_DURATION_S + 2)


def test_parent_of_a_passed_path_descriptor_is_current_after_a_lookup_of_its_path(mount_pair):
    local, remote = mount_pair
    create_tree(remote)
    sender, receiver = socket.socketpair()
    with sender, receiver:
        descriptor = os.open(local / "old/work", os.O_PATH)
        socket.send_fds(sender, [b"x"], [descriptor])
        os.close(descriptor)
        time.sleep(2 * LEASE_DURATION_S + 2)
        os.rename(remote / "old/work", remote / "new/work")
        descriptor, = socket.recv_fds(receiver, 1, 1)[1]
        try:
            os.stat(local / "new/work")
            assert os.stat("..", dir_fd=descriptor).st_ino == (remote / "new").stat().st_ino
        finally:
            os.close(descriptor)


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_parent_of_an_untraced_path_descriptor_follows_a_remote_move(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    local, remote = start_mount(cell, volume), start_mount(cell, volume)
    local.restart_as_nobody()
    check_path_descriptor(local.path, remote.path, idle_time_s=0)
