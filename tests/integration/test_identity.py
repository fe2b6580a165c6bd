"""Users, groups, revocation, enrolment, key rotation and `user import`."""

import shutil

import pytest

from support.cell import run_cellfs, wait_until
from support.identity import create_user, issue_token, restart_supervisor, run_enrolled_node


def wait_for_access(cell, path, token_file, is_expected):
    wait_until(lambda: is_expected == (
        cell.run("file", "get", path, "-", token_file=token_file, status=None).returncode == 0))


def create_shared_file(cell, principal):
    volume = cell.create_volume()
    cell.run("acl", "set", f"{volume}:/", principal, "read")
    cell.write_file(f"{volume}:/file", b"contents")
    return f"{volume}:/file"


def test_nested_group_grants_access_until_a_link_is_removed(cell):
    token = create_user(cell, "nested")
    cell.run("group", "create", "inner", "outer")
    path = create_shared_file(cell, "outer")
    cell.run("file", "get", path, "-", token_file=token, status=1)
    cell.run("group", "add", "inner", "nested")
    cell.run("group", "add", "outer", "inner")
    assert b"cycle" in cell.run("group", "add", "inner", "outer", status=1).stderr
    wait_for_access(cell, path, token, True)
    cell.run("group", "remove", "outer", "inner")
    wait_for_access(cell, path, token, False)


@pytest.mark.parametrize("verb", ["disable", "revoke", "revoke-token", "delete"])
def test_revocation_reaches_the_file_server(cell, verb):
    token = create_user(cell, verb)
    path = create_shared_file(cell, verb)
    wait_for_access(cell, path, token, True)
    cell.run("user", verb, token if verb == "revoke-token" else verb)
    wait_for_access(cell, path, token, False)
    if verb.startswith("revoke"):
        wait_for_access(cell, path, issue_token(cell, verb), True)
    elif verb == "delete":
        cell.run("file", "get", path, "-", token_file=create_user(cell, verb), status=1)


def test_users_manage_only_their_own_groups(cell):
    owner, other = create_user(cell, "owner"), create_user(cell, "other")
    cell.run("group", "create", "owner:friends", token_file=owner)
    for command in ("group create staff", "group create owner:more", "user create third",
                    "group add owner:friends other", "group add system:administrators other",
                    "group show owner:friends", "group delete owner:friends", "user revoke owner"):
        cell.run(*command.split(), token_file=other, status=1)
    cell.run("group", "add", "owner:friends", "other", token_file=owner)
    assert cell.run_json("group", "show", "owner:friends", token_file=other)["members"] == ["other"]
    records = cell.run_json("audit", "list", "--user", "owner")
    assert [record["method"] for record in records] == ["CreatePrincipals", "ChangeGroupMembers"]
    assert "owner:friends" in records[1]["request"]
    assert cell.run_json("audit", "list", "--user", "other") == []


def test_file_servers_and_supervisors_log_administrative_calls(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"private contents")
    cell.run("backup", "run", "--repository", cell.directory / "repository")
    cell.run("volume", "damage", volume)
    cell.run("check", "run", "--repository", cell.directory / "repository")
    cell.run("partition", "add", "file-0", tmp_path)
    audit_path = cell.directory / "nodes/file-0/log/file-0-audit.jsonl"
    audit_path.rename(f"{audit_path}.1")  # As logrotate does.
    cell.run("user", "uncap", "admin")
    cell.run("server", "restart", "file-0")
    assert len(audit_path.read_text().splitlines()) == 2
    log_text = "\n".join(cell.read_log_lines())
    for method in ("DamageVolume", "RepairVolume", "AddPartition", "SetUserCap", "ControlServer"):
        assert f"audit: admin called {method}" in log_text
    assert "private contents" not in log_text

    records = cell.run_json("audit", "list", "--user", "admin")
    assert [record["method"] for record in records if record["node"] == "file-0"][-3:] == [
        "AddPartition", "SetUserCap", "ControlServer"]
    assert ("CreateVolumes", None) in [(record["method"], record["node"]) for record in records]
    assert cell.run_json("audit", "list", "--count", 1) == records[-1:]
    assert b"private contents" not in cell.run("audit", "list").stdout


def test_maintainer_compares_only_the_directories_that_it_can_list(cell):
    token = create_user(cell, "packager")
    volume = cell.create_volume("--replicas", 1)
    cell.run("acl", "set", f"{volume}:/", "packager", "write")
    cell.run("volume", "diff", volume, token_file=token, status=1)
    cell.run("volume", "set", volume, "--add-maintainer", "packager")
    cell.run("volume", "release", volume)
    cell.run("volume", "snapshot", volume, "draft")
    cell.run("volume", "diff", volume, "--snapshot", "draft", token_file=token, status=1)
    cell.run("file", "mkdir", f"{volume}:/directory")
    cell.write_file(f"{volume}:/directory/file", b"")

    def list_changed_paths(**options):
        return [row["path"] for row in cell.run_json("volume", "diff", volume, **options)]

    assert list_changed_paths(token_file=token) == ["/directory/", "/directory/file"]
    cell.run("acl", "set", f"{volume}:/directory", "packager", "none")
    assert list_changed_paths(token_file=token, status=3) == ["/directory/"]


