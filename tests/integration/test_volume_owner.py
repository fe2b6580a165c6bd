"""A volume's owner controls it, also where other users have private directories."""

import json
import os

import pytest

from support.cell import wait_until


@pytest.fixture
def scratch(project, start_mount):
    """The path of ben's private /scratch in his mount. It has a nested private directory."""
    project.set_rights("/", "ben", "write")
    path = project.mount(start_mount, "ben") / "scratch"
    path.mkdir(mode=0o700)
    (path / "secret-outer").mkdir(mode=0o700)
    (path / "secret-outer/secret-inner").mkdir()
    (path / "secret-outer/secret-inner/secret-file").write_bytes(bytes(range(256)) * 4096)
    return path


def test_recursive_change_reaches_inside_a_private_directory(project, scratch):
    for index in range(1100):  # More than one page of a listing.
        os.symlink("target", scratch / f"link{index}")
    result = project.set_rights("/", "ben", "read", "--recursive")
    assert result.stdout + result.stderr == b""
    for directory in scratch, scratch / "secret-outer/secret-inner":
        with pytest.raises(PermissionError):
            (directory / "new").touch()
    assert (scratch / "secret-outer/secret-inner/secret-file").stat().st_size == 1 << 20

    project.set_rights("/", "ada", "all", "--recursive")
    project.run("file", "ls", ":/scratch", status=1)
    result = project.run("acl", "show", "--recursive", ":/", status=3)
    assert b"/scratch" in result.stderr and b"secret" not in result.stdout + result.stderr


def test_recursive_change_reaches_a_directory_that_is_created_meanwhile(project, start_mount):
    project.set_rights("/", "ben", "write")
    project.run("file", "mkdir", ":/inner")
    mount = start_mount(project.cell, project.name)
    assert os.listdir(mount.path) == ["inner"]
    with mount.freeze():  # The first change waits for its confirmation.
        commands = [project.start_command("acl", "set", "--recursive", ":/", "ben", "read")]
        wait_until(lambda: project.get_acl("/inner")["ben"] == "rl")
        commands.append(project.start_command("file", "mkdir", ":/late", user="ben"))
        wait_until(lambda: "late" in project.list_names("/"))
    assert [command.wait() for command in commands] == [0, 0]
    assert project.get_acl("/late")["ben"] == "rl"


def test_other_administrator_of_a_tree_changes_the_rest(project, scratch):
    project.set_rights("/", "cleo", "all", "--recursive")
    project.run("file", "mkdir", ":/results")
    result = project.set_rights("/", "ben", "read", "--recursive", user="cleo", status=3)
    assert b"/scratch" in result.stderr
    assert not project.can_write("/results", "ben")
    project.run("file", "rm", "--recursive", ":/scratch", user="cleo", status=1)
    assert (scratch / "secret-outer/secret-inner/secret-file").exists()


def test_owner_frees_the_quota_of_a_private_directory(project, scratch):
    project.run("volume", "snapshot", project.name, user="admin")
    project.run("file", "rm", "--recursive", ":/scratch")
    assert not scratch.exists()
    wait_until(lambda: json.loads(project.run("quota", ":/", "--json").stdout)["file_count"] == 1)
    path = "/scratch/secret-outer/secret-inner/secret-file"
    assert not project.can_read(path, "ada", f"{project.name}.backup")


def test_removal_of_a_private_directory_opens_no_hard_link(project, scratch, start_mount):
    root = project.mount(start_mount, "ada")
    (scratch.parent / "draft").write_text("shared")
    os.link(root / "draft", root / "link")
    (scratch.parent / "draft").rename(scratch / "draft")
    (scratch / "draft").write_text("private")
    os.link(scratch / "draft", scratch / "secret-outer/draft")
    (scratch / "published").write_text("published")
    os.link(scratch / "published", scratch.parent / "published")
    assert not project.can_read("/link", "ada")
    project.run("file", "rm", "--recursive", ":/scratch")
    assert not project.can_read("/link", "ada")
    assert project.can_read("/published", "ada")


def test_implied_limit_on_files_is_shown(project, start_mount):
    result = project.cell.run_json("volume", "set", project.name, "--quota", "1G")
    rows = project.cell.run_json("volume", "list", "--usage")
    status = os.statvfs(project.mount(start_mount, "ada"))
    assert {result["quota_files"], status.f_files, status.f_ffree + 1,
            next(row for row in rows if row["name"] == project.name)["quota_files"],
            project.cell.run_json("quota", project.name)["quota_files"],
            project.cell.run_json("volume", "show", project.name)["quota_files"]} == {1 << 20}


@pytest.mark.parametrize("new_owner", ["cleo", "team"])
def test_new_owner_replaces_the_former_everywhere(project, scratch, start_mount, new_owner):
    root = project.mount(start_mount, "ada")
    for index in range(150):  # More than one commit.
        (root / f"data/{index}").mkdir(parents=True)
    (root / "data/149/file").write_text("data")
    project.set_rights("/", "system:authuser", "l", "--recursive")
    project.set_rights("/data/149", new_owner, "all", "--negative")
    assert (root / "data/149/file").read_text() == "data"

    project.run("volume", "set", project.name, "--owner", new_owner, user="admin")
    with pytest.raises(PermissionError):
        (root / "data/149/file").read_text()
    assert project.can_write("/data/149", "cleo")
    assert project.get_acl("/scratch/secret-outer") == {
        new_owner: "rlidwka", "ben": "rlidwk", "system:authuser": "l"}
    project.set_rights("/", "ada", "all", status=1)
    project.run("file", "ls", ":/scratch", user="cleo", status=1)

    project.set_rights("/data/149", "ada", "read", user="cleo")
    project.run("volume", "set", project.name, "--quota", "1G", user="admin")
    assert project.can_read("/data/149/file", "ada")


def test_owner_that_changes_twice_while_the_server_is_down(start_cell):
    cell = start_cell(location_servers=1)
    cell.run("user", "create", "ada", "ben", "cleo")
    volume = cell.create_volume("--owner", "ada")
    cell.write_file(f"{volume}:/directory/file", b"data")
    cell.run("acl", "set", f"{volume}:/directory", "ben", "write")
    cell.kill_node("file-0")
    for owner in "ben", "cleo":
        command = cell.start_command("volume", "set", volume, "--owner", owner)
        wait_until(lambda: cell.run_json("volume", "show", volume)["owner"] == owner)
        command.kill()
        command.wait()
    cell.start_node("file-0")
    wait_until(lambda: [row["principal"] for row in cell.run_json(
        "acl", "show", "--recursive", f"{volume}:/")] == ["cleo", "cleo"])


def test_private_root_passes_to_the_new_owner(project, start_mount):
    project.write_file("/file")
    project.set_rights("/", "system:authuser", "read")
    project.mount(start_mount, "ada").chmod(0o700)
    project.run("volume", "set", project.name, "--owner", "ben", user="admin")
    assert project.can_read("/file", "ben") and not project.can_read("/file", "ada")
