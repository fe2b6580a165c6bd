"""cellfs file versions and file restore, and the snapshots that an owner takes."""

import os
import random
import shutil
import signal
import subprocess
import time

import pytest

from support.cell import wait_until
from support.colleagues import can_read, create_colleagues, list_acl
from support.mount import run_program
from support.volumes import list_snapshot_names

MIB = 1 << 20


@pytest.fixture
def cell(start_cell):
    return start_cell(location_servers=1)


@pytest.fixture
def users(cell):
    return create_colleagues(cell, "ada", "ben")


@pytest.fixture
def home(cell, users, start_mount):
    return start_mount(cell, "user.ada", token_file=users[0].token).path


def list_versions(user, path):
    return [row["snapshot"] for row in user.run_json("file", "versions", path)]


def test_owner_keeps_a_few_snapshots(cell, users, home):
    ada, ben = users
    (home / "notes").write_text("first")
    cell.run("volume", "snapshot", "user.ada", "hold")
    for name in "abcd":
        ada.run("volume", "snapshot", "user.ada", name)
    assert b"can keep 4" in ada.run("volume", "snapshot", "user.ada", "e", status=1).stderr
    ada.run("volume", "delete-snapshot", "user.ada", "a")
    cell.run("volume", "delete-snapshot", "user.ada", "b")
    for name in "hold", "c", "hourly-1", "nightly-1", "backup", "a/b":
        ada.run("volume", "snapshot", "user.ada", name, status=1)
    cell.run("volume", "snapshot", "user.ada", "c", status=1)
    ada.run("volume", "delete-snapshot", "user.ada", "hold", status=1)
    ada.run("share", home, "ben", "write")
    ben.run("volume", "snapshot", "user.ada", "mine", status=1)
    ben.run("volume", "delete-snapshot", "user.ada", "c", status=1)
    assert list_snapshot_names(cell, "user.ada") == ["c", "d", "hold"]
    assert (home / "OldFiles/c/notes").read_text() == "first"


def test_versions_list_each_content_once(cell, users, home):
    ada, ben = users
    (home / "paper/figures").mkdir(parents=True)
    path = home / "paper/figures/plot"
    for index, text in enumerate(["one", "two", "two", "one", "three", None, "-"]):
        if text == "-":
            (home / "elsewhere").write_text(text)
        else:
            path.unlink(missing_ok=True)
        if text not in (None, "-"):
            path.write_text(text)
        cell.run("volume", "snapshot", "user.ada", f"s{index}")
    rows = ada.run_json("file", "versions", path)
    assert [(row["snapshot"], row["size"]) for row in rows] == [("s4", 5), ("s3", 3), ("s2", 3)]
    assert set(rows[0]) == {"snapshot", "time", "size"}
    assert list_versions(ada, home / "paper") == ["s6", "s4", "s3", "s2", "s1", "s0"]

    (home / "paper").rename(home / "article")
    assert list_versions(ada, home / "article/figures/plot") == ["s4", "s3", "s2"]
    assert list_versions(ada, "user.ada:/paper/figures/plot") == ["s4", "s3", "s2"]
    assert list_versions(ada, home / "never") == []
    ben.run("file", "versions", "user.ada:/paper/figures/plot", status=1)
    ada.run("file", "restore", home / "paper/figures/plot")
    assert (home / "paper/figures/plot").read_text() == "three"


def test_deleted_tree_returns_whole(users, home, tmp_path):
    ada, _ = users
    tree = tmp_path / "tree"
    (tree / "a b/empty").mkdir(parents=True)
    for index in range(300):
        (tree / f"a b/{index}").write_text(str(index))
    (tree / "large").write_bytes(random.randbytes(3 * MIB + 5))
    (tree / "script").write_text("#!/bin/sh")
    (tree / "script").chmod(0o555)
    (tree / "link").symlink_to("/nowhere")
    os.mkfifo(tree / "fifo")
    run_program("cp", "-a", tree, home / "tree")
    with open(home / "sparse", "wb") as sparse:
        os.pwrite(sparse.fileno(), b"data", 1 << 40)
        sparse.truncate(1 << 41)
    os.setxattr(home / "tree/large", "user.tag", b"value")
    ada.run("volume", "snapshot", "user.ada", "whole")
    shutil.rmtree(home / "tree")
    (home / "sparse").unlink()

    assert ada.run_json("file", "restore", home, "--snapshot", "whole")["file_count"] == 308
    assert run_program("rsync", "-rlptDcni", "--omit-link-times", "--delete", f"{tree}/",
                       home / "tree") == ""
    assert os.getxattr(home / "tree/large", "user.tag") == b"value"
    with open(home / "sparse", "rb") as sparse:
        assert os.pread(sparse.fileno(), 5, 1 << 40) == b"data\0"
        assert sparse.seek(0, os.SEEK_END) == 1 << 41
    assert ada.run_json("file", "restore", home / "tree")["file_count"] == 0


