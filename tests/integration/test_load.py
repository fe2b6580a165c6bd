"""cellfs-load on real cells."""

import os
import signal
import subprocess

import pytest

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, Cell, wait_until
from support.load_process import write_workload

RELEASE = {"at_s": 0.3, "action": "release", "volume_group": "data"}


def find_processes(directory):
    """Returns the command lines that mention `directory`."""
    listing = subprocess.run(["ps", "-eww", "-o", "args="], capture_output=True, check=True)
    return [line for line in listing.stdout.splitlines() if bytes(directory) in line]


def test_every_action_runs_without_violations(start_load, tmp_path):
    volumes = {"volume_group": "data"}
    writers = {"client_group": "writer", "count": 2}
    events = [
        {"at_s": 0, "action": "backup", "repeat": True, **volumes},
        RELEASE,
        {"at_s": 0.5, "action": "pause_clients", **writers},
        {"at_s": 1, "action": "resume_clients", **writers},
        {"at_s": 1, "action": "reconnect_clients", "client_group": "writer"},
        {"at_s": 1, "action": "corrupt", "count": 1, **volumes},
        {"at_s": 1.5, "action": "check", **volumes},
        {"at_s": 2, "action": "kill_tool", "tool": "backup"},
        {"at_s": 2, "action": "kill", "node": "file-0"},
        {"at_s": 2.5, "action": "start", "node": "file-0"},
        {"at_s": 3, "action": "pause", "node": "sync-site"},
        {"at_s": 3.5, "action": "resume", "node": "sync-site"},
        {"at_s": 5, "action": "move", **volumes},
    ]
    result = start_load("run", write_workload(tmp_path, events, 6), tmp_path).wait_for_result()
    assert not any(result["violations"].values())
    assert [event["action"] for event in result["events"]] == [event["action"] for event in events]
    assert all(event["run_count"] > 0 for event in result["events"])
    assert result["verification"]["restored_dump_count"] > 0
    assert result["servers"]["file-0"]["max_connections"] >= 6
    writer = result["groups"]["writer"]
    assert len(writer["by_operation"]) == 11
    for parts in (writer["by_second"], writer["by_operation"].values()):
        assert sum(part["operation_count"] for part in parts) == writer["operation_count"]


def test_readers_survive_a_wiped_copy(start_load, tmp_path):
    events = [
        {"at_s": 0, "action": "wipe", "node": "file-1"},
        {"at_s": 0.5, "action": "start", "node": "file-1"},
    ]
    result = start_load("run", write_workload(tmp_path, events), tmp_path).wait_for_result()
    assert all(event["succeeded"] for event in result["events"])
    assert result["groups"]["reader"]["failed_count"] == 0


@pytest.mark.parametrize("fault", [
    "wrong_data", "lost_write", "partial_write", "stale_read", "mixed_release",
    "release_regression", "double_claim",
])
def test_injected_fault_is_detected(start_load, tmp_path, fault):
    if "release" in fault:
        workload = write_workload(tmp_path, [RELEASE], duration_s=5)
    else:
        workload = write_workload(tmp_path, duration_s=1)
    result = start_load("run", workload, tmp_path, "--inject-fault", fault).wait_for_result(1)
    assert result["violations"][fault] > 0


def test_server_crash_is_an_unexpected_exit(start_load, tmp_path):
    events = [{"at_s": 1, "action": "check", "volume_group": "data"}]
    load = start_load("run", write_workload(tmp_path, events, duration_s=4), tmp_path)
    wait_until((tmp_path / "load/tools").exists, description="the first event")
    os.kill(Cell(tmp_path / "cell").get_pid("file-2"), signal.SIGKILL)
    assert load.wait_for_result(1)["violations"]["unexpected_exit"] == 1


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_program(start_load, tmp_path, signal_number):
    events = [
        {"at_s": 0, "action": "pause", "node": "file-0"},
        {"at_s": 0.1, "action": "backup", "volume_group": "data"},
    ]
    load = start_load("run", write_workload(tmp_path, events, duration_s=600), tmp_path)
    wait_until((tmp_path / "load/tools").exists, description="the backup")
    assert len(find_processes(tmp_path)) > 6
    load.process.send_signal(signal_number)
    wait_until(lambda: not find_processes(tmp_path), description="the exit of every process")


def test_capacity_search_ends_at_a_violation(start_load, tmp_path):
    workload = write_workload(tmp_path, duration_s=1)
    load = start_load("capacity", workload, tmp_path, "--inject-fault", "wrong_data")
    assert len(load.wait_for_result(1)["capacity_trials"]) == 1


def test_dump_with_injected_damage_is_no_violation(start_load, tmp_path):
    events = [{"at_s": 0, "action": "corrupt", "volume_group": "data"},
              {"at_s": 1, "action": "backup", "volume_group": "data"}]
    workload = write_workload(tmp_path, events, write_rate=10)
    result = start_load("run", workload, tmp_path).wait_for_result()
    assert not any(result["violations"].values())
    assert result["verification"]["restored_dump_count"] == 2


