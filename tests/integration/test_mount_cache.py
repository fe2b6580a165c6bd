"""The disk caches of mounts."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import run_cellfs, wait_until
from support.identity import create_user, issue_token
from support.mount import CHANGE_COUNT, run_program

MIB = 1 << 20
BLOCK_BYTES, CHECKSUM_BYTES = 64 << 10, 8


def test_unused_default_caches_are_pruned(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    contents = random.randbytes(MIB // 2)
    cell.write_file("root.cell:/file", contents)
    with cell.config_path.open("a") as config:
        config.write('\n[mount]\ndisk_cache_size = "1M"\n')
    cache_root = cell.directory / "cache/cellfs"
    cache_root.mkdir(parents=True)
    used_mount = start_mount(cell)
    (cache_root / "used").symlink_to(used_mount.cache_directory)
    assert (used_mount.path / "file").read_bytes() == contents

    for index in range(12):
        mount_directory = tmp_path / str(index)
        mount_directory.mkdir()
        cell.run("mount", mount_directory)
        try:
            assert (mount_directory / "file").read_bytes() == contents
        finally:
            run_cellfs("unmount", mount_directory)

    def count_bytes(pattern):
        return sum(path.stat().st_size for path in cache_root.glob(f"{pattern}/*/*.data"))

    stored_bytes = len(contents) // BLOCK_BYTES * (BLOCK_BYTES + CHECKSUM_BYTES)
    assert count_bytes("used") == stored_bytes
    assert 3 * MIB < count_bytes("[0-9a-f]*") <= 4 * MIB + stored_bytes


def test_disk_cache_survives_a_remount_and_is_revalidated(cell, start_mount):
    volume = cell.create_volume()
    contents = {name: random.randbytes(8 * MIB) for name in ("unchanged", "changed")}
    mount = start_mount(cell, volume)
    for name, data in contents.items():
        cell.write_file(f"{volume}:/{name}", data)
        assert (mount.path / name).read_bytes() == data
    mount.stop()
    with open(start_mount(cell, volume).path / "changed", "r+b") as file:
        file.write(b"new")

    mount.start()
    assert (mount.path / "unchanged").read_bytes() == contents["unchanged"]
    assert mount.count_received_bytes() < MIB
    assert (mount.path / "changed").read_bytes() == b"new" + contents["changed"][3:]
    assert mount.count_received_bytes() > 8 * MIB


@pytest.mark.parametrize("view, anyuser_rights, is_public", [
    ("", "read", False), (".readonly", "l", False), (".readonly", "read", True)])
def test_only_public_releases_stay_readable_in_the_cache_after_a_logout(
        cell, start_mount, view, anyuser_rights, is_public):
    volume = cell.create_volume()
    user = f"reader-{volume}"
    token_file = create_user(cell, user)
    cell.run("acl", "set", f"{volume}:/", user, "read")
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", anyuser_rights)
    contents = {name: random.randbytes(size)
                for name, size in [("a", 100), ("b", 100), ("c", 100), ("large", 2 * MIB)]}
    for name, data in contents.items():
        cell.write_file(f"{volume}:/{name}", data)
    if view:
        cell.run("volume", "release", volume)
    mount = start_mount(cell, volume + view, token_file=token_file)

    def read_all_files():
        """Returns whether the large file came from the disk cache."""
        assert {path.name: path.read_bytes() for path in mount.path.iterdir()} == contents
        is_cached = mount.count_received_bytes() < MIB
        mount.stop()
        return is_cached

    assert not read_all_files()
    mount.start()
    assert read_all_files()
    cell.run("logout", token_file=token_file)
    stored_data = b"".join(path.read_bytes() for path in mount.cache_directory.rglob("*.data"))
    assert len(stored_data) > 2 * MIB
    assert {data[:100] in stored_data for data in contents.values()} == {is_public}
    issue_token(cell, user).replace(token_file)
    mount.start()
    assert read_all_files() == is_public


@pytest.mark.parametrize("revocation", ["group", "acl", "owner", "logout"])
def test_stored_listing_of_a_release_does_not_outlive_its_right(cell, start_mount, revocation):
    volume = cell.create_volume()
    user, group = f"lister-{volume}", f"listers-{volume}"
    token_file = create_user(cell, user)
    cell.run("group", "create", group)
    cell.run("group", "add", group, user)
    cell.run("acl", "set", f"{volume}:/", "system:anyuser", "read")
    cell.run("file", "mkdir", f"{volume}:/directory")
    cell.write_file(f"{volume}:/directory/confidential-name", b"")
    cell.run("acl", "set", f"{volume}:/directory", "system:anyuser", "none")
    if revocation == "owner":
        cell.run("volume", "set", volume, "--owner", user)
    else:
        cell.run("acl", "set", f"{volume}:/directory", group, "read")
    cell.run("volume", "release", volume)
    mount = start_mount(cell, f"{volume}.readonly", token_file=token_file)
    assert os.listdir(mount.path / "directory") == ["confidential-name"]
    mount.stop()
    stored_data = b"".join(path.read_bytes() for path in mount.cache_directory.rglob("*.data"))
    assert stored_data and b"confidential-name" not in stored_data

    if revocation == "group":
        cell.run("group", "remove", group, user)
    elif revocation == "logout":
        cell.run("logout", token_file=token_file)
        create_user(cell, f"next-{volume}").replace(token_file)
    else:
        if revocation == "acl":
            cell.run("acl", "set", f"{volume}:/directory", group, "none")
        else:
            cell.run("volume", "set", volume, "--owner", "admin")
        cell.run("volume", "release", volume)
    wait_until(lambda: cell.run("file", "ls", f"{volume}.readonly:/directory", status=None,
                                token_file=token_file).returncode != 0)
    mount.start()
    with pytest.raises(PermissionError):
        os.listdir(mount.path / "directory")
    with pytest.raises(PermissionError):
        (mount.path / "directory/confidential-name").stat()


def test_private_data_stays_cached_after_the_mount_adopts_a_new_token(cell, start_mount):
    token_file = create_user(cell, "renewing")
    volume = cell.create_volume("--owner", "renewing")
    contents = random.randbytes(2 * MIB)
    cell.write_file(f"{volume}:/file", contents)
    mount = start_mount(cell, volume, token_file=token_file)
    assert (mount.path / "file").read_bytes() == contents
    issue_token(cell, "renewing").replace(token_file)
    wait_until(lambda: os.listdir(mount.path) and any(mount.cache_directory.rglob("wrapped-key")))
    mount.stop()
    mount.start()
    assert (mount.path / "file").read_bytes() == contents
    assert mount.count_received_bytes() < MIB


def test_second_sequential_read_needs_no_server_and_no_disk_cache(cell, start_mount):
    volume, contents = cell.create_volume(), random.randbytes(16 * MIB)
    cell.write_file(f"{volume}:/file", contents)
    mount = start_mount(cell, volume)
    # The background record of the cell would create the directory again.
    wait_until(lambda: os.listdir(mount.path) and any(mount.cache_directory.rglob("*.cell")))
    (mount.cache_directory / "cellfs-cache-v1").rename(mount.cache_directory / "unused")
    for _ in range(2):
        assert (mount.path / "file").read_bytes() == contents
    assert mount.count_received_bytes() < len(contents) + MIB


def test_full_cache_disk_costs_only_time(cell, start_mount):
    if os.geteuid() != 0:
        pytest.skip("requires root")
    volume = cell.create_volume()
    contents = random.randbytes(8 * MIB)
    cell.write_file(f"{volume}:/file", contents)
    mount = start_mount(cell, volume)
    mount.stop()
    run_program("mount", "-t", "tmpfs", "-o", "size=1m", "cache", mount.cache_directory)
    try:
        for _ in range(2):
            mount.start()
            assert (mount.path / "file").read_bytes() == contents
            mount.stop()
    finally:
        run_program("umount", "--lazy", mount.cache_directory)
    assert "cannot write to the disk cache" in mount.log_path.read_text()


@pytest.fixture
def small_cache_mounts(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    with cell.config_path.open("a") as config:
        config.write('\n[mount]\nmemory_cache_size = "4M"\n')
    volume = cell.create_volume()
    return start_mount(cell, volume).path, start_mount(cell, volume).path


def test_random_io_on_a_file_larger_than_the_memory_cache(small_cache_mounts):
    generator = random.Random(1)
    paths = [root / "file" for root in small_cache_mounts]
    expected = bytearray(generator.randbytes(6 * MIB))
    paths[0].write_bytes(expected)
    for _ in range(200):
        length = generator.choice([100, 5000, 300_000])
        offset = generator.randrange(len(expected) - length)
        path = generator.choice(paths)
        for data in [generator.randbytes(length), b""]:
            with open(path, "rb") as reader, open(os.open(path, os.O_WRONLY), "wb") as writer:
                assert os.pread(reader.fileno(), length, offset) == expected[offset:offset + length]
                os.pwrite(writer.fileno(), data, offset)
            expected[offset:offset + len(data)] = data
    assert all(path.read_bytes() == expected for path in paths)


def test_large_directory_is_read_correctly_in_any_order(mount_pair):
    names = [str(index) for index in range(17 * CHANGE_COUNT)]
    first, second = mount_pair
    for suffix in ("old", "newer"):
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda name: (first / name).write_text(name + suffix), names))
        assert sorted(os.listdir(second)) == sorted(names)
        assert all((second / name).read_text() == name + suffix for name in names)
        random.Random(1).shuffle(names)


def test_stat_shows_the_time_of_a_write_that_a_read_followed(mount_pair):
    first, second = (root / "file" for root in mount_pair)
    first.write_bytes(b"old")
    os.utime(first, (0, 0))
    with open(first, "r+b", buffering=0) as file:
        file.write(b"new")
        os.fsync(file)
        assert os.pread(file.fileno(), 10, 0) == b"new"
        assert os.fstat(file.fileno()).st_mtime_ns == second.stat().st_mtime_ns > 0
