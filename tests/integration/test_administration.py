"""An administrator's daily tasks: listings, rosters, and restores of single files."""

import os
import random

from support.cell import wait_until
from support.identity import create_user


def describe_tree(root):
    def describe_path(path):
        status = path.lstat()
        is_file = path.is_file() and not path.is_symlink()
        return (status.st_mode, status.st_uid, status.st_gid, status.st_nlink, status.st_mtime_ns,
                is_file and (path.read_bytes(), os.listxattr(path)),
                path.is_symlink() and os.readlink(path))

    return {path.relative_to(root): describe_path(path) for path in [root, *root.rglob("*")]}


def test_usage_listing_keeps_the_last_use_across_a_move_and_a_restart(start_cell, tmp_path):
    def get_row(status=0):
        rows = cell.run_json("volume", "list", "--usage", status=status)
        return next(row for row in rows if row["name"] == "home")

    cell = start_cell(file_servers=2, location_servers=1)
    cell.run("user", "create", "ada")
    cell.run("volume", "create", "home", "--owner", "ada", "--quota", "1G", "--server", "file-0")
    cell.run("backup", "run", "--repository", tmp_path)
    cell.run("check", "run")
    assert get_row()["last_use"] is None
    cell.write_file("home:/file", b"x" * 5000)
    row = get_row()
    assert (row["owner"], row["used_bytes"], row["quota_bytes"]) == ("ada", 5000, 1 << 30)
    cell.run("volume", "move", "home", "file-1")
    cell.kill_node("file-1")
    assert get_row(status=3)["used_bytes"] is None
    cell.start_node("file-1")
    assert get_row()["last_use"] == row["last_use"] is not None


def test_owner_lists_snapshots(cell):
    owner, stranger = create_user(cell, "owner"), create_user(cell, "stranger")
    volume = cell.create_volume("--owner", "owner")
    cell.run("volume", "snapshot", volume, "draft")
    rows = cell.run_json("volume", "list-snapshots", volume, token_file=owner)
    assert [row["name"] for row in rows] == ["draft"]
    cell.run("volume", "list-snapshots", volume, token_file=stranger, status=1)


def test_groups_follow_a_roster(cell, tmp_path):
    def import_roster(rows, *options, status=0):
        (tmp_path / "roster").write_text("user,groups\n" + rows)
        return cell.run("user", "import", tmp_path / "roster", *options, status=status).stdout

    def get_members():
        return [cell.run_json("group", "show", group)["members"] for group in ("math", "art")]

    import_roster("ann,math\nben,math;art\n")
    cell.run("group", "create", "tutors")
    cell.run("group", "add", "math", "tutors")
    roster = "ann,math\ncat,math\n"
    assert import_roster(roster, "--sync-groups", "--dry-run").split()[3:] == (
        b"math add cat math remove ben".split())
    import_roster("ann,math;system:administrators\n", "--sync-groups", status=1)
    assert get_members() == [["ann", "ben", "tutors"], ["ben"]]
    import_roster(roster, "--sync-groups")
    assert get_members() == [["ann", "cat", "tutors"], ["ben"]]
    import_roster(roster, "--sync-groups", "--group", "art")
    assert get_members() == [["ann", "cat", "tutors"], []]


def test_files_are_listed_and_restored_with_owners_and_acls(cell, start_mount, tmp_path):
    def run_backup(verb, *options):
        return cell.run_json("backup", verb, *options, "--repository", tmp_path / "repository")

    teacher, pupil = create_user(cell, "teacher"), create_user(cell, "pupil")
    volume = cell.create_volume("--owner", "teacher")
    course = start_mount(cell, volume, token_file=teacher).path / "course"
    (course / "box").mkdir(parents=True)
    for path, rights in ("", "l"), ("course", "l"), ("course/box", "li"):
        cell.run("acl", "set", f"{volume}:/{path}", "pupil", rights)
    (tmp_path / "essay").write_text("essay")
    (tmp_path / "essay").chmod(0o600)
    cell.run("file", "put", tmp_path / "essay", f"{volume}:/course/box/essay", token_file=pupil)
    (course / "data").write_bytes(random.randbytes(3 << 20))
    os.truncate(course / "data", 5 << 20)
    os.setxattr(course / "data", "user.origin", b"lab")
    os.link(course / "data", course / "box/link")
    (course / "symlink").symlink_to("data")
    expected_tree = describe_tree(course)
    expected_acl = cell.run_json("acl", "show", f"{volume}:/course/box")
    run_backup("run", "--volume", volume)

    assert [row["name"] for row in run_backup("ls", volume)] == ["/course"]
    assert {row["name"] for row in run_backup("ls", volume, "--path", "course", "--recursive")} == {
        f"/course/{path}" for path in expected_tree if path.name}

    (course / "box/essay").unlink()
    (course / "newer").write_text("newer")
    cell.run("acl", "set", f"{volume}:/course/box", "pupil", "none")
    replaced_name = run_backup("restore-files", volume, "--path", "/course",
                               "--restore-access")["replaced_name"]
    assert describe_tree(course) == expected_tree
    assert cell.run_json("acl", "show", f"{volume}:/course/box") == expected_acl
    assert (course.with_name(replaced_name) / "newer").read_text() == "newer"

    (course / "box/essay").unlink()
    assert not run_backup("restore-files", volume, "--path", "/course/box/essay")["replaced_name"]
    assert cell.read_file(f"{volume}:/course/box/essay", token_file=pupil) == b"essay"


