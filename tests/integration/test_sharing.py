"""Sharing a directory reveals nothing else, and submissions to a drop box do not mix."""

import errno
import itertools
import json
import os

import pytest

from support.cell import wait_until
from support.mount import run_program


def share_paper(project):
    for path in "/work/paper/.git/HEAD", "/work/notes", "/diary/entry", "/letter":
        project.write_file(path)
    project.set_rights("/work/paper", "ben", "write", "--recursive", "--parents")


def test_passage_reveals_only_the_shared_directory(project, start_mount):
    share_paper(project)
    project.write_file("/later/offer")
    project.write_file("/work/later/offer")
    assert project.get_acl("/work") == {"ada": "rlidwka", "ben": "t"}
    assert project.get_acl("/later") == project.get_acl("/work/later") == {"ada": "rlidwka"}

    home = project.mount(start_mount, "ben")
    run_program("bash", "-euc", "cat .git/HEAD; mkdir -p $PWD/new/inner; /bin/pwd",
                cwd=home / "work/paper")
    assert os.access(home / "work", os.X_OK) and not os.access(home / "work", os.R_OK)
    for _ in range(3):  # Repeated misses would prefetch the listing.
        for path in "letter", "diary", "later", "missing", "work/notes", "work/later":
            with pytest.raises(FileNotFoundError):
                (home / path).lstat()
    for directory in home, home / "work":
        with pytest.raises(PermissionError):
            os.listdir(directory)
        with pytest.raises(PermissionError):
            (directory / "new").touch()
    project.run("acl", "show", ":/work", user="ben", status=1)


def test_mount_follows_changes_between_listing_and_passage(project, start_mount):
    share_paper(project)
    home = project.mount(start_mount, "ben")
    for _ in range(2):
        assert not (home / "letter").exists() and not (home / "diary").exists()
        project.set_rights("/", "ben", "read")
        assert sorted(os.listdir(home)) == ["diary", "letter", "work"]
        assert (home / "letter").read_text() == "data"
        project.set_rights("/", "ben", "t")
        with pytest.raises(PermissionError):
            os.listdir(home)
    project.set_rights("/diary", "ben", "read")
    assert (home / "diary/entry").read_text() == "data"
    project.set_rights("/diary", "ben", "none")
    assert not (home / "diary").exists()
    assert (home / "work/paper/.git/HEAD").read_text() == "data"
    project.set_rights("/work", "ben", "none")
    assert not (home / "work/paper/.git/HEAD").exists()


def test_passage_works_in_releases_and_snapshots(project, start_mount):
    project.write_file("/public_html/index.html")
    project.write_file("/letter")
    project.set_rights("/", "ben", "l")
    project.set_rights("/public_html", "system:anyuser", "read", "--recursive", "--parents")
    project.run("volume", "add-replica", project.name, user="admin")
    for verb in "release", "snapshot":
        project.run("volume", verb, project.name, user="admin")
    project.set_rights("/", "ben", "none")
    release = project.mount(start_mount, "anonymous", ".readonly")
    assert (release / "public_html/index.html").read_text() == "data"
    assert not (release / "letter").exists()
    for user in "ben", "anonymous":
        assert project.can_read("/public_html/index.html", user, f"{project.name}.backup")
        project.run("file", "ls", f"{project.name}.backup:/", user=user, status=1)


@pytest.mark.parametrize("denied_right", ["l", "t"])
def test_negative_entry_denies_passage(project, denied_right):
    project.write_file("/public/file")
    project.set_rights("/public", "system:authuser", "read", "--parents")
    project.set_rights("/", "ben", denied_right, "--negative")
    assert project.can_read("/public/file", "cleo")
    assert not project.can_read("/public/file", "ben")


def test_sharing_below_a_private_directory_is_refused(project, start_mount):
    project.write_file("/work/paper/file")
    (project.mount(start_mount, "ada") / "work").chmod(0o700)
    result = project.set_rights("/work/paper", "ben", "read", "--parents", status=1)
    assert b"0711" in result.stderr
    assert project.get_acl("/work/paper") == project.get_acl("/") == {"ada": "rlidwka"}


