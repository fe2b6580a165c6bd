"""Listings that are longer than what the mount or the command keeps in memory."""

import contextlib
import ctypes
import json
import os

import pytest

from support.cell import wait_until

ENTRY_COUNT = 12_000  # Over what a mount with the smallest cache retains for all open directories.
NAMES = [f"entry-{index:05}" for index in range(ENTRY_COUNT)]
NAME_OFFSET = 19  # In struct dirent.

libc = ctypes.CDLL(None, use_errno=True)
libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
libc.telldir.restype = ctypes.c_long


class Directory:
    def __init__(self, path):
        self.handle = ctypes.c_void_p(libc.opendir(bytes(path)))
        assert self.handle.value

    def close(self):
        libc.closedir(self.handle)

    def read_entries(self, max_count=None):
        """Returns each name with the position after it."""
        entries = []
        while len(entries) != max_count:
            ctypes.set_errno(0)
            if not (entry := libc.readdir(self.handle)):
                assert ctypes.get_errno() == 0
                break
            name = ctypes.string_at(entry + NAME_OFFSET).decode()
            if name not in (".", ".."):
                entries.append((name, libc.telldir(self.handle)))
        return entries

    def read_names(self, max_count=None):
        return [name for name, _ in self.read_entries(max_count)]

    def seek_position(self, position):
        libc.seekdir(self.handle, ctypes.c_long(position))


@pytest.fixture(name="cell")
def start_cell_with_small_caches(start_cell):
    cell = start_cell(location_servers=1)
    with cell.config_path.open("a") as config:
        config.write('\n[mount]\nmemory_cache_size = "4M"\n')
    return cell


@pytest.fixture(name="volume")
def create_large_directory(cell, tmp_path):
    (tmp_path / "source").mkdir()
    for name in NAMES:
        os.mknod(tmp_path / "source" / name)
    volume = cell.create_volume()
    cell.run("file", "put", tmp_path / "source", f"{volume}:/large")
    return volume


@contextlib.contextmanager
def open_without_capacity(path):
    """Another open directory uses up the memory for listings."""
    with contextlib.closing(Directory(path)) as first, \
            contextlib.closing(Directory(path)) as second:
        assert first.read_names() == NAMES
        yield second


def test_paged_directory_keeps_its_positions_during_changes(cell, start_mount, volume):
    reader = start_mount(cell, volume)
    writer = start_mount(cell, volume)
    with open_without_capacity(reader.path / "large") as directory:
        entries, removed_names = [], set()
        while part := directory.read_entries(1000):
            entries += part
            for name in (part[-1][0], NAMES[-len(entries) // 100]):
                (writer.path / "large" / name).unlink(missing_ok=True)
                removed_names.add(name)
            (writer.path / "large" / f"{part[0][0]}.new").touch()

        def select_remaining(names):
            return [name for name in names if name not in removed_names and ".new" not in name]

        names = [name for name, _ in entries]
        assert sorted(select_remaining(names)) == select_remaining(NAMES) != select_remaining(names)
        for index in (7999, 10, 2999, len(entries) - 1):
            directory.seek_position(entries[index][1])
            assert select_remaining(directory.read_names()) == select_remaining(names[index + 1:])
        libc.rewinddir(directory.handle)
        assert sorted(directory.read_names()) == sorted(os.listdir(writer.path / "large"))


def test_status_in_a_paged_directory_is_current(cell, start_mount, volume):
    reader = start_mount(cell, volume)
    writer = start_mount(cell, volume)
    with open_without_capacity(reader.path / "large") as directory:
        for name in directory.read_names(3100)[3000:]:
            (reader.path / "large" / name).stat()
        for name in NAMES[2048:4096:16]:
            (writer.path / "large" / name).unlink()
        directory.read_names()
        assert not any((reader.path / "large" / name).exists() for name in NAMES[2048:4096:16])


def test_paged_listing_stays_on_its_release(cell, start_mount, volume):
    cell.run("volume", "release", volume)
    mount = start_mount(cell, f"{volume}.readonly")
    with contextlib.closing(Directory(mount.path / "large")) as directory:
        names = directory.read_names(10)
        cell.run("file", "rm", f"{volume}:/large/{NAMES[-1]}")
        cell.run("volume", "release", volume)
        wait_until(lambda: not (mount.path / "large" / NAMES[-1]).exists())
        assert names + directory.read_names() == NAMES


def test_volume_list_prints_several_parts_as_one(cell):
    names = [f"volume{index}" for index in range(4100)]
    cell.run("volume", "create", *names)
    output = cell.run("volume", "list", "--usage", "--json").stdout.decode()
    rows = json.loads(output)
    assert output == json.dumps(rows, indent=2) + "\n"
    assert [row["name"] for row in rows] == ["root.cell", *names]
    assert {row["file_count"] for row in rows} == {1}
    header, *lines = cell.run("volume", "list").stdout.decode().splitlines()
    assert [line.split()[header.split().index("NAME")] for line in lines] == ["root.cell", *names]
    assert cell.run("volume", "list", "--removed", "--json").stdout == b"[]\n"
