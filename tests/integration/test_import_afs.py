"""Import of dumps and users that a real OpenAFS cell wrote."""

import os
import struct
import subprocess

import pytest

from support.cell import REPOSITORY_ROOT, wait_until
from support.identity import create_user, issue_token

DATA_DIRECTORY = REPOSITORY_ROOT / "tests/data/openafs"
FULL_DUMP = DATA_DIRECTORY / "full.dump"
INCREMENTAL_DUMP = DATA_DIRECTORY / "incremental.dump"
END_MARKER_BYTES = 5


def import_dumps(cell, name, *dumps, **options):
    return cell.run_json("volume", "import-afs", "--afs-cell", "bench.test", name, *dumps,
                         **options)


def get_import_error(cell, name, dump, **options):
    return cell.run("volume", "import-afs", name, dump, status=1, **options).stderr


def check_volume(cell, name):
    assert cell.run_json("check", "run", "--volume", name)["damaged"] == []


def test_full_dump_keeps_contents_and_metadata(cell, start_mount):
    report = import_dumps(cell, "full", "-", stdin=FULL_DUMP.read_bytes())
    assert sorted(change["path"] for change in report["access_changes"]) == [
        "/foreign", "/private", "/program", "/public", "/public"]
    check_volume(cell, "full")
    cell.run("volume", "create", "tools")
    cell.write_file("tools:/tool", b"tool")
    token = create_user(cell, "reader")
    for volume in "full", "tools":
        cell.run("acl", "set", f"{volume}:/", "reader", "read")

    root = start_mount(cell, "full", token_file=token).path
    assert (root / "tools/tool").read_text() == (root / "tools.rw/tool").read_text() == "tool"

    root = start_mount(cell, "full").path
    status = (root / "notes").stat()
    assert (status.st_mode, status.st_nlink, status.st_mtime) == (0o100644, 2, 1234567890)
    assert (status.st_uid, status.st_gid) == (1001, 77)
    assert (root / "notes").samefile(root / "notes.link")
    assert (root / "digits").read_bytes() == b"0123456789" * 3000
    assert (root / "caf\udce9").read_text() == "latin-1 name\n"
    assert os.readlink(root / "symlink") == "notes"
    assert [path.read_text() == path.name for path in (root / "many").iterdir()] == [True] * 120
    usage = os.statvfs(root)
    assert usage.f_blocks * usage.f_frsize == 50000 * 1024


def test_incremental_dump_applies_after_a_backup_and_is_repeatable(cell, start_mount, tmp_path):
    import_dumps(cell, "incremental", FULL_DUMP)
    cell.run("backup", "run", "--repository", tmp_path, "--volume", "incremental")
    for _ in range(2):
        report = import_dumps(cell, "incremental", FULL_DUMP, INCREMENTAL_DUMP)
        assert (report["skipped_count"], report["applied_count"]) == (1, 1)
    check_volume(cell, "incremental")

    root = start_mount(cell, "incremental").path
    assert (root / "notes.link").read_text() == "second\n"
    assert (root / "reused").read_bytes() == b"0123456789" * 3000
    assert (root / "new/moved").read_text() == "moved\n"
    assert not {"old", "private", "moved"} & set(os.listdir(root))
    (root / "new/written").write_text("after the cut-over")
    check_volume(cell, "incremental")


def test_import_never_overwrites_other_work(cell):
    assert b"-time '0'" in get_import_error(cell, "changed", INCREMENTAL_DUMP)
    import_dumps(cell, "changed", FULL_DUMP)
    cell.write_file("changed:/work", b"work")
    assert b"has changed since" in get_import_error(cell, "changed", INCREMENTAL_DUMP)
    assert import_dumps(cell, "changed", FULL_DUMP)["applied_count"] == 0
    assert cell.read_file("changed:/work") == b"work"

    name = cell.create_volume()
    cell.write_file(f"{name}:/work", b"work")
    assert b"was not imported" in get_import_error(cell, name, FULL_DUMP)


def has_unread_request(cell, node, process):
    """Whether `process` has sent bytes that the paused `node` has not read."""
    address = "%s:%d" % cell.get_address(node)
    output = subprocess.check_output(
        ["ss", "-Htnp", "state", "established", f"( src {address} or dst {address} )"], text=True)
    rows = [line.split() for line in output.splitlines()]
    local_addresses = [row[2] for row in rows if f"pid={process.pid}," in row[-1]]
    return any(row[3] in local_addresses and int(row[0]) > 0 for row in rows)


