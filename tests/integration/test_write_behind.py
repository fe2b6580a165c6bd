"""mount --write-behind without faults."""

import contextlib
import errno
import fcntl
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.mappings import list_failed_writes, run_processes
from support.mount import expect_errno
from support.project import Project
from support.random_operations import Operations
from support.write_behind import describe_tree, make_each_change, sync_directory

SEED_COUNT = int(os.environ.get("CELLFS_MOUNT_SEED_COUNT", 2))
OPERATION_COUNT = 2000
MIB = 1 << 20


@pytest.fixture
def mount_behind(project, start_mount):
    """Returns a new mount of `project` for a user. No mount may lose a change."""
    mounts = []

    def mount_volume(user="ada", volume=project.name):
        mounts.append(start_mount(project.cell, volume, "--write-behind",
                                  token_file=project.tokens[user]))
        return mounts[-1].path

    yield mount_volume
    assert not any(list_failed_writes(mount) for mount in mounts)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("user", ["ada", "admin"])
def test_results_match_a_local_file_system(project, start_mount, mount_behind, tmp_path, user,
                                           seed):
    root, observer = mount_behind(user), project.mount(start_mount, user)
    expected, actual = Operations(seed, [tmp_path]), Operations(seed, [root])
    try:
        for index in range(OPERATION_COUNT):
            assert actual.perform_next() == expected.perform_next(), f"operation {index}"
        assert describe_tree(root) == describe_tree(observer)
    finally:
        actual.close()
        expected.close()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_two_mounts_with_the_option_stay_coherent(mount_behind, tmp_path, seed):
    expected = Operations(seed, [tmp_path, tmp_path])
    actual = Operations(seed, [mount_behind(), mount_behind()])
    actual.roots = actual.roots[:1] * 15 + actual.roots[1:]
    expected.roots *= 8
    try:
        for index in range(OPERATION_COUNT // 2):
            assert actual.perform_next() == expected.perform_next(), f"operation {index}"
    finally:
        actual.close()
        expected.close()


def change_and_check_files(root, prefix):
    generator, contents = random.Random(prefix), {}
    for _ in range(OPERATION_COUNT // 10):
        path = root / f"{prefix}{generator.randrange(10)}"
        if path.name in contents and generator.randrange(3) == 0:
            assert path.read_bytes() == contents.pop(path.name)
            path.unlink()
        else:
            contents[path.name] = generator.randbytes(generator.choice([0, 100, 70_000]))
            (root / prefix).write_bytes(contents[path.name])
            (root / prefix).rename(path)
        assert ({entry.name: entry.stat().st_size for entry in os.scandir(root)
                 if entry.name.startswith(prefix)}
                == {name: len(data) for name, data in contents.items()})


def test_processes_in_one_directory_see_their_own_changes(project, start_mount, mount_behind):
    root = mount_behind()
    run_processes(*[(change_and_check_files, root, prefix) for prefix in "abcd"])
    assert describe_tree(root) == describe_tree(project.mount(start_mount, "ada"))


def test_another_mount_sees_every_change_that_has_returned(project, start_mount, mount_behind):
    root, observer = mount_behind(), project.mount(start_mount, "ada")
    for name in ("first", "second"):
        assert not (observer / name).exists()
        (root / name).mkdir()
        assert make_each_change(root / name) == describe_tree(observer / name)


def test_a_write_to_an_open_file_is_visible_without_fsync(project, mount_behind):
    with open(mount_behind() / "file", "wb", buffering=0) as file:
        file.write(b"data")
        assert project.run("file", "get", ":/file", "-").stdout == b"data"


def test_two_mounts_that_need_each_others_volume_finish(project, mount_behind):
    other_volume = project.cell.create_volume("--owner", "ada")
    project.run("mountpoint", "create", ":/other", other_volume)
    roots = [mount_behind(), mount_behind()]

    def change_and_read(own_directory, other_directory):
        for index in range(50):
            (own_directory / f"file-{index}").write_bytes(b"data")
            os.listdir(other_directory)

    with ThreadPoolExecutor() as executor:
        list(executor.map(change_and_read, [roots[0], roots[1] / "other"],
                          [roots[0] / "other", roots[1]]))
    assert len(os.listdir(roots[0] / "other")) == len(os.listdir(roots[1])) - 1 == 50


def test_rights_are_checked_before_a_call_returns(project, mount_behind):
    project.set_rights("/", "ben", "write")
    project.run("file", "mkdir", ":/read-only")
    project.write_file("/read-only/file")
    project.write_file("/shared")
    project.set_rights("/read-only", "ben", "read")
    root = mount_behind("ben")
    for change in (lambda: (root / "read-only/new").touch(),
                   lambda: (root / "read-only/file").unlink(),
                   lambda: (root / "read-only/file").rename(root / "moved"),
                   lambda: os.chown(root / "own", 12345, -1)):
        (root / "own").write_bytes(b"data")
        with expect_errno(errno.EACCES, errno.EPERM):
            change()
    project.set_rights("/", "ben", "read")
    with expect_errno(errno.EACCES):
        (root / "late").mkdir()
    assert project.list_names("/") == ["own", "read-only", "shared"]


def test_a_user_without_rights_on_the_root_writes_through(project, mount_behind):
    project.set_rights("/", "ben", "read")
    project.run("file", "mkdir", ":/open")
    project.set_rights("/open", "ben", "write")
    tree = make_each_change(mount_behind("ben") / "open")
    assert project.list_names("/open") == sorted(name for name in tree if "/" not in name)


def test_the_quota_is_checked_before_a_call_returns(cell, project_tokens, mount_behind):
    project = Project(cell, project_tokens, "--quota", "4M")
    root, written_mib = mount_behind(volume=project.name), 0
    with open(root / "file", "wb", buffering=0) as file:
        with expect_errno(errno.EDQUOT):
            while written_mib < 8:
                written_mib += file.write(bytes(MIB)) // MIB
        os.fsync(file)
    assert len(project.run("file", "get", ":/file", "-").stdout) == written_mib * MIB <= 4 * MIB


def test_a_removed_file_stays_usable_while_it_is_open(project, mount_behind):
    root = mount_behind()
    with open(root / "file", "w+b", buffering=0) as file:
        file.write(b"before ")
        (root / "file").unlink()
        file.write(b"after")
        sync_directory(root)
        assert os.pread(file.fileno(), 100, 0) == b"before after"
    wait_until(lambda: project.cell.run_json("volume", "show", project.name)["used_bytes"] == 0)


def test_locks_exclude_another_mount(project, start_mount, mount_behind):
    root, observer = mount_behind(), project.mount(start_mount, "ada")
    with open(root / "file", "w+b", buffering=0) as file, open(observer / "file", "r+b") as other:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(b"data")
        with expect_errno(errno.EAGAIN):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(file, fcntl.LOCK_UN)
        fcntl.flock(other, fcntl.LOCK_EX)
        assert other.read() == b"data"


def test_a_large_directory_is_listed_while_it_changes(mount_behind):
    root, names = mount_behind(), {f"file-{index}" for index in range(6000)}
    for name in names:
        (root / name).touch()
    for root in (root, mount_behind()):
        (root / names.pop()).unlink()
        assert set(os.listdir(root)) == names


def test_a_release_and_a_snapshot_have_every_change_that_has_returned(project, mount_behind):
    project.run("volume", "add-replica", project.name, "file-1", user="admin")
    root = mount_behind()
    for index in range(5):
        for verb, suffix in (("release", ".readonly"), ("snapshot", ".backup")):
            (root / "file").write_text(f"{verb} {index}")
            project.run("volume", verb, project.name, user="admin")
            assert project.cell.read_file(f"{project.name}{suffix}:/file") == (
                root / "file").read_bytes()


def test_a_removed_file_that_is_open_does_not_make_the_server_refuse_the_backlog(
        cell, project_tokens, mount_behind):
    """The server learns only later that the file still counts against the quota."""
    root = mount_behind(volume=Project(cell, project_tokens, "--quota", "48M").name)
    with open(root / "removed", "wb", buffering=0) as removed_file:
        removed_file.write(bytes(44 * MIB))
        (root / "removed").unlink()
        os.fsync(removed_file)
        with open(root / "file", "wb", buffering=0) as file:
            with contextlib.suppress(OSError):
                file.write(bytes(40 * MIB))
            with expect_errno(errno.EDQUOT):
                while True:
                    file.write(bytes(4096))
            os.fsync(file)
