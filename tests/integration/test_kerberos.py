"""Login against MIT's KDC, which the test runs on loopback."""

import shutil

import pytest

from support.cell import wait_until
from support.kerberos import KDC_PORT, add_principal, run_realm
from support.proxy import REPLIES, TcpProxy


@pytest.fixture(scope="module")
def cell(start_module_cell):
    cell = start_module_cell(location_servers=1)
    with run_realm(cell, login_lifetime="12s"):
        for principal, keytab in [("host/other", "service"), ("alice/root", "instance"),
                                  ("bob", "bob"), ("carol/admin", "slash"), ("carol.admin", "dot"),
                                  ("host/web.cellfs.test", "host")]:
            add_principal(principal, cell.directory / keytab)
        cell.run("user", "create", "alice", "bob")
        yield cell


def test_ticket_gives_a_token_that_logout_revokes_with_its_renewals(cell, tmp_path):
    token, copy = tmp_path / "token", tmp_path / "copy"
    cell.run("login", token_file=token)
    assert token.stat().st_mode & 0o777 == 0o600
    shutil.copy(token, copy)
    cell.run("login", "--renew", token_file=copy)
    assert copy.read_text() != token.read_text()
    assert cell.run_json("whoami", token_file=copy)["user"] == "alice"
    cell.run("logout", token_file=token)
    assert not token.exists()
    assert b"revoked" in cell.run("whoami", token_file=copy, status=1).stderr


def test_logout_of_a_disabled_user_revokes_the_copies(cell, tmp_path):
    token, copy = tmp_path / "token", tmp_path / "copy"
    cell.run("login", token_file=token)
    shutil.copy(token, copy)
    cell.run("user", "disable", "alice")
    cell.run("logout", token_file=token)
    cell.run("user", "enable", "alice")
    assert b"revoked" in cell.run("whoami", token_file=copy, status=1).stderr


def test_mount_renews_its_token_and_logout_of_the_expired_original_revokes_it(
        cell, start_mount, tmp_path):
    token, copy = tmp_path / "token", tmp_path / "copy"
    volume = cell.create_volume("--owner", "alice")
    cell.run("login", token_file=token)
    shutil.copy(token, copy)
    start_mount(cell, volume, token_file=copy)
    wait_until(lambda: b"expired" in cell.run("whoami", token_file=token, status=None).stderr)
    assert cell.run_json("whoami", token_file=copy)["user"] == "alice"
    cell.run("logout", token_file=token)
    assert b"revoked" in cell.run("whoami", token_file=copy, status=1).stderr


def test_keep_alive_renews_the_token(cell, tmp_path):
    token = tmp_path / "token"
    with cell.start_command("login", "--keep-alive", token_file=token) as process:
        try:
            first_text = wait_until(lambda: token.exists() and token.read_text())
            wait_until(lambda: token.read_text() != first_text)
        finally:
            process.kill()
    assert cell.run_json("whoami", token_file=token)["user"] == "alice"


def test_keep_alive_with_a_keytab_does_not_undo_a_logout(cell, tmp_path, monkeypatch):
    token, profile_path = tmp_path / "token", tmp_path / "krb5.conf"
    host, _ = cell.get_address("location-0")
    with TcpProxy((host, KDC_PORT)) as proxy:
        profile_path.write_text(
            (cell.directory / "krb5.conf").read_text()
            .replace(f"{host}:{KDC_PORT}", proxy.address_text)
            .replace("[libdefaults]", "[libdefaults]\nudp_preference_limit = 1"))
        monkeypatch.setenv("KRB5_CONFIG", str(profile_path))
        with cell.start_command("login", "--keep-alive", "--keytab", cell.directory / "bob",
                                token_file=token) as process:
            try:
                wait_until(token.exists)
                proxy.hold_traffic(REPLIES)
                proxy.wait_for_held_traffic(REPLIES)
                cell.run("logout", token_file=token)
                proxy.release_traffic(REPLIES)
                wait_until(lambda: token.exists() or process.poll() is not None)
            finally:
                process.kill()
    assert not token.exists()


def test_keytab_login_needs_an_enabled_user_of_exactly_that_name(cell, tmp_path):
    def log_in(keytab, status):
        return cell.run("login", "--keytab", cell.directory / keytab,
                        token_file=tmp_path / "token", status=status)

    assert b"bob" in log_in("bob", 0).stdout
    assert b"no such user: alice/root" in log_in("instance", 1).stderr
    assert b"Kerberos" in log_in("missing", 1).stderr
    cell.run("user", "disable", "bob")
    assert b"disabled" in log_in("bob", 1).stderr


def test_imported_users_keep_the_name_mapping_of_openafs(cell, tmp_path):
    def log_in(keytab, status=0):
        return cell.run("login", "--keytab", cell.directory / keytab,
                        token_file=tmp_path / "token", status=status).stdout

    users = tmp_path / "users"
    users.write_text("carol.admin 128/20 7001 -204 -204\nrcmd.web 128/20 7002 -204 -204\n")
    cell.run("user", "import-afs", users)
    assert b"carol.admin" in log_in("slash")
    assert b"rcmd.web" in log_in("host")
    log_in("dot", status=1)
    cell.run("user", "import-afs", users, "--allow-dotted-principals")
    assert b"carol.admin" in log_in("dot")


def test_login_and_logout_leave_the_administrator_token(cell):
    for command in ("login", "logout"):
        cell.run(command, status=1)
    assert cell.run_json("whoami")["user"] == "admin"
