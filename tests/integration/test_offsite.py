"""The off-site copy, against an rclone server that allows no deletion or overwrite."""

import contextlib
import functools
import json
import os
import random
import secrets
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.backup import BackedUpVolume, read_tree
from support.cell import (BIN_DIRECTORY, REPOSITORY_ROOT, Cell, run_cellfs, run_supervisor,
                          wait_until)
from support.deployment import initialize_cell, run_nodes
from support.identity import issue_token
from support.manual import read_code_blocks
from support.monitoring import fetch_metrics
from support.mount import run_program
from support.offsite_remote import REMOTE, run_offsite_remote

KIB = 1 << 10


@pytest.fixture
def remote(tmp_path):
    with run_offsite_remote(tmp_path / "remote") as running_remote:
        yield running_remote


def run_manual_block(index, directory):
    script = read_code_blocks(REPOSITORY_ROOT / "docs/operator/offsite.md", "sh")[index]
    run_program("bash", "-euc", script.replace("/srv/", f"{directory}/"), cwd=directory,
                env={"HOME": directory, "PATH": f"{BIN_DIRECTORY}:{os.defpath}"})


def add_nightly_setting(config_path, line):
    config_path.write_text(config_path.read_text().replace("[nightly]", f"[nightly]\n{line}"))


def test_cell_is_restored_from_the_copy_and_the_key_alone(remote, tmp_path):
    cell = initialize_cell(tmp_path / "campus")
    config_path = cell.get_node_config_path("backup-0")
    remote.write_config(config_path.parent)
    run_manual_block(0, config_path.parent)
    add_nightly_setting(config_path, f'offsite_remote = "{REMOTE}"')
    repository = cell.get_data_directory("backup-0")
    files = {"ada/thesis": b"confidential " * 100, "ada/data": random.randbytes(3 << 20),
             "ben/notes": b"notes"}

    def wait_for_copy():
        end_time_s = json.loads((repository / "report.json").read_text())["end_time_s"]
        wait_until(lambda: fetch_metrics(cell, "backup-0")["cellfs_offsite_copy_timestamp_seconds"]
                   == end_time_s, 120, "the off-site copy")

    def run_night():
        previous_time_s = json.loads((repository / "report.json").read_text())["end_time_s"]
        wait_until(lambda: cell.run_json(
            "nightly", "run", "--config", config_path,
            token_file=config_path.with_name("server.token"))["end_time_s"] > previous_time_s)

    with run_nodes(cell, "--new-cell"):
        wait_until((repository / "last-night").exists, 120, "the first nightly run")
        (tmp_path / "people.csv").write_text("user,groups\nada,physics\nben,physics\n")
        cell.run("user", "import", tmp_path / "people.csv")
        cell.run("acl", "set", "user.ben:/", "physics", "read")
        for path, contents in files.items():
            cell.write_file(f"root.cell:/users/{path}", contents)
        run_night()
        wait_for_copy()
        first_files = remote.list_files()

        files["ada/new"] = random.randbytes(100 * KIB)
        cell.write_file("user.ada:/new", files["ada/new"])
        remote.is_interrupted = lambda path: True
        run_night()
        wait_until(lambda: "the last off-site copy failed: `rclone copy`" in
                   str(cell.run_json("status")["problems"]), 120, "the failure")
        assert fetch_metrics(cell, "backup-0")["cellfs_offsite_copy_failing"] == 1
        remote.is_interrupted = lambda path: False
        wait_for_copy()
        assert sum(path.stat().st_size for path in remote.list_files() - first_files) < 1 << 20
        wait_until(lambda: "off-site" not in str(cell.run_json("status")["problems"]))
        assert cell.run_json("status")["offsite_copies"][0]["age_s"] >= 0
        assert b"Off-site:" in cell.run("status").stdout

    new_site = tmp_path / "new-site"
    new_site.mkdir()
    shutil.copy(config_path.with_name("offsite.key"), new_site)
    shutil.rmtree(cell.directory)
    assert not any(b"CELLPACK" in path.read_bytes() or b"user.ada" in path.read_bytes()
                   for path in remote.list_files())

    remote.write_config(new_site)
    run_manual_block(1, new_site)
    run_manual_block(2, new_site)
    nodes = ("location-0", "file-1")
    template = initialize_cell(tmp_path / "unused", (*nodes, "backup-0"))
    (new_site / "inventory.toml").write_text(
        (template.directory / "inventory.toml").read_text().replace(
            'repository = "data"',
            f'repository = "{new_site}/backup", offsite_remote = "{REMOTE}"'))
    run_manual_block(3, new_site)
    cell = Cell(new_site / "cell")
    with contextlib.ExitStack() as stack:
        for node in nodes:
            cell.get_data_directory(node).mkdir()
            stack.enter_context(run_supervisor(cell.get_node_config_path(node), "--new-cell"))
        wait_until(lambda: cell.run("file", "ls", "root.cell:/", status=None).returncode == 0, 120)
        run_manual_block(4, new_site)
        token = issue_token(cell, "ada")
        for path, contents in files.items():
            assert cell.read_file(f"root.cell:/users/{path}", token_file=token) == contents
        cell.run("file", "get", "user.ada:/thesis", "-", token_file=issue_token(cell, "ben"),
                 status=1)

        config_path = cell.get_node_config_path("backup-0")
        for name in "offsite.key", "rclone.conf":
            shutil.copy(new_site / name, config_path.parent)
        stack.enter_context(run_supervisor(config_path))
        repository = new_site / "backup"
        wait_until((repository / "last-night").exists, 120, "the nightly run")
        wait_for_copy()
        assert len(list((remote.directory / "cellfs-backup/backup-0").iterdir())) == 2
        wait_until(lambda: cell.run_json("status")["is_healthy"])