def test_failed_tool_fails_the_run(start_load, tmp_path):
    events = [{"at_s": 1, "action": "backup", "volume_group": "data"}]
    load = start_load("run", write_workload(tmp_path, events), tmp_path)
    wait_until((tmp_path / "load").exists, description="the run's directory")
    (tmp_path / "load/repository-0").write_text("not a directory")
    (problem,) = load.wait_for_result(1)["problems"]
    assert "the backup event at 1 s failed without a fault" in problem


def test_failed_mutations_and_wrong_modes_fail_the_run(
        start_load, start_cell, start_mount, tmp_path):
    cell = start_cell(file_servers=3)
    workload = write_workload(tmp_path)
    options = ["--config", cell.config_path, "--run-name", "first"]
    key_file = cell.directory / "secrets/token-signing.key"
    start_load("fill", workload, tmp_path, *options, "--token-key-file", key_file).wait_for_output()
    (start_mount(cell, volume="first.data.0").path / "directory-0").chmod(0o775)
    cell.run("volume", "set", "first.data.1", "--quota", "1K")
    result = start_load("run", workload, tmp_path, *options).wait_for_result(1)
    assert any("unexpected mode 775" in text for text in result["violation_examples"])
    (problem,) = result["problems"]
    assert "group writer failed without a fault" in problem and "EDQUOT" in problem


def test_node_event_on_an_existing_cell_must_be_declared(start_load, tmp_path):
    workload = write_workload(tmp_path, [{"at_s": 0, "action": "kill", "node": "file-0"}])
    load = start_load("run", workload, tmp_path, "--config", tmp_path / "admin.toml",
                      "--run-name", "first", "--faulted-node", "sync-site")
    assert "declare it with --faulted-node file-0" in load.wait_for_output(1)


def test_shards_get_one_merged_result(start_load, start_cell, tmp_path):
    cell = start_cell(file_servers=3)
    workload = write_workload(tmp_path, [RELEASE])
    options = ["--config", cell.config_path, "--run-name", "first"]
    key_file = cell.directory / "secrets/token-signing.key"
    start_load("fill", workload, tmp_path, *options, "--token-key-file", key_file).wait_for_output()
    shards = [
        start_load("run", workload, tmp_path / str(index), *options,
                   "--shard-index", index, "--shard-count", 3)
        for index in range(3)
    ]
    results = [shard.wait_for_result() for shard in shards]
    assert results[0] == results[1] == results[2]
    assert results[0]["groups"]["writer"]["operation_count"] == pytest.approx(600, rel=0.2)
    assert "was used before" in start_load("run", workload, tmp_path, *options).wait_for_output(1)


def test_shards_divide_the_fill_and_the_backup(start_load, start_cell, tmp_path):
    cell = start_cell(file_servers=3)
    workload = write_workload(tmp_path, [{"at_s": 0, "action": "backup", "volume_group": "data"}])
    shards = [
        start_load("run", workload, tmp_path / str(index), "--config", cell.config_path,
                   "--token-key-file", cell.directory / "secrets/token-signing.key",
                   "--run-name", "first", "--shard-index", index, "--shard-count", 4,
                   "--tool-shard-count", 3)
        for index in range(4)
    ]
    result, *_ = [shard.wait_for_result() for shard in shards]
    assert result["groups"]["writer"]["operation_count"] == pytest.approx(600, rel=0.2)
    names = [(tmp_path / f"{index}/load/volumes-0").read_text().split() for index in range(3)]
    assert sorted(map(len, names)) == [0, 1, 1] and len(set().union(*names)) == 2
    assert result["events"][0]["succeeded"]
    assert result["events"][0]["last_tool_result"]["volume_count"] == 2


@pytest.mark.parametrize(("old", "new", "message"), [
    ("stat = 4\n", "status = 4\n", "mix.status"),
    ("replicas = 2", "replicas = 0", "read_only requires"),
    ("[[0, 300]]", "[[5, 300], [1, 300]]", "ascending"),
    ('"single"', '"any"', "spread, single"),
    ("replicas = 2", "replicas = 2\nstandby = 1", "standby"),
    ("file-0", "file-3", "sync-site, file-0"),
])
def test_bad_workload_is_rejected_with_its_line(start_load, tmp_path, old, new, message):
    workload = write_workload(tmp_path, [{"at_s": 0, "action": "kill", "node": "file-0"}])
    workload.write_text(workload.read_text().replace(old, new))
    output = start_load("run", workload, tmp_path).wait_for_output(1)
    assert message in output and "workload.toml:" in output


def test_example_workloads_are_valid():
    paths = list((REPOSITORY_ROOT / "bench/workloads").glob("*.toml"))
    assert paths
    for path in paths:
        subprocess.run([BIN_DIRECTORY / "cellfs-load", "describe", path], check=True)


def test_foreign_cell_directory_is_kept(start_load, tmp_path):
    (tmp_path / "cell").mkdir()
    workload = REPOSITORY_ROOT / "bench/workloads/demo.toml"
    assert "not from cellfs-load" in start_load("run", workload, tmp_path).wait_for_output(1)
    assert (tmp_path / "cell").exists()
