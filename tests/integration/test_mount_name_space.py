"""Mount points, releases, snapshots and the mount commands."""

import errno
import fcntl
import os
import platform
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.mount import expect_errno, is_mounted, run_program


@pytest.fixture
def software_volume(cell):
    volume = cell.create_volume()
    cell.run("volume", "add-replica", volume, "file-0", "file-1")
    return volume


def test_mount_and_unmount_commands(cell, start_mount):
    mount = start_mount(cell)
    assert b"already mounted" in cell.run("mount", mount.path, status=1).stderr
    with os.scandir(mount.path):
        cell.run("unmount", mount.path, status=1)
    cell.run("unmount", f"{mount.path}/")
    assert mount.process.wait(timeout=60) == 0
    assert b"not a cellfs mount" in cell.run("unmount", mount.path, status=1).stderr
    assert b"missing" in cell.run("mount", mount.path, "--volume", "missing", status=1).stderr
    assert not is_mounted(mount.path)
    cell.run("mount", mount.path)
    assert is_mounted(mount.path)


def test_mount_points_prefer_releases(start_cell, start_mount):
    cell = start_cell()
    software, home = cell.create_volume("--replicas", 1), cell.create_volume()
    cell.run("mountpoint", "create", "root.cell:/software", software)
    cell.run("mountpoint", "create", "root.cell:/forced", software, "--read-write")
    cell.run("mountpoint", "create", "root.cell:/home", home)
    cell.run("volume", "add-replica", "root.cell", "file-0")
    for volume in (software, "root.cell"):
        cell.run("volume", "release", volume)
    root = start_mount(cell).path
    for path in (root / "file", root / "software/file"):
        assert not os.access(path.parent, os.W_OK)
        with expect_errno(errno.EROFS):
            path.touch()
    (root / "home/file").touch()
    assert not (root / "forced/file").exists()
    (root / ".rw/software/file").write_text("unreleased")
    assert (root / "forced/file").read_text() == "unreleased"
    assert os.listdir(root / "software") == []
    for move in (os.rename, os.link):
        with expect_errno(errno.EXDEV):
            move(root / "home/file", root / "forced/moved")


def test_listing_mount_points_contacts_none_of_their_servers(start_cell, start_mount):
    cell = start_cell(file_servers=2)
    root = start_mount(cell, cell.create_volume("--server", "file-0"), "--outage-timeout", 2).path
    home = cell.create_volume("--server", "file-1")
    for name in ("first", "second"):
        cell.run("mountpoint", "create", root / name, home)
    cell.kill_node("file-1")
    assert run_program("ls", "-l", "--color=always", root).count("\nd") == 2
    with expect_errno(errno.ETIMEDOUT):
        os.listdir(root / "first")


def test_rename_into_the_trash_of_another_volume_changes_nothing(cell, start_mount):
    home = cell.create_volume()
    cell.run("mountpoint", "create", f"{home}:/project", cell.create_volume())
    root = start_mount(cell, home).path
    run_program("sh", "-ec", "mkdir files info; touch info/file.trashinfo project/file", cwd=root)
    with expect_errno(errno.EXDEV):
        os.rename(root / "project/file", root / "files/file")
    assert (os.listdir(root / "project"), os.listdir(root / "files")) == (["file"], [])


def test_inode_numbers_are_distinct_as_doubles_and_equal_on_all_mounts(cell, start_mount):
    parent, child = cell.create_volume(), cell.create_volume()
    for name, options in (("live", ["--read-write"]), ("release", [])):
        cell.run("mountpoint", "create", f"{parent}:/{name}", child, *options)
    for name in "abc":
        cell.write_file(f"{child}:/{name}", b"")
    cell.run("volume", "snapshot", child)
    cell.run("volume", "release", child)
    paths = [f"{directory}/{name}" for directory in ("live", "release", "live/OldFiles/backup")
             for name in ".abc"]
    first, second = start_mount(cell, parent).path, start_mount(cell, parent).path
    numbers = {path: (first / path).stat().st_ino for path in paths}
    assert max(numbers.values()) < 1 << 53 and len(set(numbers.values())) == len(paths)
    assert {path: (second / path).stat().st_ino for path in reversed(paths)} == numbers


@pytest.mark.parametrize("options", [[], ["--shared"]], ids=["private", "shared"])
def test_copy_of_an_unentered_mount_point_is_private(cell, start_mount, tmp_path, options):
    if options and os.geteuid() != 0:
        pytest.skip("requires root")
    parent, child = cell.create_volume(), cell.create_volume()
    cell.run("mountpoint", "create", f"{parent}:/child", child)
    cell.write_file(f"{child}:/file", b"private")
    start_mount(cell, child).path.chmod(0o700)
    run_program("cp", "-a", start_mount(cell, parent, *options).path, tmp_path / "copy")
    assert (tmp_path / "copy/child").stat().st_mode & 0o777 == 0o700
    assert (tmp_path / "copy/child/file").read_bytes() == b"private"


def test_mount_point_that_becomes_private_does_not_keep_its_mode(cell, start_mount):
    parent, child = cell.create_volume(), cell.create_volume()
    token_file = create_user(cell, "visitor")
    cell.run("mountpoint", "create", f"{parent}:/child", child)
    for volume in (parent, child):
        cell.run("acl", "set", f"{volume}:/", "visitor", "read")
    path = start_mount(cell, parent, token_file=token_file).path / "child"
    assert os.listdir(path) == [] and path.stat().st_mode & 0o777 == 0o755
    start_mount(cell, child).path.chmod(0o700)
    assert path.stat().st_mode & 0o777 == 0o700


