"""Repositories that are full, locked or mistyped, and nightly runs that hang."""

import fcntl
import os
import signal
import subprocess
import tomllib

import pytest

from support.cell import wait_until


@pytest.fixture
def repository(tmp_path):
    (tmp_path / "repository").mkdir()
    return tmp_path / "repository"


@pytest.fixture
def small_repository(repository):
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48M", "tmpfs", repository]).returncode:
        pytest.skip("requires permission to mount")
    yield repository
    subprocess.run(["umount", repository], check=True)


def add_nightly_section(config_path, repository, settings=""):
    with config_path.open("a") as config:
        config.write(f'\n[nightly]\nrepository = "{repository}"\n{settings}\n')


def fill_disk(directory):
    with pytest.raises(OSError, match="No space"):
        (directory / "unrelated").write_bytes(bytes(48 << 20))


def list_snapshots(cell, name, prefix):
    return [row for row in cell.run_json("volume", "list-snapshots", name)
            if row["name"].startswith(prefix)]


def test_later_backup_keeps_the_nightly_snapshot_and_dump(cell, repository):
    name = cell.create_volume()
    cell.run("backup", "run", "--volume", name, "--repository", repository)
    (snapshot,) = list_snapshots(cell, name, "nightly-")
    cell.write_file(f"{name}:/file", b"during the day")
    cell.run("backup", "run", "--volume", name, "--repository", repository)
    cell.run("backup", "prune", "--repository", repository)
    assert snapshot in list_snapshots(cell, name, "nightly-")
    assert len(cell.run_json("backup", "list", name, "--repository", repository)) == 2


def test_abandon_deletes_the_snapshots_of_one_repository(cell, tmp_path):
    name = cell.create_volume()
    repository_ids = []
    for directory in (tmp_path / "mistyped", tmp_path / "intended"):
        cell.run("backup", "run", "--volume", name, "--repository", directory)
        repository_ids.append(tomllib.loads((directory / "repository.toml").read_text())["id"])
    assert cell.run_json("backup", "abandon", repository_ids[0])["changed_count"] == 1
    assert not list_snapshots(cell, name, repository_ids[0])
    assert list_snapshots(cell, name, repository_ids[1])


@pytest.mark.parametrize("file_size", [1 << 20, 3 << 20], ids=["shared packs", "own packs"])
def test_full_repository_is_pruned(cell, small_repository, file_size):
    names = [cell.create_volume() for _ in range(3)]
    options = ["--repository", small_repository]

    def back_up_new_contents():
        for name in names:
            cell.write_file(f"{name}:/file", os.urandom(file_size))
        return cell.run("backup", "run", *options, "--volume", *names, status=None).returncode

    while back_up_new_contents() == 0:
        pass
    fill_disk(small_repository)
    cell.run("backup", "prune", *options, "--keep-daily", 1, "--keep-weekly", 0,
             "--keep-monthly", 0)
    assert cell.run_json("backup", "verify", *options)["verified_count"] == len(names)
    assert back_up_new_contents() == 0


@pytest.mark.parametrize("file_size", [1 << 20, 30 << 20], ids=["shared packs", "most of the disk"])
def test_full_repository_without_a_reserve_is_pruned_by_spilling(cell, small_repository, tmp_path,
                                                                 file_size):
    name = cell.create_volume()
    options = ["--repository", small_repository]
    files = {"first": os.urandom(file_size), "second": b"2", "third": b"3"}
    for file_name, contents in files.items():
        cell.write_file(f"{name}:/{file_name}", contents)
        cell.run("backup", "run", "--volume", name, *options)
    (small_repository / "reserve").unlink(missing_ok=True)
    fill_disk(small_repository)
    command = ["backup", "prune", *options, "--keep-daily", 1, "--keep-weekly", 0,
               "--keep-monthly", 0]
    assert b"--spill-directory" in cell.run(*command, status=3).stdout
    spill_directory = tmp_path / "spill"
    spill_directory.mkdir()
    cell.run(*command, "--spill-directory", spill_directory)
    spill_directory.rmdir()  # Fails unless it is empty.
    assert cell.run_json("backup", "verify", *options)["verified_count"] == 1
    cell.run("backup", "extract", name, "--output", tmp_path / "output", *options)
    assert {path.name: path.read_bytes() for path in (tmp_path / "output").iterdir()} == files


def test_volume_is_forgotten_on_a_full_disk_without_a_reserve(cell, small_repository):
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", os.urandom(3 << 20))
    cell.run("backup", "run", "--volume", name, "--repository", small_repository)
    (small_repository / "reserve").unlink(missing_ok=True)
    fill_disk(small_repository)
    cell.run("backup", "prune", "--repository", small_repository, "--forget",
             cell.run_json("volume", "show", name)["id"])
    assert list((small_repository / "packs").iterdir()) == []


def test_idle_export_delays_no_pruning_and_still_completes(cell, repository):
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", os.urandom(4 << 20))
    cell.run("backup", "run", "--volume", name, "--repository", repository)
    command = ["backup", "export", name, "--output", "-", "--repository", repository]
    expected_archive = cell.run(*command).stdout
    with cell.start_command(*command, stdout=subprocess.PIPE) as export:
        header = export.stdout.read(512)
        cell.run("backup", "prune", "--repository", repository, "--forget",
                 cell.run_json("volume", "show", name)["id"], timeout_s=30)
        assert header + export.stdout.read() == expected_archive


def test_wait_for_a_lock_ends_and_names_its_holder(start_cell, repository):
    cell = start_cell(location_servers=1)
    add_nightly_section(cell.config_path, repository)
    cell.run("backup", "init", "--repository", repository)
    holder = f"process {os.getpid()} "
    with (repository / "repository.toml").open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_SH)
        report = cell.run_json("nightly", "run", "--timeout", 5, status=3, timeout_s=30)
        assert holder in report["repository_problems"][0]
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        result = cell.run("backup", "list", "--repository", repository, "--timeout", 1, status=1)
        assert holder.encode() in result.stderr


def start_frozen_nightly_run(cell, repository, settings=""):
    """Returns its process ID."""
    cell.run("backup", "init", "--repository", repository)
    cell.stop()
    add_nightly_section(cell.get_node_config_path("file-0"), repository, settings)
    supervisor_pid_path = cell.directory / "nodes/file-0/run/supervisor.pid"
    with (repository / "repository.toml").open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)  # Keeps the run from finishing first.
        cell.start()
        command = ["pgrep", "--parent", supervisor_pid_path.read_text().strip(), "-x", "cellfs"]
        pid = int(wait_until(lambda: subprocess.run(command, capture_output=True).stdout))
        os.kill(pid, signal.SIGSTOP)
    return pid


def test_supervisor_kills_and_repeats_a_frozen_nightly_run(start_cell, repository):
    cell = start_cell(location_servers=1)
    pid = start_frozen_nightly_run(cell, repository, 'hang_timeout = "5s"')
    wait_until((repository / "report.json").exists, description="the next attempt")
    assert not os.path.exists(f"/proc/{pid}")


def test_status_names_a_frozen_nightly_run(start_cell, repository):
    cell = start_cell(location_servers=1)
    pid = start_frozen_nightly_run(cell, repository)
    wait_until(lambda: f"kill -KILL {pid}" in str(cell.run_json("status")["problems"]))
    os.kill(pid, signal.SIGKILL)
    wait_until((repository / "report.json").exists, description="the next attempt")
