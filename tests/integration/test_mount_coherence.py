"""An acknowledged change on one mount is visible at once through another mount's kernel caches."""

import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.mount import CHANGE_COUNT, make_resized_file_reader, read_with_sendfile, repeat_call


def test_cached_names_listings_and_attributes(mount_pair):
    for index in range(20):
        first, second = (path / str(index) for path in mount_pair)
        assert not second.exists()
        first.mkdir()
        assert os.listdir(second) == [] and not (second / "file").exists()
        (first / "file").write_text("old")
        assert os.listdir(second) == ["file"] and (second / "file").read_text() == "old"
        (first / "file").chmod(0o751)
        assert (second / "file").stat().st_mode & 0o777 == 0o751
        (first / "file").rename(first / "renamed")
        assert not (second / "file").exists() and os.listdir(second) == ["renamed"]


def test_overwrite_with_equal_size_and_time(mount_pair):
    first, second = (path / "file" for path in mount_pair)
    first.write_bytes(b"00")
    with open(second, "rb") as reader:
        for version in range(10, 40):
            with open(first, "r+b", buffering=0) as writer:
                writer.write(b"%d" % version)
                os.utime(writer.fileno(), (0, 0))
            assert os.pread(reader.fileno(), 10, 0) == second.read_bytes() == b"%d" % version


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND])
def test_sendfile_right_after_open_reads_the_current_file(mount_pair, flags):
    first, second = (path / "file" for path in mount_pair)
    for version in range(30):
        expected = b"%02d" % version * (1 + version * 700 % 5000)
        first.write_bytes(expected)
        descriptor = os.open(second, flags)  # open() would call fstat, which updates the size.
        actual = read_with_sendfile(descriptor, 20000, 0)
        os.close(descriptor)
        assert actual == expected


def test_adjacent_bytes_from_two_mounts_survive(mount_pair):
    def write_bytes(index):
        with open(mount_pair[index] / "file", "r+b") as file:
            for offset in range(index, 200, 2):
                os.pwrite(file.fileno(), b"%d" % index, offset)
                assert os.pread(file.fileno(), 1, offset) == b"%d" % index

    (mount_pair[0] / "file").touch()
    with ThreadPoolExecutor() as executor:
        list(executor.map(write_bytes, range(2)))
    assert [(path / "file").read_bytes() for path in mount_pair] == [b"01" * 100] * 2


def check_versions_during_changes(publish_version, read_version, reader_count=2):
    """Asserts that concurrent readers never get a version older than the acknowledged one."""
    context = multiprocessing.get_context("fork")
    acknowledged_version = context.RawValue("q", 0)

    def read_versions():
        while (minimum_version := acknowledged_version.value) < CHANGE_COUNT:
            assert read_version() >= minimum_version
        # xdist may run tests on a _thread thread. Python 3.11's threading._shutdown then fails in a
        # forked child, which exits with status 1 and no traceback.
        os._exit(0)

    readers = [context.Process(target=read_versions) for _ in range(reader_count)]
    for reader in readers:
        reader.start()
    try:
        for version in range(1, CHANGE_COUNT):
            publish_version(version)
            acknowledged_version.value = version
    finally:
        acknowledged_version.value = CHANGE_COUNT
        for reader in readers:
            reader.join()
    assert [reader.exitcode for reader in readers] == [0] * reader_count