class OffsiteVolume(BackedUpVolume):
    """Its repository is copied by hand."""

    def __init__(self, cell, directory, remote):
        super().__init__(cell, directory)
        remote.write_config(directory)
        self.key_path = directory / "offsite.key"
        self.key_path.write_text(secrets.token_hex(32))
        self.config_path = cell.get_node_config_path("file-0").with_name(f"{self.name}.toml")
        settings = {"repository": self.repository, "offsite_remote": REMOTE,
                    "offsite_key_file": self.key_path,
                    "offsite_rclone_config_file": directory / "rclone.conf"}
        self.config_path.write_text(
            cell.get_node_config_path("file-0").read_text() + "\n[nightly]\n" +
            "".join(f'{key} = "{value}"\n' for key, value in settings.items()))
        self.back_up()

    def change_and_back_up(self):
        self.write_file(f"file-{len(self.files)}", random.randbytes(20 * KIB))
        self.back_up()

    def prune(self):
        return self.run_backup("prune", "--keep-daily", 1, "--keep-weekly", 0, "--keep-monthly", 0)

    def send_copy(self, status=0, environment=None):
        result = run_cellfs("offsite", "copy", "--config", self.config_path, "--json",
                            status=status, environment=environment)
        return result.stderr if status else json.loads(result.stdout)

    def run_offsite(self, verb, *options, status=0):
        return run_cellfs("offsite", verb, "--remote", REMOTE, "--key-file", self.key_path,
                          "--rclone-config", self.directory / "rclone.conf", "--json", *options,
                          status=status)

    def fetch_files(self, *options):
        directory = self.directory / f"fetched-{random.getrandbits(64)}"
        self.run_offsite("fetch", "--repository", directory / "repository", *options)
        run_cellfs("backup", "extract", self.name, "--repository", directory / "repository",
                   "--path", "/", "--output", directory / "tree")
        return read_tree(directory / "tree")


@pytest.fixture(scope="module")
def cell(start_module_cell):
    return start_module_cell(location_servers=1)


@pytest.fixture
def volume(cell, remote, tmp_path):
    return OffsiteVolume(cell, tmp_path, remote)


def test_packs_that_pruning_rewrites_are_not_sent_again(volume, remote):
    first_copy, first_files = volume.send_copy(), dict(volume.files)
    assert first_copy["is_full"] and first_copy["sent_bytes"] > 5 << 20
    for _ in range(2):
        volume.change_and_back_up()
        assert 20 * KIB < volume.send_copy()["sent_bytes"] < 40 * KIB
        assert volume.prune()["removed_count"] > 0
    assert volume.send_copy()["sent_bytes"] == 0
    assert volume.fetch_files() == volume.files
    assert volume.fetch_files("--copy", first_copy["copy"]) == first_files

    # These dumps are merged before a copy sees them.
    volume.change_and_back_up()
    volume.change_and_back_up()
    volume.prune()
    volume.send_copy()
    assert volume.fetch_files() == volume.files
    assert remote.refused_requests == []


@pytest.mark.parametrize("interrupted_name", [".pack", "manifest"])
def test_interrupted_copy_leaves_the_previous_one(volume, remote, interrupted_name):
    volume.send_copy()
    previous_files = dict(volume.files)
    volume.change_and_back_up()
    remote.is_interrupted = lambda path: interrupted_name in path.name
    volume.send_copy(status=1)
    assert len(json.loads(volume.run_offsite("list").stdout)) == 1
    assert volume.fetch_files() == previous_files

    remote.is_interrupted = lambda path: False
    assert (volume.send_copy()["sent_bytes"] == 0) == (interrupted_name == "manifest")
    assert volume.fetch_files() == volume.files


