"""A step that replaces keys or credentials locks nobody out."""

import os
import shutil
import subprocess

import pytest

from support.cell import run_cellfs, wait_until
from support.deployment import initialize_cell
from support.identity import create_user, issue_token, restart_supervisor

SERVICE_ACCOUNT = 60001
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


def renew_node(cell, node):
    run_cellfs("server", "renew", "--config", cell.get_node_config_path(node))


def add_signing_key(cell, tmp_path, members):
    """Returns the ID of the previous key."""
    [old_key] = cell.run_json("key", "list")
    cell.run("key", "add", "--output", tmp_path / "token-signing.key")
    for member in members:
        shutil.copy(tmp_path / "token-signing.key", cell.get_node_config_path(member).parent)
    return old_key["id"]


def test_key_stays_while_a_member_signs_with_it(start_cell, tmp_path):
    cell = start_cell(location_servers=3)
    key_id = add_signing_key(cell, tmp_path, ["location-0", "location-1"])
    for _ in range(5):
        wait_until(lambda: b"location-2 still signs" in cell.run(
            "key", "retire", key_id, status=1).stderr)


def test_key_stays_for_a_file_server_and_supervisors_adopt_renewed_tokens(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    key_id = add_signing_key(cell, tmp_path, ["location-0"])
    old_key = tmp_path / "old.key"
    shutil.copy(cell.directory / "secrets/token-signing.key", old_key)
    shutil.copy(issue_token(cell, "admin"), cell.directory / "admin.token")
    renew_node(cell, "location-0")
    cell.run("server", "restart", "location-0")
    wait_until(lambda: [key["servers"] for key in cell.run_json("key", "list")
                        if key["id"] == key_id] == [["file-0"]])
    assert b"file-0" in cell.run("key", "retire", key_id, status=1).stderr
    renew_node(cell, "file-0")
    cell.run("server", "restart", "file-0")
    wait_until(lambda: cell.run("key", "retire", key_id, status=None).returncode == 0)

    token = create_user(cell, "ben")
    for verb, status in ("add", 0), ("remove", 1):
        cell.run("group", verb, "system:operators", "ben")
        wait_until(lambda: status == cell.run("server", "logs", "file-0", token_file=token,
                                              status=None).returncode)
    cell.run("server", "restart", "file-0")
    shutil.copy(old_key, cell.get_node_config_path("location-0").with_name("token-signing.key"))
    result = cell.run("user", "token", "ben", "--output", token, "--timeout", "5s", status=None)
    assert result.returncode != 0
    assert cell.run_json("whoami", token_file=token)["user"] == "ben"


def test_status_names_a_supervisor_whose_token_is_refused(start_cell):
    cell = start_cell(location_servers=1)
    cell.run("server", "revoke", "file-0")
    wait_until(lambda: b"refuses the node's token" in cell.run("status", status=None).stdout)


def test_running_mount_follows_a_rotation_of_the_authority(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    path = start_mount(cell, cell.create_volume(), "--outage-timeout", "30s").path / "file"
    path.write_bytes(b"before")
    cell.run("key", "create-authority", "--output", tmp_path)
    for authority_path in cell.directory / "ca.pem", *cell.directory.glob("nodes/*/ca.pem"):
        authority_path.write_text(authority_path.read_text() + (tmp_path / "ca.pem").read_text())
    shutil.copy(tmp_path / "ca.key", cell.directory / "nodes/location-0")
    renew_node(cell, "file-0")
    restart_supervisor(cell, "file-0")
    path.write_bytes(b"after")


def test_mount_reconnects_while_its_authority_file_is_blocked(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    for name in "client.toml", "ca.pem":
        shutil.copy(cell.directory / name, tmp_path)
    path = start_mount(cell, cell.create_volume(), "--config", tmp_path / "client.toml",
                       token_file=cell.directory / "admin.token").path
    (tmp_path / "ca.pem").unlink()
    os.mkfifo(tmp_path / "ca.pem")
    with open(tmp_path / "ca.pem", "r+b", buffering=0):  # Its readers wait until it is closed.
        for name in "first", "second":  # A read can start one second after the last one.
            cell.run("server", "restart", "file-0")
            subprocess.run(["mkdir", path / name], check=True, timeout=60)


@requires_root
def test_credentials_that_root_replaces_keep_their_owner(start_cell):
    cell = start_cell(location_servers=1)
    token = create_user(cell, "service")
    paths = [token, *cell.get_node_config_path("file-0").parent.glob("server.*")]
    for path in paths:
        os.chown(path, SERVICE_ACCOUNT, SERVICE_ACCOUNT)
    previous_contents = [path.read_bytes() for path in paths]
    renew_node(cell, "file-0")
    cell.run("user", "token", "service", "--output", token)
    for path, contents in zip(paths, previous_contents):
        assert (path.stat().st_uid, path.read_bytes() != contents) == (SERVICE_ACCOUNT, True)


def test_enrolment_that_cannot_succeed_changes_nothing(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    invitation = tmp_path / "invitation"
    cell.run("server", "invite", "location-0", "--output", invitation)
    result = run_cellfs("server", "enrol", invitation, "--config",
                        cell.get_node_config_path("location-0"), status=1)
    assert b"without --kind location" in result.stderr
    renew_node(cell, "location-0")

    config_path = cell.get_node_config_path("file-0")
    broken_path = config_path.with_name("broken.toml")
    broken_path.write_text(config_path.read_text().replace('"server.key"', '"absent/server.key"'))
    cell.run("server", "invite", "file-0", "--output", invitation)
    run_cellfs("server", "enrol", invitation, "--config", broken_path, status=1)
    renew_node(cell, "file-0")
    run_cellfs("server", "enrol", invitation, "--config", config_path)


def test_cell_init_without_the_secrets_keeps_the_cell_files(tmp_path):
    initialize_cell(tmp_path)
    token = (tmp_path / "admin.token").read_bytes()
    shutil.rmtree(tmp_path / "secrets")
    result = run_cellfs("cell", "init", tmp_path / "inventory.toml", "--output", tmp_path, status=1)
    assert b"secrets" in result.stderr
    assert (tmp_path / "admin.token").read_bytes() == token


@requires_root
def test_full_log_disk_drops_no_audit_entry(start_cell):
    cell = start_cell(location_servers=1)
    cell.run("user", "create", "ada")
    log_directory = cell.get_node_config_path("file-0").with_name("log")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "log", log_directory], check=True)
    try:
        restart_supervisor(cell, "file-0")
        cell.run("status", "--wait")
        audit_path, filler = log_directory / "file-0-audit.jsonl", log_directory / "filler"
        subprocess.run(["cp", "/dev/zero", filler], capture_output=True)
        cell.run("user", "cap", "ada", "--calls", 1001)
        assert audit_path.read_text().count("SetUserCap") == 1
        with audit_path.open("ab") as audit_file:  # Uses up the reserve, and ends within a line.
            subprocess.run(["cat", "/dev/zero"], stdout=audit_file, stderr=subprocess.DEVNULL)
        assert cell.run("user", "cap", "ada", "--calls", 1002, status=None).returncode != 0
        filler.unlink()
        cell.run("user", "cap", "ada", "--calls", 1003)
        assert cell.run("audit", "list").stdout.count(b"SetUserCap") == 2
    finally:
        subprocess.run(["umount", "--lazy", log_directory], check=True)
