"""Which mutations a crashed file server delays for the leases of its previous process."""

import time
import tomllib
import uuid
from pathlib import Path

import pytest

LEASE_S = 5


@pytest.fixture
def cell(start_cell):
    return start_cell()


def restart_without_lease_files(cell, edit_boot_record):
    """Returns the time from the start of the server until it has acknowledged a write."""
    volume = cell.create_volume()
    cell.kill_node("file-0")
    config_path = cell.get_node_config_path("file-0")
    node = tomllib.loads(config_path.read_text())["node"]
    for name in ("lease_horizon", "leases-v1"):
        (config_path.parent / node["runtime_directory"] / name).unlink()
    record_path = cell.get_data_directory("file-0") / "boot"
    record_path.write_text(edit_boot_record(record_path.read_text()))
    start_time = time.monotonic()
    cell.start_node("file-0")
    cell.write_file(f"{volume}:/file", b"new")
    return time.monotonic() - start_time


def replace_boot_id(record):
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    return record.replace(boot_id, f"{uuid.uuid4()}\n")


@pytest.mark.parametrize(
    "edit_boot_record", [lambda record: record, lambda _: f"{uuid.uuid4().hex}\n{uuid.uuid4()}\n"],
    ids=["same_boot", "other_machine"])
def test_unknown_leases_delay_writes(cell, edit_boot_record):
    assert restart_without_lease_files(cell, edit_boot_record) >= LEASE_S


@pytest.mark.time_limit
def test_reboot_delays_no_write(cell):
    machine_id_path = Path("/etc/machine-id")
    if not machine_id_path.exists() or len(machine_id_path.read_text()) != 33:
        pytest.skip("the machine has no ID")
    assert restart_without_lease_files(cell, replace_boot_id) < LEASE_S


@pytest.mark.time_limit
def test_idle_mount_checks_in_before_its_lease_ends(cell, start_mount):
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", b"old")
    path = start_mount(cell, volume).path / "file"
    lease_end = time.monotonic() + LEASE_S
    assert path.read_bytes() == b"old"
    cell.kill_node("file-0")
    cell.start_node("file-0")
    cell.write_file(f"{volume}:/file", b"newer")
    assert time.monotonic() < lease_end
    assert path.stat().st_size == 5 and path.read_bytes() == b"newer"
