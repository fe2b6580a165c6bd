"""Releases, moves and claims while servers and tools are killed or frozen."""

import random
import signal
import subprocess
import time

import pytest

from support.cell import wait_until
from support.volumes import (
    count_stored_copies, get_tree, list_snapshot_names, put_random_tree, replace_disk, show_volume,
    wait_for_jobs, wait_for_replicas, wait_for_state, write_continuously,
)

KILL_POINT_COUNT = 6


def time_command(cell, *arguments):
    start_time = time.monotonic()
    cell.run(*arguments)
    return time.monotonic() - start_time


def run_with_kill(cell, node, delay_s, *arguments):
    """Kills and restarts `node` during the command, or kills the command if `node` is None."""
    with cell.start_command(*arguments, stdout=subprocess.DEVNULL) as command:
        time.sleep(delay_s)
        if node is None:
            command.kill()
        else:
            cell.pause_node(node)  # Takes effect sooner than a command.
            cell.kill_node(node)
            cell.start_node(node)
    if node is None:
        cell.run(*arguments)
    else:
        assert command.returncode == 0


@pytest.mark.parametrize("killed_role", ["source", "target", "sync-site", "command"])
def test_move_resumes_after_a_kill(start_cell, tmp_path, killed_role):
    cell = start_cell(file_servers=2)
    source, target = "file-0", "file-1"
    counts = {server: count_stored_copies(cell, server) for server in (source, target)}
    name = cell.create_volume("--server", target)
    tree = put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 300)
    cell.run("volume", "snapshot", name)
    duration_s = time_command(cell, "volume", "move", name, source)
    with write_continuously(cell, f"{name}:/log") as written:
        for index in range(KILL_POINT_COUNT):
            nodes = {"source": source, "target": target, "sync-site": cell.wait_for_sync_site()}
            delay_s = duration_s * (index + random.random()) / KILL_POINT_COUNT
            run_with_kill(cell, nodes.get(killed_role), delay_s, "volume", "move", name, target)
            assert show_volume(cell, name)["server"] == target
            source, target = target, source
    assert get_tree(cell, f"{name}:/log", tmp_path / "log") == written
    assert get_tree(cell, f"{name}.backup:/tree", tmp_path / "tree") == tree
    counts[source] += 1
    wait_until(lambda: {server: count_stored_copies(cell, server) for server in counts} == counts)
    assert list_snapshot_names(cell, name) == [f"{name}.backup"]


@pytest.mark.parametrize("killed_role", ["source", "copy", "sync-site"])
def test_release_resumes_after_a_kill(start_cell, tmp_path, killed_role):
    cell = start_cell(file_servers=3)
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1", "file-2")
    put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 200)
    duration_s = time_command(cell, "volume", "release", name)
    for index in range(KILL_POINT_COUNT):
        tree = put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 200)
        nodes = {"source": "file-0", "copy": "file-1", "sync-site": cell.wait_for_sync_site()}
        delay_s = duration_s * (index + random.random()) / KILL_POINT_COUNT
        run_with_kill(cell, nodes[killed_role], delay_s, "volume", "release", name)
        wait_for_replicas(cell, name)
        assert show_volume(cell, name)["release"] == index + 2
        assert get_tree(cell, f"{name}.readonly:/tree", tmp_path / "tree") == tree
    cell.kill_node("file-0")
    cell.kill_node("file-2")
    assert get_tree(cell, f"{name}.readonly:/tree", tmp_path / "tree") == tree


