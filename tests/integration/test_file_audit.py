"""The record of who removed or renamed a file, or changed an ACL."""

import os
import shutil

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.volumes import create_pair, show_volume


@pytest.fixture(scope="module")
def tokens(cell):
    return {name: create_user(cell, name) for name in ("ada", "ben")}


@pytest.fixture
def volume(cell, tokens):
    """Owned by ada, and writable by ben."""
    name = cell.create_volume("--owner", "ada")
    cell.run("acl", "set", f"{name}:/", "ben", "write")
    return name


def list_changes(cell, volume, *options, **run_options):
    records = cell.run_json("audit", "list", "--volume", volume, *options, **run_options)
    return [(record["user"], record["method"], record["path"], record["request"])
            for record in records if record["client"]]


def test_each_change_has_its_user_and_the_path_of_its_time(cell, tokens, volume, start_mount):
    root = start_mount(cell, volume, token_file=tokens["ben"]).path
    (root / "a/b").mkdir(parents=True)
    for name in "one", "two", "three", "é\n":
        (root / "a/b" / name).touch()
    (root / "a/b/one").unlink()
    (root / "a/b/two").replace(root / "a/b/three")
    (root / "a").rename(root / "c")
    (root / "c/b/three").rename(root / "four")
    with pytest.raises(OSError):
        (root / "c").rmdir()
    cell.run("acl", "set", f"{volume}:/c/b", "system:anyuser", "read", token_file=tokens["ada"])
    shutil.rmtree(root / "c")
    cell.write_file(f"{volume}:/four", b"new", token_file=tokens["ada"])
    cell.write_file(f"{volume}:/five", b"new", token_file=tokens["ada"])

    assert list_changes(cell, volume, token_file=tokens["ada"]) == [
        ("admin", "acl", "/", "ben rlidwk"),
        ("ben", "remove", "/a/b/one", ""),
        ("ben", "rename", "/a/b/two", "to /a/b/three, which it replaced"),
        ("ben", "rename", "/a", "to /c"),
        ("ben", "rename", "/c/b/three", "to /four"),
        ("ada", "acl", "/c/b", "system:anyuser rl"),
        ("ben", "remove", "/c/b/é\n", ""),
        ("ben", "remove", "/c/b", "directory"),
        ("ben", "remove", "/c", "directory"),
        ("ada", "replace", "/four", "")]
    assert [change[2] for change in list_changes(cell, volume, "--path", "a/b/one")] == [
        "/", "/a/b/one", "/a"]
    assert len(list_changes(cell, volume, "--path", f"{volume}:/a/b/one")) == 3
    assert list_changes(cell, volume, "--user", "ben", "--count", 1) == [
        ("ben", "remove", "/c", "directory")]
    records = cell.run_json("audit", "list", "--volume", volume)
    assert [record["method"] for record in records[:2]] == ["CreateVolumes", "acl"]
    assert records[-1]["client"].startswith("127.")


def test_user_option_searches_all_servers(cell):
    token = create_user(cell, "cleo")
    volumes = [cell.create_volume("--owner", "cleo", "--server", f"file-{index}")
               for index in range(3)]
    for name in volumes:
        cell.write_file(f"{name}:/file", b"", token_file=token)
        cell.run("file", "rm", f"{name}:/file", token_file=token)
    records = cell.run_json("audit", "list", "--user", "cleo", "--timeout", 120)
    assert [(record["volume"], record["path"]) for record in records] == [
        (name, "/file") for name in volumes]


def test_user_option_finds_a_deleted_user(cell, volume):
    token = create_user(cell, "dora")
    cell.run("acl", "set", f"{volume}:/", "dora", "write")
    cell.write_file(f"{volume}:/file", b"", token_file=token)
    cell.run("file", "rm", f"{volume}:/file", token_file=token)
    cell.run("user", "delete", "dora")
    records = cell.run_json("audit", "list", "--user", "dora", "--timeout", 120)
    assert [(record["volume"], record["path"]) for record in records] == [(volume, "/file")]