@pytest.mark.parametrize("size", [10, 2 * MIB])
def test_newer_work_is_replaced_only_on_request(users, home, size):
    ada, _ = users
    old, new = random.randbytes(size), random.randbytes(size)
    (home / "paper").mkdir()
    for name in "edited", "deleted":
        (home / "paper" / name).write_bytes(old)
    ada.run("volume", "snapshot", "user.ada", "old")
    edited = home / "paper/edited"
    edited.write_bytes(new)
    os.utime(edited, (0, 0))
    (home / "paper/deleted").unlink()
    (home / "paper/added").write_bytes(new)

    assert b"--overwrite" in ada.run("file", "restore", edited, status=1).stderr
    assert b"paper/edited" in ada.run("file", "restore", home / "paper", status=3).stderr
    assert (home / "paper/deleted").read_bytes() == old
    ada.run("file", "restore", edited, home / "paper/added", status=1)
    ada.run("file", "restore", edited, home / "copy", "--snapshot", "old")
    assert (edited.read_bytes(), (home / "copy").read_bytes()) == (new, old)
    ada.run("file", "restore", edited, "--snapshot", "missing", "--overwrite", status=1)
    ada.run("file", "restore", home / "paper", "--overwrite")
    assert {path.name: path.read_bytes() for path in (home / "paper").iterdir()} == {
        "edited": old, "deleted": old, "added": new}


@pytest.mark.parametrize("options", [[], ["--overwrite"]])
def test_work_during_the_restore_is_kept(users, home, options):
    ada, _ = users
    path = home / "large"
    path.write_bytes(random.randbytes(MIB) * 32)
    ada.run("volume", "snapshot", "user.ada", "old")

    def restore_with_concurrent_write():
        """Returns False if the restore ended before it could be stopped during its copy."""
        path.unlink()
        if options:
            path.write_bytes(b"draft")
        wait_until(lambda: os.statvfs(home).f_bfree * os.statvfs(home).f_frsize > 1023 * MIB)
        file_count = ada.run_json("quota", "--summary", home)["file_count"]
        with ada.start_command("file", "restore", "user.ada:/large", *options,
                               stderr=subprocess.PIPE) as process:
            is_copying = False
            while not is_copying and process.poll() is None:
                # It runs in slices, and is stopped whenever its unnamed file is counted.
                process.send_signal(signal.SIGCONT)
                time.sleep(0.002)
                process.send_signal(signal.SIGSTOP)
                usage = ada.run_json("quota", "--summary", home)
                is_copying = usage["file_count"] > file_count
            is_copying = is_copying and usage["used_bytes"] < 16 * MIB
            if is_copying:
                with open(path, "ab") as file:
                    file.write(b" newer")
            process.send_signal(signal.SIGCONT)
            errors = process.stderr.read()
        assert process.returncode == (1 if is_copying else 0), errors
        assert not is_copying or b"written during the restore" in errors
        return is_copying

    wait_until(restore_with_concurrent_write, timeout_s=240)
    assert path.read_bytes() == (b"draft newer" if options else b" newer")
    assert os.listdir(home) == ["large"]


def test_restore_reopens_nothing(users, home):
    ada, ben = users
    for name in "open/text", "open/closed_later", "open/replaced", "excluded/text", "own/text":
        ada.write_file(f"user.ada:/paper/{name}", b"text")
    ada.run("share", home / "paper", "ben", "write")
    ada.run("unshare", home / "paper/excluded", "ben")
    ada.run("share", home / "paper/own", "system:authuser", "read")
    ada.run("volume", "snapshot", "user.ada", "old")
    ada.run("unshare", home / "paper/own", "system:authuser")
    (home / "paper/open/closed_later").chmod(0o600)
    for name in "open", "excluded", "own":
        shutil.rmtree(home / "paper" / name)
    ben.run("file", "restore", "user.ada:/paper/excluded", status=1)
    ada.write_file("user.ada:/paper/open/replaced", b"private")
    (home / "paper/open/replaced").chmod(0o600)

    ada.run("file", "restore", home / "paper", "--overwrite")
    assert can_read(ben, "user.ada:/paper/open/text")
    for name in "open/closed_later", "open/replaced", "excluded/text":
        assert (home / "paper" / name).read_text() == "text"
        assert not can_read(ben, f"user.ada:/paper/{name}"), name
    assert "system:authuser" not in {row[0] for row in list_acl(ada, home / "paper/own")}

    ada.run("volume", "snapshot", "user.ada", "new")
    ben.run("file", "rm", "user.ada:/paper/open/text")
    ben.run("file", "restore", "user.ada:/paper/open/text")
    assert (home / "paper/open/text").read_text() == "text"


