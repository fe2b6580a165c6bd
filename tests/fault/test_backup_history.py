"""A repository returns the right dump despite wrong clocks, reused names and damage."""

import contextlib
import datetime
import fcntl
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import uuid

import pytest

from support.backup import BackedUpVolume
from support.cell import BIN_DIRECTORY, run_cellfs, wait_until
from support.checkpoints import wait_for_checkpoint
from support.volumes import list_snapshot_names, lose_database, show_volume

KEEP_LAST_DUMP = ["--keep-daily", 1, "--keep-weekly", 0, "--keep-monthly", 0]
INDEX_OFFSET = -25  # From the end of a pack, whose footer has 20 bytes.


@pytest.fixture
def volume(cell, tmp_path):
    return BackedUpVolume(cell, tmp_path)


def format_day(day):
    return str(datetime.date.today() + datetime.timedelta(days=day))


def back_up_on(volume, date):
    offset = datetime.datetime.fromisoformat(f"{date} 12:00") - datetime.datetime.now()
    environment = {**volume.cell.get_environment(),
                   "LD_PRELOAD": BIN_DIRECTORY / "libcellfs_wall_clock_layer.so",
                   "CELLFS_CLOCK_OFFSET_S": str(int(offset.total_seconds()))}
    run_cellfs("backup", "run", "--repository", volume.repository, "--volume", volume.name,
               environment=environment)


def back_up_to_new_pack(volume):
    old_packs = set(volume.repository.glob("packs/*"))
    volume.back_up()
    (pack,) = set(volume.repository.glob("packs/*")) - old_packs
    return pack


def flip_bit(path, offset):
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)


def remove_catalog(volume):
    for path in volume.repository.glob("catalog.sqlite*"):
        path.unlink()


def extract_small_file(volume, *options, status=0):
    path = volume.directory / f"extracted-{random.getrandbits(64)}"
    volume.cell.run("backup", "extract", volume.name, "--repository", volume.repository,
                    "--path", "/small", "--output", path, *options, status=status)
    return path.read_bytes()


def test_undeleted_volume_gets_its_name_back(volume, cell):
    volume.back_up()
    volume_id = show_volume(cell, volume.name)["id"]
    cell.run("volume", "remove", volume.name)
    cell.run("volume", "create", volume.name)
    cell.write_file(f"{volume.name}:/small", b"another volume")
    volume.back_up()
    cell.run("volume", "remove", volume.name)
    cell.run("volume", "undelete", volume_id)
    assert volume.read_volume(volume.name) == volume.files
    volume.back_up()
    assert volume.read_backup() == volume.files
    assert volume.back_up()["bytes_written"] == 0


def test_one_wrong_date_costs_no_later_backup(volume):
    dates = [format_day(day) for day in (1, 300, 3, 4, 5)]
    for date in dates:
        volume.write_file("small", date.encode())
        back_up_on(volume, date)
        volume.run_backup("prune")
    for date in dates[:1] + dates[2:]:
        assert extract_small_file(volume, "--date", date) == date.encode()
    assert extract_small_file(volume) == dates[-1].encode()


def test_verification_rebuilds_a_damaged_index(volume):
    volume.back_up()
    volume.write_file("small", b"newest")
    flip_bit(back_up_to_new_pack(volume), INDEX_OFFSET)
    volume.run_backup("verify", status=3)
    remove_catalog(volume)
    volume.run_backup("verify")
    assert extract_small_file(volume) == b"newest"


def test_restore_reports_a_pack_that_it_cannot_list(volume):
    volume.back_up()
    volume.write_file("small", b"newest")
    flip_bit(back_up_to_new_pack(volume), INDEX_OFFSET)
    remove_catalog(volume)
    assert extract_small_file(volume, status=3) == b"small file"
    volume.run_backup("restore", volume.name, status=3)


