"""POSIX behavior, through two mounts of one volume."""

import errno
import mmap
import os
import socket
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.mount import (RENAME_EXCHANGE, RENAME_NOREPLACE, call_libc, expect_errno,
                           rename_with_flags, requires_shared_mappings, run_program)

MIB = 1 << 20
AT_SYMLINK_FOLLOW = 0x400


def test_rename_forms(mount_pair):
    first, second = mount_pair
    (first / "directory").mkdir()
    (first / "directory/inner").write_text("inner")
    (first / "file").write_text("file")
    assert (second / "file").is_file() and (second / "directory").is_dir()
    with expect_errno(errno.EEXIST):
        rename_with_flags(first / "file", first / "directory/inner", RENAME_NOREPLACE)
    rename_with_flags(first / "file", first / "directory", RENAME_EXCHANGE)
    assert (second / "directory").read_text() == "file"
    assert (second / "file/inner").read_text() == "inner"
    (second / "directory").rename(second / "file/inner")
    assert os.listdir(first) == ["file"]
    assert (first / "file/inner").read_text() == "file"


def test_hard_links_across_directories(mount_pair):
    first, second = mount_pair
    (first / "directory").mkdir()
    (first / "file").write_text("old")
    assert (second / "file").stat().st_nlink == 1
    os.link(first / "file", first / "directory/link")
    assert (second / "file").stat().st_nlink == 2
    assert (second / "file").samefile(second / "directory/link")
    (second / "file").write_text("new")
    (second / "file").unlink()
    assert (first / "directory/link").read_text() == "new"


@pytest.mark.parametrize("unlinking_mount_index", [0, 1])
def test_unlinked_file_lives_until_it_is_closed(mount_pair, unlinking_mount_index):
    def get_file_count():
        status = os.statvfs(mount_pair[1])
        return status.f_files - status.f_ffree

    initial_file_count = get_file_count()
    with open(mount_pair[0] / "file", "w+b", buffering=0) as file:
        file.write(b"before ")
        (mount_pair[unlinking_mount_index] / "file").unlink()
        file.write(b"after")
        os.fsync(file.fileno())
        assert os.pread(file.fileno(), 100, 0) == b"before after"
        assert os.fstat(file.fileno()).st_nlink == 0
        assert os.listdir(mount_pair[0]) == []
    wait_until(lambda: get_file_count() == initial_file_count)


def test_exclusive_create_has_one_winner(mount_pair):
    def create_files(root):
        created_indexes = []
        for index in range(100):
            try:
                (root / str(index)).touch(exist_ok=False)
                created_indexes.append(index)
            except FileExistsError:
                pass
        return created_indexes

    with ThreadPoolExecutor() as executor:
        assert sorted(sum(executor.map(create_files, mount_pair), [])) == list(range(100))


def test_appends_from_two_mounts_stay_whole(mount_pair):
    def make_records(writer_index):
        return [f"{writer_index} {index} ".encode() * (index + 1) + b"\n" for index in range(500)]

    def append_records(writer_index):
        with open(mount_pair[writer_index % 2] / "log", "ab", buffering=0) as file:
            for index, record in enumerate(make_records(writer_index)):
                file.write(record)
                if index % 20 == 0:
                    os.fsync(file.fileno())

    with ThreadPoolExecutor() as executor:
        list(executor.map(append_records, range(4)))
    lines = (mount_pair[0] / "log").read_bytes().splitlines(keepends=True)
    assert sorted(lines, key=lambda line: line[0]) == sum(map(make_records, range(4)), [])


