"""The backup role reads every volume, but destroys none."""

import pytest

from support.backup import BackedUpVolume
from support.cell import wait_until
from support.identity import create_user
from support.volumes import list_snapshot_names, replace_disk, retire_server, wait_for_jobs


def create_backup_token(cell, name):
    token_file = create_user(cell, name)
    cell.run("group", "add", "system:backup", name)
    # The role reaches the file server after the command has returned.
    wait_until(lambda: not cell.run("claim", "list", token_file=token_file, status=None).returncode)
    return token_file


@pytest.fixture
def volume(cell, tmp_path):
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-0")
    volume.back_up()
    volume.write_file("small", b"newer than the backup")
    cell.run("volume", "snapshot", volume.name, "named")
    return volume


@pytest.mark.parametrize("command", [
    "volume remove {name}",
    "volume remove {name} --retain 1s",
    "volume remove {name} --purge",
    "volume rename {name} other",
    "volume delete-snapshot {name} named",
    "volume delete-snapshot {name} {name}.backup",
    "backup restore {name} --repository {repository}",
    "backup restore {name} --repository {repository} --discard-current",
])
def test_backup_role_cannot_destroy_contents(cell, volume, command):
    token_file = create_backup_token(cell, volume.name)
    snapshot_names = list_snapshot_names(cell, volume.name)
    arguments = command.format(name=volume.name, repository=volume.repository).split()
    assert b"operator" in cell.run(*arguments, token_file=token_file, status=1).stderr
    assert volume.read_volume(volume.name) == volume.files
    assert list_snapshot_names(cell, volume.name) == snapshot_names


def test_backup_role_backs_up_and_restores_into_a_new_volume(cell, volume):
    token_file = create_backup_token(cell, volume.name)
    volume.back_up(token_file=token_file)
    cell.run("volume", "snapshot", volume.name, "second", token_file=token_file)
    volume.run_backup("restore", volume.name, "--as", f"{volume.name}.copy", token_file=token_file)
    assert volume.read_volume(f"{volume.name}.copy") == volume.files


@pytest.mark.parametrize("is_retired", [False, True])
def test_backup_role_cannot_replace_a_volume_whose_disk_is_absent(start_cell, tmp_path, is_retired):
    cell = start_cell(file_servers=2, location_servers=1)
    token_file = create_backup_token(cell, "host")
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-1")
    volume.back_up()
    if is_retired:
        retire_server(cell, "file-1")
    else:
        replace_disk(cell, "file-1")
        cell.get_data_directory("file-1").mkdir()
        cell.start(file_servers=2, location_servers=1)
    command = ["backup", "restore", volume.name, "--repository", volume.repository,
               "--server", "file-0" if is_retired else "file-1"]
    assert b"operator role" in cell.run(*command, token_file=token_file, status=1).stderr
    wait_for_jobs(cell)
    cell.run(*command)
    assert volume.read_volume(volume.name) == volume.files
