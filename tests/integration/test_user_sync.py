"""`cellfs user sync` against slapd."""

import base64
import contextlib
import signal
import socket
import subprocess
import threading

import pytest

from support.cell import stop_process, wait_until
from support.identity import create_user, issue_token, restart_supervisor
from support.ldap_server import (GROUPS, PEOPLE, LdapServer, create_certificate, format_entry,
                                 format_group, format_user, get_group_dn, get_user_dn,
                                 run_proxy, run_range_proxy)
from support.monitoring import fetch_metrics


@pytest.fixture
def ldap(tmp_path):
    server = LdapServer(tmp_path / "ldap")
    yield server
    server.stop()


@pytest.fixture
def cell(start_cell):
    return start_cell(location_servers=1)


@pytest.fixture
def run_sync(cell, ldap):
    """run_sync(*options) returns the nonzero counts, or with `status` the error output."""
    def run(*options, status=0, **settings):
        path = cell.directory / "sync.toml"
        path.write_text(cell.config_path.read_text() + ldap.format_section(**settings))
        arguments = ["user", "sync", "--config", path, *options]
        if status:
            return cell.run(*arguments, status=status).stderr.decode()
        result = cell.run_json(*arguments)
        return result if "--dry-run" in options else {
            key.removesuffix("_count"): count for key, count in result.items() if count}

    return run


def list_members(cell, group):
    return cell.run_json("group", "show", group)["members"]


def list_disabled_users(cell):
    return [user["name"] for user in cell.run_json("user", "list") if user["is_disabled"]]


def list_homes(cell):
    return sorted(entry["name"] for entry in cell.run_json("file", "ls", "root.cell:/users"))


def write_note(cell, name):
    """Returns the user's token."""
    token = issue_token(cell, name)
    cell.write_file(f"root.cell:/users/{name}/note", name.encode(), token_file=token)
    return token


def test_user_gets_a_home_and_loses_access_after_leaving(cell, ldap, run_sync):
    ldap.start(format_user("ada", uidNumber=5001) + format_user("ben") +
               format_group("physics", map(get_user_dn, ["ada", "ben"])))
    cell.run("volume", "add-replica", "root.cell", "file-0")
    cell.run("volume", "release", "root.cell")
    assert [(row["change"], row["name"]) for row in run_sync("--dry-run")] == [
        ("create", "ada"), ("create", "ben"), ("create-group", "physics"), ("join", "ada"),
        ("join", "ben")]
    assert run_sync(urls=ldap.urls[1:]) == {"created_user": 2, "created_group": 1,
                                            "created_volume": 2, "added_membership": 2}
    assert run_sync() == {}
    assert cell.run_json("user", "show", "ada")["id"] == 5001
    wait_until(lambda: b"ben" in
               cell.run("file", "ls", "root.cell.readonly:/users", status=None).stdout)
    token = write_note(cell, "ben")
    create_user(cell, "guest")
    cell.run("group", "add", "physics", "guest")

    ldap.delete_entry(get_user_dn("ben"))
    assert run_sync() == {"disabled": 1, "removed_membership": 1}
    wait_until(lambda: b"user ben is disabled" in
               cell.run("file", "get", "user.ben:/note", "-", token_file=token, status=None).stderr)
    assert cell.read_file("user.ben:/note") == b"ben"
    assert list_members(cell, "physics") == ["ada", "guest"]


def test_reused_names_inherit_nothing(cell, ldap, run_sync):
    entries = format_user("ben", uidNumber=5002) + format_group("club", [get_user_dn("ben")])
    ldap.start(format_user("ada") + entries)
    run_sync()
    former_token = write_note(cell, "ben")
    project = cell.create_volume()
    for name in "ben", "club":
        cell.run("acl", "set", f"{project}:/", name, "read")

    ldap.delete_entry(get_user_dn("ben"))
    ldap.delete_entry(get_group_dn("club"))
    ldap.apply_ldif(entries)
    assert run_sync()["renamed"] == 2
    assert run_sync() == {}
    token = issue_token(cell, "ben")
    assert cell.run_json("file", "ls", "root.cell:/users/ben", token_file=token) == []
    for volume in project, "user.ben.former-5002":
        cell.run("file", "ls", f"{volume}:/", token_file=token, status=1)
    cell.run("volume", "list", token_file=former_token, status=1)
    assert cell.read_file("user.ben.former-5002:/note") == b"ben"
    assert list_disabled_users(cell) == ["ben.former-5002"]
    assert list_members(cell, "club") == ["ben"]


