"""Damaged file data is found, and repaired wherever a copy with its checksum exists."""

import json
import os
import random

import pytest

from support.cell import BIN_DIRECTORY, run_cellfs
from support.volumes import (
    get_tree, replace_disk, wait_for_replicas, wait_for_standby, wait_for_state,
)

KIB = 1 << 10


def damage_stored_data(cell, server, *patterns):
    """Flips a bit of each of `patterns` in the segments of `server`, and empties its caches."""
    cell.run("server", "restart", server)  # Its checkpoint takes the data out of the replayed log.
    cell.kill_node(server)
    missing_patterns = set(patterns)
    for path in (cell.get_data_directory(server) / "segments").iterdir():
        contents = bytearray(path.read_bytes())
        for pattern in patterns:
            if (offset := contents.find(pattern[:32])) >= 0:
                contents[offset] ^= 1
                missing_patterns.discard(pattern)
        path.write_bytes(contents)
    assert not missing_patterns
    cell.start_node(server)
    cell.run("status", "--wait", status=None)


def create_volume_with_file(cell, size=300 * KIB):
    name, contents = cell.create_volume("--server", "file-0"), random.randbytes(size)
    cell.write_file(f"{name}:/file", contents)
    return name, contents


@pytest.mark.parametrize("damaged_offsets, is_complete", [
    (([0], []), True), (([0, 100_000], [200_000]), True), (([0], [0, 100_000]), False)])
def test_promote_takes_each_range_from_a_copy_that_can_read_it(start_cell, damaged_offsets,
                                                               is_complete):
    cell = start_cell(file_servers=3, location_servers=1)
    name, contents = create_volume_with_file(cell)
    cell.run("volume", "add-replica", name, "file-1", "file-2")
    cell.run("volume", "release", name)
    wait_for_replicas(cell, name)
    for server, offsets in zip(("file-1", "file-2"), damaged_offsets):
        damage_stored_data(cell, server, *(contents[offset:] for offset in offsets))
    replace_disk(cell, "file-0")
    cell.start_node("file-0")
    wait_for_state(cell, name, "offline")
    cell.run("volume", "promote", name, "file-0", status=0 if is_complete else 3)
    if is_complete:
        assert cell.read_file(f"{name}:/file") == contents
    else:
        (lost_range,) = cell.run_json("volume", "accept-loss", name)["zeroed_ranges"]
        assert lost_range == {"path": "/file", "offset": 0, "length": 64 * KIB}


@pytest.mark.parametrize("source", ["older dump", "older release", "standby"])
def test_data_that_only_a_snapshot_holds_is_repaired(start_cell, tmp_path, source):
    cell = start_cell(file_servers=3, location_servers=1)
    name, contents = create_volume_with_file(cell)
    options = ["--repository", tmp_path / "repository"] if source == "older dump" else []
    cell.run("volume", "snapshot", name, "earlier")
    if source == "older release":
        cell.run("volume", "add-replica", name, "file-1")
    for _ in range(3 if options else 2):
        if source != "standby":
            cell.run(*(["backup", "run", *options] if options else ["volume", "release", name]))
        cell.write_file(f"{name}:/file", random.randbytes(10))
    damaged_server = "file-0"
    if source == "standby":
        cell.run("volume", "add-standby", name, "file-1")
        wait_for_standby(cell, name)
        # A restart would fail over.
        for path in (cell.get_data_directory(damaged_server) / "segments").glob("*.bulk"):
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(32), file.read().index(contents[:32]))
    else:
        damage_stored_data(cell, damaged_server, contents)
    report = cell.run_json("check", "run", *options)
    assert report["repaired"] == [name]
    assert report["findings"][0]["text"].startswith("/file in snapshot ")
    assert cell.run_json("check", "run")["damaged"] == []