@pytest.mark.parametrize("prunes", [False, True])
def test_temporary_read_error_condemns_no_dump(cell, tmp_path, prunes):
    idle, busy = cell.create_volume(), cell.create_volume()
    contents = random.randbytes(100_000)
    cell.write_file(f"{idle}:/file", contents)
    options = ["--repository", tmp_path]
    cell.run("backup", "run", *options, "--volume", idle, "--volume", busy)
    pack = max(tmp_path.glob("packs/*"), key=os.path.getsize)
    cell.write_file(f"{busy}:/file", b"changed")
    cell.run("backup", "run", *options, "--volume", busy)
    flip_bit(pack, 50_000)
    cell.run("backup", "verify", *options, status=3)
    flip_bit(pack, 50_000)
    if prunes:
        cell.run("backup", "prune", *options, *KEEP_LAST_DUMP, status=3)
    cell.run("backup", "restore", idle, *options, "--as", f"{idle}.restored")
    assert cell.read_file(f"{idle}.restored:/file") == contents
    cell.run("backup", "verify", *options)


def test_replacement_of_a_damaged_dump_is_used_without_the_catalog(volume):
    flip_bit(back_up_to_new_pack(volume), 1 << 20)
    volume.run_backup("verify", status=3)
    volume.back_up()
    remove_catalog(volume)
    assert volume.read_backup() == volume.files


def test_dump_before_damage_outlasts_repeated_pruning(cell, tmp_path):
    name = cell.create_volume()
    options = ["--repository", tmp_path]
    cell.write_file(f"{name}:/file", b"last readable version")
    cell.run("backup", "run", *options, "--volume", name)
    (expected,) = cell.run_json("backup", "list", name, *options)
    cell.write_file(f"{name}:/file", random.randbytes(200_000))
    cell.run("volume", "damage", name)
    for _ in range(4):
        cell.run("backup", "run", *options, "--volume", name, status=3)
    cell.run("volume", "accept-loss", name)
    cell.run("backup", "run", *options, "--volume", name)
    for _ in range(2):
        cell.run("backup", "prune", *options, *KEEP_LAST_DUMP)
        rows = cell.run_json("backup", "list", name, *options)
        # The first damaged dump marks the damage, and the last one holds that state.
        assert [row["state"] for row in rows] == ["ok", "damaged", "damaged", "ok"]
        assert rows[0] == expected


def test_retention_continues_after_a_damaged_monthly_dump(volume):
    first_day = (datetime.date.today() + datetime.timedelta(days=70)).replace(day=1)
    flip_bit(back_up_to_new_pack(volume), 1 << 20)
    volume.run_backup("verify", status=3)
    for day in range(1, 4):
        volume.write_file("small", bytes([day]))
        back_up_on(volume, first_day.replace(day=day))
    volume.run_backup("prune", "--keep-daily", 1, "--keep-weekly", 0, status=3)
    assert [row["state"] for row in volume.run_backup("list", volume.name)] == ["incomplete", "ok"]
    assert volume.read_backup() == volume.files


@pytest.mark.parametrize("mount_option", ["ro", "rw"])
def test_packs_alone_are_restored(volume, tmp_path, mount_option):
    volume.back_up()
    shutil.copytree(volume.repository / "packs", tmp_path / "copy/packs")
    subprocess.run([
        "unshare", "--mount", "sh", "-ec", f'mount --bind -o {mount_option} "$0" "$0"; "$@"',
        tmp_path / "copy", BIN_DIRECTORY / "cellfs", "backup", "extract", volume.name,
        "--repository", tmp_path / "copy", "--output", tmp_path / "output",
    ], check=True)
    assert (tmp_path / "output/large").read_bytes() == volume.files["large"]


def test_files_that_root_adds_belong_to_the_owner_of_the_repository(volume):
    service_user_id = 61234
    volume.repository.mkdir()
    os.chown(volume.repository, service_user_id, service_user_id)
    volume.back_up()
    volume.write_file("small", b"changed")
    volume.back_up()
    volume.run_backup("prune", *KEEP_LAST_DUMP)
    assert (volume.repository / "tombstones").exists()
    assert {path.stat().st_uid for path in volume.repository.rglob("*")} == {service_user_id}


@pytest.mark.parametrize("selection", [[], ["--volume", "root.cell"]])
def test_new_database_does_not_become_the_newest_backup(start_cell, tmp_path, selection):
    old_cell, new_cell = start_cell(location_servers=1), start_cell(location_servers=1)
    old_cell.run("backup", "run", "--repository", tmp_path)
    new_cell.create_volume()
    result = new_cell.run("backup", "run", "--repository", tmp_path, *selection, status=1)
    assert b"restore-cell" in result.stderr


