"""Homes and projects over SMB, through Debian's smbd and MIT's KDC."""

import os
import re
import subprocess

import pytest

from support.cell import wait_until
from support.gateway import SMB_PORT, run_gateway
from support.identity import issue_token
from support.kerberos import run_realm

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/fuse"),
                       reason="requires root and /dev/fuse"),
    pytest.mark.xdist_group("gateway"),
]

DENIED, REFUSED = "NT_STATUS_ACCESS_DENIED", "tree connect failed"


@pytest.fixture(scope="module")
def cell(start_module_cell):
    cell = start_module_cell(location_servers=1)
    with run_realm(cell, login_lifetime="1h"):
        yield cell


@pytest.fixture(scope="module")
def gateway(cell, tmp_path_factory):
    with run_gateway(cell, tmp_path_factory.mktemp("machine")) as gateway:
        yield gateway


@pytest.fixture(scope="module")
def add_user(cell, gateway):
    # A later change of /users would wait for the leases of the mounts that tests have killed.
    names = [f"user{index}" for index in range(30)]
    (cell.directory / "people.csv").write_text("\n".join(["user", *names]))
    cell.run("user", "import", cell.directory / "people.csv")

    def add():
        name = names.pop()
        gateway.add_account(name)
        return name

    return add


@pytest.fixture
def draft(tmp_path):
    path = tmp_path / "draft"
    path.write_text("first draft")
    return path


def get_user_id(cell, name):
    return cell.run_json("whoami", token_file=issue_token(cell, name))["id"]


def list_local_files(gateway, text):
    """The gateway's own files that contain `text`."""
    return gateway.machine.run("sh", "-c", "find /run /tmp /var/log/cellfs-gateway -xdev -type f"
                               f" -exec grep -ls '{text}' {{}} + || true").split()


def test_user_works_in_the_home_as_themselves(cell, gateway, add_user, tmp_path):
    ada = add_user()
    contents = os.urandom(5 << 20)
    (tmp_path / "upload").write_bytes(contents)
    output = gateway.run_client(
        ada, ada, f"mkdir Thèse; put {tmp_path}/upload Thèse/old; rename Thèse/old Thèse/new;"
        f"scopy Thèse/new copy; get THÈSE/NEW {tmp_path}/download")
    assert "NT_STATUS" not in output
    assert (tmp_path / "download").read_bytes() == contents
    for path in "Thèse/new", "copy":
        assert cell.read_file(f"user.{ada}:/{path}") == contents
    assert cell.run_json("file", "stat", f"user.{ada}:/copy")["owner"] == get_user_id(cell, ada)

    with gateway.open_session(ada, ada) as run_command:
        assert "NT_STATUS" not in run_command(f"get copy {tmp_path}/download")
        cell.write_file(f"user.{ada}:/copy", b"changed")
        run_command(f"get copy {tmp_path}/download")
        assert (tmp_path / "download").read_bytes() == b"changed"
        cell.run("volume", "set", f"user.{ada}", "--quota", "6M")
        assert "NT_STATUS_DISK_FULL" in run_command(f"put {tmp_path}/upload large")
    assert os.listdir(gateway.root / "var/log/cellfs-gateway" / ada) == ["mount.log"]


def test_second_user_gets_only_what_is_shared(cell, gateway, add_user, draft):
    ada, ben = add_user(), add_user()
    ada_token = issue_token(cell, ada)
    gateway.run_client(ada, ada, f"mkdir paper; put {draft} paper/text; put {draft} private")
    assert "first draft" in gateway.run_client(ada, ada, "get private -")
    for share, prefix in (ada, ""), ("cell", f"users/{ada}/"):
        output = gateway.run_client(ben, share, f"get {prefix}paper/text -")
        assert DENIED in output and "first draft" not in output

    cell.run("acl", "set", "--recursive", "--parents", f"user.{ada}:/paper", ben, "write",
             token_file=ada_token)
    draft.write_text("second draft")
    home = f"users/{ada}"
    assert "NT_STATUS" not in gateway.run_client(
        ben, "cell", f"put {draft} {home}/paper/text; put {draft} {home}/paper/notes")
    assert "second draft" in gateway.run_client(ada, ada, "get paper/text -")
    notes = cell.run_json("file", "stat", f"user.{ada}:/paper/notes")
    assert notes["owner"] == get_user_id(cell, ben)
    for command in f"get {home}/private -", f"ls {home}/*", f"put {draft} {home}/new":
        assert DENIED in gateway.run_client(ben, "cell", command)

    with gateway.open_session(ben, "cell") as run_command:
        assert "second draft" in run_command(f"get {home}/paper/text -")
        cell.run("acl", "set", f"user.{ada}:/paper", ben, "none", token_file=ada_token)
        assert DENIED in run_command(f"get {home}/paper/text -")