def test_renamed_users_keep_their_homes_and_rights(cell, ldap, run_sync):
    names = ["ada", "ben", "cleo", "dora"]
    ldap.start("".join(map(format_user, [*names, "eve"])) +
               format_group("club", [], memberUid="eve"))
    run_sync()
    for name in names:
        write_note(cell, name)
    project = cell.create_volume()
    cell.run("acl", "set", f"{project}:/", "club", "read")

    for old_name, new_name in [("ada", "x"), ("ben", "ada"), ("x", "ben"), ("cleo", "clara")]:
        ldap.rename_entry(get_user_dn(old_name), f"uid={new_name}")
    ldap.rename_entry(get_user_dn("dora"), "uid=Dora")
    ldap.rename_entry(get_group_dn("club"), "cn=Art Club")
    assert "created_volume" not in run_sync()
    assert run_sync() == {}
    assert list_homes(cell) == ["Dora", "ada", "ben", "clara", "eve"]
    for name, old_name in zip(["ben", "ada", "clara", "Dora"], names):
        assert cell.read_file(f"root.cell:/users/{name}/note",
                              token_file=issue_token(cell, name)) == old_name.encode()
    assert list_members(cell, "Art-Club") == ["eve"]
    cell.run("file", "ls", f"{project}:/", token_file=issue_token(cell, "eve"))


def test_next_sync_completes_an_interrupted_rename(cell, ldap, run_sync):
    ldap.start(format_user("ada"))
    run_sync()
    write_note(cell, "ada")
    ldap.rename_entry(get_user_dn("ada"), "uid=augusta")
    ldap.apply_ldif(format_user("ada"))
    cell.kill_node("file-0")
    with cell.start_command("user", "sync", "--config", cell.directory / "sync.toml") as process:
        try:
            wait_until(lambda: cell.run("user", "show", "augusta", status=None).returncode == 0)
        finally:
            process.kill()
    cell.start_node("file-0")
    assert run_sync() == {"created_volume": 1}
    assert cell.read_file("root.cell:/users/augusta/note") == b"ada"
    assert cell.run_json("file", "ls", "root.cell:/users/ada") == []


@pytest.mark.parametrize("final_name", ["ada", "lovelace"])
def test_home_follows_a_rename_after_an_incomplete_one(cell, ldap, run_sync, final_name):
    ldap.start(format_user("ada"))
    run_sync()
    write_note(cell, "ada")
    ldap.rename_entry(get_user_dn("ada"), "uid=augusta")
    cell.write_file("root.cell:/users/augusta", b"")  # The sync fails after renaming the volume.
    assert "the home of augusta" in run_sync(status=3)
    cell.run("file", "rm", "root.cell:/users/augusta")
    ldap.rename_entry(get_user_dn("augusta"), f"uid={final_name}")
    assert run_sync() == {"renamed": 1}
    assert list_homes(cell) == [final_name]
    assert cell.read_file(f"root.cell:/users/{final_name}/note") == b"ada"


def test_name_is_reused_after_an_incomplete_creation(cell, ldap, run_sync):
    ldap.start(format_user("ada", uidNumber=5001))
    cell.run("file", "mkdir", "root.cell:/users")
    cell.write_file("root.cell:/users/ada", b"")
    run_sync(status=3)
    cell.run("file", "rm", "root.cell:/users/ada")
    cell.write_file("user.ada:/note", b"first")
    ldap.delete_entry(get_user_dn("ada"))
    ldap.apply_ldif(format_user("ada"))
    assert run_sync()["created_volume"] == 1
    assert cell.read_file("user.ada.former-5001:/note") == b"first"
    assert cell.run_json("file", "ls", "root.cell:/users/ada") == []


