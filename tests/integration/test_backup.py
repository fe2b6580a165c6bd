"""Backup runs, retention and the repository."""

import datetime
import json
import random
import shutil
import subprocess
import time

import pytest

from support.backup import BackedUpVolume, limit_file_size, read_tree
from support.cell import BIN_DIRECTORY, run_cellfs, run_supervisor, wait_until


@pytest.fixture
def volume(cell, tmp_path):
    return BackedUpVolume(cell, tmp_path)


def test_backup_is_incremental_and_restores_as_of_a_date(volume):
    first_report = volume.back_up()
    first_files = dict(volume.files)
    first_time = datetime.datetime.now().strftime("%F %T")
    time.sleep(1.1)
    assert volume.back_up()["bytes_written"] == 0

    volume.write_file("new", b"new file")
    volume.cell.run("file", "rm", f"{volume.name}:/small")
    del volume.files["small"]
    assert volume.back_up()["bytes_written"] < first_report["bytes_written"] / 100
    assert volume.read_volume(f"{volume.name}.backup") == volume.files
    assert volume.read_backup() == volume.files
    assert volume.read_backup("--date", first_time) == first_files


def test_chain_stays_bounded_and_survives_pruning_and_catalog_loss(volume):
    for index in range(70):
        volume.write_file(f"file-{index % 9}", random.randbytes(index * 50))
        volume.back_up()
    assert volume.run_backup("list")[0]["chain_length"] < 64
    assert volume.read_backup() == volume.files

    assert volume.run_backup("prune")["removed_count"] > 60
    dates = [row["time"][:10] for row in volume.run_backup("list", volume.name)]
    assert all(dates.count(date) <= 2 for date in dates)  # A day's first and last dump.
    (volume.repository / "catalog.sqlite").write_bytes(random.randbytes(10000))
    assert volume.run_backup("verify")["problems"] == []
    volume.write_file("after", b"pruning")
    assert volume.back_up()["bytes_written"] < 10000
    assert volume.read_backup() == volume.files


def test_incomplete_prune_leaves_no_dump_without_its_base(volume):
    pack_directory = volume.repository / "packs"
    volume.back_up()
    base_packs = set(pack_directory.iterdir())
    volume.write_file("small", b"changed")
    volume.back_up()
    (pack,) = set(pack_directory.iterdir()) - base_packs
    saved_pack = pack.rename(volume.directory / "saved")
    pack.mkdir()  # So that it cannot be unlinked, and outlives its base.
    volume.run_backup("prune", "--forget", volume.run_backup("list")[0]["id"], status=3)
    pack.rmdir()
    saved_pack.rename(pack)

    assert volume.run_backup("verify")["problems"] == []
    (volume.repository / "catalog.sqlite").unlink()
    assert volume.run_backup("list") == []
    assert volume.run_backup("prune")["removed_count"] == 1
    assert list(pack_directory.iterdir()) == []


def test_renamed_volume_is_found_under_its_new_name(volume):
    volume.back_up()
    volume.cell.run("volume", "rename", volume.name, volume.name + "x")
    volume.name += "x"
    assert volume.back_up()["changed_count"] == 0
    volume.run_backup("prune")
    assert volume.read_backup() == volume.files


def test_damaged_dump_is_reported_never_restored_and_then_replaced(volume):
    volume.back_up()
    (pack,) = (volume.repository / "packs").iterdir()
    with pack.open("r+b") as file:
        file.seek(3 << 20)
        file.write(b"damage")
    result = volume.cell.run("backup", "restore", volume.name, "--repository", volume.repository,
                             status=1)
    assert b"is damaged at offset" in result.stderr
    assert volume.read_volume(volume.name) == volume.files
    assert volume.name in volume.run_backup("verify", status=3)["problems"][0]
    assert volume.back_up()["changed_count"] == 1
    assert volume.read_backup() == volume.files


def test_failed_repository_write_loses_nothing(volume):
    volume.back_up()
    first_files = dict(volume.files)
    volume.write_file("large", random.randbytes(5 << 20))
    process = volume.cell.start_command(
        "backup", "run", "--repository", volume.repository, "--json", "--volume", volume.name,
        stdout=subprocess.PIPE, preexec_fn=limit_file_size)
    assert "cannot write" in json.loads(process.communicate()[0])["failures"][0]["reason"]
    assert process.returncode == 3
    assert volume.read_backup() == first_files
    volume.back_up()
    assert volume.read_backup() == volume.files


def test_chain_continues_after_a_move(cell, tmp_path):
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-0")
    volume.back_up()
    cell.run("volume", "move", volume.name, "file-1")
    volume.write_file("new", b"new file")
    assert volume.back_up()["bytes_written"] < 10000
    assert volume.read_backup() == volume.files


def test_backup_and_check_run_without_a_majority_and_past_a_frozen_server(start_cell, tmp_path):
    cell = start_cell(file_servers=2)
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-0")
    frozen_name = cell.create_volume("--server", "file-1")
    cell.pause_node("location-0")
    cell.pause_node("location-1")
    check_report = cell.run_json("check", "run")
    assert (check_report["volume_count"], check_report["damaged"]) == (3, [])
    cell.pause_node("file-1")
    report = volume.run_backup("run", status=3)
    assert report["volume_count"] == 3
    assert [failure["volume"] for failure in report["failures"]] == [frozen_name]