def test_volume_moves_once_the_loss_in_its_snapshots_is_accepted(start_cell, start_mount):
    cell = start_cell(file_servers=2, location_servers=1)
    name, contents = create_volume_with_file(cell)
    shared_contents = random.randbytes(300 * KIB)
    cell.write_file(f"{name}:/shared", shared_contents)
    cell.write_file(f"{name}:/intact", b"intact")
    cell.run("volume", "snapshot", name, "earlier")
    cell.run("file", "rm", f"{name}:/file")
    damage_stored_data(cell, "file-0", contents, shared_contents)
    cell.run("check", "run", status=3)
    cell.run("volume", "move", name, "file-1", status=1)
    result = cell.run_json("volume", "accept-loss", name)
    assert [row["path"] for row in result["zeroed_ranges"]] == ["/shared"]
    assert [row["path"] for row in result["lost_snapshot_ranges"]] == ["/file"]
    cell.run("volume", "move", name, "file-1")
    assert cell.run_json("check", "run")["damaged"] == []
    snapshot = start_mount(cell, name).path / "OldFiles/earlier"
    assert (snapshot / "intact").read_bytes() == b"intact"
    for file_name in ("file", "shared"):
        with pytest.raises(OSError, match="Input/output error"):
            (snapshot / file_name).read_bytes()


@pytest.mark.parametrize("is_backed_up_again", [False, True])
def test_damage_to_an_overwritten_part_of_a_blob_is_repaired(start_cell, start_mount, tmp_path,
                                                             is_backed_up_again):
    cell = start_cell(location_servers=1)
    name, contents = create_volume_with_file(cell)
    options = ["--repository", tmp_path / "repository"]
    cell.run("backup", "run", *options)
    with (start_mount(cell, name).path / "file").open("r+b") as file:
        file.write(bytes(4 * KIB))
    if is_backed_up_again:
        cell.run("backup", "run", *options)
    damage_stored_data(cell, "file-0", contents)
    assert cell.run_json("check", "run", *options)["repaired"] == [name]
    assert cell.read_file(f"{name}:/file") == bytes(4 * KIB) + contents[4 * KIB:]


def test_damage_beyond_the_size_of_a_reply_is_repaired(start_cell, tmp_path):
    """The damaged ranges have 9 MB of paths."""
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    directory = f"{name}:/" + "/".join(["d" * 250] * 15)
    files = {str(index): random.randbytes(2000) for index in range(2400)}
    (tmp_path / "tree").mkdir()
    for file_name, contents in files.items():
        (tmp_path / "tree" / file_name).write_bytes(contents)
    cell.run("file", "put", tmp_path / "tree", f"{directory}/tree")
    options = ["--repository", tmp_path / "repository"]
    cell.run("backup", "run", *options)
    cell.run("volume", "move", name, "file-1")
    cell.run("server", "restart", "file-1")
    cell.kill_node("file-1")
    for path in (cell.get_data_directory("file-1") / "segments").glob("*.bulk"):
        path.write_bytes(bytes(path.stat().st_size))
    cell.start_node("file-1")
    wait_for_state(cell, name, "online")
    assert "further problems" in cell.run_json("check", "run", status=3)["findings"][-1]["text"]
    assert cell.run_json("check", "run", *options)["repaired"] == [name]
    assert get_tree(cell, f"{directory}/tree", tmp_path / "output") == files


def test_nightly_scrub_makes_up_for_a_missed_night(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    with cell.config_path.open("a") as config:
        config.write(f'\n[nightly]\nrepository = "{tmp_path}"\nscrub_period_days = 3\n')
    cell.run("backup", "init", "--repository", tmp_path)
    volume_count = 12
    for _ in range(volume_count):
        create_volume_with_file(cell, KIB)
    scrubbed_bytes = 0
    for day in (0, 2):
        environment = {**cell.get_environment(), "CELLFS_CLOCK_OFFSET_S": str(day * 86_400),
                       "LD_PRELOAD": BIN_DIRECTORY / "libcellfs_wall_clock_layer.so"}
        report = json.loads(run_cellfs("nightly", "run", environment=environment).stdout)
        scrubbed_bytes += report["check"]["scrubbed_bytes"]
    assert scrubbed_bytes >= volume_count * KIB