@requires_shared_mappings
def test_shared_mapping_is_coherent_after_msync(mount_pair):
    first, second = (path / "file" for path in mount_pair)
    first.write_bytes(bytes(8192))
    with (open(first, "r+b") as writer, mmap.mmap(writer.fileno(), 0) as output_mapping,
          open(second, "rb") as reader,
          mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as input_mapping):
        assert input_mapping[5000:5003] == bytes(3)
        output_mapping[5000:5003] = b"new"
        output_mapping.flush()
        assert input_mapping[5000:5003] == b"new"
        with open(second, "r+b") as second_writer, mmap.mmap(second_writer.fileno(), 0) as mapping:
            mapping[5003:5004] = b"s"
            assert output_mapping[5000:5004] == b"news"


@requires_shared_mappings
def test_writable_mapping_passes_between_mounts_at_close(mount_pair):
    for index in range(6):
        with open(mount_pair[index % 2] / "file", "r+b" if index else "x+b") as file:
            file.truncate(1)
            with mmap.mmap(file.fileno(), 0) as mapping:
                assert mapping[0] == index
                mapping[0] += 1


def test_shared_mount_applies_mode_bits_to_other_local_users(cell, start_mount):
    if os.geteuid() != 0:
        pytest.skip("requires root")
    root = start_mount(cell, cell.create_volume(), "--shared").path
    root.chmod(0o1777)
    run_program("touch", root / "file", user=60001)
    assert (root / "file").stat().st_uid == 60001
    assert subprocess.run(["rm", "-f", root / "file"], user=60002).returncode == 1


def test_sparse_file_over_4_gib(mount_pair):
    data_offset = 5 << 30
    with open(mount_pair[0] / "file", "wb") as file:
        os.pwrite(file.fileno(), b"a" * MIB, 0)
        os.pwrite(file.fileno(), b"b" * MIB, data_offset)
        os.posix_fallocate(file.fileno(), data_offset, 2 * MIB)
    with open(mount_pair[1] / "file", "rb") as file:
        status = os.fstat(file.fileno())
        assert (status.st_size, status.st_blocks * 512) == (data_offset + 2 * MIB, 3 * MIB)
        assert os.lseek(file.fileno(), 0, os.SEEK_HOLE) == MIB
        assert os.lseek(file.fileno(), MIB, os.SEEK_DATA) == data_offset
        assert os.pread(file.fileno(), 4, data_offset - 2) == b"\0\0bb"
        with expect_errno(errno.ENXIO):
            os.lseek(file.fileno(), data_offset + MIB, os.SEEK_DATA)


def test_extended_attributes(mount_pair):
    first, second = (path / "file" for path in mount_pair)
    first.touch()
    assert os.listxattr(second) == []
    os.setxattr(first, "user.key", b"\0" * 1000, os.XATTR_CREATE)
    assert os.listxattr(second) == ["user.key"]
    assert os.getxattr(second, "user.key") == b"\0" * 1000
    with expect_errno(errno.EEXIST):
        os.setxattr(second, "user.key", b"", os.XATTR_CREATE)
    os.removexattr(second, "user.key")
    with expect_errno(errno.ENODATA):
        os.getxattr(first, "user.key")
    with expect_errno(errno.ENODATA):
        os.setxattr(first, "user.key", b"", os.XATTR_REPLACE)


def test_fifos_and_sockets(mount_pair):
    first, second = mount_pair
    os.mkfifo(first / "fifo")
    with open(second / "fifo", "r+b", buffering=0) as fifo:
        (second / "fifo").unlink()
        fifo.write(b"data")
        assert fifo.read(4) == b"data"
        assert stat.S_ISFIFO(os.fstat(fifo.fileno()).st_mode)
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind(str(first / "socket"))
        server.listen()
        client.connect(str(first / "socket"))
        assert (second / "socket").is_socket()


@pytest.mark.parametrize("file_type", [stat.S_IFCHR, stat.S_IFBLK])
@pytest.mark.skipif(os.geteuid() != 0, reason="mknod requires root")
def test_device_files_are_stored_but_cannot_be_opened(mount_pair, file_type):
    first, second = mount_pair
    device_number = os.makedev(4000, 1_000_000)
    os.mknod(first / "device", file_type | 0o600, device_number)
    status = (second / "device").stat()
    assert (status.st_mode, status.st_rdev) == (file_type | 0o600, device_number)
    with expect_errno(errno.EACCES):
        (second / "device").read_bytes()
    expected_flags = os.ST_NOSUID | os.ST_NODEV
    assert os.statvfs(first).f_flag & expected_flags == expected_flags


