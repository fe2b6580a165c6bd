"""GLib's trash, for files in a volume other than the home directory's."""

import errno
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backup import read_tree
from support.cell import wait_until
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


def test_tree_with_hard_links_is_removed_whole(home):
    for name in ("tree/first", "tree/second", "tree/inner/third"):
        os.link(home / "project/file", home / "project" / name)
    assert move_to_trash(home, "tree")
    assert os.listdir(home / "project") == ["file"]
    with open(home / "project/file", "a") as file:
        file.write(" and more")
    assert (home / "project/file").read_text() == "contents and more"


def test_tree_that_does_not_fit_stays(home):
    (home / "project/tree/second").write_bytes(random.randbytes(2 << 20))
    expected_files = read_tree(home / "project")
    assert not move_to_trash(home, "tree")
    assert read_tree(home / "project") == expected_files
    assert os.listdir(home / ".local/share/Trash/files") == []


@pytest.mark.parametrize("name, flags, is_remote", [
    ("file", os.O_WRONLY | os.O_APPEND, False), ("tree/inner/large", os.O_RDWR, False),
    ("file", os.O_RDWR, True)])
def test_file_that_is_open_for_writing_stays(cell, start_mount, home, name, flags, is_remote):
    project = home / "project"
    if is_remote:
        project = start_mount(cell, cell.run_json("mountpoint", "show", project)["volume"]).path
    with open(os.open(project / name, flags), "wb", buffering=0) as file:
        assert not move_to_trash(home, name.partition("/")[0])
        file.write(b"later")
    assert b"later" in (home / "project" / name).read_bytes()
    assert os.listdir(home / ".local/share/Trash/files") == []


def test_write_during_the_move_is_kept(cell, start_mount, home):
    """Files are removed in reverse order, so the first one is written after the copy's check."""
    directory = home / "project/many"
    directory.mkdir()
    names = [f"{index:03}" for index in range(300)]
    for name in names:
        (directory / name).touch()
    volume = cell.run_json("mountpoint", "show", home / "project")["volume"]
    remote = start_mount(cell, volume).path / "many"
    with ThreadPoolExecutor() as executor:
        move = executor.submit(move_to_trash, home, "many")
        while (remote / names[-1]).exists():
            assert not move.done() or move.result()
        try:
            with open(os.open(remote / names[0], os.O_WRONLY), "wb", buffering=0) as file:
                file.write(b"later")
                os.fsync(file)
                is_late = os.fstat(file.fileno()).st_nlink == 0
        except OSError as error:
            assert error.errno in (errno.ENOENT, errno.ESTALE)
            is_late = True
    if is_late:
        pytest.skip("the move was faster than the write")
    trash = home / ".local/share/Trash"
    assert move.result() and (trash / "info/many.trashinfo").exists()
    assert sorted(os.listdir(trash / "files/many")) == names
    for path in (remote, directory):
        assert {file.name: file.read_bytes() for file in path.iterdir()} == {names[0]: b"later"}


@pytest.mark.parametrize("moved_name, files_name", [("many/data", "kept"), ("many", "kept/data")])
def test_directory_that_leaves_the_tree_keeps_its_files(cell, start_mount, home, moved_name,
                                                        files_name):
    (home / "project/many/data").mkdir(parents=True)
    for index in range(300):
        (home / f"project/many/data/{index:03}").touch()
    remote = start_mount(cell, cell.run_json("mountpoint", "show", home / "project")["volume"]).path
    with ThreadPoolExecutor() as executor:
        move = executor.submit(move_to_trash, home, "many")
        while (remote / "many/data/299").exists():
            assert not move.done() or move.result()
        try:
            (remote / moved_name).rename(remote / "kept")
            kept_names = sorted(os.listdir(remote / files_name))
        except FileNotFoundError:
            pytest.skip("the move was faster than the rename")
    assert move.result()
    # The server does not check the top directory's name, so one removal may have been in flight.
    expected_names = [kept_names, kept_names[:-1]] if moved_name == "many" else [kept_names]
    assert sorted(os.listdir(remote / files_name)) in expected_names


