"""Oversized and mistyped input is refused, with a message that names the cause."""

import pytest


@pytest.mark.parametrize("command, prefix, repeated, count, message", [
    ("user import", "user\n", "a", 65 << 20, "exceeds the limit of 64.0 MiB"),
    ("whoami --token-file", "", "a", 65 << 20, "exceeds the limit of 64.0 MiB"),
    ("user import", "user\n", ",", 6_000_000, "more than 5000000 cells"),
    ("user import", "user\n", "\n", 6_000_000, "more than 5000000 cells"),
    ("cell import-afs", "\n", "a.", 200_000, ":2: a key has more than 100 parts"),
    ("cell import-afs", "[", "'=' . \",\".", 100_000, ":1: a key has more than 100 parts"),
])
def test_oversized_file_is_refused(cell, tmp_path, command, prefix, repeated, count, message):
    path = tmp_path / "input"
    path.write_text(prefix + repeated * count)
    assert message in cell.run(*command.split(), path, status=1).stderr.decode()
    path.unlink()


@pytest.mark.parametrize("quota", ["0.1", "1.5", "0.0001K"])
def test_quota_with_a_fraction_of_a_byte_is_refused(cell, quota):
    result = cell.run("volume", "create", "fraction", "--quota", quota, status=2)
    assert b"invalid size" in result.stderr


def test_depth_limit_applies_to_administrators(cell):
    path = f"{cell.create_volume()}:/" + "d/" * 2049
    for status in (3, 1):  # Only the first run creates the directories within the limit.
        assert b"2048 deep" in cell.run("file", "mkdir", "--parents", path, status=status).stderr


def test_removing_the_root_volume_needs_force(cell):
    assert b"--force" in cell.run("volume", "remove", "root.cell", status=1).stderr
    cell.run("volume", "remove", "root.cell", "--force")
    cell.run("volume", "undelete", "root.cell")


def test_empty_cell_name_is_refused(cell):
    path = cell.directory / "unnamed.toml"
    path.write_text(cell.config_path.read_text().replace('name = "local"', 'name = ""'))
    assert b"cell.name" in cell.run("whoami", "--config", path, status=1).stderr
