"""File servers whose disks are emptied, rolled back or failed."""

import shutil
import subprocess

import pytest

from support.cell import BIN_DIRECTORY, wait_until
from support.volumes import replace_disk, save_disk, show_volume, wait_for_state


def find_store(cell, server, state):
    return wait_until(lambda: [row["store"] for row in cell.run_json("partition", "list", server)
                               if row["state"] == state])[0]


@pytest.mark.parametrize("evidence", ["runtime file", "location database"])
def test_rolled_back_volume_is_offline_until_the_loss_is_accepted(start_cell, tmp_path, evidence):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"old")
    save_disk(cell, "file-0", tmp_path / "disk")
    cell.write_file(f"{name}:/file", b"lost")
    if evidence == "location database":
        cell.kill_node("file-0")
        cell.start_node("file-0")
        cell.create_volume()  # A server registers its position before it reports a job.
    replace_disk(cell, "file-0", tmp_path / "disk")
    if evidence == "location database":
        next(cell.directory.glob("nodes/file-0/run/position-*")).unlink()
    for _ in range(2):
        cell.start_node("file-0")
        assert b"offline" in cell.run("volume", "snapshot", name, status=1).stderr
        cell.run("file", "get", f"{name}:/file", "-", "--timeout", 1, status=1)
        cell.kill_node("file-0")
    cell.start_node("file-0")
    cell.run("volume", "accept-loss", name)
    assert cell.read_file(f"{name}:/file") == b"old"
    cell.write_file(f"{name}:/file", b"new")
    assert b"not offline" in cell.run("volume", "accept-loss", name, status=1).stderr


def test_volumes_of_an_emptied_disk_are_restored_or_started_empty(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    restored, emptied = cell.create_volume(), cell.create_volume()
    cell.write_file(f"{restored}:/file", b"dumped")
    cell.run("volume", "dump", restored, "--output", tmp_path / "dump")
    replace_disk(cell, "file-0")
    cell.start_node("file-0")
    wait_for_state(cell, restored, "offline")
    cell.run("volume", "restore", restored, "--input", tmp_path / "dump")
    assert cell.read_file(f"{restored}:/file") == b"dumped"
    assert b"--empty" in cell.run("volume", "accept-loss", emptied, status=1).stderr
    assert cell.run_json("volume", "accept-loss", emptied, "--empty")["is_empty"]
    cell.write_file(f"{emptied}:/file", b"new")


def test_copy_is_promoted_and_the_retired_disk_never_serves_again(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "add-replica", name, "file-1", "file-2")
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/file", b"unreleased")
    cell.run("volume", "promote", name, "file-0", status=1)
    store = find_store(cell, "file-0", "online")
    assert b"drain" in cell.run("partition", "retire", "file-0", store, status=1).stderr

    cell.kill_node("file-0")
    assert b"retire" in cell.run("volume", "promote", name, "file-1", status=1).stderr
    cell.run("partition", "retire", "file-0", store)
    cell.run("volume", "promote", name, "file-1")
    assert cell.read_file(f"{name}:/file") == b"released"
    assert cell.read_file(f"{name}.readonly:/file") == b"released"
    cell.write_file(f"{name}:/file", b"continued")
    cell.run("volume", "release", name)
    assert cell.read_file(f"{name}.readonly:/file") == b"continued"

    cell.start_node("file-0")
    wait_until(lambda: "retired" in cell.run_json("partition", "list", "file-0")[0]["problem"])
    cell.run("volume", "move", name, "file-0", status=1)


def test_one_failed_disk_of_two_leaves_the_other_serving(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    directory = tmp_path / "second"
    assert b"empty directory" in cell.run("partition", "add", "file-0", directory, status=1).stderr
    directory.mkdir()
    store = cell.run_json("partition", "add", "file-0", directory)["store"]
    names = [cell.create_volume() for _ in range(24)]
    for name in names:
        cell.write_file(f"{name}:/file", name.encode())
    cell.kill_node("file-0")
    cell.start_node("file-0")
    assert all(cell.read_file(f"{name}:/file") == name.encode() for name in names)

    cell.kill_node("file-0")
    shutil.rmtree(directory)
    directory.write_text("not a directory")
    cell.start_node("file-0")
    cell.write_file(f"{cell.create_volume()}:/file", b"on the remaining disk")
    assert find_store(cell, "file-0", "missing") == store
    states = {name: show_volume(cell, name)["state"] for name in names}
    assert set(states.values()) == {"online", "offline"}
    for name in names:
        assert states[name] == "offline" or cell.read_file(f"{name}:/file") == name.encode()


def test_disk_that_refuses_every_write_gives_an_error_and_loses_nothing(start_cell):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", b"kept")
    cell.kill_node("file-0")
    result = subprocess.run(
        ["env", "--ignore-signal=XFSZ", "prlimit", "--fsize=0", BIN_DIRECTORY / "cellfs-fileserver",
         "--config", cell.get_node_config_path("file-0")], capture_output=True, timeout=60)
    assert result.returncode == 1 and b"cannot open partition" in result.stderr, result
    cell.start_node("file-0")
    assert cell.read_file(f"{name}:/file") == b"kept"