@pytest.mark.parametrize("is_selected", [False, True])
def test_archive_of_single_volumes_refuses_another_cell(start_cell, tmp_path, is_selected):
    old_cell, new_cell = start_cell(location_servers=1), start_cell(location_servers=1)
    old_name, new_name = old_cell.create_volume(), new_cell.create_volume()
    old_cell.write_file(f"{old_name}:/file", b"archived")
    options = ["--repository", tmp_path]
    old_cell.run("backup", "run", *options, "--volume", old_name)
    selection = ["--volume", new_name] if is_selected else []
    assert b"another cell" in new_cell.run("backup", "run", *options, *selection, status=1).stderr
    old_cell.run("backup", "run", *options, "--volume", old_cell.create_volume())
    old_cell.run("backup", "restore", old_name, "--as", "restored", *options)
    assert old_cell.read_file("restored:/file") == b"archived"


def test_backup_during_restore_cell_loses_no_release(start_cell, tmp_path):
    old_cell, cell = start_cell(location_servers=1), start_cell(location_servers=1)
    options = ["--repository", tmp_path]
    name, draft_name = (old_cell.create_volume("--replicas", 1) for _ in range(2))
    old_cell.write_file(f"{name}:/file", b"released")
    old_cell.run("volume", "release", name)
    old_cell.run("backup", "run", *options)
    # With the wrong shard, the command imports the database and omits the volume.
    shard_index = 1 - show_volume(old_cell, name)["id"] % 2
    cell.run("backup", "restore-cell", *options, "--shard-count", 2, "--shard-index", shard_index)
    cell.run("backup", "restore", name, *options)  # Ends like a run that stops before the release.
    assert show_volume(cell, name)["release"] == 0
    cell.run("backup", "run", *options, status=None)
    cell.run("backup", "restore-cell", *options)
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
    assert show_volume(cell, draft_name)["release"] == 0


def test_backup_is_refused_after_an_interrupted_import(start_cell, tmp_path):
    old_cell, cell = start_cell(location_servers=1), start_cell(location_servers=1)
    options = ["--repository", tmp_path]
    names = [f"user-{index}" for index in range(1500)]  # The import has two batches.
    old_cell.run("user", "create", *names)
    old_cell.run("backup", "run", *options)
    # The conflict of this ID ends the import at its second batch.
    cell.run("user", "create", "other", "--id", old_cell.run_json("user", "show", names[-1])["id"])
    cell.run("backup", "restore-cell", *options, status=None)
    cell.run("user", "show", names[0])
    cell.run("user", "show", names[-2], status=1)
    assert b"partly restored" in cell.run("backup", "run", *options, status=1).stderr


def run_nightly_shard(cell, directory, shard_index):
    """Of two shards, each with a repository in `directory`."""
    config = cell.config_path.read_text().partition("\n[nightly]")[0]
    cell.config_path.write_text(f'{config}\n[nightly]\nrepository = "{directory}/{shard_index}"\n'
                                f"shard_count = 2\nshard_index = {shard_index}\n")
    cell.run("nightly", "run")


def test_recovery_takes_no_obsolete_dump_of_another_shard(start_cell, tmp_path):
    old_cell, cell = start_cell(location_servers=1), start_cell(location_servers=1)
    names = [old_cell.create_volume() for _ in range(2)]
    old_cell.run("backup", "run", "--repository", tmp_path / "0")
    old_cell.run("backup", "init", "--repository", tmp_path / "1")
    for name in names:
        old_cell.write_file(f"{name}:/file", b"last night")
    for index in range(2):
        run_nightly_shard(old_cell, tmp_path, index)
    cell.run("backup", "restore-cell", "--repository", tmp_path / "0", status=3)
    cell.run("backup", "restore-cell", "--repository", tmp_path / "1")
    for name in names:
        assert cell.read_file(f"{name}:/file") == b"last night"


def create_shards(cell, directory):
    """Returns a volume of each shard, by index. Both have changed since their nightly dump."""
    names = sorted((cell.create_volume() for _ in range(2)),
                   key=lambda name: show_volume(cell, name)["id"] % 2)
    for name in names:
        cell.write_file(f"{name}:/file", b"last night")
    for index in range(2):
        cell.run("backup", "init", "--repository", directory / str(index))
        run_nightly_shard(cell, directory, index)
    for name in names:
        cell.write_file(f"{name}:/file", b"today")
    return names