def test_copies_catch_up_from_each_other(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1", "file-2")
    cell.run("volume", "release", name)
    cell.kill_node("file-2")
    cell.write_file(f"{name}:/file", b"missed")
    assert cell.run_json("volume", "release", name)["updated_replicas"] == ["file-1"]
    cell.kill_node("file-0")
    cell.start_node("file-2")
    wait_for_replicas(cell, name)

    replace_disk(cell, "file-1")
    cell.start_node("file-1")
    wait_until(lambda: count_stored_copies(cell, "file-1") > 0)
    wait_for_replicas(cell, name)
    cell.kill_node("file-2")
    assert cell.read_file(f"{name}.readonly:/file") == b"missed"


@pytest.mark.parametrize("command", [["move", "file-1"], ["release"]])
def test_job_that_waits_for_a_dead_server_is_cancelled(start_cell, command):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1")
    cell.kill_node("file-1")
    with cell.start_command("volume", command[0], name, *command[1:]) as process:
        cell.run("job", "cancel", wait_until(lambda: cell.run_json("job", "list"))[0]["id"])
    assert process.returncode == 1
    volume = show_volume(cell, name)
    assert (volume["server"], volume["release"]) == ("file-0", 0)
    cell.write_file(f"{name}:/file", b"still writable")
    wait_until(lambda: list_snapshot_names(cell, name) == [])


def start_stalled_restore(cell, name, options=("--discard-current",)):
    """Returns a restore that holds its claim, and the input that it waits for."""
    cell.write_file(f"{name}:/file", random.randbytes(3 << 20))
    dump = cell.run("volume", "dump", name, "--output", "-").stdout
    cell.write_file(f"{name}:/file", b"current")
    tool = cell.start_command("volume", "restore", name, "--input", "-", *options,
                              stdin=subprocess.PIPE)
    tool.stdin.write(dump[:-100])
    tool.stdin.flush()
    claims = wait_until(lambda: cell.run_json("claim", "list"))
    assert [(claim["volume"], claim["purpose"]) for claim in claims] == [(name, "restore")]
    return tool, dump[-100:]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_claim_of_a_stopped_tool_ends_and_fences_it(start_cell, signal_number):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    copy_count = count_stored_copies(cell, "file-0")
    tool, rest = start_stalled_restore(cell, name)
    try:
        tool.send_signal(signal_number)
        assert cell.read_file(f"{name}:/file") == b"current"
        wait_for_state(cell, name, "online")
        cell.write_file(f"{name}:/file", b"after the claim")
    finally:
        tool.send_signal(signal.SIGCONT)
        tool.communicate(rest)
    assert tool.returncode in (1, -signal.SIGKILL)
    assert cell.read_file(f"{name}:/file") == b"after the claim"
    wait_for_jobs(cell)
    wait_until(lambda: count_stored_copies(cell, "file-0") == copy_count)


def test_claim_holder_commits_while_every_location_server_is_frozen(start_cell):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    tool, rest = start_stalled_restore(cell, name)
    with tool:
        cell.pause_node("location-0")
        try:
            tool.stdin.write(rest)
            tool.stdin.close()
            wait_until(lambda: any(f"restored volume {name}" in line
                                   for line in cell.read_log_lines()))
        finally:
            cell.resume_node("location-0")
    assert len(cell.read_file(f"{name}:/file")) == 3 << 20


def test_server_restarts_and_clones_without_a_majority(start_cell):
    cell = start_cell()
    name = cell.create_volume()
    sync_site = cell.wait_for_sync_site()
    for node in sorted(set(cell.get_nodes()) - {sync_site}):
        cell.kill_node(node)
    cell.start_node("file-0")
    cell.write_file(f"{name}:/file", b"no majority")
    cell.run("volume", "snapshot", name)
    assert cell.read_file(f"{name}.backup:/file") == b"no majority"


def test_job_shows_its_progress(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", random.randbytes(1 << 20))
    cell.run("volume", "add-replica", name, "file-0", "file-1")
    cell.kill_node("file-1")
    with cell.start_command("volume", "release", name):
        [job] = wait_until(lambda: [job for job in cell.run_json("job", "list")
                                    if job["done_bytes"] >= 1 << 20])
        cell.start_node("file-1")
    assert job["step"] == "copying"
    assert job["done_bytes"] / job["total_bytes"] == pytest.approx(0.5, abs=0.05)


def test_damaged_copy_is_refilled(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    contents = random.randbytes(100_000)
    cell.write_file(f"{name}:/file", contents)
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    wait_for_replicas(cell, name)
    cell.run("volume", "damage", name, "--replica", "file-1")
    assert cell.run_json("check", "run", status=None)["damaged"]
    wait_until(lambda: cell.run("check", "run", status=None).returncode == 0)
    cell.kill_node("file-0")
    assert cell.read_file(f"{name}.readonly:/file") == contents


def test_replaced_volume_survives_a_crash_before_it_has_an_entry(start_cell):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    copy_count = count_stored_copies(cell, "file-0")
    cell.run("volume", "snapshot", name, "draft")
    tool, rest = start_stalled_restore(cell, name, options=())
    with tool:
        cell.kill_node("location-0")
        tool.stdin.write(rest)
        tool.stdin.close()
        wait_until(lambda: any(f"restored volume {name}" in line for line in cell.read_log_lines()))
        cell.kill_node("file-0")
        cell.start_node("location-0")
        cell.start_node("file-0")
    wait_for_jobs(cell)
    [replaced] = cell.run_json("volume", "list", "--removed")
    cell.run("volume", "undelete", replaced["name"])
    wait_for_state(cell, replaced["name"], "online")
    assert list_snapshot_names(cell, replaced["name"]) == ["draft"]
    cell.run("volume", "remove", replaced["name"], "--purge")
    assert count_stored_copies(cell, "file-0") == copy_count
