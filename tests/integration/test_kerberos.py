"""Login against MIT's KDC, which the test runs on loopback."""

import os
import shutil
import subprocess
import tomllib

import pytest

from support.cell import REPOSITORY_ROOT, wait_until

REALM = "CELLFS.TEST"
KDC_PORT = 18088
KDC_PREFIX = REPOSITORY_ROOT / "build/unpacked/krb5-kdc/usr"
ADMIN_SERVER_PREFIX = REPOSITORY_ROOT / "build/unpacked/krb5-admin-server/usr"
CONFIGURATION = """
[libdefaults]
default_realm = {realm}
dns_lookup_kdc = false
dns_lookup_realm = false
[kdcdefaults]
kdc_listen = {address}
kdc_tcp_listen = {address}
[dbmodules]
db_module_dir = {plugin_directory}
[realms]
{realm} = {{
  kdc = {address}
  database_name = {directory}/principals
  key_stash_file = {directory}/stash
}}
"""


def create_realm(directory):
    subprocess.run(["kdb5_util", "create", "-s", "-P", "test"], check=True)
    for principal, keytab in [("cellfs/local", "service"), ("host/other", "service"),
                              ("alice", "alice"), ("alice/root", "instance"), ("bob", "bob")]:
        subprocess.run(["kadmin.local", "addprinc", "-randkey", principal], check=True)
        subprocess.run(["kadmin.local", "ktadd", "-k", directory / keytab, principal], check=True)


@pytest.fixture(scope="module")
def cell(start_module_cell):
    cell = start_module_cell(location_servers=1)
    config_path = cell.get_node_config_path("location-0")
    host = tomllib.loads(config_path.read_text())["node"]["address"].split(":")[0]
    profile_path = cell.directory / "krb5.conf"
    profile_path.write_text(CONFIGURATION.format(
        realm=REALM, address=f"{host}:{KDC_PORT}", directory=cell.directory,
        plugin_directory=next(KDC_PREFIX.glob("lib/*/krb5/plugins/kdb"))))
    with pytest.MonkeyPatch.context() as patch:
        for prefix in KDC_PREFIX, ADMIN_SERVER_PREFIX:
            patch.setenv("PATH", str(prefix / "sbin"), prepend=os.pathsep)
        patch.setenv("KRB5_CONFIG", str(profile_path))
        patch.setenv("KRB5_KDC_PROFILE", str(profile_path))
        patch.setenv("KRB5CCNAME", str(cell.directory / "tickets"))
        create_realm(cell.directory)
        config_path.write_text(config_path.read_text().replace("[location_server]", (
            f'[location_server]\nkerberos_keytab_file = "{cell.directory}/service"\n'
            'login_lifetime = "12s"')))
        cell.run("server", "restart", "location-0")
        cell.run("user", "create", "alice", "bob")
        with subprocess.Popen(["krb5kdc", "-n"]) as kdc:
            try:
                wait_until(lambda: subprocess.call(
                    ["kinit", "-k", "-t", cell.directory / "alice", "alice"]) == 0)
                yield cell
            finally:
                kdc.kill()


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


def test_keep_alive_renews_the_token(cell, tmp_path):
    token = tmp_path / "token"
    with cell.start_command("login", "--keep-alive", token_file=token) as process:
        try:
            first_text = wait_until(lambda: token.exists() and token.read_text())
            wait_until(lambda: token.read_text() != first_text)
        finally:
            process.kill()
    assert cell.run_json("whoami", token_file=token)["user"] == "alice"


def test_keytab_login_needs_an_enabled_user_of_exactly_that_name(cell, tmp_path):
    def log_in(keytab, status):
        return cell.run("login", "--keytab", cell.directory / keytab,
                        token_file=tmp_path / "token", status=status)

    assert b"bob" in log_in("bob", 0).stdout
    assert b"no such user: alice/root" in log_in("instance", 1).stderr
    assert b"Kerberos" in log_in("missing", 1).stderr
    cell.run("user", "disable", "bob")
    assert b"disabled" in log_in("bob", 1).stderr


def test_login_and_logout_leave_the_administrator_token(cell):
    for command in ("login", "logout"):
        cell.run(command, status=1)
    assert cell.run_json("whoami")["user"] == "admin"