@pytest.mark.parametrize("change", ["overwrite", "grow", "shrink"])
@pytest.mark.parametrize("read_range", [os.pread, read_with_sendfile])
def test_open_descriptor_during_changes(mount_pair, change, read_range):
    def publish_version(version):
        if change == "overwrite":
            os.pwrite(writer.fileno(), b"%08d" % version, 0)
        elif change == "grow":
            os.pwrite(writer.fileno(), b"x", version - 1)
        else:
            writer.truncate(CHANGE_COUNT - version)
        os.fsync(writer.fileno())

    def read_version():
        data = read_range(reader.fileno(), CHANGE_COUNT + 8, 0)
        if change == "overwrite":
            return int(data)
        return len(data) if change == "grow" else CHANGE_COUNT - len(data)

    first, second = (path / "file" for path in mount_pair)
    first.write_bytes({"overwrite": b"0" * 8, "grow": b"", "shrink": b"x" * CHANGE_COUNT}[change])
    read_range = make_resized_file_reader(read_range, second.parent)
    with open(first, "r+b") as writer, open(second, "rb") as reader:
        check_versions_during_changes(publish_version, read_version)


def test_sendfile_between_two_size_changes_is_exact(mount_pair):
    """A second reader's requests overlap the changes, and must leave no wrong page."""
    first, second = (path / "file" for path in mount_pair)
    first.write_bytes(b"x" * CHANGE_COUNT)
    with (open(first, "ab", 0) as writer, open(second, "rb") as reader,
          repeat_call(read_with_sendfile, reader.fileno(), 4096, 0)):
        for size in range(CHANGE_COUNT - 1, 0, -1):
            writer.truncate(size)
            assert read_with_sendfile(reader.fileno(), 4096, 0) == b"x" * size
        for size in range(2, CHANGE_COUNT):
            writer.write(b"x")
            os.fsync(writer)
            assert read_with_sendfile(reader.fileno(), 4096, 0) == b"x" * size


def test_open_descriptor_reads_no_zeros_while_the_file_is_rewritten(mount_pair):
    def read_version():
        data = os.pread(reader.fileno(), 20000, 0)
        assert b"\0" not in data
        return int(data[:8]) if data else CHANGE_COUNT

    first, second = (path / "file" for path in mount_pair)
    first.touch()
    with open(second, "rb") as reader:
        check_versions_during_changes(
            lambda version: first.write_bytes(b"%08d" % version * (version * 37 % 1500)),
            read_version,
        )


def test_open_during_replacement_by_rename(mount_pair):
    def publish_version(version):
        (first / "temporary").write_text(str(version))
        (first / "temporary").rename(first / "file")

    first, second = mount_pair
    publish_version(0)
    check_versions_during_changes(publish_version, lambda: int((second / "file").read_text()))


def test_concurrent_renames_into_one_directory(mount_pair):
    def deliver_files(index):
        own, other = mount_pair[index], mount_pair[1 - index]
        for name in (f"{index}-{sequence}" for sequence in range(30)):
            (own / f"outbox{index}" / name).touch()
            (own / f"outbox{index}" / name).rename(own / "inbox" / name)
            (other / "inbox" / name).unlink()
            assert not (own / "inbox" / name).exists()

    for name in ("inbox", "outbox0", "outbox1"):
        (mount_pair[0] / name).mkdir()
    with ThreadPoolExecutor() as executor:
        list(executor.map(deliver_files, range(2)))


def test_working_directory_survives_changes_to_its_parent(mount_pair, monkeypatch):
    first, second = mount_pair
    (first / "directory").mkdir()
    monkeypatch.chdir(second / "directory")
    for index in range(10):
        (first / str(index)).touch()
        assert os.getcwd() == str(second / "directory")


def test_idle_mount_sees_bulk_changes(mount_pair):
    first, second = mount_pair
    names = [str(index) for index in range(100)]
    for text in ("old", "new"):
        for name in names:
            (first / name).write_text(text)
        assert {(second / name).read_text() for name in names} == {text}
        time.sleep(1.2)  # After this, the second mount surrenders its lease during the changes.


def test_idle_mount_sees_changes_made_after_its_lease_lapsed(mount_pair):
    first, second = mount_pair
    (first / "file").write_text("old")
    assert (second / "file").read_text() == "old" and not (second / "added").exists()
    time.sleep(5.5)
    (first / "file").write_text("new")
    (first / "added").touch()
    assert (second / "file").read_text() == "new" and (second / "added").exists()