def test_file_that_another_machine_appends_to_stays(cell, start_mount, home):
    remote = start_mount(cell, cell.run_json("mountpoint", "show", home / "project")["volume"]).path
    with open(remote / "file", "ab"):
        assert not move_to_trash(home, "file")
    assert os.listdir(home / ".local/share/Trash/files") == []
    assert move_to_trash(home, "file")


def test_only_writers_on_another_machine_keep_a_tree(cell, start_mount, home):
    remote = start_mount(cell, cell.run_json("mountpoint", "show", home / "project")["volume"]).path
    with open(os.open(remote / "tree/inner/large", os.O_WRONLY), "wb"):
        assert not move_to_trash(home, "tree")
    with open(remote / "tree/inner/large", "rb"), open(remote / "file", "ab"):
        assert move_to_trash(home, "tree")


@pytest.mark.parametrize("is_directory", [False, True])
def test_new_name_leads_to_the_copy_directly_after_the_move(home, is_directory):
    for name in ("files", "info"):
        (home / name).mkdir()
    for name in map(str, range(8)):
        # The mount does not cache entries for a while in a directory from which one was moved.
        source = home / "project" / name / "entry"
        log_name = "log" if is_directory else ""
        (source / log_name).parent.mkdir(parents=True)
        (source / log_name).write_bytes(b"old")
        (home / f"info/{name}.trashinfo").touch()
        target, log_path = str(home / "files" / name), str(home / "files" / name / log_name)
        os.rename(source, target)
        with open(os.open(log_path, os.O_WRONLY | os.O_APPEND), "wb") as file:
            file.write(b" new")
            assert os.fstat(file.fileno()).st_nlink == 1


@pytest.mark.parametrize("is_directory", [False, True])
def test_old_name_does_not_lead_to_the_removed_original(cell, home, is_directory):
    for name in ("files", "info"):
        (home / name).mkdir()
    (home / "info/entry.trashinfo").touch()
    volume = cell.run_json("mountpoint", "show", home / "project")["volume"]
    source = home / "project/entry"
    log_path = source / "log" if is_directory else source
    log_path.parent.mkdir(exist_ok=True)
    log_path.write_bytes(b"old")
    with ThreadPoolExecutor(1) as executor:
        move = executor.submit(os.rename, source, home / "files/entry")
        wait_until(lambda: b"entry" not in cell.run("file", "ls", f"{volume}:/").stdout)
        with expect_errno(errno.ENOENT):
            os.close(os.open(log_path, os.O_WRONLY | os.O_APPEND))
        move.result()


@pytest.mark.time_limit  # The change must come within the second for which the move waits.
def test_change_of_mode_after_the_copy_is_not_lost(cell, start_mount):
    volume = cell.create_volume()
    cell.run("mountpoint", "create", f"{volume}:/project", cell.create_volume())
    root = start_mount(cell, volume).path
    for name in ("files", "info", "project/entry"):
        (root / name).mkdir()
    (root / "info/entry.trashinfo").touch()
    path = root / "project/entry/file"
    path.write_bytes(b"old")
    with path.open("rb") as file, ThreadPoolExecutor(1) as executor:
        move = executor.submit(os.rename, path.parent, root / "files/entry")
        wait_until(lambda: b"entry" in cell.run("file", "ls", f"{volume}:/files").stdout)
        os.fchmod(file.fileno(), 0o600)
    assert move.exception().errno == errno.EXDEV
    assert path.stat().st_mode & 0o777 == 0o600


def test_removed_original_cannot_be_opened_for_writing(home):
    # Like an open whose lookup precedes the move.
    descriptor = os.open(home / "project/file", os.O_PATH)
    try:
        assert move_to_trash(home, "file")
        with expect_errno(errno.ESTALE):
            os.close(os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY))
    finally:
        os.close(descriptor)
