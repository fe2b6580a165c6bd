"""cellfs file, mountpoint, acl and quota on a real cell."""

import os
import random
import stat
import subprocess

import pytest

from support.cell import wait_until

MIB = 1 << 20


def describe_tree(root):
    """Maps each relative path to its mode, modification time and contents."""
    description = {}
    for path in root.rglob("*"):
        status = path.lstat()
        contents = None
        if stat.S_ISLNK(status.st_mode):
            contents = os.readlink(path)
        elif stat.S_ISREG(status.st_mode):
            contents = path.read_bytes()
        description[path.relative_to(root)] = (status.st_mode, status.st_mtime_ns, contents)
    return description


def list_names(cell, path):
    return cell.run("file", "ls", path).stdout.decode().splitlines()


def get_acl(cell, path):
    rows = cell.run_json("acl", "show", path)
    return {(row["principal"], row["effect"]): row["rights"] for row in rows}


@pytest.fixture
def volume(cell):
    return cell.create_volume()


@pytest.mark.parametrize("size", [0, 1, MIB - 1, MIB, MIB + 1, 20 * MIB])
def test_file_round_trips_through_paths_and_streams(cell, volume, tmp_path, size):
    contents = random.Random(size).randbytes(size)
    (tmp_path / "source").write_bytes(contents)
    cell.write_file(f"{volume}:/from_path", b"replaced")
    cell.run("file", "put", tmp_path / "source", f"{volume}:/from_path")
    cell.write_file(f"{volume}:/from_stream", contents)
    cell.run("file", "get", f"{volume}:/from_stream", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == contents
    assert cell.read_file(f"{volume}:/from_path") == contents
    assert list_names(cell, f"{volume}:/") == ["from_path", "from_stream"]


def test_tree_round_trips_merges_and_is_removed(cell, volume, tmp_path):
    source = tmp_path / "source"
    (source / "a/b/empty").mkdir(parents=True)
    generator = random.Random(1)
    for index in range(300):
        (source / f"a/file{index}").write_bytes(generator.randbytes(index * index))
    (source / "a/b/large").write_bytes(generator.randbytes(3 * MIB))
    (source / "a/b/large").chmod(0o444)
    (source / os.fsdecode(b"line\nbreak \xff")).write_text("unusual name")
    (source / ("n" * 255)).write_text("long name")
    (source / "link").symlink_to("a/b/../file2")
    (source / "dangling").symlink_to("/missing")
    os.mkfifo(source / "fifo")

    cell.run("file", "put", source, f"{volume}:/parent/tree")
    cell.run("file", "get", f"{volume}:/parent/tree", tmp_path / "copy")
    assert describe_tree(tmp_path / "copy") == describe_tree(source)

    (source / "a/file2").write_text("changed")
    cell.run("file", "put", source, f"{volume}:/parent/tree/")
    assert cell.read_file(f"{volume}:/parent/tree/link") == b"changed"

    cell.run("file", "rm", f"{volume}:/parent", status=1)
    cell.run("file", "rm", "--recursive", f"{volume}:/parent")
    assert list_names(cell, f"{volume}:/") == []


def test_sparse_file_stays_sparse(cell, volume, tmp_path):
    with open(tmp_path / "source", "wb") as source:
        source.seek(30 * MIB)
        source.write(b"data")
        source.truncate(60 * MIB + 5)
    cell.run("file", "put", tmp_path / "source", f"{volume}:/file")
    cell.run("file", "get", f"{volume}:/file", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == (tmp_path / "source").read_bytes()
    assert (tmp_path / "copy").stat().st_blocks * 512 < 4 * MIB


def test_killed_put_leaves_the_old_contents(cell, volume):
    cell.write_file(f"{volume}:/file", b"old")
    with cell.start_command("file", "put", "-", f"{volume}:/file", stdin=subprocess.PIPE) as put:
        put.stdin.write(os.urandom(4 * MIB))
        put.stdin.flush()
        wait_until(lambda: cell.run_json("quota", volume)["used_bytes"] >= 2 * MIB)
        put.kill()
    assert cell.read_file(f"{volume}:/file") == b"old"


def test_put_over_quota_has_no_effect(cell):
    volume = cell.create_volume("--quota", "4M")
    cell.write_file(f"{volume}:/file", b"old")
    assert b"quota" in cell.write_file(f"{volume}:/file", os.urandom(8 * MIB), status=1).stderr
    assert cell.read_file(f"{volume}:/file") == b"old"
    assert list_names(cell, f"{volume}:/") == ["file"]
    assert cell.run_json("quota", f"{volume}:/file")["quota_bytes"] == 4 * MIB


def test_mkdir_mv_and_stat(cell, volume):
    cell.run("file", "mkdir", f"{volume}:/a/b", status=1)
    cell.run("file", "mkdir", "--parents", f"{volume}:/a/b")
    cell.write_file(f"{volume}:/file", b"12345")
    cell.run("file", "mv", f"{volume}:/file", f"{volume}:/a/b/moved")
    assert cell.run_json("file", "stat", f"{volume}:/a/b/moved")["size"] == 5
    listing = cell.run_json("file", "ls", f"{volume}:/")
    assert [(row["name"], row["type"]) for row in listing] == [("a", "directory")]


@pytest.mark.parametrize("command, message", [
    ("file get {volume}:/missing -", "no such file"),
    ("file get {volume}:/ -", "regular file"),
    ("file get {volume}:/file {local}/missing/copy", "No such file"),
    ("file put {local}/missing {volume}:/copy", "No such file"),
    ("file put - {volume}:/", "is a directory"),
    ("file put {local} {volume}:/file", "not a directory"),
    ("file put - {volume}:/" + "n" * 256, "255"),
    ("file ls {volume}:/file/below", "not a directory"),
    ("file ls missing.volume:/", "missing.volume"),
    ("file ls {volume}.readonly:/", "not been released"),
    ("file ls {volume}.backup:/", "no backup snapshot"),
    ("file ls {local}", "VOLUME:/PATH"),
    ("file rm --recursive {volume}:/", "does not end in a name"),
    ("file mv {volume}:/file root.cell:/file", "different volumes"),
    ("mountpoint create {volume}:/entry missing.volume", "missing.volume"),
    ("mountpoint remove {volume}:/file", "not a mount point"),
    ("acl set {volume}:/file admin read", "not a directory"),
    ("acl set {volume}:/ missing-user read", "missing-user"),
])
def test_bad_input_names_the_cause_and_has_no_effect(cell, volume, tmp_path, command, message):
    cell.write_file(f"{volume}:/file", b"contents")
    result = cell.run(*command.format(volume=volume, local=tmp_path).split(), status=1)
    assert message in result.stderr.decode()
    assert list_names(cell, f"{volume}:/") == ["file"]


def test_mount_points_lead_to_the_release_the_volume_or_the_backup(cell, volume):
    software = cell.create_volume()
    cell.write_file(f"{software}:/version", b"released")
    cell.run("volume", "add-replica", software, "file-0", "file-1")
    cell.run("volume", "release", software)
    cell.write_file(f"{software}:/version", b"cloned")
    cell.run("volume", "snapshot", software)
    cell.run("mountpoint", "create", f"{volume}:/regular", software)
    cell.run("mountpoint", "create", f"{volume}:/writable", software, "--read-write")
    cell.run("mountpoint", "create", f"{volume}:/backup", f"{software}.backup")

    cell.write_file(f"{volume}:/writable/version", b"live")
    cell.write_file(f"{volume}:/regular/version", b"refused", status=1)
    assert cell.read_file(f"{volume}:/regular/version") == b"released"
    assert cell.read_file(f"{volume}:/backup/version") == b"cloned"
    assert cell.run_json("mountpoint", "show", f"{volume}:/writable") == {
        "volume": software, "is_read_write": True}

    cell.run("mountpoint", "remove", f"{volume}:/regular")
    cell.run("file", "rm", "--recursive", f"{volume}:/writable")
    assert list_names(cell, f"{volume}:/") == ["backup"]
    assert cell.read_file(f"{software}:/version") == b"live"


def test_acl_commands_control_access(cell, volume, tmp_path):
    token_file = tmp_path / "token"
    cell.run("user", "create", "reader")
    cell.run("user", "token", "reader", "--output", token_file)
    cell.write_file(f"{volume}:/a/b/file", b"contents")
    cell.read_file(f"{volume}:/a/b/file", token_file=token_file, status=1)

    cell.run("acl", "set", "--recursive", f"{volume}:/", "reader", "read")
    assert cell.read_file(f"{volume}:/a/b/file", token_file=token_file) == b"contents"
    cell.run("acl", "set", f"{volume}:/", "reader", "all", token_file=token_file, status=1)

    cell.run("acl", "set", "--negative", f"{volume}:/a/b", "reader", "r")
    assert get_acl(cell, f"{volume}:/a/b")["reader", "deny"] == "r"
    cell.read_file(f"{volume}:/a/b/file", token_file=token_file, status=1)

    cell.run("acl", "copy", "--recursive", f"{volume}:/", f"{volume}:/a")
    assert get_acl(cell, f"{volume}:/a/b") == get_acl(cell, f"{volume}:/")
    cell.run("acl", "set", f"{volume}:/a", "reader", "none")
    assert ("reader", "allow") not in get_acl(cell, f"{volume}:/a")


def test_commands_accept_paths_inside_a_mount(cell, volume, start_mount, monkeypatch):
    inner_volume = cell.create_volume("--quota", "8M")
    monkeypatch.chdir(start_mount(cell, volume).path)
    cell.run("mountpoint", "create", "inner", inner_volume)
    os.mkdir("inner/directory")
    cell.run("acl", "set", "inner/directory", "system:authuser", "read")
    assert get_acl(cell, f"{inner_volume}:/directory")["system:authuser", "allow"] == "rl"
    assert cell.run_json("quota")["volume"] == volume
    assert cell.run_json("quota", "inner")["quota_bytes"] == 8 * MIB
    assert cell.run_json("mountpoint", "show", "inner/")["volume"] == inner_volume
    cell.run("mountpoint", "remove", os.path.abspath("inner"))
    assert "inner" not in os.listdir()


def test_get_keeps_the_mode_of_an_existing_directory(cell, volume, tmp_path):
    cell.write_file(f"{volume}:/tree/new/file", b"")
    tmp_path.chmod(0o700)
    cell.run("file", "get", f"{volume}:/tree", tmp_path)
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700
    assert stat.S_IMODE((tmp_path / "new").stat().st_mode) == 0o755


@pytest.mark.parametrize("size", [1, 2 * MIB])
def test_file_replaced_from_a_stream_stays_private(cell, volume, tmp_path, size):
    (tmp_path / "key").touch(0o600)
    cell.run("file", "put", tmp_path / "key", f"{volume}:/key")
    cell.write_file(f"{volume}:/key", bytes(size))
    assert cell.run_json("file", "stat", f"{volume}:/key")["mode"] == "0600"


def test_put_refuses_a_directory_path_for_a_file(cell, volume):
    cell.write_file(f"{volume}:/missing/", b"contents", status=1)
    assert list_names(cell, f"{volume}:/") == []


def test_symlink_through_a_parent_reaches_its_target(cell, volume, start_mount, tmp_path):
    root = start_mount(cell, volume).path
    for directory in ("data", "inner/data"):
        cell.write_file(f"{volume}:/{directory}/file", directory.encode())
    (root / "inner/link").symlink_to("../data")
    cell.run("file", "get", root / "inner/link", tmp_path)
    assert (tmp_path / "file").read_text() == "data"

    (tmp_path / "file").write_text("changed")
    cell.run("file", "put", tmp_path, f"{volume}:/inner/link")
    assert (root / "data/file").read_text() == "changed"
    assert (root / "inner/data/file").read_text() == "inner/data"

    (root / "outside").symlink_to("../data")
    assert b"leaves the volume" in cell.run("file", "ls", f"{volume}:/outside", status=1).stderr
