"""Finding and repairing damaged data."""

import pytest

from support.backup import BackedUpVolume


@pytest.fixture
def volume(cell, tmp_path):
    return BackedUpVolume(cell, tmp_path, "--server", "file-0")


def damage_file(volume, seed=1):
    return volume.cell.run_json("volume", "damage", volume.name, "--seed", seed)[0]["path"]


def run_check(volume, *options, status=0):
    return volume.cell.run_json("check", "run", "--volume", volume.name, *options, status=status)


def test_healthy_volume_is_not_changed(volume):
    volume.back_up()
    report = run_check(volume, "--repository", volume.repository)
    assert report["damaged"] == [] and report["scrubbed_bytes"] >= 5 << 20
    assert volume.back_up()["changed_count"] == 0


@pytest.mark.parametrize("seed", range(3))
def test_damage_is_repaired_from_the_repository(volume, seed):
    volume.back_up()
    damage_file(volume, seed)
    report = run_check(volume, "--repository", volume.repository)
    assert report["damaged"] == report["repaired"] == [volume.name]
    assert volume.read_volume(volume.name) == volume.files
    assert volume.read_volume(f"{volume.name}.backup") == volume.files


def test_damage_is_repaired_from_a_read_only_copy(volume):
    volume.cell.run("volume", "add-replica", volume.name, "file-1")
    volume.cell.run("volume", "release", volume.name)
    damage_file(volume)
    assert run_check(volume)["repaired"] == [volume.name]
    assert volume.read_volume(volume.name) == volume.files


def test_older_data_never_replaces_damage_and_its_dump_is_kept(volume):
    volume.back_up()
    for path, contents in list(volume.files.items()):
        volume.write_file(path, contents[::-1])
    damaged_path = damage_file(volume)
    report = run_check(volume, "--repository", volume.repository, status=3)
    assert (report["damaged"], report["repaired"]) == ([volume.name], [])
    assert report["findings"][-1]["text"].startswith(damaged_path)
    volume.cell.read_file(f"{volume.name}:{damaged_path}", status=1)
    (other_path,) = set(volume.files) - {damaged_path.lstrip("/")}
    assert volume.cell.read_file(f"{volume.name}:/{other_path}") == volume.files[other_path]

    assert volume.back_up(status=3)["damaged"] == [volume.name]
    volume.run_backup("prune")
    assert [dump["state"] for dump in volume.run_backup("list", volume.name)] == ["ok", "damaged"]


@pytest.mark.parametrize("changes_after_repair", [False, True])
def test_backup_after_a_repair_is_complete(volume, changes_after_repair):
    volume.cell.run("volume", "add-replica", volume.name, "file-1")
    volume.cell.run("volume", "release", volume.name)
    damage_file(volume)
    for _ in range(2):
        assert volume.back_up(status=3)["damaged"] == [volume.name]
    assert run_check(volume)["repaired"] == [volume.name]
    if changes_after_repair:
        volume.write_file("new", b"new file")
    assert volume.back_up()["damaged"] == []
    assert volume.read_backup() == volume.files
    volume.run_backup("prune")
    assert volume.read_backup() == volume.files


def test_dump_and_restore_of_damaged_data_are_partly_done(cell, volume):
    damaged_path = damage_file(volume)
    dump = cell.run("volume", "dump", volume.name, "--output", "-", status=3).stdout
    cell.run("volume", "restore", "from-dump", "--input", "-", stdin=dump, status=3)
    volume.back_up(status=3)
    volume.run_backup("restore", volume.name, "--as", "from-backup", status=3)
    (other_path,) = set(volume.files) - {damaged_path.lstrip("/")}
    for name in ("from-dump", "from-backup"):
        cell.read_file(f"{name}:{damaged_path}", status=1)
        assert cell.read_file(f"{name}:/{other_path}") == volume.files[other_path]