@pytest.mark.parametrize("is_deleted", [False, True])
def test_restore_does_not_reopen_what_has_left_a_share(users, home, is_deleted):
    ada, ben = users
    for name in "salary", "letters/offer", "closed/review", "open/text", "open/moved":
        ada.write_file(f"user.ada:/work/paper/{name}", b"text")
    paper = home / "work/paper"
    ada.run("share", paper, "ben", "read")
    ada.run("volume", "snapshot", "user.ada", "old")
    for name in "salary", "letters":
        (paper / name).rename(home / name)
    (paper / "open/moved").rename(paper / "moved")
    ada.run("unshare", paper / "closed", "ben")
    for name in "closed", "open":
        shutil.rmtree(paper / name)
    if is_deleted:
        (home / "salary").unlink()
        shutil.rmtree(home / "letters")

    ada.run("file", "restore", paper)
    names = ["salary", "letters/offer", "closed/review", "open/text", "open/moved"]
    assert [(paper / name).read_text() for name in names] == ["text"] * 5
    assert [name for name in names if can_read(ben, f"user.ada:/work/paper/{name}")] == [
        "open/text", "open/moved"]


def test_restored_drop_box_stays_closed_to_a_share(users, home):
    ada, ben = users
    ada.write_file("user.ada:/course/inbox/answer", b"text")
    ada.write_file("user.ada:/course/notes/first", b"text")
    ada.run("acl", "set", home / "course/inbox", "ben", "li")
    ada.run("share", home / "course", "ben", "read")
    assert not can_read(ben, "user.ada:/course/inbox/answer")
    ada.run("volume", "snapshot", "user.ada", "old")
    for name in "inbox", "notes":
        shutil.rmtree(home / "course" / name)
    ada.run("file", "restore", home / "course")
    assert can_read(ben, "user.ada:/course/notes/first")
    assert not can_read(ben, "user.ada:/course/inbox/answer")


def test_file_from_a_private_trash_keeps_its_mode(users, home):
    ada, _ = users
    (home / "script").write_text("text")
    (home / "script").chmod(0o755)
    ada.run("volume", "snapshot", "user.ada", "old")
    (home / "trash").mkdir(mode=0o700)
    (home / "script").rename(home / "trash/script")
    ada.run("file", "restore", home / "script")
    assert (home / "script").stat().st_mode & 0o777 == 0o755


def test_restore_of_a_symlink_leaves_its_target_alone(users, home):
    ada, _ = users
    for name in "first", "second":
        ada.write_file(f"user.ada:/{name}/text", b"old")
    link = home / "current"
    link.symlink_to("first")
    ada.run("volume", "snapshot", "user.ada", "old")
    link.unlink()
    link.symlink_to("second")
    (home / "second/text").write_text("newer")
    ada.run("file", "restore", link, "--overwrite")
    assert (os.readlink(link), (home / "second/text").read_text()) == ("first", "newer")
    (home / "first/text").unlink()
    ada.run("file", "restore", f"{link}/")
    assert (home / "first/text").read_text() == "old"


@pytest.mark.parametrize("restored_path", ["", "keys/old", "keys/old/key"])
@pytest.mark.parametrize("restriction", ["mode", "barrier", "drop box", "move"])
def test_restore_into_a_recreated_directory_reopens_nothing(users, home, restriction,
                                                            restored_path):
    ada, ben = users
    paper = home / "paper"
    for name in "keys/key", "keys/old/key", "notes/text":
        ada.write_file(f"user.ada:/paper/{name}", b"text")
    if restriction == "mode":
        (paper / "keys").chmod(0o700)
    if restriction == "drop box":
        ada.run("acl", "set", paper / "keys", "ben", "li")
    ada.run("share", paper, "ben", "read")
    if restriction == "barrier":
        ada.run("unshare", paper / "keys", "ben")
    ada.run("volume", "snapshot", "user.ada", "old")
    if restriction == "move":
        (paper / "keys").rename(home / "keys")
    else:
        shutil.rmtree(paper / "keys")
    shutil.rmtree(paper / "notes")
    for name in "keys", "keys/old", "notes":
        (paper / name).mkdir()
    ada.run("file", "restore", paper / restored_path, "--snapshot", "old")
    assert (paper / "keys/old/key").read_text() == "text"
    readable_names = [name for name in ("keys/key", "keys/old/key", "notes/text")
                      if can_read(ben, f"user.ada:/paper/{name}")]
    assert readable_names == ([] if restored_path else ["notes/text"])


