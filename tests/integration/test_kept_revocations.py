"""Restores and rollbacks bring back no access that has been revoked since."""

import os
import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until

FILE = "/exam/2027/answers"


class Backup:
    """A backup of a project in which ben and cleo can read everything, and write in /exam."""

    def __init__(self, project, directory, author="ada"):
        self.project = project
        self.directory = directory
        self.repository = ("--repository", directory / "repository")
        project.set_rights("/", "ben", "read")
        project.set_rights("/", "cleo", "read")
        for path in "/exam/2027/questions", "/other/file":
            project.write_file(path)
        for user in "ben", "cleo":
            project.set_rights("/exam", user, "write", "--recursive")
        project.write_file(FILE, author)
        project.run("backup", "run", "--volume", project.name, *self.repository, user="admin")
        project.run("volume", "dump", project.name, "--output", directory / "dump", user="admin")

    def restore(self, method, *options):
        """Returns the name of the restored volume, and the command's standard error."""
        name = self.project.name
        copy_name = f"copy{uuid.uuid4().hex[:12]}"
        arguments = {
            "files": ("backup", "restore-files", name, *self.repository, "--path", "/exam"),
            "volume": ("backup", "restore", name, *self.repository),
            "copy": ("backup", "restore", name, *self.repository, "--as", copy_name),
            "dump": ("volume", "restore", name, "--input", self.directory / "dump"),
        }[method]
        result = self.project.run(*arguments, *options, user="admin")
        return copy_name if method == "copy" else name, result.stderr


@pytest.fixture
def backup(project, tmp_path):
    return Backup(project, tmp_path)


def remove_entry(project, root):
    project.set_rights("/exam/2027", "ben", "none")


def add_negative_entry(project, root):
    project.set_rights("/exam/2027", "ben", "r", "--negative")


def remove_entry_and_directory(project, root):
    remove_entry(project, root)
    shutil.rmtree(root / "exam")


def remove_directory_and_parents_entry(project, root):
    project.set_rights("/exam/2027", "system:backup", "read")
    shutil.rmtree(root / "exam/2027")
    project.set_rights("/exam", "ben", "l", "--recursive")


def recreate_directory_without_entry(project, root):
    shutil.rmtree(root / "exam/2027")
    (root / "exam/2027").mkdir()
    remove_entry(project, root)


def move_directory_out_of_reach(project, root):
    project.set_rights("/other", "ben", "none")
    (root / "exam/2027").rename(root / "other/2027")


def make_directory_private(project, root):
    (root / "exam/2027").chmod(0o700)


def make_file_private(project, root):
    (root / FILE[1:]).chmod(0o600)


def remove_private_file(project, root):
    make_file_private(project, root)
    (root / FILE[1:]).unlink()


def replace_file_by_private_one(project, root):
    (root / "exam/new").touch(mode=0o600)
    (root / "exam/new").rename(root / FILE[1:])


def move_file_out_of_reach(project, root):
    project.set_rights("/other", "ben", "l")
    (root / FILE[1:]).rename(root / "other/answers")


ACL_REVOCATIONS = [remove_entry, add_negative_entry, remove_entry_and_directory,
                   remove_directory_and_parents_entry, recreate_directory_without_entry,
                   move_directory_out_of_reach]
REVOCATIONS = [*ACL_REVOCATIONS, make_directory_private, make_file_private, remove_private_file,
               replace_file_by_private_one, move_file_out_of_reach]


@pytest.mark.parametrize("method, revoke", [
    *((method, revoke) for method in ("files", "volume") for revoke in REVOCATIONS),
    ("copy", remove_entry_and_directory), ("dump", remove_entry)])
def test_restore_keeps_a_revocation(project, backup, start_mount, method, revoke):
    revoke(project, project.mount(start_mount, "ada"))
    volume, messages = backup.restore(method)
    assert not project.can_read(FILE, "ben", volume)
    assert project.can_read(FILE, "ada", volume)
    assert project.can_read(FILE, "cleo", volume) == (revoke in ACL_REVOCATIONS)
    assert b"--restore-access" in messages


@pytest.mark.parametrize("method", ["files", "volume", "copy", "dump"])
def test_operator_can_restore_revoked_access(project, backup, method):
    remove_entry(project, None)
    volume, messages = backup.restore(method, "--restore-access")
    assert project.can_read(FILE, "ben", volume) and messages == b""


@pytest.mark.parametrize("method", ["files", "volume", "copy"])
def test_deleted_directory_returns_with_the_access_that_it_last_gave(project, backup, method):
    project.run("file", "mv", f":{FILE}", ":/exam/answers")
    project.run("file", "rm", "--recursive", ":/exam")
    volume, messages = backup.restore(method)
    assert messages == b""
    project.run("file", "put", "-", f"{volume}:{FILE}", user="ben")


@pytest.mark.parametrize("revoke", [move_file_out_of_reach, replace_file_by_private_one])
def test_file_does_not_return_to_an_owner_who_lost_it(project, start_mount, tmp_path, revoke):
    backup = Backup(project, tmp_path, author="ben")
    revoke(project, project.mount(start_mount, "ada"))
    backup.restore("files")
    assert project.can_read(FILE, "ada") and not project.can_read(FILE, "ben")