def test_file_restore_beyond_the_quota_changes_nothing(cell, tmp_path):
    volume = cell.create_volume("--quota", "4M")
    cell.write_file(f"{volume}:/directory/file", b"x" * (3 << 20))
    cell.run("backup", "run", "--volume", volume, "--repository", tmp_path)
    result = cell.run("backup", "restore-files", volume, "--path", "/directory",
                      "--repository", tmp_path, status=1)
    assert b"quota" in result.stderr
    assert [row["name"] for row in cell.run_json("file", "ls", f"{volume}:/")] == ["directory"]


def test_killed_file_restore_leaves_no_incomplete_tree_under_a_final_name(cell, tmp_path):
    def list_names(path):
        return [row["name"] for row in cell.run_json("file", "ls", f"{volume}:/{path}")]

    volume = cell.create_volume()
    for index in range(500):
        (tmp_path / f"tree/{index}").mkdir(parents=True)
    cell.run("file", "put", tmp_path / "tree", f"{volume}:/tree")
    cell.run("backup", "run", "--volume", volume, "--repository", tmp_path / "repository")
    with cell.start_command("backup", "restore-files", volume, "--path", "/tree",
                            "--repository", tmp_path / "repository") as restore:
        wait_until(lambda: len(list_names("")) == 2)
        restore.kill()
    for name in list_names(""):
        assert name.startswith(".cellfs-partial-") or len(list_names(name)) == 500


def test_backup_is_not_restored_into_another_owners_volume_of_its_name(cell, tmp_path):
    def recreate_volume(owner):
        cell.run("volume", "remove", volume)
        cell.run("volume", "create", volume, "--owner", owner)

    for user in "leaver", "successor":
        create_user(cell, user)
    volume = cell.create_volume("--owner", "leaver")
    cell.write_file(f"{volume}:/diary", b"private")
    cell.run("backup", "run", "--volume", volume, "--repository", tmp_path)
    for command in ["restore"], ["restore-files", "--path", "/diary"]:
        recreate_volume("successor")
        assert b"leaver" in cell.run("backup", *command, volume, "--repository", tmp_path,
                                     status=1).stderr
        assert not cell.run_json("file", "ls", f"{volume}:/")
        recreate_volume("leaver")
        cell.run("backup", *command, volume, "--repository", tmp_path)
        assert cell.read_file(f"{volume}:/diary") == b"private"


def test_tables_name_owners_and_unlimited_quotas(cell):
    token = create_user(cell, "author")
    volume = cell.create_volume("--owner", "author")
    cell.write_file(f"{volume}:/file", b"data", token_file=token)
    # A location server that lags does not know the name yet.
    wait_until(lambda: b"author" in cell.run("file", "ls", "--long", f"{volume}:/",
                                             token_file=token).stdout)
    wait_until(lambda: b"author" in cell.run("file", "stat", f"{volume}:/file").stdout)
    assert b"unlimited" in cell.run("volume", "show", volume).stdout


def test_denials_name_the_path_and_the_user(cell):
    token = create_user(cell, "visitor")
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/closed/file", b"data")
    cell.write_file(f"{volume}:/file", b"data")
    cell.run("acl", "set", f"{volume}:/", "visitor", "l")
    for command, path in [("file get {} -", "file"), ("file get {} -", "closed/file"),
                          ("file put - {}", "new"), ("file ls {}", "closed"),
                          ("file rm {}", "file"), ("file mkdir {}", "new"),
                          ("acl set {} visitor all", ""), ("acl show {}", "closed"),
                          ("mountpoint create {} root.cell", "new")]:
        argument = f"{volume}:/{path}"
        result = cell.run(*command.format(argument).split(), token_file=token, status=1)
        error = result.stderr.decode()
        assert argument in error and "visitor" in error and "inode" not in error, command
