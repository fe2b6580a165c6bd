"""cellfs share, unshare and shares."""

import errno
import os
import re

import pytest

from support.cell import wait_until
from support.checkpoints import wait_for_checkpoint
from support.colleagues import can_read, create_colleagues, list_acl
from support.mount import expect_errno, run_program
from support.raw_calls import call_method
from support.volumes import damage_largest_table, list_snapshot_names, put_random_tree

PAPER = "user.ada:/work/paper"


@pytest.fixture
def cell(start_cell):
    return start_cell(location_servers=1)


@pytest.fixture
def users(cell):
    ada, ben, cleo = create_colleagues(cell, "ada", "ben", "cleo")
    for path in "work/paper/figures/plot", "work/letters/offer", "diary":
        ada.write_file(f"user.ada:/{path}", path.encode())
    return ada, ben, cleo


def is_readable(path):
    try:
        return bool(path.read_bytes())
    except (PermissionError, FileNotFoundError):
        return False


def test_share_opens_one_tree_and_lists_what_stays_closed(cell, users, start_mount):
    ada, ben, cleo = users
    home = start_mount(cell, token_file=ada.token).path / "users/ada"
    (home / "work/paper/keys").mkdir(mode=0o700)
    (home / "work/paper/keys/key").write_text("key")
    (home / "work/paper/figures/review").write_text("review")
    (home / "work/paper/figures/review").chmod(0o600)
    cell.run("volume", "create", "data", "--owner", "ada")
    ada.write_file("data:/table", b"table")
    ada.run("mountpoint", "create", f"{PAPER}/data", "data")

    result = ada.run_json("share", home / "work/paper", "ben", "write")
    assert result["path"] == "/cell/users/ada/work/paper"
    assert {row["path"]: row["reason"] for row in result["closed"]} == {
        "data": "another volume", "figures/review": "private mode 0600",
        "keys": "private mode 0700"}
    assert ada.run_json("shares") == [
        {"path": "/cell/users/ada/work/paper", "principal": "ben", "access": "write"}]

    visited_home = start_mount(cell, token_file=ben.token).path / "users/ada"
    paper = visited_home / "work/paper"
    assert (paper / "figures/plot").read_text() == "work/paper/figures/plot"
    (paper / "figures/new").mkdir()
    (paper / "figures/new/text").write_text("text")
    (paper / "figures/plot").rename(paper / "plot")
    (paper / "figures").rename(paper / "images")
    assert (home / "work/paper/images/new/text").read_text() == "text"
    for name in "keys/key", "images/review", "data/table", "../letters/offer", "../../diary":
        assert not is_readable(paper / name), name
    for path in visited_home, visited_home / "work":
        with pytest.raises(PermissionError):
            os.listdir(path)
    assert not can_read(cleo, f"{PAPER}/plot")
    assert b"right 'a'" in ben.run("share", PAPER, "cleo", "read", status=1).stderr

    # ben already passes through `images`, so this opens his private directory to nobody new.
    (paper / "images/own").mkdir(mode=0o700)
    ada.run("share", home / "work/paper/images/new", "system:authuser", "read")
    ada.run("share", PAPER, "ben", "read")
    with pytest.raises(PermissionError):
        (paper / "images/new/text").write_text("late")


def test_access_follows_renames_at_once(cell, users, start_mount):
    ada, ben, _ = users
    ada.run("share", PAPER, "ben", "write")
    work = start_mount(cell, "user.ada", token_file=ada.token).path / "work"
    visited_work = start_mount(cell, "user.ada", token_file=ben.token).path / "work"
    (work / "letters").rename(work / "paper/letters")
    (visited_work / "paper/letters/reply").write_text("reply")

    # Both directories then admit ben, but to different rights.
    (work / "archive").mkdir()
    ada.run("share", work / "archive", "ben", "read")
    assert os.access(visited_work / "paper/letters/offer", os.W_OK)
    with open(visited_work / "paper/letters/offer", "rb", buffering=0) as offer:
        assert offer.read()
        (work / "paper/letters").rename(work / "archive/letters")
        assert not os.access(visited_work / "archive/letters/offer", os.W_OK)
        # ben can pass through `work`, so a copied entry would still admit him there.
        (work / "archive/letters").rename(work / "letters")
        with pytest.raises(PermissionError):
            os.pread(offer.fileno(), 10, 0)
    (work / "paper/later").mkdir()
    (work / "paper/later/draft").write_text("draft")
    (work / "paper/later").rename(work / "later")
    assert not can_read(ben, "user.ada:/work/later/draft")