@pytest.mark.skipif(os.geteuid() != 0, reason="mknod requires root")
def test_device_files_need_an_administrator_and_survive_a_dump(cell, start_mount, tmp_path):
    volume = cell.create_volume()
    copy = f"{volume}-copy"
    token_file = create_user(cell, "device-user")
    cell.run("acl", "set", f"{volume}:/", "device-user", "all")
    with expect_errno(errno.EPERM):
        os.mknod(start_mount(cell, volume, token_file=token_file).path / "null", stat.S_IFCHR, 259)
    os.mknod(start_mount(cell, volume).path / "null", stat.S_IFCHR, 259)
    cell.run("volume", "dump", volume, "--output", tmp_path / "dump")
    cell.run("volume", "restore", copy, "--input", tmp_path / "dump")
    assert (start_mount(cell, copy).path / "null").stat().st_rdev == 259


def test_times_and_inode_numbers_are_exact_and_stable(mount_pair):
    first, second = (path / "file" for path in mount_pair)
    times_ns = (-1_000_000_001, 4_102_444_800_123_456_789)
    with open(first, "wb", buffering=0) as file:
        file.write(b"data")
        os.utime(file.fileno(), ns=times_ns)
        expected = os.fstat(file.fileno())
    actual = second.stat()
    assert (actual.st_atime_ns, actual.st_mtime_ns) == times_ns
    assert (actual.st_ino, actual.st_ctime_ns) == (expected.st_ino, expected.st_ctime_ns)
    assert actual.st_uid == os.getuid()


def test_names_of_any_bytes(mount_pair):
    first, second = map(bytes, mount_pair)
    name = bytes(range(1, 256)).replace(b"/", b"_")
    os.mkdir(first + b"/" + name)
    assert os.listdir(second) == [name]
    with expect_errno(errno.ENAMETOOLONG):
        os.mkdir(first + b"/" + name + b"x")


def test_listing_survives_removal_of_its_entries(mount_pair):
    first, second = mount_pair
    for index in range(400):
        (first / f"{index:0200}").touch()
    for entry in os.scandir(second):
        os.unlink(entry)
    assert os.listdir(first) == []


def test_quota_is_reported_at_write_and_by_statfs(cell, start_mount):
    root = start_mount(cell, cell.create_volume("--quota", "4MiB", "--file-quota", 5)).path
    with open(root / "file", "wb", buffering=0) as file, expect_errno(errno.EDQUOT):
        for written_bytes in range(0, 5 * MIB, 65536):
            file.write(b"x" * 65536)
    assert (root / "file").stat().st_size == written_bytes > 3 * MIB
    status = os.statvfs(root)
    assert (status.f_blocks * status.f_frsize, status.f_files) == (4 * MIB, 5)
    assert status.f_bavail * status.f_frsize < 65536
    assert cell.run_json("quota", root)["quota_bytes"] == 4 * MIB
    (root / "file").write_bytes(b"fits")
    for index in range(status.f_ffree):
        (root / str(index)).touch()
    with expect_errno(errno.EDQUOT):
        (root / "excess").touch()


@pytest.fixture
def mount_of_nobody(cell, start_mount):
    """A mount of the local user nobody, with one read-only file."""
    if os.geteuid() != 0:
        pytest.skip("requires root")
    mount = start_mount(cell, cell.create_volume())
    (mount.path / "file").write_text("contents")
    (mount.path / "file").chmod(0o444)
    mount.restart_as_nobody()
    return mount.path


def run_as_nobody(*arguments):
    return run_program(*arguments, user="nobody", group="nogroup")


