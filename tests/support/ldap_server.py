"""Debian's slapd on loopback, with TLS and those attributes of Active Directory that matter."""

import contextlib
import json
import os
import random
import re
import select
import socket
import socketserver
import ssl
import subprocess
import threading

from support.cell import REPOSITORY_ROOT, wait_until

PACKAGE_DIRECTORY = REPOSITORY_ROOT / "build/unpacked/slapd"
SUFFIX = "dc=example,dc=edu"
PEOPLE, GROUPS = f"ou=people,{SUFFIX}", f"ou=groups,{SUFFIX}"
MANAGER, READER = f"cn=manager,{SUFFIX}", f"cn=reader,{SUFFIX}"
PASSWORD = "test password "
TEXT_SYNTAX, BINARY_SYNTAX = "1.3.6.1.4.1.1466.115.121.1.15", "1.3.6.1.4.1.1466.115.121.1.40"
EXTRA_ATTRIBUTES = {"sAMAccountName": TEXT_SYNTAX, "userAccountControl": TEXT_SYNTAX,
                    "msDS-User-Account-Control-Computed": TEXT_SYNTAX,
                    "accountExpires": TEXT_SYNTAX, "nsAccountLock": TEXT_SYNTAX,
                    "krbPrincipalExpiration": TEXT_SYNTAX, "objectGUID": BINARY_SYNTAX}


def create_certificate(directory, name, host):
    """Returns the path of a self-signed certificate. Its key has the suffix .key."""
    path = directory / f"{name}.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                    "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={name}", "-addext",
                    f"subjectAltName=IP:{host}", "-keyout", path.with_suffix(".key"), "-out", path],
                   check=True, capture_output=True)
    return path


def format_entry(dn, attributes):
    lines = [f"{name}: {value}" for name, values in attributes.items()
             for value in (values if isinstance(values, list) else [values])]
    return "\n".join([f"dn: {dn}", *lines]) + "\n\n"


def get_user_dn(name):
    return f"uid={name},{PEOPLE}"


def get_group_dn(name):
    return f"cn={name},{GROUPS}"


def format_user(name, **attributes):
    return format_entry(get_user_dn(name), {"objectClass": ["inetOrgPerson", "extensibleObject"],
                                            "uid": name, "cn": name, "sn": name, **attributes})


def format_group(name, member_dns, **attributes):
    """Its class needs a member, so it also has one that is no user."""
    return format_entry(get_group_dn(name), {"objectClass": ["groupOfNames", "extensibleObject"],
                                             "cn": name, "member": [MANAGER, *member_dns],
                                             **attributes})