def test_only_the_owner_lists_and_not_the_names_in_private_directories(cell, tokens, volume,
                                                                       start_mount):
    root = start_mount(cell, volume, token_file=tokens["ben"]).path
    (root / "public").mkdir()
    (root / "private").mkdir(mode=0o700)
    for path in root / "public/file", root / "private/secret":
        path.touch()
        path.unlink()
    (root / "public").rename(root / "private/secret")

    result = cell.run("audit", "list", "--volume", volume, token_file=tokens["ben"], status=1)
    assert b"only an administrator or the owner" in result.stderr
    assert "/private/secret" in [change[2] for change in list_changes(cell, volume)]
    changes = list_changes(cell, volume, "--user", "ben", token_file=tokens["ada"])
    assert [change[1] for change in changes] == ["remove", "remove", "rename"]
    assert "secret" not in str(changes)
    assert list_changes(cell, volume, "--user", "ben", "--path", "/private/secret",
                        token_file=tokens["ada"]) == []


def test_flood_of_changes_expires_only_the_same_users_records_of_new_files(cell, tokens, volume,
                                                                           start_mount):
    cell.write_file(f"{volume}:/notes", b"", token_file=tokens["ada"])
    cell.run("file", "rm", f"{volume}:/notes", token_file=tokens["ada"])
    root = start_mount(cell, volume, token_file=tokens["ben"]).path
    (root / "thesis").touch()
    os.utime(root / "thesis", (1e9, 1e9))
    (root / "thesis").unlink()
    paths = [root / (letter * 255) for letter in "ab"]
    paths[0].touch()
    rename_count = 600  # Each fills a chunk.
    for index in range(rename_count):
        paths[index % 2].rename(paths[1 - index % 2])

    changes = list_changes(cell, volume, "--count", 10_000)
    assert [change[:3] for change in changes[1:3]] == [
        ("ada", "remove", "/notes"), ("ben", "remove", "/thesis")]
    assert len(changes) == 3 + 513
    notes = cell.run("audit", "list", "--volume", volume).stderr.decode()
    assert "records of ben" in notes and "records of ada" not in notes


def test_records_survive_a_crash_a_move_and_a_failover(start_cell, tmp_path):
    cell = start_cell(file_servers=4, location_servers=1)
    volume = create_pair(cell)
    expected_paths = []

    def remove_files(directory):
        (tmp_path / directory).mkdir()
        for index in range(40):  # More than one chunk.
            (tmp_path / directory / f"file-{index}").touch()
            expected_paths.append(f"/{directory}/file-{index}")
        expected_paths.append(f"/{directory}")
        cell.run("file", "put", tmp_path / directory, f"{volume}:/{directory}")
        cell.run("file", "rm", "--recursive", f"{volume}:/{directory}")

    def check_records():
        changes = list_changes(cell, volume, "--count", 1000, "--timeout", 120)
        assert sorted(change[2] for change in changes) == sorted(expected_paths)

    remove_files("mirrored")
    cell.kill_node("file-1")
    check_records()
    assert show_volume(cell, volume)["server"] == "file-2"

    cell.start_node("file-1")
    remove_files("moved")
    cell.run("volume", "remove-standby", volume)
    cell.run("volume", "move", volume, "file-3")
    check_records()

    remove_files("restarted")
    cell.kill_node("file-3")
    cell.start_node("file-3")
    check_records()

    remove_files("filled")
    cell.run("volume", "add-standby", volume, "file-0")
    cell.kill_node("file-3")
    wait_until(lambda: show_volume(cell, volume)["server"] == "file-0", description="the failover")
    check_records()


def test_changes_in_a_batch_are_recorded(cell, tokens, volume, start_mount):
    for name in "one", "two":
        cell.write_file(f"{volume}:/{name}", b"")
    mount = start_mount(cell, volume, "--write-behind", token_file=tokens["ben"])
    (mount.path / "a").mkdir()
    for index in range(50):  # The mount acquires the volume's lease.
        (mount.path / f"a/{index}").touch()
    (mount.path / "one").rename(mount.path / "a/one")
    (mount.path / "a/one").unlink()
    (mount.path / "a").rename(mount.path / "b")
    (mount.path / "two").unlink()
    assert [entry["name"] for entry in cell.run_json("file", "ls", f"{volume}:/")] == ["b"]
    assert [change[1:3] for change in list_changes(cell, volume, "--user", "ben")] == [
        ("rename", "/one"), ("remove", "/a/one"), ("rename", "/a"), ("remove", "/two")]