def test_read_only_file_cannot_be_truncated_by_path(mount_of_nobody):
    script = "import ctypes, os, sys; ctypes.CDLL(None).truncate(os.fsencode(sys.argv[1]), 0)"
    run_as_nobody("/usr/bin/python3", "-c", script, mount_of_nobody / "file")
    assert run_as_nobody("cat", mount_of_nobody / "file") == "contents"


@pytest.mark.parametrize("call", ["setxattr(path, 'user.key', b'new')",
                                  "removexattr(path, 'user.key')"])
def test_extended_attributes_of_a_read_only_file_cannot_be_changed(mount_of_nobody, call):
    script = f"""
import os, sys
path = sys.argv[1]
os.chmod(path, 0o644)
os.setxattr(path, 'user.key', b'old')
os.chmod(path, 0o444)
try:
    os.{call}
except PermissionError:
    print(os.getxattr(path, 'user.key').decode(), end='')
"""
    assert run_as_nobody("/usr/bin/python3", "-c", script, mount_of_nobody / "file") == "old"


def test_extended_attributes_of_an_unreadable_file_can_be_listed_but_not_read(mount_of_nobody):
    script = """
import os, sys
path = sys.argv[1]
os.chmod(path, 0o600)
os.setxattr(path, 'user.key', b'value')
os.chmod(path, 0o200)
try:
    os.getxattr(path, 'user.key')
except PermissionError:
    print(*os.listxattr(path), end='')
"""
    assert run_as_nobody("/usr/bin/python3", "-c", script, mount_of_nobody / "file") == "user.key"


def test_copy_of_a_read_only_file_has_its_extended_attributes(mount_of_nobody):
    script = """
import os, subprocess, sys
os.chdir(sys.argv[1])
os.chmod('file', 0o644)
os.setxattr('file', 'user.key', b'value')
os.chmod('file', 0o444)
subprocess.run(['cp', '--archive', 'file', 'copy'], check=True)
print(os.getxattr('copy', 'user.key').decode(), end='')
"""
    assert run_as_nobody("/usr/bin/python3", "-c", script, mount_of_nobody) == "value"


def test_root_of_a_user_namespace_overrides_mode_bits(mount_of_nobody):
    run_as_nobody("unshare", "--map-root-user", "truncate", "--size=3", mount_of_nobody / "file")
    assert run_as_nobody("cat", mount_of_nobody / "file") == "con"


def test_mount_of_a_local_user_admits_callers_by_effective_user(mount_of_nobody):
    path = mount_of_nobody / "file"
    for _ in range(2):  # The second time, the kernel may have cached the file.
        assert run_program("setpriv", "--euid", "nobody", "cat", path) == "contents"
        for command in ["stat", path], ["cat", path], ["ls", path.parent], ["rm", "-f", path]:
            result = subprocess.run(command, user="daemon", capture_output=True)
            assert b"Permission denied" in result.stderr
    assert run_program("stat", "--format=%F", path.parents[1], user="daemon") == "directory\n"


def test_temporary_file_has_no_name_until_it_is_linked(mount_pair):
    root, other_root = mount_pair
    (root / "directory").mkdir()
    (root / "directory/existing").touch()
    with open(os.open(root, os.O_TMPFILE | os.O_RDWR), "r+b", buffering=0) as file:
        file.write(b"contents")
        assert os.fstat(file.fileno()).st_nlink == 0
        assert os.listdir(other_root) == ["directory"]

        def link_file(name):
            call_libc("linkat", -1, f"/proc/self/fd/{file.fileno()}".encode(),
                      -1, bytes(root / "directory" / name), AT_SYMLINK_FOLLOW)

        with expect_errno(errno.EEXIST):
            link_file("existing")
        link_file("new")
    assert (other_root / "directory/new").read_bytes() == b"contents"
    assert (other_root / "directory/new").stat().st_nlink == 1