def test_import_keeps_a_write_that_follows_its_check(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    import_dumps(cell, "home", FULL_DUMP)
    root = start_mount(cell, "home").path
    # Pausing the servers in turn holds the import between its check and the start of its job.
    cell.pause_node("file-0")
    with cell.start_command("volume", "import-afs", "home", INCREMENTAL_DUMP,
                            stderr=subprocess.PIPE) as command:
        wait_until(lambda: has_unread_request(cell, "file-0", command))
        cell.pause_node("location-0")
        cell.resume_node("file-0")
        wait_until(lambda: has_unread_request(cell, "location-0", command))
        (root / "work").write_text("work")
        cell.resume_node("location-0")
        assert b"was changed meanwhile" in command.stderr.read()
    assert cell.read_file("home:/work") == b"work"


def test_large_unnamed_file_goes_to_lost_and_found(cell):
    contents = os.urandom((3 << 20) + 1)
    vnode = struct.pack(">BIIcBcHcQ", 3, 5000, 1, b"t", 1, b"b", 0o644, b"h", len(contents))
    dump = FULL_DUMP.read_bytes()
    dump = dump[:-END_MARKER_BYTES] + vnode + contents + dump[-END_MARKER_BYTES:]
    import_dumps(cell, "orphan", "-", stdin=dump)
    assert cell.read_file("orphan:/lost+found/#5001") == contents
    check_volume(cell, "orphan")


@pytest.mark.parametrize("size", [0, 100, 3000, 40000, -1])
def test_truncated_dump_names_its_offset_and_leaves_nothing(cell, size):
    dump = FULL_DUMP.read_bytes()[:size]
    error = get_import_error(cell, "truncated", "-", stdin=dump)
    assert f"offset {len(dump)}: the dump is truncated".encode() in error
    wait_until(lambda: cell.run("volume", "show", "truncated", status=None).returncode == 1)


def test_imported_users_get_their_rights(start_cell, tmp_path):
    cell = start_cell()
    for expected_count in (4, 0):
        report = cell.run_json("user", "import-afs", DATA_DIRECTORY / "protection.txt")
        assert report == {"created_count": expected_count, "problems": []}
    import_dumps(cell, "home", FULL_DUMP)
    for user, notes_status, private_status in (("student", 0, 0), ("advisor", 0, 1),
                                               ("guest", 1, 1)):
        cell.run("user", "token", user, "--output", tmp_path / user)
        cell.read_file("home:/notes", token_file=tmp_path / user, status=notes_status)
        cell.read_file("home:/private", token_file=tmp_path / user, status=private_status)


def test_manifest_resumes_and_releases(cell, tmp_path):
    manifest = tmp_path / "manifest.toml"
    manifest.write_text(f"""
dump_command = ["sh", "-c", "[ '{{time}}' = 0 ] && cat {FULL_DUMP} || cat {INCREMENTAL_DUMP}"]
volumes = [
  {{ name = "piped", server = "file-1", replicas = ["file-1", "file-2"] }},
  {{ name = "stored", dumps = ["late.dump"] }},
]
""")
    report = cell.run_json("cell", "import-afs", manifest, status=3)
    assert [failure["volume"] for failure in report["failures"]] == ["stored"]
    assert cell.read_file("piped.readonly:/notes") == b"first version\n"
    (tmp_path / "late.dump").symlink_to(FULL_DUMP)
    assert cell.run_json("cell", "import-afs", manifest)["applied_count"] == 2
    assert cell.read_file("piped.readonly:/notes") == b"second\n"


@pytest.mark.parametrize("noun", ["user", "cell"])
def test_empty_input_file_is_refused(cell, tmp_path, noun):
    (tmp_path / "empty").touch()
    cell.run(noun, "import-afs", tmp_path / "empty", status=1)


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_group_member_without_an_entry_is_reported(cell, tmp_path, line_end):
    lines = ["listed 128/20 7001 -204 -204", "banned 2/0 -7000 -204 -204",
             "   listed 7001", "   unlisted 7002"]
    (tmp_path / "groups").write_text(line_end.join(lines))
    (problem,) = cell.run_json("user", "import-afs", tmp_path / "groups", status=3)["problems"]
    assert problem.startswith("banned: member ID 7002")
    assert cell.run_json("group", "show", "banned")["members"] == ["listed"]


def test_ids_of_a_dump_give_no_rights_to_other_users(start_cell, tmp_path):
    cell = start_cell()
    cell.run("user", "create", "first", "earlier")  # The second gets the ID of the volume's owner.
    changes = import_dumps(cell, "home", FULL_DUMP)["access_changes"]
    assert any("ID 1001 belongs to someone else" in change["change"] for change in changes)
    check_volume(cell, "home")
    cell.run("user", "create", "next", "later")
    assert cell.run_json("user", "show", "later")["id"] > 1003
    cell.run("group", "create", "reused", "--id=-301", status=1)
    for user in "earlier", "next", "later":
        cell.run("file", "ls", "home:/", token_file=issue_token(cell, user), status=1)

    (tmp_path / "groups").write_text("student:friends 2/0 -301 -204 -204\n")
    assert cell.run_json("user", "import-afs", tmp_path / "groups")["created_count"] == 1


def test_groups_that_mean_something_else_here_are_reported(cell, tmp_path):
    (tmp_path / "groups").write_text(
        "helpdesk 128/20 7101 -204 -204\n"
        "system:backup 2/0 -205 -204 -204\n   helpdesk 7101\n"
        "system:banned 2/0 -7100 -204 -204\n   helpdesk 7101\n")
    report = cell.run_json("user", "import-afs", tmp_path / "groups", status=3)
    assert len(report["problems"]) == 2
    assert cell.run_json("group", "show", "system:backup")["members"] == []
    assert cell.run_json("group", "show", "afs-group-7100")["members"] == ["helpdesk"]


def test_ids_of_an_earlier_import_can_be_reserved(cell, start_cell, tmp_path):
    import_dumps(cell, "earlier", FULL_DUMP)
    cell.run("volume", "dump", "earlier", "--output", tmp_path / "dump")
    other_cell = start_cell(location_servers=1)
    other_cell.run("volume", "restore", "earlier", "--input", tmp_path / "dump")
    assert other_cell.run_json("cell", "reserve-afs-ids")["reserved_count"] == 3
    for user_id in 1001, 1003:
        other_cell.run("user", "create", "reused", "--id", user_id, status=1)
    other_cell.run("group", "create", "reused", "--id=-301", status=1)
    assert other_cell.run_json("cell", "reserve-afs-ids")["reserved_count"] == 0