def test_platform_name_is_substituted(mount_pair):
    first, second = mount_pair
    assert not (second / "@sys").exists()
    (first / f"{platform.machine()}_linux/bin").mkdir(parents=True)
    (first / "bin").symlink_to("@sys/bin")
    assert (second / "bin").resolve() == second / f"{platform.machine()}_linux/bin"


def test_snapshots_appear_in_old_files(cell, start_mount):
    volume = cell.create_volume()
    root = start_mount(cell, volume).path
    (root / "file").write_text("first")
    cell.run("volume", "snapshot", volume)
    backup_root = start_mount(cell, f"{volume}.backup").path
    (root / "file").write_text("second")
    assert (os.listdir(root), os.listdir(root / "OldFiles")) == (["file"], ["backup"])
    paths = [root / "OldFiles/backup/file", backup_root / "file"]
    assert [path.read_text() for path in paths] == ["first"] * 2
    with expect_errno(errno.EROFS):
        paths[0].unlink()
    cell.run("volume", "snapshot", volume)
    assert [path.read_text() for path in paths] == ["second"] * 2


def test_mount_follows_a_restore(cell, start_mount, tmp_path):
    volume = cell.create_volume()
    root = start_mount(cell, volume).path
    (root / "file").write_text("dumped")
    cell.run("volume", "dump", volume, "--output", tmp_path / "dump")
    (root / "file").write_text("later")
    with open(root / "file") as file:
        cell.run("volume", "restore", volume, "--input", tmp_path / "dump")
        assert (root / "file").read_text() == "dumped"
        with expect_errno(errno.ESTALE):
            file.read()


def test_open_files_listings_and_programs_keep_their_release(cell, start_mount, software_volume):
    source = start_mount(cell, software_volume).path
    shutil.copy("/usr/bin/cat", source / "program")
    (source / "data").write_bytes(b"1" * 3_000_000)
    cell.run("volume", "release", software_volume)
    root = start_mount(cell, f"{software_volume}.readonly").path
    with (open(root / "data", "rb") as file, os.scandir(root) as listing,
          subprocess.Popen(root / "program", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as cat):
        for version in (b"2", b"3", b"4"):
            for name in ("program", "data", "added"):
                (source / name).write_bytes(version)
            cell.run("volume", "release", software_volume)
            wait_until(lambda: (root / "program").read_bytes() == version)
        assert (root / "data").read_bytes() == b"4"
        assert file.read() == b"1" * 3_000_000
        assert [entry.name for entry in listing] == ["data", "program"]
        assert cat.communicate(b"input")[0] == b"input"


def test_releases_never_go_backwards(cell, start_mount, software_volume):
    last_version = 4
    names = [f"directory{index % 3}/file{index}" for index in range(9)]

    def publish_version(version):
        for name in [*names, f"added{version}"]:
            (source / name).parent.mkdir(exist_ok=True)
            (source / name).write_text(str(version))
        cell.run("volume", "release", software_volume)

    def publish_later_versions():
        for version in range(1, last_version + 1):
            publish_version(version)
            wait_until(lambda: seen_version == version)

    source = start_mount(cell, software_volume).path
    (source / "constant").write_text("constant")
    publish_version(0)
    root = start_mount(cell, f"{software_volume}.readonly").path
    inode_number = (root / "constant").stat().st_ino
    seen_version = 0
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(publish_later_versions)
        while not publisher.done():
            for name in names:
                version = int((root / name).read_text())
                assert version >= seen_version and (root / f"added{version}").exists()
                seen_version = version
            assert (root / "constant").read_text() == "constant"
        publisher.result()
    assert (root / "constant").stat().st_ino == inode_number


def test_access_agrees_with_open_and_follows_the_acl(cell, start_mount, tmp_path):
    volume = cell.create_volume()
    cell.run("user", "create", "reader")
    cell.run("user", "token", "reader", "--output", tmp_path / "token")
    owner_root = start_mount(cell, volume).path
    (owner_root / "file").write_text("data")
    path = start_mount(cell, volume, token_file=tmp_path / "token").path / "file"
    for rights, permitted_modes in [("write", "ra"), ("read", "r"), ("l", ""), ("none", "")]:
        cell.run("acl", "set", owner_root, "reader", rights)
        for mode, access in [("r", os.R_OK), ("a", os.W_OK)]:
            assert os.access(path, access) == (mode in permitted_modes)
            if mode in permitted_modes:
                open(path, mode).close()
            else:
                with expect_errno(errno.EACCES):
                    open(path, mode)
    cell.run("acl", "set", owner_root, "reader", "rl")
    with open(path) as file:
        fcntl.flock(file, fcntl.LOCK_SH)


def test_unmount_ends_a_mount_that_another_namespace_has_copied(cell, start_mount):
    if os.geteuid() != 0:
        pytest.skip("requires root")
    mount = start_mount(cell, cell.create_volume())
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", "echo; exec cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        cell.run("unmount", mount.path)
        assert mount.process.wait() == 0


def test_previous_owner_loses_cached_rights(cell, start_mount, tmp_path):
    cell.run("user", "create", "previous")
    cell.run("user", "token", "previous", "--output", tmp_path / "token")
    volume = cell.create_volume("--owner", "previous")
    cell.run("acl", "set", f"{volume}:/", "previous", "none")
    root = start_mount(cell, volume, token_file=tmp_path / "token").path
    assert os.listdir(root) == []
    cell.run("volume", "set", volume, "--owner", "admin")
    wait_until(lambda: not os.access(root, os.R_OK), timeout_s=10)