def test_sharded_repository_takes_no_manual_dump_of_another_shard(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    names = create_shards(cell, tmp_path)
    options = ["--repository", tmp_path / "0"]
    assert b"only shard 0 of 2" in cell.run("backup", "run", *options).stderr
    assert cell.run_json("backup", "run", *options, "--volume", names[1], status=3)["failures"] == [
        {"volume": names[1], "reason": "it belongs to the backup host of shard 1"}]
    assert [row["name"] for row in cell.run_json("backup", "list", *options)] == names[:1]


def test_recovery_takes_the_manual_dump_of_each_shard(start_cell, tmp_path):
    old_cell, cell = start_cell(location_servers=1), start_cell(location_servers=1)
    names = create_shards(old_cell, tmp_path)
    for index in range(2):
        old_cell.run("backup", "run", "--repository", tmp_path / str(index))
    cell.run("backup", "restore-cell", "--repository", tmp_path / "0", status=3)
    cell.run("backup", "restore-cell", "--repository", tmp_path / "1")
    assert [cell.read_file(f"{name}:/file") for name in names] == [b"today"] * 2


def test_recovery_offers_a_dump_from_before_the_repository_had_a_shard(start_cell, tmp_path):
    old_cell, cell = start_cell(location_servers=1), start_cell(location_servers=1)
    names = [old_cell.create_volume() for _ in range(2)]
    for name in names:
        old_cell.write_file(f"{name}:/file", b"contents")
    old_cell.run("backup", "run", "--repository", tmp_path / "0")
    run_nightly_shard(old_cell, tmp_path, 0)
    command = ["backup", "restore-cell", "--repository", tmp_path / "0"]
    assert b"--shard-count 1 to restore this repository's dump of 2" in cell.run(
        *command, status=3).stdout
    cell.run(*command, "--shard-count", 1)
    assert [cell.read_file(f"{name}:/file") for name in names] == [b"contents"] * 2


def test_outdated_member_replaces_no_newer_export(start_cell, tmp_path):
    cell = start_cell()
    cell.kill_node("location-2")
    cell.run("user", "create", "newcomer")
    cell.run("backup", "run", "--repository", tmp_path)
    cell.kill_node("location-0")
    cell.kill_node("location-1")
    cell.start_node("location-2")
    wait_until(lambda: cell.run("volume", "list", status=None).returncode == 0)
    cell.run("backup", "run", "--repository", tmp_path, status=None)
    new_cell = start_cell(location_servers=1)
    new_cell.run("backup", "restore-cell", "--repository", tmp_path)
    new_cell.run("user", "show", "newcomer")


@pytest.mark.parametrize("has_survived", [False, True])
def test_restore_cell_reports_a_volume_that_the_export_lacks(start_cell, tmp_path, has_survived):
    cell = start_cell(location_servers=1)
    cell.run("backup", "run", "--repository", tmp_path)
    name = cell.create_volume()
    cell.run("backup", "run", "--repository", tmp_path, "--volume", name)
    if has_survived:
        lose_database(cell)
        wait_until(lambda: cell.run_json("partition", "list"))
    else:
        cell = start_cell(location_servers=1)
    report = cell.run_json("backup", "restore-cell", "--repository", tmp_path,
                           status=0 if has_survived else 3)
    assert [failure["volume"] for failure in report["failures"]] == ([] if has_survived else [name])


@pytest.mark.parametrize("loses_catalog", [False, True])
def test_deleted_newest_pack_is_reported_until_the_next_backup(volume, loses_catalog):
    volume.write_file("small", b"older")
    volume.back_up()
    volume.write_file("small", b"newest")
    back_up_to_new_pack(volume).unlink()
    if loses_catalog:
        remove_catalog(volume)
    volume.run_backup("verify", status=3)
    volume.cell.run("backup", "restore", volume.name, "--repository", volume.repository, status=1)
    volume.back_up()
    volume.run_backup("verify")
    assert extract_small_file(volume) == b"newest"


def test_rebuilt_catalog_tells_pruned_packs_from_deleted_ones(volume):
    volume.back_up()
    volume.write_file("small", b"newest")
    volume.back_up()
    volume.run_backup("prune", *KEEP_LAST_DUMP)
    assert {path.stem for path in volume.repository.glob("indexes/*")} == {
        path.stem for path in volume.repository.glob("packs/*")}
    remove_catalog(volume)
    volume.run_backup("verify")

    shutil.rmtree(volume.repository / "indexes")  # As in a repository of release 0.1.0.
    volume.run_backup("verify")
    max(volume.repository.glob("packs/*"), key=os.path.getsize).unlink()
    remove_catalog(volume)
    volume.run_backup("verify", status=3)


@pytest.mark.parametrize("prunes", [False, True])
def test_returned_pack_has_all_its_dumps(start_cell, tmp_path, prunes):
    cell = start_cell(location_servers=1)
    active, idle = (BackedUpVolume(cell, tmp_path) for _ in range(2))
    for volume in (active, idle):
        volume.write_file("large", b"small dumps share a pack")
    active.run_backup("run")
    first_packs = list(active.repository.rglob("*.pack"))
    active.write_file("second", b"second")
    active.back_up()

    for pack in first_packs:
        pack.rename(tmp_path / pack.name)
    for _ in range(2):  # The second command finds the rows that the first one changed.
        active.run_backup("verify", status=3)
    for pack in first_packs:
        (tmp_path / pack.name).rename(pack)
    if prunes:
        idle.write_file("second", b"second")
        idle.back_up()
        active.run_backup("prune", *KEEP_LAST_DUMP)
        for path in active.repository.glob("catalog*"):
            path.unlink()
    assert active.read_backup() == active.files
    assert idle.read_backup() == idle.files
    active.run_backup("verify")


def back_up_and_lose_metadata(volume):
    """Repairs the volume afterwards. It must be on file-0."""
    cell, tmp_path = volume.cell, volume.directory
    (tmp_path / "links").mkdir()
    for index in range(3000):
        (tmp_path / "links" / str(index)).symlink_to(os.urandom(100).hex())
    cell.run("file", "put", tmp_path / "links", f"{volume.name}:/links")
    volume.back_up()
    directory = cell.get_data_directory("file-0") / "tables"
    wait_for_checkpoint(cell, "file-0")
    cell.run("server", "stop", "file-0")
    table = max(directory.glob("*.sst"), key=os.path.getsize)
    for path in (table, directory / "mirror" / f"{table.name}.copy"):
        flip_bit(path, path.stat().st_size // 2)
    cell.run("server", "start", "file-0")
    cell.run("check", "run", "--timeout", 5, status=None)  # Reads the damaged block.
    cell.run("server", "restart", "file-0")
    assert volume.name in cell.run_json("check", "run", status=None)["repaired"]


def test_backup_after_a_structure_repair_is_complete(start_cell, tmp_path):
    volume = BackedUpVolume(start_cell(location_servers=1), tmp_path)
    back_up_and_lose_metadata(volume)
    volume.write_file("small", b"after the repair")
    volume.back_up()
    assert extract_small_file(volume) == b"after the repair"


def test_last_dump_before_lost_metadata_outlasts_a_move_and_pruning(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-0")
    back_up_and_lose_metadata(volume)
    (expected,) = volume.run_backup("list", volume.name)
    cell.run("volume", "snapshot", volume.name)  # Snapshots from before the loss prevent a move.
    for snapshot_name in list_snapshot_names(cell, volume.name):
        if snapshot_name.startswith("nightly"):
            cell.run("volume", "delete-snapshot", volume.name, snapshot_name)
    cell.run("volume", "move", volume.name, "file-1")
    for index in range(4):
        volume.write_file("small", b"version %d" % index)
        volume.back_up()
        volume.run_backup("prune", *KEEP_LAST_DUMP)
    rows = volume.run_backup("list", volume.name)
    assert rows[0] == expected
    assert len(rows) == 3  # The dumps on both sides of the repair, and the last one.


def test_run_that_began_first_can_take_the_newest_state(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-1")
    volume.back_up()
    cell.kill_node("file-1")
    with cell.start_command("backup", "run", "--repository", volume.repository) as cell_backup:
        # It stores root.cell, and then retries file-1.
        wait_until(lambda: "root.cell" in str(volume.run_backup("list")))
        cell_backup.send_signal(signal.SIGSTOP)
        try:
            cell.start_node("file-1")
            volume.write_file("small", b"older")
            volume.back_up()
            volume.write_file("small", b"newer")
        finally:
            cell_backup.send_signal(signal.SIGCONT)
    if cell_backup.returncode != 0:  # Its retries can expire while it is stopped.
        volume.back_up()
    volume.run_backup("prune", *KEEP_LAST_DUMP)
    assert extract_small_file(volume) == b"newer"


def test_dump_before_new_damage_is_kept_although_older_damage_ends(cell, tmp_path):
    name = cell.create_volume()
    options = ["--repository", tmp_path]

    def back_up(status):
        cell.run("backup", "run", "--volume", name, *options, status=status)

    back_up(0)
    cell.write_file(f"{name}:/first", os.urandom(50_000))
    cell.run("volume", "damage", name)
    back_up(3)
    cell.write_file(f"{name}:/thesis", os.urandom(10_000))
    back_up(3)
    cell.run("file", "rm", f"{name}:/first")
    cell.run("volume", "damage", name)
    back_up(3)
    cell.run("backup", "prune", *options, *KEEP_LAST_DUMP)
    assert len(cell.run_json("backup", "list", name, *options)) == 4


def test_damaged_index_of_the_catalog_hides_no_dump(volume):
    for index in range(3):
        volume.write_file("small", f"version {index}".encode())
        volume.back_up()
    path = volume.repository / "catalog.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as catalog:
        ((offset,),) = catalog.execute("SELECT (rootpage - 1) * page_size FROM sqlite_master, "
                                       "pragma_page_size WHERE name = 'dumps_by_volume'")
        ((time_ns,),) = catalog.execute("SELECT MAX(time_ns) FROM dumps")
    contents = bytearray(path.read_bytes())
    # In the index's record, the volume ID precedes the time.
    contents[contents.index(time_ns.to_bytes(8, "big"), offset) - 1] += 1
    path.write_bytes(contents)
    assert extract_small_file(volume) == b"version 2"


def test_damaged_catalog_is_not_replaced_while_another_process_uses_it(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    volume = BackedUpVolume(cell, tmp_path)
    volume.back_up()
    path = volume.repository / "catalog.sqlite"
    cell.pause_node("file-0")
    with cell.start_command("backup", "run", "--repository", volume.repository,
                            "--volume", volume.name) as backup:
        try:
            wait_until(path.with_name("catalog.sqlite-shm").exists)
            volume.run_backup("list")  # Returns once the backup has opened the repository.
            with path.open("r+b", buffering=0) as catalog:
                catalog.write(b"damaged header")
                assert extract_small_file(volume) == b"small file"
                assert os.fstat(catalog.fileno()).st_nlink == 1
        finally:
            backup.kill()
            cell.resume_node("file-0")
    assert extract_small_file(volume) == b"small file"
    assert path.read_bytes().startswith(b"SQLite")


def test_catalog_stays_closed_while_another_host_uses_it(volume):
    volume.back_up()
    path = volume.repository / "catalog.sqlite"
    contents = path.read_bytes()
    volume.write_file("small", b"newest")
    with (volume.repository / "catalog.lock").open("w") as lock_file:
        print(uuid.uuid4(), file=lock_file, flush=True)
        fcntl.flock(lock_file, fcntl.LOCK_SH)
        volume.back_up()
        assert extract_small_file(volume) == b"newest"
        assert path.read_bytes() == contents
    assert extract_small_file(volume) == b"newest"
    assert path.read_bytes() != contents


@pytest.mark.parametrize("is_changed", [True, False], ids=["changed", "idle"])
def test_nightly_snapshots_of_a_wrong_clock_displace_no_later_one(volume, is_changed):
    snapshot_count = 14
    future_dates = [format_day(1000 + day) for day in range(snapshot_count)]
    recent_dates = [format_day(-1), format_day(0)] if is_changed else [format_day(0)]
    for date in future_dates + recent_dates:
        if is_changed:
            volume.cell.write_file(f"{volume.name}:/file", date.encode())
        back_up_on(volume, date)
    assert {name for name in list_snapshot_names(volume.cell, volume.name)
            if name.startswith("nightly-")} == {
        f"nightly-{date}" for date in (future_dates + recent_dates)[-snapshot_count:]}
