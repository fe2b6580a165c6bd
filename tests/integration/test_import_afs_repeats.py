"""A later OpenAFS dump is applied exactly if no file has changed in cellfs."""

import pytest

from support.cell import REPOSITORY_ROOT, wait_until
from support.volumes import show_volume, wait_for_standby

FULL_DUMP = REPOSITORY_ROOT / "tests/data/openafs/full.dump"
INCREMENTAL_DUMP = REPOSITORY_ROOT / "tests/data/openafs/incremental.dump"


def run_operation(cell, name, operation, repository):
    if operation == "move":
        cell.run("volume", "move", name, "file-1")
    elif operation == "restore":
        cell.run("backup", "run", "--repository", repository, "--volume", name)
        cell.run("backup", "restore", name, "--repository", repository)
    else:
        cell.run("volume", "set", name, "--quota", "1GiB")
        wait_until(lambda: show_volume(cell, name)["quota_bytes"] == 1 << 30)


@pytest.mark.parametrize("operation", ["move", "restore"])
def test_changed_volume_is_refused(cell, tmp_path, operation):
    name = f"changed.{operation}"
    cell.run("volume", "import-afs", name, FULL_DUMP, "--server", "file-0")
    cell.write_file(f"{name}:/many/work", b"work")
    run_operation(cell, name, operation, tmp_path)
    result = cell.run("volume", "import-afs", name, INCREMENTAL_DUMP, status=1)
    assert b"has changed since" in result.stderr
    assert cell.read_file(f"{name}:/many/work") == b"work"


@pytest.mark.parametrize("operation", ["move", "restore", "quota"])
def test_unchanged_volume_takes_the_next_dump(cell, tmp_path, operation):
    name = f"unchanged.{operation}"
    cell.run("volume", "import-afs", name, FULL_DUMP, "--server", "file-0")
    run_operation(cell, name, operation, tmp_path)
    cell.run("volume", "import-afs", name, INCREMENTAL_DUMP)
    assert cell.read_file(f"{name}:/notes") == b"second\n"
    assert cell.run_json("check", "run", "--volume", name)["damaged"] == []


def test_incremental_dump_applies_to_a_volume_with_a_standby(cell):
    cell.run("volume", "import-afs", "paired", FULL_DUMP, "--server", "file-0")
    cell.run("volume", "add-standby", "paired", "file-1")
    cell.run("volume", "import-afs", "paired", INCREMENTAL_DUMP)
    assert cell.read_file("paired:/notes") == b"second\n"
    wait_for_standby(cell, "paired")


def test_next_dump_keeps_an_owner_and_a_quota_that_were_set_since(cell):
    cell.run("volume", "import-afs", "reassigned", FULL_DUMP)
    cell.run("user", "create", "successor")
    cell.run("volume", "set", "reassigned", "--quota", "7GiB", "--owner", "successor")
    wait_until(lambda: cell.run_json("quota", "reassigned:/")["quota_bytes"] == 7 << 30)
    result = cell.run("volume", "import-afs", "reassigned", INCREMENTAL_DUMP)
    assert b"keeps its owner" in result.stdout + result.stderr
    volume = show_volume(cell, "reassigned")
    assert (volume["owner"], volume["quota_bytes"]) == ("successor", 7 << 30)