def test_adopted_home_with_another_volume_name_follows_its_user(cell, ldap, run_sync, tmp_path):
    (tmp_path / "people.csv").write_text("user,volume\nada,home.a\nben,user.ben\ncleo,home.c\n")
    cell.run("user", "import", tmp_path / "people.csv")
    names = ["ada", "ben", "cleo"]
    ldap.start("".join(map(format_user, [*names, "dora"])))
    run_sync("--adopt")
    for name in names:
        write_note(cell, name)
    former_name = f"cleo.former-{cell.run_json('user', 'show', 'cleo')['id']}"

    for old_name, new_name in [("ada", "x"), ("ben", "ada"), ("x", "ben")]:
        ldap.rename_entry(get_user_dn(old_name), f"uid={new_name}")
    ldap.delete_entry(get_user_dn("cleo"))
    ldap.apply_ldif(format_user("cleo"))
    assert run_sync()["created_volume"] == 1
    assert run_sync() == {}
    for name, old_name in zip(["ben", "ada", former_name], names):
        assert cell.read_file(f"root.cell:/users/{name}/note") == old_name.encode()
    assert cell.run_json("file", "ls", "root.cell:/users/cleo") == []


def test_home_with_another_owner_is_not_replaced(cell, ldap, run_sync):
    ldap.start(format_user("ada"))
    run_sync()
    write_note(cell, "ada")
    cell.run("volume", "set", "user.ada", "--owner", "admin")
    ldap.rename_entry(get_user_dn("ada"), "uid=augusta")
    assert "volume set user.ada --owner augusta" in run_sync(status=3)
    assert list_homes(cell) == ["ada"]
    cell.run("volume", "set", "user.ada", "--owner", "augusta")
    assert run_sync() == {}
    assert cell.read_file("root.cell:/users/augusta/note") == b"ada"


@pytest.mark.parametrize("change", ["membership", "lock"])
def test_delayed_sync_does_not_undo_a_later_one(cell, ldap, run_sync, change):
    ldap.start(format_user("ada") + format_user("ben") + format_group("club", [get_user_dn("ada")]))

    def set_access(is_granted):
        if change == "membership":
            ldap.set_values(get_group_dn("club"), "memberUid", ["ben"] * is_granted)
        else:
            ldap.set_values(get_user_dn("ben"), "nsAccountLock", str(not is_granted).upper())

    run_sync()
    set_access(False)
    run_sync()
    set_access(True)
    has_read, may_continue = threading.Event(), threading.Event()

    def hold_group(data):
        if b"cn=club" in data:
            has_read.set()
            may_continue.wait()
        return data

    with run_proxy(ldap, filter_reply=hold_group) as url:
        path = cell.directory / "delayed.toml"
        path.write_text(cell.config_path.read_text() + ldap.format_section(urls=[url]))
        with cell.start_command("user", "sync", "--config", path,
                                stderr=subprocess.PIPE) as delayed:
            try:
                assert has_read.wait(60)
                set_access(False)
                assert run_sync() == {}
            finally:
                may_continue.set()
            errors = delayed.stderr.read()
    assert list_members(cell, "club") == ["ada"]
    assert list_disabled_users(cell) == (["ben"] if change == "lock" else [])
    assert delayed.returncode == 1 and b"a later `user sync` has begun" in errors


def test_home_follows_its_user_after_a_delayed_sync_has_renamed_it(cell, ldap, run_sync):
    ldap.start(format_user("ada"))
    run_sync()
    write_note(cell, "ada")
    cell.kill_node("file-0")
    with contextlib.ExitStack() as stack:
        syncs = []
        for old_name, name in ("ada", "augusta"), ("augusta", "lovelace"):
            ldap.rename_entry(get_user_dn(old_name), f"uid={name}")
            sync = stack.enter_context(
                cell.start_command("user", "sync", "--config", cell.directory / "sync.toml"))
            stack.callback(sync.kill)
            wait_until(lambda: cell.run("user", "show", name, status=None).returncode == 0)
            stop_process(sync.pid)
            syncs.append(sync)
        cell.start_node("file-0")
        for sync in syncs:
            sync.send_signal(signal.SIGCONT)
            sync.wait()
    run_sync()
    assert list_homes(cell) == ["lovelace"]
    assert cell.read_file("root.cell:/users/lovelace/note") == b"ada"


