"""Import of dumps and users that a real OpenAFS cell wrote."""

import os
import struct

import pytest

from support.cell import REPOSITORY_ROOT, wait_until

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

    root = start_mount(cell, "full").path
    status = (root / "notes").stat()
    assert (status.st_mode, status.st_nlink, status.st_mtime) == (0o100644, 2, 1234567890)
    assert (status.st_uid, status.st_gid) == (1001, 77)
    assert (root / "notes").samefile(root / "notes.link")
    assert (root / "digits").read_bytes() == b"0123456789" * 3000
    assert (root / "caf\udce9").read_text() == "latin-1 name\n"
    assert os.readlink(root / "symlink") == "notes"
    assert (root / "tools/tool").read_text() == (root / "tools.rw/tool").read_text() == "tool"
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
