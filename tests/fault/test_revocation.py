"""A revocation holds in every cache and node, and the cell's secrets can recover from it."""

import shutil

import pytest

from support.cell import run_supervisor, wait_until
from support.deployment import initialize_cell, run_nodes
from support.identity import create_user, issue_token, stop_supervisor
from support.wall_clock import restart_with_clock_offset

NODES = ("location-0", "file-0")


def wait_for_status(cell, status, *arguments, **options):
    wait_until(lambda: cell.run(*arguments, status=None, **options).returncode == status)


def repeat_cell_init(cell):
    cell.run("cell", "init", cell.directory / "inventory.toml", "--output", cell.directory)


def create_administrator(cell):
    token = create_user(cell, "ada")
    cell.run("group", "add", "system:administrators", "ada")
    return token


@pytest.mark.parametrize("arguments", [
    ("group", "remove", "system:administrators", "admin"),
    ("user", "revoke", "admin"), ("user", "disable", "admin"), ("user", "delete", "admin")])
def test_admin_token_loses_its_role_and_cell_init_writes_one_that_works(tmp_path, arguments):
    with run_nodes(initialize_cell(tmp_path, NODES), "--new-cell") as cell:
        token = create_administrator(cell)
        volume = cell.create_volume("--owner", "ada")
        cell.write_file(f"{volume}:/file", b"private", token_file=token)
        old_token = shutil.copy(tmp_path / "admin.token", tmp_path / "old.token")
        cell.run(*arguments, token_file=token)
        cell.run("user", "create", "ben", status=1)
        wait_for_status(cell, 1, "file", "get", f"{volume}:/file", "-")
        repeat_cell_init(cell)
        cell.run("user", "create", "ben")
        assert cell.read_file(f"{volume}:/file") == b"private"
        cell.run("user", "create", "eve", token_file=old_token, status=1)
        if "delete" not in arguments:
            cell.run("user", "revoke", "admin", token_file=token)
            cell.run("user", "create", "eve", status=1)


def test_restored_cell_accepts_its_new_tokens_and_refuses_those_of_lost_users(tmp_path):
    repository = tmp_path / "repository"
    with run_nodes(initialize_cell(tmp_path / "cell", NODES), "--new-cell") as cell:
        token = create_administrator(cell)
        volume = cell.create_volume()
        cell.run("acl", "set", f"{volume}:/", "system:authuser", "read")
        cell.write_file(f"{volume}:/file", b"members only")
        cell.run("user", "revoke", "admin")
        invitation = tmp_path / "invitation"
        cell.run("server", "invite", "file-0", "--output", invitation, token_file=token)
        cell.run("server", "enrol", invitation, "--config", cell.get_node_config_path("file-0"))
        cell.run("server", "restart", "file-0", token_file=token)
        repeat_cell_init(cell)
        cell.run("backup", "init", "--repository", repository)
        cell.run("backup", "run", "--repository", repository)
        lost_token = create_user(cell, "ben")
    shutil.rmtree(cell.directory / "nodes")
    with run_nodes(initialize_cell(cell.directory, NODES), "--new-cell"):
        cell.run("backup", "restore-cell", "--repository", repository)
        assert cell.read_file(f"{volume}:/file", token_file=token) == b"members only"
        result = cell.run("file", "get", f"{volume}:/file", "-", token_file=lost_token, status=1)
        assert b"lost in a recovery" in result.stderr


def check_logouts_outlast_clock_step(cell, directory, logout_count):
    """The last logout happens while the clock is past the expiry of all tokens."""
    valid_token = create_user(cell, "ada", "--lifetime", "1h")
    tokens = [issue_token(cell, "ada", "--lifetime", "1h") for _ in range(logout_count)]
    for token in tokens[:-1]:
        cell.run("logout", token_file=shutil.copy(token, directory))
    restart_with_clock_offset(cell, "location-0", 7200)
    cell.run("whoami", token_file=valid_token, status=1)
    cell.run("logout", token_file=shutil.copy(tokens[-1], directory))
    restart_with_clock_offset(cell, "location-0", 0)
    cell.run("whoami", token_file=valid_token)
    for token in tokens:
        assert b"revoked" in cell.run("whoami", token_file=token, status=1).stderr


def test_logout_outlasts_a_wall_clock_that_is_ahead(start_cell, tmp_path):
    check_logouts_outlast_clock_step(start_cell(location_servers=1), tmp_path, 32)


def test_many_logouts_outlast_a_wall_clock_that_is_ahead(start_cell, tmp_path):
    check_logouts_outlast_clock_step(start_cell(location_servers=1), tmp_path, 33)


