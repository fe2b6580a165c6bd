"""Commands report true state, and one bad item or a stalled pipe stops nothing else."""

import re
import subprocess

import pytest

from support.identity import create_user


def test_user_show_omits_what_the_caller_may_not_inspect(cell):
    token_file = create_user(cell, "ada")
    cell.run("user", "create", "ben")
    cell.run("user", "disable", "ben")
    assert set(cell.run_json("user", "show", "ben", token_file=token_file)) == {"id", "name"}
    assert cell.run_json("user", "show", "ada", token_file=token_file)["is_disabled"] is False
    assert cell.run_json("user", "show", "ben")["is_disabled"] is True


def test_refused_member_fails_only_its_own_row(cell, tmp_path):
    path = tmp_path / "people.csv"
    path.write_text("user,groups\ncleo,staff\nanonymous,staff\ndan,staff\n")
    assert cell.run_json("user", "import", path, status=3)["failed_count"] == 1
    assert cell.run_json("group", "show", "staff")["members"] == ["cleo", "dan"]


def test_import_that_changes_only_groups_is_partly_done(cell, tmp_path):
    path = tmp_path / "people.csv"
    path.write_text("user,groups\nfay,course\ngus,course\n")
    cell.run("user", "import", path)
    path.write_text("user,groups,volume\nfay,course,user.gus\n")
    assert cell.run_json("user", "import", path, "--sync-groups", status=3)["failed_count"] == 1
    assert cell.run_json("group", "show", "course")["members"] == ["fay"]
    path.write_text("user,volume\nfay,user.gus\n")
    cell.run("user", "import", path, status=1)


def test_deleted_owner_of_a_group_is_marked(cell):
    cell.run("group", "create", "hal:friends", token_file=create_user(cell, "hal"))
    user_id = cell.run_json("user", "show", "hal")["id"]
    cell.run("user", "delete", "hal")
    assert cell.run_json("group", "show", "hal:friends")["owner"] == f"hal#{user_id}"


def test_capped_upload_does_not_time_out_while_other_files_complete(cell, tmp_path):
    token_file = create_user(cell, "ida")
    name = cell.create_volume("--owner", "ida")
    (tmp_path / "tree").mkdir()
    for index in range(60):
        (tmp_path / "tree" / str(index)).touch()
    cell.run("user", "cap", "ida", "--calls", 5)
    cell.run("file", "put", tmp_path / "tree", f"{name}:/tree", "--timeout", 4,
             token_file=token_file)


def test_recursive_acl_change_can_remove_its_caller(cell):
    token_file = create_user(cell, "eve")
    name = cell.create_volume()
    cell.run("acl", "set", f"{name}:/", "eve", "all")
    cell.run("file", "mkdir", "--parents", f"{name}:/data/raw/2027")
    cell.run("acl", "set", "--recursive", f"{name}:/data", "eve", "none", token_file=token_file)
    rows = cell.run_json("acl", "show", "--recursive", f"{name}:/data")
    assert {row["principal"] for row in rows} == {"admin"}


@pytest.mark.parametrize("verb", ["put", "get"])
def test_timeout_applies_to_a_stalled_pipe(cell, verb):
    path = cell.create_volume() + ":/file"
    contents = b"contents" * 400_000
    cell.run("file", "put", "-", path, "--timeout", 60, stdin=contents)
    arguments = ["-", path] if verb == "put" else [path, "-"]
    with cell.start_command("file", verb, *arguments, "--timeout", 1,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.wait(timeout=30) == 1
        finally:
            process.kill()
    assert cell.run("file", "get", path, "-", "--timeout", 60).stdout == contents


def test_timeout_applies_to_a_stalled_pipe_that_also_takes_the_errors(cell):
    path = cell.create_volume() + ":/file"
    cell.write_file(path, bytes(3 << 20))
    with cell.start_command("file", "get", path, "-", "--timeout", 1, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT) as process:
        try:
            assert process.wait(timeout=30) == 1
        finally:
            process.kill()


def test_added_partition_may_be_configured_with_a_trailing_slash(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    cell.run("partition", "add", "file-0", tmp_path)
    config_path = cell.get_node_config_path("file-0")
    config_path.write_text(
        re.sub(r"(data_directories = \[[^]]*)", rf'\1, "{tmp_path}/"', config_path.read_text()))
    cell.run("server", "restart", "file-0")
    assert len(cell.run_json("partition", "list", "file-0")) == 2


@pytest.mark.parametrize("command", [("key", "add"), ("volume", "dump", "root.cell")])
def test_unreachable_output_path_is_an_error(cell, tmp_path, command):
    (tmp_path / "loop").symlink_to("loop")  # Unlike a directory's mode, it also stops root.
    assert b"loop" in cell.run(*command, "--output", tmp_path / "loop/file", status=1).stderr


@pytest.mark.parametrize("target", ["directory/", "mounted", "OldFiles"])
def test_restored_file_displaces_no_directory(cell, tmp_path, target):
    name = cell.create_volume()
    cell.run("mountpoint", "create", f"{name}:/mounted", cell.create_volume())
    for path in ("file", "directory/data"):
        cell.write_file(f"{name}:/{path}", b"data")
    cell.run("backup", "run", "--volume", name, "--repository", tmp_path)
    expected_listing = cell.run("file", "ls", f"{name}:/").stdout
    cell.run("backup", "restore-files", name, "--path", "/file", "--to", f"{name}:/{target}",
             "--repository", tmp_path, status=1)
    assert cell.run("file", "ls", f"{name}:/").stdout == expected_listing
