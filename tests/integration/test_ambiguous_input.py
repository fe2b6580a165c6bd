"""Input that could be misread, or that would change far more than was meant, is refused."""

import os

import pytest

from support.cell import run_cellfs


@pytest.mark.parametrize("retention, message", [
    ("90", "with the unit"), ("6M", "minutes or months"), ("6m", "minutes or months"),
    ("1.000d", "could separate thousands")])
def test_unclear_retention_removes_nothing(cell, retention, message):
    name = cell.create_volume()
    result = cell.run("volume", "remove", name, "--retain", retention, status=2)
    assert message in result.stderr.decode()
    assert cell.run_json("volume", "show", name)["state"] == "online"


@pytest.mark.parametrize("arguments", [
    "volume create unclear --quota 5000000", "volume create unclear --quota 1.000M",
    "user cap admin --bandwidth 100", "user token admin --output /dev/null --lifetime 12"])
def test_quantity_without_a_clear_unit_is_refused(cell, arguments):
    assert b"invalid " in cell.run(*arguments.split(), status=2).stderr


@pytest.mark.parametrize("path", ["s3://127.0.0.1:9/cell", "backup1:/srv/backup",
                                  "backup@backup1:cell", "s3:localhost/cell"])
def test_remote_path_creates_no_local_directory(cell, tmp_path, monkeypatch, path):
    monkeypatch.chdir(tmp_path)
    volume = cell.create_volume()
    for arguments in (("backup", "init", "--repository"), ("cluster", "up"),
                      ("volume", "dump", volume, "--output")):
        assert b"local path is expected" in cell.run(*arguments, path, status=2).stderr
    assert not list(tmp_path.iterdir())
    cell.run("backup", "init", "--repository", f"./{path}")


@pytest.mark.parametrize("path", ["ada:notes", "cell@2027-01-10T05:30", "05:30/cell"])
def test_local_path_may_contain_a_colon(cell, tmp_path, monkeypatch, path):
    monkeypatch.chdir(tmp_path)
    cell.run("backup", "init", "--repository", path)
    assert (tmp_path / path).is_dir()


def test_names_that_differ_only_in_case_are_refused(cell):
    cell.run("user", "create", "JSmith")
    cell.run("user", "create", "jsmit")
    cell.run("volume", "create", "Thesis")
    other = cell.create_volume()
    for arguments, existing_name in (
            (("user", "create", "jsmith"), "JSmith"), (("group", "create", "JSMIT"), "jsmit"),
            (("volume", "create", "thesis"), "Thesis"),
            (("volume", "rename", other, "THESIS"), "Thesis")):
        message = cell.run(*arguments, status=1).stderr.decode()
        assert f"differs from {existing_name} only in case" in message
    cell.run("volume", "rename", "Thesis", "thesis")
    cell.run("user", "create", "jsmith2")


@pytest.mark.parametrize("arguments", [("volume", "create"), ("partition", "add", "file-0")])
def test_latin1_argument_is_named(cell, arguments):
    message = cell.run(*arguments, os.fsdecode(b"/caf\xe9"), status=2).stderr
    assert b"not UTF-8" in message and b"libprotobuf" not in message


def test_latin1_file_name_is_accepted(cell):
    path = cell.create_volume() + os.fsdecode(b":/caf\xe9")
    cell.write_file(path, b"data")
    assert cell.read_file(path) == b"data"


@pytest.mark.parametrize("keys, message", [
    *((f'host = "{host}"', "invalid host") for host in (
        "fs1.example.edu:7100", "192.0.2.1/24", "fs1.example.edu ", "192.0.2.256", "192.0.2",
        "https://fs1", "")),
    ('host = "fs1"\nlisten_host = "0.0.0.0:7100"', "invalid host"),
    ('host = "fs1"\nzone = "north"', "only in case"),
    ('host = "DB1.example.edu"\nport = 7110', "overlap"),
    ('host = "fs1"\nnightly = { repository = "s3://bucket/cell" }', "local path is expected"),
    ('host = "fs1"\nsupervisor = { frozen_timeout = 12 }', "with the unit"),
])
def test_unclear_inventory_writes_no_cell(tmp_path, keys, message):
    (tmp_path / "inventory.toml").write_text(f"""name = "example.edu"
[[nodes]]
name = "db1"
host = "db1.example.edu"
zone = "North"
location_server = {{ data_directory = "/srv/db" }}
[[nodes]]
name = "fs1"
file_server = {{ data_directories = ["/srv/files"] }}
{keys}
""")
    result = run_cellfs("cell", "init", tmp_path / "inventory.toml", "--output", tmp_path / "cell",
                        status=1)
    assert message in result.stderr.decode()
    assert not (tmp_path / "cell").exists()


def import_roster(cell, tmp_path, rows, *options, status=0):
    (tmp_path / "roster.csv").write_text("user,groups\n" + "".join(f"{row}\n" for row in rows))
    return cell.run("user", "import", tmp_path / "roster.csv", *options, status=status)


def test_roster_grants_no_role(cell, tmp_path):
    import_roster(cell, tmp_path, ["ada,helpdesk"])
    cell.run("group", "create", "computing")
    cell.run("group", "add", "computing", "helpdesk")
    cell.run("group", "add", "system:operators", "computing")
    for group in "system:administrators", "computing", "helpdesk":
        result = import_roster(cell, tmp_path, [f"eve,{group}"], status=1)
        assert b"a roster cannot" in result.stderr
    cell.run("user", "show", "eve", status=1)
    import_roster(cell, tmp_path, ["ada,helpdesk"])


def test_truncated_roster_removes_nobody(cell, tmp_path):
    def count_members():
        return len(cell.run_json("group", "show", "physics")["members"])

    rows = [f"student{index},physics" for index in range(20)]
    import_roster(cell, tmp_path, rows)
    result = import_roster(cell, tmp_path, rows[:15], "--sync-groups", status=1)
    assert b"5 of the 20 users of physics" in result.stderr
    import_roster(cell, tmp_path, [], "--sync-groups", "--group", "physics", status=1)
    import_roster(cell, tmp_path, rows[:15], "--sync-groups", "--max-removals", 4, status=1)
    assert count_members() == 20
    import_roster(cell, tmp_path, rows[:16], "--sync-groups")
    assert count_members() == 16
    import_roster(cell, tmp_path, rows[:2], "--sync-groups", "--max-removals", 14)
    assert count_members() == 2
