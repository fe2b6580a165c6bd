"""A command that exits with 0 has had its effect, on the volume or server that it named."""

import contextlib
import subprocess
import time

import pytest

from support.cell import wait_until
from support.node_firewall import NodeFirewall
from support.volumes import create_pair, hold_move, list_snapshot_names, show_volume


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=3, location_servers=1)


def test_command_that_waits_for_its_turn_skips_a_renamed_volume(cell):
    name = cell.create_volume("--server", "file-0")
    with contextlib.ExitStack() as stack:
        with hold_move(cell, name, "file-1"):
            release = stack.enter_context(cell.start_command("volume", "release", name))
            time.sleep(1)  # In which it looks the name up.
            stack.enter_context(cell.start_command("volume", "rename", name, "renamed"))
            wait_until(lambda: "renamed" in str(cell.run_json("volume", "list")))
        assert release.wait() == 1
    assert show_volume(cell, "renamed")["release"] == 0


def test_settings_are_in_force_during_a_move(cell):
    name = cell.create_volume("--server", "file-0", "--quota", "1M")
    with hold_move(cell, name, "file-1"):
        cell.run("volume", "set", name, "--quota", "10M")
        cell.write_file(f"{name}:/file", b"x" * (2 << 20))


def test_drain_moves_a_volume_that_is_arriving(cell):
    name = cell.create_volume("--server", "file-0")
    cell.pause_node("file-0")
    with cell.start_command("volume", "move", name, "file-1"):
        wait_until(lambda: cell.run_json("job", "list"))
        with cell.start_command("server", "drain", "file-1") as drain:
            with contextlib.suppress(subprocess.TimeoutExpired):
                drain.wait(timeout=8)  # Longer than its listing of file-0 takes to time out.
            cell.resume_node("file-0")
    assert drain.returncode == 0
    assert show_volume(cell, name)["server"] != "file-1"


@pytest.mark.parametrize("options", [[], ["--purge"]])
def test_drain_succeeds_if_a_volume_is_removed_during_its_standbys_fill(client_network, cell,
                                                                        options):
    name = create_pair(cell)
    firewall = NodeFirewall(cell, "file-0")
    # The new standby cannot fetch the volume, so the drain waits for it.
    with firewall.drop_packets("file-1"), cell.start_command("server", "drain", "file-2") as drain:
        wait_until(lambda: show_volume(cell, name)["standby"].get("moves_to") == "file-0")
        cell.run("volume", "remove", name, *options)
    assert drain.returncode == 0


def test_drain_keeps_the_only_copy_of_a_removed_volumes_release(cell, tmp_path):
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "dump", name, "--output", tmp_path / "dump")
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "release", name)
    cell.run("volume", "restore", name, "--input", tmp_path / "dump")
    cell.run("volume", "remove", name)
    cell.run("server", "drain", "file-1")
    cell.run("volume", "undelete", name)
    assert cell.read_file(f"{name}.readonly:/file") == b"released"


def test_drain_fails_if_only_a_stopped_server_could_take_a_copy(cell):
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-0", "file-1")
    cell.run("volume", "release", name)
    cell.kill_node("file-2")
    wait_until(lambda: b"start file-2" in cell.run("server", "drain", "file-1", "--timeout", 3,
                                                   status=None).stderr, timeout_s=30)
    assert {"file-0", "file-1"} <= {row["server"] for row in show_volume(cell, name)["replicas"]}


def test_named_snapshot_is_never_confused_with_the_backup_snapshot(cell):
    name = cell.create_volume()
    cell.run("volume", "snapshot", name)
    cell.run("volume", "snapshot", name, f"{name}.backup", status=1)
    cell.run("volume", "delete-snapshot", name, f"{name}.backup", "--kind", "named", status=None)
    assert len(list_snapshot_names(cell, name)) == 1