def test_second_restore_keeps_a_revocation_from_the_restored_directory(project, backup):
    backup.restore("files")
    remove_entry(project, None)
    backup.restore("files")
    assert not project.can_read(FILE, "ben")


@pytest.mark.parametrize("path", ["/exam/2027", FILE])
def test_restore_to_another_directory_keeps_an_ancestors_revocation(project, backup, path):
    project.set_rights("/exam", "ben", "none")
    project.run("backup", "restore-files", project.name, *backup.repository, "--path", path,
                "--to", ":/other/restored", user="admin")
    restored_file = FILE.replace(path, "/other/restored")
    assert project.can_read(restored_file, "ada") and not project.can_read(restored_file, "ben")


@pytest.mark.parametrize("method", ["files", "volume", "copy"])
def test_restore_keeps_a_new_owner(project, backup, method):
    project.run("volume", "set", project.name, "--owner", "team", user="admin")
    project.set_rights("/", "system:authuser", "t", user="cleo")
    volume, _ = backup.restore(method)
    assert not project.can_read(FILE, "ada", volume)
    assert project.cell.run_json("volume", "show", volume)["owner"] == "team"
    project.run("file", "put", "-", f"{volume}:/exam/new", user="cleo")


def test_restore_keeps_a_revocation_in_a_large_tree(project, start_mount, tmp_path):
    project.set_rights("/", "ben", "read")
    source = tmp_path / "source/outer/inner"
    source.mkdir(parents=True)
    for index in range(4200):  # More than one call.
        (source / str(index)).touch()
    project.run("file", "put", tmp_path / "source", ":/exam")
    backup = Backup(project, tmp_path)
    for name in "0", "999":
        os.chmod(project.mount(start_mount, "ada") / "exam/outer/inner" / name, 0o600)
    _, messages = backup.restore("files")
    assert messages.startswith(b"2 files")


def test_revocation_during_a_restore_of_files_stops_it(project, backup, start_mount):
    mount = start_mount(project.cell, project.name)
    assert len(os.listdir(mount.path)) == 2
    with mount.freeze():  # The creation of the copy waits for its confirmation.
        commands = [project.start_command("backup", "restore-files", project.name,
                                          *backup.repository, "--path", "/exam", user="admin")]
        wait_until(lambda: len(project.list_names("/")) == 3)
        commands.append(project.start_command("acl", "set", ":/exam/2027", "ben", "none"))
        wait_until(lambda: "ben" not in project.get_acl("/exam/2027"))
    assert [command.wait() for command in commands] == [1, 0]
    assert project.list_names("/") == ["exam", "other"]
    assert not project.can_read(FILE, "ben")


def test_file_whose_last_mode_is_forgotten_comes_back_private(project, start_mount, tmp_path):
    (tmp_path / "source").mkdir()
    for index in range(32 * 256):  # The history has 256 buckets of 32 changes, by inode number.
        (tmp_path / "source" / str(index)).touch()
    project.run("file", "put", tmp_path / "source", ":/many")
    backup = Backup(project, tmp_path)
    root = project.mount(start_mount, "ada")
    remove_private_file(project, root)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda path: path.chmod(0o600), (root / "many").iterdir()))
    backup.restore("files")
    assert not project.can_read(FILE, "ben")
    assert project.can_read("/exam/2027/questions", "ben")


@pytest.fixture
def release_project(project):
    """Releases the project, in which ben can read FILE, and returns a function that repeats it."""
    def release():
        project.run("volume", "release", project.name, user="admin")

    project.set_rights("/", "ben", "read")
    for path in FILE, "/other/file":
        project.write_file(path)
    project.run("volume", "add-replica", project.name, user="admin")
    release()
    return release


@pytest.mark.parametrize("revoke", REVOCATIONS)
def test_rollback_to_revoked_access_needs_the_option(project, release_project, start_mount, revoke):
    revoke(project, project.mount(start_mount, "ada"))
    release_project()
    result = project.run("volume", "rollback", project.name, user="admin", status=1)
    assert b" /exam" in result.stderr
    assert not project.can_read(FILE, "ben", f"{project.name}.readonly")
    project.run("volume", "rollback", project.name, "--restore-access", user="admin")
    assert project.can_read(FILE, "ben", f"{project.name}.readonly")


def test_rollback_brings_back_deleted_files_despite_a_revoked_write(project, release_project):
    project.set_rights("/", "cleo", "write", "--recursive")
    release_project()
    project.set_rights("/", "cleo", "read", "--recursive")
    project.run("file", "rm", "--recursive", ":/exam")
    release_project()
    project.run("volume", "rollback", project.name, user="admin")
    assert project.can_read(FILE, "ben", f"{project.name}.readonly")


def test_acl_set_names_a_release_that_still_gives_the_access(project, release_project):
    project.run("file", "mkdir", ":/unreleased")
    for path, principal, rights in [("/exam", "ben", "write"), ("/exam", "cleo", "none"),
                                    ("/unreleased", "ben", "none")]:
        assert project.set_rights(path, principal, rights).stderr == b""
    for arguments in [("set", ":/exam", "ben", "none"), ("copy", ":/unreleased", ":/other"),
                      ("set", "--negative", "--recursive", ":/", "ben", "r")]:
        assert b".readonly still gives" in project.run("acl", *arguments).stderr
    release_project()
    assert project.set_rights("/exam", "ben", "none").stderr == b""