@pytest.mark.parametrize("was_shared", [False, True])
def test_restore_into_a_recreated_share_opens_only_what_was_shared(users, home, was_shared):
    ada, ben = users
    names = ["text", "figures/plot", "figures/salary"]
    for name in names:
        ada.write_file(f"user.ada:/paper/{name}", b"text")
    if was_shared:
        ada.run("share", home / "paper", "ben", "read")
    ada.run("volume", "snapshot", "user.ada", "old")
    (home / "paper/figures/salary").rename(home / "salary")
    shutil.rmtree(home / "paper")
    (home / "paper").mkdir()
    ada.run("share", home / "paper", "ben", "read")
    ada.run("file", "restore", home / "paper")
    assert [(home / "paper" / name).read_text() for name in names] == ["text"] * 3
    assert [name for name in names if can_read(ben, f"user.ada:/paper/{name}")] == (
        names[:2] if was_shared else [])


@pytest.mark.parametrize("volume", ["user.ada", "project"])
def test_restore_by_an_administrator_to_a_new_path_reopens_nothing(cell, users, home, volume):
    ada, ben = users
    cell.run("volume", "create", "project", "--owner", "ada")
    for name in "keys/key", "withdrawn", "text":
        ada.write_file(f"user.ada:/paper/{name}", b"text")
    (home / "paper/keys").chmod(0o700)
    ada.run("share", home / "paper", "ben", "read")
    ada.run("volume", "snapshot", "user.ada", "old")
    (home / "paper/withdrawn").chmod(0o600)
    ada.write_file(f"{volume}:/copy/keys/new", b"text")
    ada.run("share", f"{volume}:/copy", "ben", "read")
    cell.run("file", "restore", "user.ada:/paper", f"{volume}:/copy")
    assert ada.read_file(f"{volume}:/copy/keys/key") == b"text"
    assert [name for name in ("keys/key", "withdrawn", "text")
            if can_read(ben, f"{volume}:/copy/{name}")] == ["text"]


@pytest.mark.parametrize("restriction", ["barrier", "drop box"])
def test_merge_into_another_volume_keeps_a_closed_directory_closed(cell, users, restriction):
    ada, ben = users
    cell.run("volume", "create", "project", "--owner", "ada")
    names = ["keys/key", "keys/old/key", "notes/text"]
    for name in names:
        ada.write_file(f"user.ada:/paper/{name}", b"text")
        ada.write_file(f"project:/copy/{name}.new", b"text")
    if restriction == "drop box":
        ada.run("acl", "set", "user.ada:/paper/keys", "ben", "li")
    for path in "user.ada:/paper", "project:/copy":
        ada.run("share", path, "ben", "read")
    if restriction == "barrier":
        ada.run("unshare", "user.ada:/paper/keys", "ben")
    ada.run("volume", "snapshot", "user.ada", "old")
    ada.run("file", "restore", "user.ada:/paper", "project:/copy")
    assert [ada.read_file(f"project:/copy/{name}") for name in names] == [b"text"] * 3
    for top in "user.ada:/paper", "project:/copy":
        assert [name for name in names if can_read(ben, f"{top}/{name}")] == ["notes/text"]


def test_restored_private_tree_keeps_its_modes(users, home):
    ada, _ = users
    ada.write_file("user.ada:/paper/keys/script", b"text")
    (home / "paper/keys").chmod(0o700)
    (home / "paper/keys/script").chmod(0o755)
    ada.run("share", home / "paper", "ben", "read")
    ada.run("volume", "snapshot", "user.ada", "old")
    shutil.rmtree(home / "paper/keys")
    (home / "paper/keys").mkdir(mode=0o700)
    ada.run("file", "restore", home / "paper")
    assert (home / "paper/keys/script").stat().st_mode & 0o777 == 0o755