def test_member_cannot_move_a_directory_to_where_others_can_pass(project):
    project.set_rights("/", "cleo", "write")
    project.write_file("/closed/report/file")
    project.run("file", "mkdir", ":/open")
    project.set_rights("/closed/report", "ben", "read")
    project.set_rights("/", "ben", "t")
    project.set_rights("/open", "ben", "t")
    project.run("file", "mv", ":/closed/report", ":/open/report", user="cleo", status=1)


@pytest.mark.parametrize("first, second", [("ben", "cleo"), ("anonymous", "anonymous")])
def test_nobody_adds_to_anothers_submission(project, first, second):
    project.run("file", "mkdir", ":/submit")
    project.set_rights("/submit", "system:anyuser", "li", "--parents")
    project.write_file("/submit/homework/first", first)
    result = project.write_file("/submit/homework/second", second, status=1)
    assert b"permission denied" in result.stderr
    project.write_file("/submit/homework/comment")


def test_drop_box_for_300_students_admits_those_who_join_later(project):
    names = [f"student{index}" for index in range(300)]
    project.run("user", "create", *names, user="admin")
    project.run("group", "create", "ada:course")
    project.run("group", "add", "ada:course", *names)
    project.set_rights("/", "system:authuser", "read")
    project.run("drop-box", "open", ":/submit", "ada:course")
    assert project.get_acl("/submit/student7") == {"ada": "rlidwka", "student7": "lidwk"}

    project.run("group", "add", "ada:course", "ben")
    result = project.run("drop-box", "open", ":/submit", "ada:course", "--json")
    assert json.loads(result.stdout)["member_count"] == 301
    wait_until(lambda: project.can_write("/submit/ben", "ben"))
    assert not project.can_write("/submit/student7", "ben")


@pytest.fixture
def seminar(project):
    """The name of a group of ada's whose member is ben."""
    group = f"ada:{project.name}"
    project.run("group", "create", group)
    project.run("group", "add", group, "ben")
    project.run("file", "mkdir", ":/seminar")
    project.set_rights("/seminar", group, "write", "--parents")
    wait_until(lambda: project.can_write("/seminar", "ben"))
    return group


@pytest.mark.parametrize("ben_rights", ["none", "read"])
@pytest.mark.parametrize("other_path", ["/handouts/notes", "/handouts/ben/notes"])
def test_drop_box_replaces_no_other_directorys_acl(project, seminar, other_path, ben_rights):
    project.set_rights("/", "cleo", "read")
    project.set_rights("/", "ben", ben_rights)
    for path in "/handouts/sheet", other_path:
        project.write_file(path)
    project.run("drop-box", "open", ":/handouts", seminar, status=1)
    assert project.can_read("/handouts/sheet", "cleo")


def test_reopening_a_drop_box_changes_the_rights_in_subdirectories(project, seminar, start_mount):
    project.run("drop-box", "open", ":/submit", seminar)
    project.write_file("/submit/instructions")
    directory = project.mount(start_mount, "ben") / "submit/ben/homework"
    directory.mkdir(mode=0o700)
    (directory / "inner").mkdir()
    project.run("drop-box", "open", "--read-only", ":/submit", seminar)
    for path in "/submit/ben", "/submit/ben/homework", "/submit/ben/homework/inner":
        assert not project.can_write(path, "ben")
    project.set_rights("/submit", seminar, "none")
    project.run("drop-box", "open", ":/submit", seminar)
    assert project.can_write("/submit/ben/homework/inner", "ben")


def test_drop_box_opens_despite_a_directory_that_denies_the_staff(project, seminar):
    project.set_rights("/", "cleo", "all")
    project.run("group", "add", seminar, "cleo")  # Members may list the group.
    project.run("drop-box", "open", ":/submit", seminar)
    project.run("file", "mkdir", ":/submit/ben/closed")
    project.set_rights("/submit/ben/closed", "cleo", "none")
    project.set_rights("/submit", seminar, "none")
    result = project.run("drop-box", "open", ":/submit", seminar, user="cleo", status=3)
    assert b"/submit/ben/closed" in result.stderr and b"member_count" in result.stdout
    assert project.can_write("/submit/ben", "ben")


