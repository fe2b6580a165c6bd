"""A disk that is not mounted is not a new disk, and a retired one never serves."""

import os

import pytest

from support.cell import wait_until
from support.volumes import lose_database, retire_server, wait_for_state


@pytest.fixture
def cell_without_disk(start_cell, tmp_path):
    """file-0 runs on an empty mount point. Its disk, which is newer than the backup, is `disk`."""
    cell = start_cell(location_servers=1)
    cell.write_file("root.cell:/file", b"in the backup")
    cell.run("backup", "run", "--repository", tmp_path / "repository")
    cell.write_file("root.cell:/file", b"after the backup")
    cell.kill_node("file-0")
    cell.get_data_directory("file-0").rename(cell.directory / "disk")
    cell.get_data_directory("file-0").mkdir()
    cell.run("server", "start", "file-0")
    wait_for_state(cell, "root.cell", "offline")
    return cell


def test_mount_point_is_left_empty_and_serves_once_mounted(cell_without_disk, tmp_path):
    cell = cell_without_disk
    wait_until(lambda: "is missing" in str(cell.run_json("status")["problems"]))
    report = cell.run_json("backup", "restore-server", "file-0", "--repository",
                           tmp_path / "repository", status=3)
    assert "mount or repair" in report["failures"][0]["reason"]
    (cell.directory / "disk").rename(cell.get_data_directory("file-0"))  # Fails unless it is empty.
    wait_for_state(cell, "root.cell", "online")
    assert cell.read_file("root.cell:/file") == b"after the backup"


def test_partition_add_formats_a_replacement_disk(cell_without_disk, tmp_path):
    cell = cell_without_disk
    cell.run("partition", "add", "file-0", cell.get_data_directory("file-0"))
    cell.run("backup", "restore-server", "file-0", "--repository", tmp_path / "repository")
    assert cell.read_file("root.cell:/file") == b"in the backup"


@pytest.mark.parametrize("restarts", [True, False])
def test_disk_is_replaced_under_a_running_server(start_cell, tmp_path, restarts):
    cell = start_cell(location_servers=1)
    directory = tmp_path / "second"
    directory.mkdir()
    cell.run("partition", "add", "file-0", directory)
    directory.rename(tmp_path / "replaced")
    wait_until(lambda: any(row["problem"] for row in cell.run_json("partition", "list")))
    directory.mkdir()
    if restarts:
        cell.run("server", "restart", "file-0")
        wait_for_state(cell, "root.cell", "online")
    cell.run("partition", "add", "file-0", directory)


def test_volumes_are_restored_to_a_disk_that_was_replaced_without_a_restart(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    cell.write_file("root.cell:/file", b"in the backup")
    cell.run("backup", "run", "--repository", tmp_path)
    (old_partition,) = cell.run_json("partition", "list")
    directory = cell.get_data_directory("file-0")
    cell.pause_node("file-0")  # The server never finds the path absent.
    directory.rename(directory.with_name("replaced"))
    directory.mkdir()
    (directory / ".0123456789abcdef.tmp").touch()  # As while the server replaces a state file.
    cell.resume_node("file-0")
    cell.run("partition", "add", "file-0", directory)
    cell.run("backup", "restore-server", "file-0", "--repository", tmp_path)
    cell.write_file("root.cell:/later", b"after the restore")
    wait_until(lambda: cell.run_json("status", status=None)["is_healthy"])
    cell.run("partition", "retire", "file-0", old_partition["store"], "--force")
    cell.run("server", "restart", "file-0")
    assert cell.read_file("root.cell:/file") == b"in the backup"
    assert cell.read_file("root.cell:/later") == b"after the restore"


def test_mount_point_is_left_empty_after_the_loss_of_the_database(cell_without_disk, tmp_path):
    cell = cell_without_disk
    cell.kill_node("file-0")
    lose_database(cell)
    cell.run("server", "start", "file-0")
    wait_until(lambda: b"is missing" in cell.run("server", "status", "file-0", status=None).stdout)
    (cell.directory / "disk").rename(cell.get_data_directory("file-0"))  # Fails unless it is empty.
    wait_until(lambda: [row for row in cell.run_json("partition", "list") if not row["problem"]])
    cell.run("backup", "restore-cell", "--repository", tmp_path / "repository")
    assert cell.read_file("root.cell:/file") == b"after the backup"


def test_administrator_ends_the_wait_for_a_majority(start_cell):
    cell = start_cell()
    cell.write_file("root.cell:/file", b"before")
    wait_until(lambda: cell.run_json("status")["is_healthy"])
    survivor = cell.wait_for_sync_site()
    cell.stop()
    (cell.directory / "nodes/file-0/run/heartbeat-v1").unlink()  # As a reboot does.
    cell.start_node(survivor)
    cell.start_node("file-0")
    wait_until(lambda: b"server vouch file-0" in cell.run("status", status=None).stdout)
    cell.run("server", "vouch", "file-0")
    assert cell.read_file("root.cell:/file") == b"before"
    cell.write_file("root.cell:/file", b"after")


@pytest.fixture
def isolated_server(client_network, start_cell):
    """Returns the cell, and the volume and store of file-1, which reaches no location server."""
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-1")
    (partition,) = cell.run_json("partition", "list", "file-1")
    # In this private network namespace, nothing listens on the replaced port.
    config_path = cell.get_node_config_path("file-1")
    host, port = cell.get_address("location-0")
    config_path.write_text(config_path.read_text().replace(f"{host}:{port}", f"{host}:1"))
    cell.run("server", "restart", "file-1")
    cell.run("server", "vouch", "file-1")
    cell.write_file(f"{name}:/file", b"before")
    return cell, name, partition["store"]


def test_write_to_a_retired_server_fails_after_the_restore(isolated_server, start_mount, tmp_path):
    cell, name, store = isolated_server
    cell.run("backup", "run", "--repository", tmp_path)
    path = start_mount(cell, name).path / "file"
    is_acknowledged = False
    with path.open("ab", buffering=0) as file:
        cell.pause_node("file-1")
        cell.run("partition", "retire", "file-1", store)
        cell.resume_node("file-1")
        file.write(b".")
        os.fsync(file)
        cell.run("backup", "restore-server", "file-1", "--to", "file-0", "--repository", tmp_path)
        with pytest.raises(OSError, match="timed out|Stale file handle"), file:
            file.write(b".")
            os.fsync(file)
            is_acknowledged = True
    assert not is_acknowledged
    assert cell.read_file(f"{name}:/file") == b"before"
    wait_until(lambda: path.read_bytes() == b"before", description="the restored contents")


def test_retirement_reaches_a_server_without_location_servers(isolated_server):
    cell, name, store = isolated_server
    cell.run("partition", "retire", "file-1", store, "--force")
    assert b"is retired" in cell.write_file(f"{name}:/file", b"after", status=1).stderr


@pytest.mark.parametrize("has_outdated_member", [False, True])
def test_retired_disk_does_not_serve_without_the_database(start_cell, start_mount,
                                                          has_outdated_member):
    cell = start_cell(file_servers=2)
    name = cell.create_volume("--server", "file-1")
    mount = start_mount(cell, name, "--outage-timeout", "3s")
    (mount.path / "before").mkdir()
    cell.kill_node("location-0")
    retire_server(cell, "file-1")
    cell.kill_node("location-1")
    cell.kill_node("location-2")
    if has_outdated_member:
        cell.start_node("location-0")
    cell.start_node("file-1")
    with pytest.raises(OSError):
        (mount.path / "after").mkdir()
    assert not cell.run_json("server", "status", "file-1")["is_ready"]
