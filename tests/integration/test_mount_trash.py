"""GLib's trash, for files in a volume other than the home directory's."""

import errno
import os
import random
import subprocess

import pytest

from support.backup import read_tree
from support.mount import expect_errno


@pytest.fixture
def home(cell, start_mount):
    volume = cell.create_volume("--quota", "4M")
    cell.run("mountpoint", "create", f"{volume}:/project", cell.create_volume())
    root = start_mount(cell, volume).path
    (root / "project/tree/inner").mkdir(parents=True)
    (root / "project/tree/inner/large").write_bytes(random.randbytes(3 << 20))
    (root / "project/file").write_text("contents")
    return root


def move_to_trash(home, name):
    return subprocess.call(["gio", "trash", home / "project" / name], env={"HOME": str(home)}) == 0


def test_files_and_trees_move_to_the_trash(home):
    expected_files = read_tree(home / "project")
    assert move_to_trash(home, "file") and move_to_trash(home, "tree")
    trash = home / ".local/share/Trash/files"
    assert read_tree(trash) == expected_files
    assert os.listdir(home / "project") == []
    (home / "project/other").touch()
    with expect_errno(errno.EXDEV):
        os.rename(home / "project/other", trash / "other")


def test_tree_that_does_not_fit_stays(home):
    (home / "project/tree/second").write_bytes(random.randbytes(2 << 20))
    expected_files = read_tree(home / "project")
    assert not move_to_trash(home, "tree")
    assert read_tree(home / "project") == expected_files
    assert os.listdir(home / ".local/share/Trash/files") == []