def test_unshare_ends_all_access_and_only_its_own_passage(cell, users):
    ada, ben, _ = users
    original_acl = list_acl(ada, "user.ada:/")
    ada.run("share", PAPER, "ben", "write")
    ada.run("share", f"{PAPER}/figures", "ben", "read")
    ada.run("share", "user.ada:/work/letters", "ben", "read")
    ben.write_file(f"{PAPER}/own/notes", b"notes")
    ada.run("acl", "set", f"{PAPER}/own", "ben", "write")
    cell.run("volume", "snapshot", "user.ada")
    assert can_read(ben, "user.ada.backup:/work/paper/figures/plot")

    ada.run("unshare", PAPER, "ben")
    for path in "figures/plot", "own/notes":
        assert not can_read(ben, f"{PAPER}/{path}")
        assert not can_read(ben, f"user.ada.backup:/work/paper/{path}")
    rows = ada.run_json("acl", "show", "--recursive", PAPER)
    assert {row["principal"] for row in rows if row["effect"] == "allow"} == {"ada"}
    assert can_read(ben, "user.ada:/work/letters/offer")
    ada.run("unshare", "user.ada:/work/letters", "ben")
    assert list_acl(ada, "user.ada:/") == original_acl
    assert ada.run_json("shares") == []


def test_part_of_a_share_can_be_closed(users):
    ada, ben, cleo = users
    ada.run("group", "create", "ada:team")
    ada.run("group", "add", "ada:team", "cleo")
    ada.run("share", "user.ada:/work", "ben", "write")
    ada.run("share", "user.ada:/work", "ada:team", "read")
    assert ("ben", "rlidwks", "allow") in list_acl(ada, PAPER)
    wait_until(lambda: can_read(cleo, "user.ada:/work/letters/offer"))

    ada.run("unshare", "user.ada:/work/letters", "ben")
    assert not can_read(ben, "user.ada:/work/letters/offer")
    assert b"member of ada:team" in ada.run("unshare", "user.ada:/work/letters", "cleo").stderr
    ada.run("acl", "set", "--recursive", PAPER, "ben", "read")
    assert can_read(ben, f"{PAPER}/figures/plot")
    ben.write_file(f"{PAPER}/figures/plot", b"", status=1)
    closed = ada.run_json("share", "user.ada:/work", "ben", "write")["closed"]
    assert [row["path"] for row in closed] == ["letters", "paper"]

    ada.run("file", "mkdir", "user.ada:/work/letters/later")
    ada.run("share", "user.ada:/work/letters", "ben", "write")
    ben.write_file("user.ada:/work/letters/later/reply", b"reply")
    ada.run("acl", "copy", "user.ada:/", "user.ada:/work/letters")
    assert not can_read(cleo, "user.ada:/work/letters/offer")


def test_colleague_cannot_widen_access_by_a_rename(users):
    ada, ben, cleo = users
    ada.run("file", "mkdir", f"{PAPER}/public")
    ada.run("share", PAPER, "ben", "write")
    ada.run("share", f"{PAPER}/public", "cleo", "read")
    for name in "figures", "figures/plot":
        result = ben.run("file", "mv", f"{PAPER}/{name}", f"{PAPER}/public/leak", status=1)
        assert b"would widen access" in result.stderr
    ben.run("file", "mv", f"{PAPER}/figures/plot", f"{PAPER}/plot")
    assert not can_read(cleo, f"{PAPER}/plot")


def test_share_does_not_open_a_drop_box(users):
    ada, ben, cleo = users
    ada.run("group", "create", "ada:class")
    ada.run("group", "add", "ada:class", "ben", "cleo")
    ada.run("drop-box", "open", "user.ada:/course/sheet", "ada:class")
    ada.run("file", "mkdir", "user.ada:/course/inbox")
    ada.run("acl", "set", "user.ada:/course/inbox", "ada:class", "li")
    ada.run("share", "user.ada:/course", "ada:class", "read")
    ada.write_file("user.ada:/course/notes/first", b"notes")
    wait_until(lambda: can_read(cleo, "user.ada:/course/notes/first"))
    for path in "sheet/ben/answer", "inbox/answer":
        ben.write_file(f"user.ada:/course/{path}", b"answer")
        assert not can_read(cleo, f"user.ada:/course/{path}")
    ada.run("drop-box", "open", "--read-only", "user.ada:/course/sheet", "ada:class")
    assert not can_read(cleo, "user.ada:/course/sheet/ben/answer")