def test_nested_cyclic_posix_and_ranged_groups(cell, ldap, run_sync):
    ada, ben, cleo = map(get_user_dn, ["ada", "ben", "cleo"])
    ldap.start("".join([
        format_user("ada", gidNumber=100), format_user("ben", gidNumber=200), format_user("cleo"),
        format_group("outer", [get_group_dn("inner"), "UID=Ada , OU=People,DC=example,DC=edu"]),
        format_group("inner", [get_group_dn("outer"), get_group_dn("inner"), ben]),
        format_entry(get_group_dn("staff"), {"objectClass": "posixGroup", "gidNumber": 100,
                                             "memberUid": ["cleo", "nobody"]}),
        format_entry(get_group_dn("ben"), {"objectClass": "posixGroup", "gidNumber": 200}),
        format_group("large", [], **{"member;range=0-1": [ada, ben], "member;range=2-x": cleo})]))
    assert "cannot read more than 2 values of member" in run_sync(status=1)
    with run_range_proxy(ldap) as url:
        run_sync(urls=[url])
    assert {group: list_members(cell, group) for group in ("outer", "inner", "staff", "large")} == {
        "outer": ["ada", "ben"], "inner": ["ada", "ben"], "staff": ["ada", "cleo"],
        "large": ["ada", "ben", "cleo"]}


def test_locked_and_expired_accounts(cell, ldap, run_sync):
    states = [("userAccountControl", 512, 514), ("msDS-User-Account-Control-Computed", 0, 16),
              ("accountExpires", 2 ** 63 - 1, 132 * 10 ** 15), ("accountExpires", 0, 1),
              ("nsAccountLock", "false", "TRUE"), ("shadowExpire", -1, 18000),
              ("krbPrincipalExpiration", "29990101000000Z", "20200101000000Z")]
    names = [f"user{index}" for index in range(len(states))]
    guid = base64.b64encode(bytes(range(240, 256))).decode()
    ldap.start("".join(format_user(name, **{state[0]: state[1]})
                       for name, state in zip(names, states)) +
               format_user("other", sAMAccountName="ada", **{"objectGUID:": guid}) +
               format_user("never", userAccountControl=514))
    run_sync()
    assert list_homes(cell) == ["ada", *names]
    for name, (attribute, _, locked_value) in zip(names, states):
        ldap.set_values(get_user_dn(name), attribute, locked_value)
    assert run_sync("--max-removals", len(names)) == {"disabled": len(names)}
    assert list_disabled_users(cell) == names

    for name in "ada", "user0":
        cell.run("user", "disable", name)
    for name, (attribute, open_value, _) in zip(names, states):
        ldap.set_values(get_user_dn(name), attribute, open_value)
    assert run_sync() == {"enabled": len(names) - 1}
    assert list_disabled_users(cell) == ["ada", "user0"]


def test_drastic_or_partial_result_changes_nothing(cell, ldap, run_sync):
    names = [f"user{index}" for index in range(8)]
    # Locked entries get no home, and fill the first page.
    ldap.start("".join(format_user(f"old{index}", nsAccountLock="true") for index in range(600)) +
               "".join(map(format_user, names)) + format_group("all", map(get_user_dn, names)))
    assert run_sync()["created_user"] == len(names)

    assert "pass --max-removals 7" in run_sync(user_filter="(uid=user0)", status=1)
    run_sync("--max-removals", 6, user_filter="(uid=user0)", status=1)
    assert "end 8 of 8 memberships" in run_sync(group_filter="(cn=none)", status=1)
    assert "no entry below" in run_sync("--max-removals", 99, user_filter="(uid=none)", status=1)
    assert "No such object" in run_sync(group_base=f"ou=typo,{GROUPS}", status=1)
    assert "Bad search filter" in run_sync(user_filter="(uid=", status=1)
    ldap.stop()
    ldap.start(total_limit=607)
    assert "Size limit exceeded" in run_sync(status=1)
    ldap.stop()
    ldap.start(access_rules=f'access to dn.base="{get_user_dn("user7")}" attrs=entryUUID by * none')
    assert "user7" in run_sync(status=1)
    ldap.stop()
    ldap.start(format_entry(f"ou=branch,{PEOPLE}", {
        "objectClass": ["referral", "extensibleObject"], "ref": f"{ldap.urls[0]}/{GROUPS}"}))
    assert "another server has a part" in run_sync(status=1)
    assert list_disabled_users(cell) == []
    assert list_members(cell, "all") == names