def test_maintainer_releases_one_volume_and_nothing_else(cell):
    token = create_user(cell, "maintainer")
    volume, other_volume = cell.create_volume("--replicas", 2), cell.create_volume("--replicas", 2)
    cell.run("volume", "set", volume, "--add-maintainer", "maintainer")
    assert cell.run_json("volume", "release", volume, token_file=token)["release"] == 1
    cell.run("volume", "release", other_volume, token_file=token, status=1)
    cell.run("volume", "move", volume, "file-3", token_file=token, status=1)


def test_restarted_file_server_keeps_groups_and_revocations_without_the_database(start_cell):
    cell = start_cell()
    tokens = {name: create_user(cell, name) for name in ("current", "former")}
    cell.run("user", "disable", "former")
    cell.run("group", "add", "system:operators", "former", "current")

    def get_status(name):
        return cell.run("server", "status", "file-0", token_file=tokens[name], status=None)

    cell.run("user", "create", "last-change")
    state_path = cell.get_data_directory("file-0") / "principals"
    wait_until(lambda: state_path.exists() and b"last-change" in state_path.read_bytes())
    for node in ("location-0", "location-1", "location-2", "file-0"):
        cell.kill_node(node)
    cell.start_node("file-0")
    assert get_status("current").returncode == 0
    assert b"disabled" in get_status("former").stderr


def test_invited_file_server_serves_and_the_invitation_works_once(start_cell):
    cell = start_cell()
    with run_enrolled_node(cell, "file", "file-1"):
        wait_until(lambda: cell.run(
            "volume", "create", "new", "--server", "file-1", status=None).returncode == 0)
        cell.write_file("new:/file", b"contents")
        cell.run("volume", "move", "new", "file-0")
    directory = cell.directory / "added/file-1"
    assert (directory / "server.key").stat().st_mode & 0o777 == 0o600
    config = ("--config", directory / "node.toml")
    second_use = run_cellfs("server", "enrol", directory / "invitation", *config, status=1)
    assert b"already used" in second_use.stderr
    run_cellfs("server", "renew", *config)
    cell.run("server", "revoke", "file-1")
    assert b"revoked" in run_cellfs("server", "renew", *config, status=1).stderr


def test_signing_key_and_authority_rotate_while_the_cell_serves(start_cell, tmp_path):
    cell = start_cell()
    nodes = list(cell.get_nodes())
    old_token = create_user(cell, "alice")
    path = create_shared_file(cell, "alice")
    [old_key] = cell.run_json("key", "list")
    cell.run("key", "add", "--output", tmp_path / "token-signing.key")
    cell.run("key", "create-authority", "--output", tmp_path)
    authority_paths = [cell.directory / "ca.pem", *cell.directory.glob("nodes/*/ca.pem")]

    def restart_servers(prepare_node=lambda node: None):
        for node in nodes:
            prepare_node(node)
            restart_supervisor(cell, node)
            assert cell.read_file(path, token_file=old_token) == b"contents"

    for authority_path in authority_paths:
        authority_path.write_text(authority_path.read_text() + (tmp_path / "ca.pem").read_text())
    restart_servers()
    for directory in cell.directory.glob("nodes/location-*"):
        for name in ("token-signing.key", "ca.key"):
            shutil.copy(tmp_path / name, directory)
    shutil.copy(issue_token(cell, "admin"), cell.directory / "admin.token")
    assert b"server renew" in cell.run("key", "retire", old_key["id"], status=1).stderr
    restart_servers(
        lambda node: run_cellfs("server", "renew", "--config", cell.get_node_config_path(node)))
    # A restarted server registers its new token in the background.
    wait_until(lambda: cell.run("key", "retire", old_key["id"], status=None).returncode == 0)
    wait_for_access(cell, path, old_token, False)
    cell.stop()
    for authority_path in authority_paths:
        shutil.copy(tmp_path / "ca.pem", authority_path)
    cell.start()
    assert cell.read_file(path, token_file=issue_token(cell, "alice")) == b"contents"
    assert not any("cellfs1." in line or "PRIVATE" in line for line in cell.read_log_lines())


def test_import_creates_private_homes_and_completes_after_a_failure(cell, tmp_path):
    path = tmp_path / "users.csv"
    path.write_text("user,uid,quota,groups,server\nana,5001,1G,year1,\nben,,,year1,file-9\n")
    assert b"row 3: no such file server" in cell.run("user", "import", path, status=3).stderr
    path.write_text(path.read_text().replace("file-9", "file-1"))
    assert cell.run_json("user", "import", path)["created_volume_count"] == 1
    assert cell.run_json("user", "show", "ana")["id"] == 5001
    assert cell.run_json("group", "show", "year1")["members"] == ["ana", "ben"]
    assert cell.run_json("volume", "show", "user.ana")["quota_bytes"] == 1 << 30
    cell.write_file("root.cell:/users/ana/note", b"private", token_file=issue_token(cell, "ana"))
    assert cell.read_file("user.ana:/note") == b"private"
    cell.run("file", "ls", "user.ana:/", token_file=issue_token(cell, "ben"), status=1)