def test_supervisor_refuses_a_revoked_token_after_a_reboot_without_the_database(start_cell):
    cell = start_cell(location_servers=1)
    token = create_administrator(cell)
    node_directory = cell.get_node_config_path("file-0").parent
    state_file = node_directory / "log/file-0-directory"
    cell.run("user", "disable", "admin", token_file=token)
    cell.run("user", "create", "last-change", token_file=token)
    wait_until(lambda: state_file.exists() and b"last-change" in state_file.read_bytes())
    for node in NODES:
        stop_supervisor(cell, node)
    shutil.rmtree(node_directory / "run")
    with run_supervisor(node_directory / "node.toml"):
        wait_for_status(cell, 0, "server", "logs", "file-0", token_file=token)
        assert b"disabled" in cell.run("server", "logs", "file-0", status=1).stderr


def test_returning_disk_brings_back_no_old_copy_of_the_users(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    config_path, first_disk = cell.get_node_config_path("file-0"), cell.get_data_directory("file-0")
    second_disk = first_disk.with_name("second")
    second_disk.mkdir()
    config_path.write_text(config_path.read_text().replace('["data"', '["data", "second"'))
    cell.run("server", "restart", "file-0")
    token = create_administrator(cell)

    def wait_for_saved_user(disk, name):
        cell.run("user", "create", name)
        path = disk / "principals"
        wait_until(lambda: path.exists() and name.encode() in path.read_bytes())

    wait_for_saved_user(first_disk, "before-the-failure")
    cell.run("server", "stop", "file-0")
    absent_disk = first_disk.rename(first_disk.with_name("absent"))
    first_disk.touch()
    cell.run("server", "start", "file-0")
    cell.run("user", "disable", "ada")
    wait_for_saved_user(second_disk, "after-the-failure")
    cell.kill_node("location-0")
    cell.run("server", "stop", "file-0")
    first_disk.unlink()
    absent_disk.rename(first_disk)
    cell.run("server", "start", "file-0")
    result = cell.run("server", "status", "file-0", token_file=token, status=None)
    assert b"disabled" in result.stderr + result.stdout


@pytest.mark.parametrize("verb", ["disable", "revoke"])
def test_revoked_user_loses_a_cached_release(cell, start_mount, verb):
    token = create_user(cell, verb)
    volume = cell.create_volume()
    cell.run("acl", "set", f"{volume}:/", verb, "read")
    cell.write_file(f"{volume}:/file", b"restricted")
    cell.run("volume", "release", volume)
    path = start_mount(cell, f"{volume}.readonly", token_file=token).path / "file"

    def is_readable():
        try:
            return list(path.parent.iterdir()) == [path] and path.read_bytes() == b"restricted"
        except PermissionError:
            return False

    assert is_readable() and is_readable()
    cell.run("user", verb, verb)
    wait_until(lambda: not is_readable(), timeout_s=30)
    with pytest.raises(PermissionError):
        path.read_bytes()


def test_entries_of_a_deleted_user_are_marked_and_can_be_removed(cell):
    volume = cell.create_volume()
    cell.run("user", "create", "leaver")
    old_name = f"leaver#{cell.run_json('user', 'show', 'leaver')['id']}"
    cell.run("acl", "set", f"{volume}:/", "leaver", "all", "--negative")
    cell.run("volume", "set", volume, "--add-maintainer", "leaver")
    cell.run("user", "delete", "leaver")
    cell.run("user", "create", "leaver")

    def list_denied_names():
        rows = cell.run_json("acl", "show", f"{volume}:/")
        return [row["principal"] for row in rows if row["effect"] == "deny"]

    wait_until(lambda: list_denied_names() == [old_name])
    cell.run("acl", "set", f"{volume}:/", old_name, "none", "--negative")
    cell.run("volume", "set", volume, "--remove-maintainer", old_name)
    assert list_denied_names() == []


def test_maintainer_cannot_bring_back_an_earlier_acl(cell):
    token = create_user(cell, "maintainer")
    volume = cell.create_volume()
    cell.run("volume", "set", volume, "--add-maintainer", "maintainer")
    for rights in "read", "none":
        cell.run("acl", "set", f"{volume}:/", "system:anyuser", rights)
        cell.run("acl", "set", f"{volume}:/", "maintainer", "read")
        cell.run("volume", "release", volume, token_file=token)
    assert b"operator" in cell.run("volume", "rollback", volume, token_file=token, status=1).stderr
    cell.run("volume", "rollback", volume, "--restore-access")