def test_server_must_prove_its_name(cell, ldap, run_sync, tmp_path, monkeypatch):
    monkeypatch.setenv("LDAPTLS_REQCERT", "never")
    ldap.start(format_user("ada"))
    other_certificate = create_certificate(tmp_path, "other", "127.0.0.1")
    for url in ldap.urls:
        assert "certificate" in run_sync(urls=[url], certificate_authority_file=other_certificate,
                                         status=1)
    for text, message in ("wrong", "Invalid credentials"), ("\n", "is empty"):
        (tmp_path / "password").write_text(text)
        assert message in run_sync(password_file=tmp_path / "password", status=1)
    with socket.create_server((ldap.host, 0)) as silent_server:
        silent_urls = [f"{scheme}://{ldap.host}:{silent_server.getsockname()[1]}"
                       for scheme in ("ldaps", "ldap")]
        assert run_sync(urls=silent_urls, timeout="1s", status=1).count("no reply within") == 2
    assert run_sync(urls=[f"ldaps://{ldap.host}:16637", *ldap.urls])["created_user"] == 1

    ldap.stop()
    ldap.certificate = other_certificate
    ldap.start()
    for url in ldap.urls:
        assert "certificate" in run_sync(urls=[url], status=1)


def test_sync_grants_no_role_and_takes_over_only_on_request(cell, ldap, run_sync, tmp_path):
    (tmp_path / "people.csv").write_text("user,volume,groups\nada,home.ada,staff\n")
    cell.run("user", "import", tmp_path / "people.csv")
    cell.run("group", "add", "system:operators", "staff")
    members = [get_user_dn(name) for name in ("ada", "ben")]
    ldap.start("".join(map(format_user, ["ada", "ben", "admin", "two words"])) + "".join(
        format_group(name, members) for name in ("staff", "system:administrators", "ada:friends")))
    errors = run_sync(status=3)
    assert "the cell's ada is not from the directory" in errors and "two words" in errors
    assert list_homes(cell) == ["ada", "ben"]

    errors = run_sync("--adopt", status=3)
    assert "cannot add ben to staff" in errors and "the cell's ada" not in errors
    assert list_members(cell, "staff") == ["ada"]
    assert list_members(cell, "system:administrators") == ["admin"]
    cell.run("group", "show", "ada:friends", status=1)
    cell.run("volume", "show", "user.ada", status=1)

    for name in "ada", "admin":
        ldap.delete_entry(get_user_dn(name))
    run_sync(status=3)
    assert list_disabled_users(cell) == ["ada"]


def test_supervisor_runs_the_sync_and_reports_failures(cell, ldap):
    ldap.start(format_user("ada") + format_user("ben"))
    config_path = cell.get_node_config_path("location-0")
    create_user(cell, "ldap-sync").rename(config_path.with_name("sync.token"))
    cell.run("group", "add", "system:administrators", "ldap-sync")
    config_path.write_text(config_path.read_text() + ldap.format_section(interval="1s"))
    restart_supervisor(cell, "location-0")

    def get_problems():
        return str(cell.run_json("status")["problems"])

    wait_until(lambda: any(sync["time"] for sync in cell.run_json("status")["user_syncs"]), 120)
    assert list_homes(cell) == ["ada", "ben"]
    ldap.stop()
    wait_until(lambda: f"the last user sync failed: {ldap.urls[0]}" in get_problems())
    assert fetch_metrics(cell, "location-0")["cellfs_user_sync_failing"] == 1

    ldap.start()
    ldap.delete_entry(get_user_dn("ben"))
    wait_until(lambda: list_disabled_users(cell) == ["ben"])
    wait_until(lambda: "user sync" not in get_problems())
    assert cell.run_json("audit", "list", "--count", 1)[0]["user"] == "ldap-sync"