def test_volume_restore_revives_no_share(cell, users, tmp_path):
    ada, ben, cleo = users
    for name in "kept/file", "moved", "deleted/file":
        ada.write_file(f"{PAPER}/{name}", b"text")
    ada.run("share", PAPER, "ben", "read")
    ada.run("share", PAPER, "cleo", "read")
    cell.run("volume", "dump", "user.ada", "--output", tmp_path / "dump")
    ada.run("unshare", PAPER, "cleo")
    for name in "figures", "moved":
        ada.run("file", "mv", f"{PAPER}/{name}", f"user.ada:/work/{name}")
    ada.run("file", "rm", "--recursive", f"{PAPER}/deleted")
    cell.run("volume", "restore", "user.ada", "--input", tmp_path / "dump")

    names = ["kept/file", "deleted/file", "moved", "figures/plot"]
    assert [can_read(ada, f"{PAPER}/{name}") for name in names] == [True] * 4
    assert [can_read(ben, f"{PAPER}/{name}") for name in names] == [True, True, False, False]
    assert not can_read(cleo, f"{PAPER}/kept/file")


def test_bad_arguments_change_nothing(users):
    ada, _, _ = users
    for arguments, message in [((PAPER, "ben", "all"), b"expected read or write"),
                               ((PAPER, "nobody", "read"), b"no such user or group"),
                               ((PAPER, "ada", "read"), b"administers"),
                               (("user.ada:/diary", "ben", "read"), b"not a directory")]:
        assert message in ada.run("share", *arguments, status=1).stderr
    assert b"administers" in ada.run("unshare", PAPER, "ada", status=1).stderr
    rows = ada.run_json("acl", "show", "--recursive", "user.ada:/")
    assert {row["principal"] for row in rows} == {"ada"}


@pytest.mark.parametrize("path, group", [("public_html", "system:anyuser"),
                                         ("work", "system:authuser")])
def test_unshare_with_everyone_keeps_later_shares(users, path, group):
    ada, ben, cleo = users
    original_acl = list_acl(ada, "user.ada:/")
    ada.run("file", "mkdir", "user.ada:/public_html")
    ada.run("share", f"user.ada:/{path}", group, "read")
    ada.run("share", PAPER, "ben", "write")
    ada.run("unshare", f"user.ada:/{path}", group)
    assert [can_read(user, f"{PAPER}/figures/plot") for user in (ben, cleo)] == [True, False]
    ada.run("unshare", PAPER, "ben")
    assert list_acl(ada, "user.ada:/") == original_acl


def test_colleague_does_not_learn_the_names_of_snapshots(cell, users, start_mount):
    ada, ben, _ = users
    ada.run("share", PAPER, "ben", "read")
    ada.run("volume", "snapshot", "user.ada", "before-resignation")
    [version] = ben.run_json("file", "versions", f"{PAPER}/figures/plot")
    name = version["snapshot"]
    assert re.fullmatch(r"snapshot@[-\d]+T000000Z-\d+", name)  # The oldest shows only its day.
    assert [row["name"] for row in ben.run_json("volume", "list-snapshots", "user.ada")] == [name]
    old_files = start_mount(cell, "user.ada", token_file=ben.token).path / "OldFiles"
    assert os.listdir(old_files) == [name]
    assert is_readable(old_files / name / "work/paper/figures/plot")
    ben.run("file", "restore", f"{PAPER}/figures/plot", "user.ben:/plot", "--snapshot", name)
    assert ada.run_json("file", "versions", PAPER)[0]["snapshot"] == "before-resignation"


@pytest.mark.parametrize("access", ["read", "write"])
def test_colleague_does_not_learn_the_usage_of_the_home(cell, users, start_mount, access):
    ada, ben, _ = users
    ada.run("share", PAPER, "ben", access)
    ada.run("volume", "snapshot", "user.ada", "first")
    home = start_mount(cell, "user.ada", token_file=ben.token).path
    view = f"header {{ view {{ volume_id: {cell.run_json('volume', 'show', 'user.ada')['id']} }} }}"
    plot_inode = ada.run_json("file", "stat", f"{PAPER}/figures/plot")["inode"]

    def describe_home():
        info = call_method(cell, ben.token, "file-0", "GetVolumeInfo",
                           f"{view} written_inode: {plot_inode}")
        return [re.sub(r"header \{[^}]*\}|server_time_ns.*", "", info),
                os.statvfs(home / "work/paper"),
                run_program("stat", "--format=%a %u %g %h %s %b %x %y %z", home, home / "work"),
                ben.run_json("quota", PAPER), ben.run_json("volume", "show", "user.ada"),
                ben.run_json("volume", "list-snapshots", "user.ada"),
                ben.run_json("file", "versions", PAPER), os.listdir(home / "OldFiles")]

    before = describe_home()
    ada.write_file("user.ada:/work/letters/reply", b"reply" * 10_000)
    for path in "work/applications", "applications":
        ada.run("file", "mkdir", f"user.ada:/{path}")
    ada.run("volume", "snapshot", "user.ada", "second")
    cell.run("volume", "set", "user.ada", "--quota", "2G")
    assert describe_home() == before
    assert ben.run_json("quota", PAPER)["quota_bytes"] is None
    assert ben.run_json("volume", "show", "user.ada")["quota_bytes"] is None
    assert ada.run_json("volume", "show", "user.ada")["quota_bytes"] == 2 << 30
    assert call_method(cell, ben.token, "location-0", "ListVolumes").count("quota_bytes") == 1