def test_supervisor_runs_the_missed_night(start_cell, tmp_path):
    cell = start_cell()
    volume = BackedUpVolume(cell, tmp_path)
    cell.stop()
    host, port = cell.get_address("location-0")
    inventory = tmp_path / "inventory.toml"
    inventory.write_text(f"""name = "local"
[[nodes]]
name = "location-0"
host = "{host}"
port = {port}
location_server = {{ data_directory = "data" }}
[[nodes]]
name = "backup-0"
host = "{host}"
listen_host = "{host}"
runtime_directory = "run"
supervisor = {{ log_directory = "log" }}
nightly = {{ repository = "{volume.repository}" }}
""")
    shutil.copytree(cell.directory / "secrets", tmp_path / "site/secrets")
    run_cellfs("cell", "init", inventory, "--output", tmp_path / "site")
    with run_supervisor(tmp_path / "site/nodes/backup-0/node.toml", "--new-cell"):
        cell.start()
        wait_until((volume.repository / "last-night").exists)
    report = json.loads((volume.repository / "report.json").read_text())
    assert (report["backup"]["volume_count"], report["check"]["volume_count"]) == (2, 2)
    assert volume.read_backup() == volume.files


def test_forget_removes_only_the_named_volume(volume):
    other_name = volume.cell.create_volume()
    for index in range(2):
        volume.write_file("small", str(index).encode())
        volume.run_backup("run", "--volume", volume.name, other_name)
    other_id = volume.run_backup("list", other_name)[0]["id"]
    assert volume.run_backup("prune", "--forget", other_id)["removed_count"] == 1
    assert [dump["name"] for dump in volume.run_backup("list")] == [volume.name]
    assert len(volume.run_backup("list", volume.name)) == 2
    assert volume.read_backup() == volume.files
    run_cellfs("backup", "prune", "--repository", volume.repository, "--forget", other_id, status=1)


def test_nightly_run_creates_no_repository_on_an_empty_mount_point(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    repository = tmp_path / "repository"
    with cell.config_path.open("a") as config:
        config.write(f'\n[nightly]\nrepository = "{repository}"\n')
    assert b"mount its disk" in cell.run("nightly", "run", status=1).stderr
    repository.mkdir()
    assert b"mount its disk" in cell.run("nightly", "run", status=1).stderr
    assert list(repository.iterdir()) == []


def test_default_retention_does_not_override_the_nightly_one(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    with cell.config_path.open("a") as config:
        config.write(f'\n[nightly]\nrepository = "{tmp_path}"\nkeep_monthly = 60\n')
    cell.run("backup", "init", "--repository", tmp_path)
    cell.run("nightly", "run")
    command = ["backup", "prune", "--repository", tmp_path, "--keep-daily", 1, "--keep-weekly", 1]
    assert b"--keep-monthly" in cell.run(*command, status=1).stderr
    cell.run(*command, "--keep-monthly", 1)


def test_empty_volume_list_is_refused(cell, tmp_path):
    (tmp_path / "names").write_text("\n")
    result = cell.run("backup", "run", "--repository", tmp_path / "repository",
                      "--volumes-from", tmp_path / "names", status=1)
    assert b"lists no volume" in result.stderr


def test_read_error_in_a_pack_starts_a_new_chain(volume):
    volume.back_up()
    (pack,) = (volume.repository / "packs").iterdir()
    pack.unlink()
    pack.mkdir()  # As with a bad sector, open succeeds and read fails.
    volume.run_backup("verify", status=3)
    assert volume.back_up()["changed_count"] == 1
    assert volume.read_backup() == volume.files


def test_repository_on_read_only_storage_is_readable(volume, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("requires a mount namespace")
    volume.back_up()
    subprocess.run([
        "unshare", "--mount", "sh", "-ec", 'mount --bind --read-only "$0" "$0"; "$@"',
        volume.repository, BIN_DIRECTORY / "cellfs", "backup", "extract", volume.name,
        "--repository", volume.repository, "--output", tmp_path / "output",
    ], check=True)
    assert read_tree(tmp_path / "output") == volume.files


def test_extracted_directory_has_files_that_are_older_than_it(cell, tmp_path):
    name, repository = cell.create_volume(), tmp_path / "dumps"
    cell.write_file(f"{name}:/older", b"older")
    cell.write_file(f"{name}:/outside", b"outside")
    cell.run("file", "mkdir", f"{name}:/directory")
    cell.run("file", "mv", f"{name}:/older", f"{name}:/directory/older")
    cell.write_file(f"{name}:/directory/newer", b"newer")
    cell.run("backup", "run", "--volume", name, "--repository", repository)
    cell.run("backup", "extract", name, "--repository", repository, "--path", "/directory",
             "--output", tmp_path / "output")
    contents = {path.name: path.read_bytes() for path in (tmp_path / "output").iterdir()}
    assert contents == {"older": b"older", "newer": b"newer"}