class LdapServer:
    def __init__(self, directory):
        self.directory = directory
        self.host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        self.urls = [f"ldaps://{self.host}:16636", f"ldap://{self.host}:16389"]
        (directory / "data").mkdir(parents=True)
        self.certificate = create_certificate(directory, "server", self.host)
        self.password_file = directory / "password"
        self.password_file.write_bytes(PASSWORD.encode() + b"\r\n")
        self.process = None

    def start(self, entries="", total_limit="unlimited", access_rules=""):
        """`entries` are loaded first. The reader gets at most 500 entries without paging."""
        config_path = self.directory / "slapd.conf"
        config_path.write_text("\n".join([
            *(f"include {PACKAGE_DIRECTORY}/etc/ldap/schema/{name}.schema"
              for name in ("core", "cosine", "nis", "inetorgperson")),
            *(f"attributetype ( 2.999.{index} NAME '{name}' SYNTAX {syntax} )"
              for index, (name, syntax) in enumerate(EXTRA_ATTRIBUTES.items())),
            'attributeoptions "range="', f"modulepath {PACKAGE_DIRECTORY}/usr/lib/ldap",
            "moduleload back_mdb", "threads 2", f"TLSCertificateFile {self.certificate}",
            f"TLSCertificateKeyFile {self.certificate.with_suffix('.key')}",
            f"sizelimit size.soft=500 size.hard=500 size.prtotal={total_limit}",
            "database mdb", f"directory {self.directory / 'data'}", "maxsize 1000000000",
            "dbnosync", f'suffix "{SUFFIX}"', f'rootdn "{MANAGER}"', f'rootpw "{PASSWORD}"',
            "security tls=1", access_rules, "access to * by users read by anonymous auth", ""]))
        program = PACKAGE_DIRECTORY / "usr/sbin/slapd"
        library_directory = next(PACKAGE_DIRECTORY.glob("usr/lib/*/libslapi*")).parent
        environment = {**os.environ, "LD_LIBRARY_PATH": str(library_directory)}
        if not any((self.directory / "data").iterdir()):
            entries = "".join([
                format_entry(SUFFIX, {"objectClass": ["dcObject", "organization"], "o": "Example"}),
                *(format_entry(dn, {"objectClass": "organizationalUnit"})
                  for dn in (PEOPLE, GROUPS)),
                format_entry(READER, {"objectClass": "person", "sn": "reader",
                                      "userPassword": PASSWORD}), entries])
        subprocess.run([program, "-T", "add", "-q", "-f", config_path], input=entries, text=True,
                       check=True, env=environment)
        self.process = subprocess.Popen(
            [program, "-d", "0", "-f", config_path, "-h", " ".join(self.urls)], env=environment)

        def is_listening():
            assert self.process.poll() is None
            with contextlib.suppress(ConnectionRefusedError):
                socket.create_connection((self.host, 16389)).close()
                return True

        wait_until(is_listening, description="slapd")

    def stop(self):
        if self.process:
            self.process.terminate()
            self.process.wait()

    def apply_ldif(self, text):
        subprocess.run(["ldapmodify", "-a", "-M", "-x", "-H", self.urls[0], "-D", MANAGER, "-w",
                        PASSWORD], input=text, text=True, check=True, stdout=subprocess.DEVNULL,
                       env={**os.environ, "LDAPTLS_CACERT": str(self.certificate)})

    def delete_entry(self, dn):
        self.apply_ldif(format_entry(dn, {"changetype": "delete"}))

    def rename_entry(self, dn, new_rdn):
        self.apply_ldif(
            format_entry(dn, {"changetype": "modrdn", "newrdn": new_rdn, "deleteoldrdn": 1}))

    def set_values(self, dn, attribute, values):
        self.apply_ldif(
            format_entry(dn, {"changetype": "modify", "replace": attribute, attribute: values}))

    def format_section(self, **settings):
        settings = {"urls": self.urls[:1], "certificate_authority_file": self.certificate,
                    "bind_dn": READER, "password_file": self.password_file, "user_base": PEOPLE,
                    "group_base": GROUPS, **settings}
        return "\n[ldap]\n" + "".join(f"{key} = {json.dumps(value, default=str)}\n"
                                      for key, value in settings.items())


@contextlib.contextmanager
def run_proxy(ldap, filter_request=bytes, filter_reply=bytes):
    """Yields a URL at which the plaintext passes through the filters."""
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(ldap.certificate, ldap.certificate.with_suffix(".key"))
    client_context = ssl.create_default_context(cafile=ldap.certificate)
    # Otherwise a session ticket would make the socket readable without data.
    client_context.maximum_version = ssl.TLSVersion.TLSv1_2

    def forward_messages(connection, *_):
        with server_context.wrap_socket(connection, server_side=True) as client, \
                client_context.wrap_socket(socket.create_connection((ldap.host, 16636)),
                                           server_hostname=ldap.host) as server:
            routes = {client: (server, filter_request), server: (client, filter_reply)}
            while data := (source := select.select(list(routes), [], [])[0][0]).recv(1 << 16):
                target, filter_data = routes[source]
                target.sendall(filter_data(data))

    with socketserver.TCPServer((ldap.host, 0), forward_messages) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield f"ldaps://{ldap.host}:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()


def run_range_proxy(ldap):
    """Yields a URL at which ";range=N-x" is ";range=N-*", which slapd cannot store."""
    return run_proxy(ldap, lambda data: re.sub(rb"(;range=\d+-)\*", rb"\1x", data),
                     lambda data: re.sub(rb"(;range=\d+-)x", rb"\1*", data))