def test_colleague_sees_the_snapshots_in_which_the_share_changed(cell, users, tmp_path):
    ada, ben, _ = users
    ada.run("volume", "snapshot", "user.ada", "unshared")
    ada.run("share", PAPER, "ben", "read")
    ada.run("volume", "snapshot", "user.ada", "shared")
    # More changes than the server compares in one step, with a lower inode number than `late`.
    (tmp_path / "mail").mkdir()
    for number in range(1200):
        (tmp_path / "mail" / str(number)).touch()
    ada.run("file", "put", tmp_path / "mail", "user.ada:/mail")
    ada.write_file(f"{PAPER}/figures/late", b"late")
    ada.run("volume", "snapshot", "user.ada", "changed")
    ada.write_file("user.ada:/diary", b"more")
    cell.run("volume", "snapshot", "user.ada", "term-end")
    ids = {row["name"]: row["id"] for row in ada.run_json("volume", "list-snapshots", "user.ada")}
    rows = ben.run_json("volume", "list-snapshots", "user.ada")
    assert [row["id"] for row in rows] == [ids["shared"], ids["changed"], ids["changed"]]
    assert rows[-1]["name"] == "term-end"
    assert len(ben.run_json("file", "versions", PAPER)) == 2

    changes = call_method(
        cell, ben.token, "file-0", "ListChanges", f"base_number: {ids['shared']} header {{ view {{ "
        f"volume_id: {cell.run_json('volume', 'show', 'user.ada')['id']} "
        f"kind: VIEW_KIND_SNAPSHOT number: {ids['changed']} }} }}")
    assert changes.count("inodes:") == 2  # `figures`, and the end of the page.


def test_name_of_an_expired_snapshot_does_not_pass_to_another(users):
    ada, ben, _ = users
    ada.run("share", PAPER, "ben", "read")
    for name in "first", "second":
        ada.write_file(f"{PAPER}/text", name.encode())
        ada.run("volume", "snapshot", "user.ada", name)
    oldest_name = ben.run_json("file", "versions", f"{PAPER}/text")[-1]["snapshot"]
    ada.run("volume", "delete-snapshot", "user.ada", "first")
    result = ben.run("file", "restore", f"{PAPER}/text", "user.ben:/text", "--snapshot",
                     oldest_name, status=1)
    assert b"does not exist" in result.stderr


def test_colleague_reads_snapshots_from_before_a_loss_of_metadata(cell, users, tmp_path):
    ada, ben, _ = users
    ada.run("share", PAPER, "ben", "read")
    ada.run("volume", "snapshot", "user.ada", "first")
    ada.write_file(f"{PAPER}/figures/plot", b"second")
    cell.run("volume", "snapshot", "user.ada")
    put_random_tree(cell, tmp_path / "tree", "user.ada:/tree", 2000, max_bytes=10)
    wait_for_checkpoint(cell, "file-0")
    cell.run("server", "stop", "file-0")
    damage_largest_table(cell, "file-0")
    for command in ("start", "restart"):
        cell.run("server", command, "file-0")
        cell.run("check", "run", status=None)
    assert "repair" in list_snapshot_names(cell, "user.ada")
    ada.write_file(f"{PAPER}/figures/plot", b"the third")
    ada.run("volume", "snapshot", "user.ada", "third")

    versions = ben.run_json("file", "versions", f"{PAPER}/figures/plot", "--timeout", 30)
    assert [row["size"] for row in versions] == [
        len("the third"), len("second"), len("work/paper/figures/plot")]
    assert ben.read_file("user.ada.backup:/work/paper/figures/plot") == b"second"


