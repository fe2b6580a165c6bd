"""MIT's KDC on loopback, as the realm of a local cell."""

import contextlib
import os
import subprocess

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


def add_principal(principal, keytab_path, password=None):
    key_options = ["-pw", password] if password else ["-randkey"]
    subprocess.run(["kadmin.local", "addprinc", *key_options, principal], check=True)
    subprocess.run(["kadmin.local", "ktadd", "-norandkey", "-k", keytab_path, principal],
                   check=True)


@contextlib.contextmanager
def run_realm(cell, login_lifetime):
    """Enables Kerberos on location-0. The environment names the realm and a ticket of alice."""
    config_path = cell.get_node_config_path("location-0")
    host, _ = cell.get_address("location-0")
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
        subprocess.run(["kdb5_util", "create", "-s", "-P", "test"], check=True)
        add_principal("cellfs/local", cell.directory / "service")
        add_principal("alice", cell.directory / "alice")
        config_path.write_text(config_path.read_text().replace("[location_server]", (
            f'[location_server]\nkerberos_keytab_file = "{cell.directory}/service"\n'
            f'login_lifetime = "{login_lifetime}"')))
        cell.run("server", "restart", "location-0")
        with subprocess.Popen(["krb5kdc", "-n"]) as kdc:
            try:
                wait_until(lambda: subprocess.call(
                    ["kinit", "-k", "-t", cell.directory / "alice", "alice"]) == 0)
                yield
            finally:
                kdc.kill()