def test_no_file_has_names_inside_and_outside_a_drop_box(project, seminar, start_mount):
    """The name outside would let its owner change the submission after the closing."""
    for path in ":/sheet1", ":/sheet2":
        project.run("drop-box", "open", path, seminar)
    root = project.mount(start_mount, "ben")
    directories = [root / path for path in ("sheet1/ben", "sheet2/ben", "seminar")]
    for directory in directories:
        (directory / "inner").mkdir()
        (directory / "answer").write_text("on time")
        os.link(directory / "answer", directory / "inner/link")
        (directory / "inner/nested").mkdir()
        os.rename(directory / "inner/nested", directory / "nested")
    for source, target in itertools.permutations(directories, 2):
        for call, name in ((os.link, "answer"), (os.rename, "answer"), (os.rename, "inner/link"),
                           (os.rename, "inner")):
            with pytest.raises(OSError) as failure:
                call(source / name, target / "new")
            assert failure.value.errno == errno.EXDEV
    (root / "seminar/single").write_text("on time")
    os.rename(root / "seminar/single", root / "sheet1/ben/single")
    run_program("mv", root / "seminar/answer", root / "sheet1/ben/moved")
    project.set_rights("/sheet1", seminar, "none")
    (root / "seminar/inner/link").write_text("late")
    assert project.run("file", "get", ":/sheet1/ben/moved", "-").stdout == b"on time"


@pytest.mark.parametrize("closed_path", ["/diary", "/work", "/work/diary"])
@pytest.mark.parametrize("holder", ["ben", "group", "system:authuser"])
def test_sharing_does_not_reopen_a_directory_that_an_ancestor_closed(project, seminar, closed_path,
                                                                     holder):
    holder = seminar if holder == "group" else holder
    project.set_rights("/", seminar, "none", "--recursive")
    for path in f"{closed_path}/entry", "/work/paper/draft":
        project.write_file(path)
    project.set_rights(closed_path, holder, "read")
    acl = project.get_acl("/")
    result = project.set_rights("/work/paper", "ben", "read", "--parents", status=1)
    assert f"{closed_path}".encode() in result.stderr and project.get_acl("/") == acl
    assert not project.can_read(f"{closed_path}/entry", "ben")

    project.set_rights(closed_path, holder, "none")
    project.set_rights("/work/paper", "ben", "read", "--parents")
    assert project.can_read("/work/paper/draft", "ben")


def test_new_drop_box_does_not_reopen_one_that_an_ancestor_closed(project, seminar):
    project.run("drop-box", "open", ":/submit/sheet1", seminar)
    project.set_rights("/submit", seminar, "none")
    project.run("drop-box", "open", ":/submit/sheet2", seminar, status=1)
    assert not project.can_write("/submit/sheet1/ben", "ben")


def test_sharing_ignores_entries_that_gain_no_effect(project, seminar):
    for path in "/reached/file", "/others/file", "/paper/draft":
        project.write_file(path)
    project.set_rights("/reached", "ben", "read")  # He passes the root as a member of the group.
    project.set_rights("/others", "cleo", "read")
    project.set_rights("/paper", "ben", "read", "--parents")
    project.set_rights("/reached", "ben", "none")
    project.set_rights("/others", "cleo", "none")
    project.set_rights("/", seminar, "none")
    project.set_rights("/paper", "cleo", "read", "--parents")  # She is not in that group.
    assert project.can_read("/paper/draft", "cleo")


def test_directory_that_moves_below_an_unlistable_one_is_found_by_its_path(project, start_mount):
    share_paper(project)
    project.run("file", "mkdir", ":/archive")
    project.set_rights("/archive", "ben", "t")
    home = project.mount(start_mount, "ben")
    descriptor = os.open(home / "work/paper", os.O_RDONLY)
    try:
        project.run("file", "mv", ":/work/paper", ":/archive/paper")
        assert os.listdir(descriptor) == [".git"] and not (home / "work/paper").exists()
        (home / "archive/paper").stat()
        assert os.stat("..", dir_fd=descriptor).st_ino == (home / "archive").stat().st_ino
    finally:
        os.close(descriptor)