def test_project_share_keeps_an_open_file_from_other_users(cell, gateway, add_user, draft):
    ada, ben = add_user(), add_user()
    volume = cell.create_volume("--owner", ada)
    cell.run("file", "mkdir", "root.cell:/projects")
    cell.run("mountpoint", "create", "root.cell:/projects/physics", volume)
    cell.run("acl", "set", f"{volume}:/", ben, "write")
    with gateway.open_session(ada, "physics") as run_command:
        run_command(f"put {draft} report")
        assert "fnum" in run_command("open report")
        assert "NT_STATUS_SHARING_VIOLATION" in gateway.run_client(ben, "physics", "rm report")
    wait_until(lambda: "NT_STATUS" not in gateway.run_client(ben, "physics", "rm report"))


def test_symlinks_do_not_lead_to_the_gateway(cell, gateway, add_user, start_mount, draft):
    ada = add_user()
    home = start_mount(cell, f"user.{ada}").path
    (home / "absolute").symlink_to("/tmp")
    (home / "relative").symlink_to("../../../../../../tmp")
    for name in "absolute", "relative":
        assert "NT_STATUS" in gateway.run_client(ada, ada, f"put {draft} {name}/saved")
    assert list_local_files(gateway, "first draft") == []


def test_snapshots_are_previous_versions(cell, gateway, add_user, draft):
    ada = add_user()
    gateway.run_client(ada, ada, f"mkdir work; put {draft} work/text; put {draft} work/deleted")
    cell.run("volume", "snapshot", f"user.{ada}", "submitted")
    cell.write_file(f"user.{ada}:/work/text", b"second draft")
    cell.run("file", "rm", f"user.{ada}:/work/deleted")
    for share, directory in (ada, "work"), ("cell", f"users/{ada}/work"):
        [version] = set(re.findall(r"@GMT-[\d.-]+",
                                   gateway.run_client(ada, share, f"allinfo {directory}/text")))
        for name in "text", "deleted":
            assert "first draft" in gateway.run_client(
                ada, share, f"get {version}/{directory}/{name} -")
    assert DENIED in gateway.run_client(add_user(), "cell",
                                        f"get {version}/users/{ada}/work/text -")


def test_colleague_gets_previous_versions_of_a_share(cell, gateway, add_user, draft):
    ada, ben = add_user(), add_user()
    gateway.run_client(ada, ada, f"mkdir paper; put {draft} paper/text")
    cell.run("share", f"user.{ada}:/paper", ben, "read", token_file=issue_token(cell, ada))
    for number, path in enumerate(["diary", "letter", "paper/text"]):
        cell.run("volume", "snapshot", f"user.{ada}", f"before-{number}")
        cell.write_file(f"user.{ada}:/{path}", b"second draft")
    path = f"users/{ada}/paper/text"
    [version] = set(re.findall(r"@GMT-[\d.-]+", gateway.run_client(ben, "cell", f"allinfo {path}")))
    assert "first draft" in gateway.run_client(ben, "cell", f"get {version}/{path} -")


def test_user_with_a_role_is_refused(cell, gateway, add_user, draft):
    ada = add_user()
    cell.run("group", "create", f"{ada}.staff")
    cell.run("group", "add", f"{ada}.staff", ada)
    with gateway.open_session(ada, ada) as run_command:
        assert "NT_STATUS" not in run_command(f"put {draft} text")
        cell.run("group", "add", "system:administrators", f"{ada}.staff")
        wait_until(lambda: DENIED in run_command("get text -"))
    assert REFUSED in gateway.run_client(ada, ada, "ls")
    requests = [record["request"].strip()
                for record in cell.run_json("audit", "list", "--user", "gateway1")
                if record["method"] == "IssueGatewayToken"]
    assert f'user: "{ada}"' in requests


@pytest.mark.parametrize("verb", ["disable", "revoke"])
def test_revocation_ends_an_open_connection(cell, gateway, add_user, draft, verb):
    ada = add_user()
    with gateway.open_session(ada, ada) as run_command:
        assert "NT_STATUS" not in run_command(f"put {draft} text")
        cell.run("user", verb, ada)
        wait_until(lambda: DENIED in run_command("get text -"))
        assert DENIED in run_command(f"put {draft} late")
        # A new connection must not give its token to the old one.
        output = gateway.run_client(ada, ada, "get text -")
        assert (REFUSED if verb == "disable" else "first draft") in output
        assert "first draft" not in run_command("get text -")
    assert (gateway.find_daemon(ada) is None) == (verb == "disable")


@pytest.mark.parametrize("is_unmounted", [False, True])
def test_no_save_is_confirmed_after_the_mount_dies(cell, gateway, add_user, draft, is_unmounted):
    ada = add_user()
    gateway.stop_service()
    try:
        with gateway.open_session(ada, "cell") as run_command:
            assert "NT_STATUS" not in run_command(f"put {draft} users/{ada}/text")
            gateway.machine.run("kill", "-KILL", gateway.find_daemon(ada))
            if is_unmounted:
                gateway.machine.run("sh", "-c", f"umount -l /run/cellfs-gateway/{ada}/mount || :")
            draft.write_text("second draft")
            for path in f"users/{ada}/text", "text":
                assert "NT_STATUS" in run_command(f"put {draft} {path}")
            assert list_local_files(gateway, "second draft") == []
            gateway.start_service()
            wait_until(lambda: not (gateway.root / "run/cellfs-gateway" / ada / "token").exists())
    finally:
        gateway.start_service()
    assert "first draft" in gateway.run_client(ada, ada, "get text -")