def test_pruning_does_not_wait_for_an_upload_or_harm_it(volume, remote):
    volume.change_and_back_up()
    has_started, may_continue = threading.Event(), threading.Event()

    def hold_upload(path):
        has_started.set()
        may_continue.wait()

    remote.is_interrupted = hold_upload
    with ThreadPoolExecutor() as executor, pytest.MonkeyPatch.context() as patch:
        patch.setenv("RCLONE_TRANSFERS", "1")
        copy = executor.submit(volume.send_copy)
        try:
            assert has_started.wait(120)
            assert volume.prune()["removed_count"] > 0
        finally:
            may_continue.set()
        copy.result()
    assert volume.fetch_files() == volume.files


def test_lost_pack_or_new_key_starts_a_new_series(volume, remote, tmp_path):
    first_copy = volume.send_copy()["copy"]
    volume.change_and_back_up()
    second_copy = volume.send_copy()["copy"]
    for path in (remote.directory / "cellfs-backup" / second_copy).glob("*.pack.bin"):
        path.unlink()
    fetch = functools.partial(volume.run_offsite, "fetch", "--repository", tmp_path / "partial")
    assert b"cannot download" in fetch(status=1).stderr
    run_cellfs("backup", "list", "--repository", tmp_path / "partial", status=1)
    assert b"is lost" in fetch("--accept-loss", status=3).stdout
    assert b"is not empty" in fetch(status=1).stderr

    assert volume.send_copy()["is_full"]
    volume.key_path.write_text(secrets.token_hex(32))
    assert volume.send_copy()["is_full"]
    volume.key_path.write_bytes(b"\xef\xbb\xbf" + volume.key_path.read_bytes() + b"\r\n")
    assert volume.fetch_files() == volume.files
    assert b"with this key" in fetch("--copy", first_copy, status=1).stderr


def shift_clock(day_count):
    return {**os.environ, "LD_PRELOAD": BIN_DIRECTORY / "libcellfs_wall_clock_layer.so",
            "CELLFS_CLOCK_OFFSET_S": str(day_count * 86_400)}


def test_series_ends_after_its_period(volume):
    volume.send_copy()
    for day_count, is_full in (89, False), (91, True), (92, False):
        assert volume.send_copy(environment=shift_clock(day_count))["is_full"] == is_full
    shutil.rmtree(min((volume.directory / "remote/cellfs-backup/file-0").iterdir()))
    assert volume.fetch_files() == volume.files


@pytest.mark.parametrize("day_count", [30, 1000])
def test_copy_with_a_wrong_clock_does_not_stay_the_newest(volume, day_count):
    volume.send_copy()
    volume.send_copy(environment=shift_clock(day_count))
    volume.change_and_back_up()
    is_full = volume.send_copy()["is_full"]
    assert volume.fetch_files() == volume.files
    assert is_full == (day_count == 1000)  # Otherwise that series would last for years.


@pytest.mark.parametrize("is_other_cell", [True, False])
def test_copies_of_two_repositories_under_one_host_name_are_not_mixed(
        cell, start_cell, volume, remote, tmp_path, is_other_cell):
    (tmp_path / "other").mkdir()
    other = OffsiteVolume(start_cell(location_servers=1) if is_other_cell else cell,
                          tmp_path / "other", remote)
    shutil.copy(volume.key_path, other.key_path)
    name = volume.send_copy()["copy"]
    other.send_copy()
    if not is_other_cell:  # Until then, the other repository could be this one's successor.
        volume.change_and_back_up()
        name = volume.send_copy()["copy"]
    option = "--cell" if is_other_cell else "--copy"
    result = volume.run_offsite("fetch", "--repository", tmp_path / "unused", status=1)
    assert f"pass {option}".encode() in result.stderr
    [row] = [row for row in json.loads(volume.run_offsite("list").stdout) if row["copy"] == name]
    assert volume.fetch_files(option, row[option[2:]]) == volume.files


def test_fetch_reports_a_dump_that_was_lost_before_it_was_sent(volume, tmp_path):
    volume.send_copy()
    sent_paths = set((volume.repository / "packs").iterdir())
    volume.change_and_back_up()
    for path in set((volume.repository / "packs").iterdir()) - sent_paths:
        path.unlink()
    volume.send_copy()
    result = volume.run_offsite("fetch", "--repository", tmp_path / "older", status=3)
    assert volume.name in str(json.loads(result.stdout)["problems"])
    volume.back_up()
    volume.send_copy()
    assert volume.fetch_files() == volume.files


def test_bad_settings_are_named(volume):
    text = volume.config_path.read_text()
    for value, message in [("s3://bucket", b"not an rclone remote"),
                           ("bucket/cell", b"not an rclone remote"), ("typo:cell", b"config file")]:
        volume.config_path.write_text(text.replace(REMOTE, value))
        assert message in volume.send_copy(status=1)
    volume.key_path.write_text("short")
    assert b"openssl rand" in volume.send_copy(status=1)