def test_ordinary_programs_work_for_a_colleague(cell, users, start_mount, tmp_path):
    ada, ben, _ = users
    ada.run("share", PAPER, "ben", "write")
    home = start_mount(cell, token_file=ben.token).path / "users/ada"
    run_program("bash", "-euc", f"""
        cd {home}/work/paper
        df . && df -i . && ls -laR . && du -s . && find . -type f && test "$(pwd -P)" = "$PWD"
        cp -a figures copy && cp -a . {tmp_path}/paper && mv copy moved && rm -r moved
        cd {home} && cp --parents work/paper/figures/plot {tmp_path}""")
    assert os.statvfs(home / "work/paper").f_bavail > 0

    # The directories above look unchanged, but their names must not stay cached.
    ada.run("file", "mv", PAPER, "user.ada:/work/submitted")
    assert not (home / "work/paper").exists()
    assert is_readable(home / "work/submitted/figures/plot")


def test_colleague_gets_the_quota_error_from_write(cell, users, start_mount):
    ada, ben, _ = users
    ada.run("share", PAPER, "ben", "write")
    cell.run("volume", "set", "user.ada", "--quota", "1M")
    path = start_mount(cell, "user.ada", token_file=ben.token).path / "work/paper/figures/plot"
    with open(path, "r+b", buffering=0) as file:
        with expect_errno(errno.EDQUOT):
            for _ in range(20):
                file.write(bytes(1 << 16))
    message = ben.run("file", "put", "-", f"{PAPER}/large", stdin=bytes(1 << 20), status=1).stderr
    assert b"the volume's quota is exhausted" in message


def read_number(reply, field):
    match = re.search(rf"\b{field}: (\d+)", reply)
    return int(match[1]) if match else 0


@pytest.fixture
def call_home(cell, users):
    """Calls a method on the home, which has a quota of 1 MiB, in one session for each user."""
    cell.run("volume", "set", "user.ada", "--quota", "1M")
    volume_id = cell.run_json("volume", "show", "user.ada")["id"]
    fields = f"view {{ volume_id: {volume_id} }} requests_callback: true"
    return lambda user, method, request="", header="": call_method(
        cell, user.token, "file-0", method, f"header {{ {fields} {header} }} {request}")


def test_only_a_writer_learns_the_remaining_quota_from_a_lock(users, call_home):
    ada, ben, cleo = users
    ada.run("share", PAPER, "ben", "read")
    inode = ada.run_json("file", "stat", f"{PAPER}/figures/plot")["inode"]

    def lock_file(user):
        request = f"inode: {inode} lock {{ kind: LOCK_KIND_FLOCK mode: LOCK_MODE_SHARED }}"
        return read_number(call_home(user, "SetLock", request), "available_bytes")

    def release_locks(user):
        reply = call_home(user, "SetLock", header=f"released_locks {{ inode: {inode} }}")
        return read_number(reply, "available_bytes")

    available_bytes = lock_file(ada)
    assert 0 < available_bytes < 1 << 20
    assert [lock_file(ben), release_locks(ben), release_locks(cleo)] == [0, 0, 0]
    ada.run("share", PAPER, "ben", "write")
    assert [lock_file(ben), release_locks(ben)] == [available_bytes] * 2
    ada.run("unshare", PAPER, "ben")
    assert release_locks(ben) == 0


def test_mount_of_0_7_gets_the_same_remaining_quota_from_both_calls(cell, users, start_mount,
                                                                    call_home):
    """It computes the remainder from the quota and the total, and retries while they disagree."""
    ada, ben, _ = users
    ada.run("share", PAPER, "ben", "write")
    inode = ada.run_json("file", "stat", f"{PAPER}/figures/plot")["inode"]
    assert "quota_bytes" not in call_home(ben, "GetVolumeInfo")
    reply = call_home(ben, "WriteFile", f'inode: {inode} data: "text"')
    info = call_home(ben, "GetVolumeInfo")
    assert (read_number(info, "quota_bytes") - read_number(info, "used_bytes")
            == read_number(reply, "available_bytes") > 0)
    assert read_number(info, "quota_bytes") != 1 << 20

    paper = start_mount(cell, "user.ada", token_file=ben.token).path / "work/paper"
    before = os.statvfs(paper)
    (paper / "text").write_text("text")
    assert os.statvfs(paper) == before
    ada.run("share", PAPER, "ben", "read")
    assert "quota_bytes" not in call_home(ben, "GetVolumeInfo")