def test_frozen_mount_delays_no_other_user(gateway, add_user, draft):
    ada, ben = add_user(), add_user()
    gateway.run_client(ben, ben, "ls")
    daemon = gateway.find_daemon(ben)
    gateway.machine.run("kill", "-STOP", daemon)
    try:
        assert "NT_STATUS" not in gateway.run_client(ada, ada, f"put {draft} text; ls; rm text")
    finally:
        gateway.machine.run("kill", "-CONT", daemon)


def test_mount_confirms_only_stored_writes(cell, gateway, add_user):
    ada = add_user()
    with gateway.open_session(ada, ada) as run_command:
        run_command("ls")
        script = (f"exec 3>/run/cellfs-gateway/{ada}/mount/users/{ada}/text; printf first >&3;"
                  f"printf ' draft' >&3; kill -KILL {gateway.find_daemon(ada)}")
        gateway.machine.run("bash", "-ec", script)
    assert cell.read_file(f"user.{ada}:/text") == b"first draft"


def test_service_replaces_tokens_until_the_user_is_disabled(cell, gateway, add_user, draft,
                                                            tmp_path):
    ada = add_user()
    token_path = gateway.root / "run/cellfs-gateway" / ada / "token"
    with gateway.open_session(ada, ada) as run_command:
        run_command(f"put {draft} text")
        (tmp_path / "first.token").write_text(first_token := token_path.read_text())
        gateway.start_service(clock_offset_s=45 * 60)
        try:
            wait_until(lambda: token_path.read_text() != first_token)
            cell.run("user", "revoke-token", tmp_path / "first.token")
            cell.write_file(f"user.{ada}:/text", b"second draft")
            wait_until(lambda: "second draft" in run_command("get text -"))
            cell.run("user", "disable", ada)
            wait_until(lambda: not token_path.exists())
            assert gateway.find_daemon(ada) is None
        finally:
            gateway.start_service()


def test_idle_mount_ends(gateway, add_user):
    ada, ben = add_user(), add_user()
    gateway.start_service("--idle-timeout", "0")
    try:
        with gateway.open_session(ben, ben) as run_command:
            run_command("ls")
            ben_daemon = gateway.find_daemon(ben)
            assert "NT_STATUS" not in gateway.run_client(ada, ada, "ls")
            wait_until(lambda: not (gateway.root / "run/cellfs-gateway" / ada / "token").exists())
            assert gateway.find_daemon(ada) is None
            assert gateway.find_daemon(ben) == ben_daemon is not None
            assert "NT_STATUS" not in run_command("ls")
    finally:
        gateway.start_service()


def test_only_kerberos_users_of_the_cell_connect(gateway):
    gateway.add_account("stranger")
    assert REFUSED in gateway.run_client("stranger", "cell", "ls")
    anonymous = subprocess.run(
        ["smbclient", f"//{gateway.address}/cell", "--port", str(SMB_PORT), "--no-pass",
         "--configfile=/dev/null", "--use-kerberos=off", "--command", "ls"], capture_output=True)
    assert b"NT_STATUS" in anonymous.stdout


# Debian's Samba fails several other tests on a local disk too. See journal/gateway.md.
SMBTORTURE_TESTS = """rw.rw1 read mkdir sharemode fileid winattr dir.find rename.simple
    rename.msword lock.lock lock.contend lock.overlap lock.async streams.io streams.names
    streams.delete delete-on-close-perms.READONLY create.multi""".split()


def test_smbtorture(gateway, add_user):
    result = gateway.run_smbtorture(add_user(), *(f"smb2.{name}" for name in SMBTORTURE_TESTS))
    assert result.returncode == 0, result.stdout
    assert result.stdout.count("success:") >= len(SMBTORTURE_TESTS)


def test_release_is_readable_and_refuses_saves(cell, gateway, add_user, draft):
    ada = add_user()
    volume = cell.create_volume()
    cell.run("acl", "set", f"{volume}:/", ada, "write")
    cell.run("file", "mkdir", f"{volume}:/bin")
    cell.run("volume", "add-replica", volume, "file-0")
    cell.run("mountpoint", "create", f"user.{ada}:/software", volume,
             token_file=issue_token(cell, ada))
    with gateway.open_session(ada, ada) as run_command:
        for text in "first release", "second release":
            cell.write_file(f"{volume}:/bin/program", text.encode())
            cell.run("volume", "release", volume)
            wait_until(lambda: text in run_command("get software/bin/program -"))
            assert "program" in run_command("ls software/bin/*")
        assert "NT_STATUS" in run_command(f"put {draft} software/bin/program")
