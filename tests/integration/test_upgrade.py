"""A rolling upgrade under load.

The cell starts from the programs in CELLFS_PREVIOUS_BIN_DIRECTORY, which is the previous release's
before a release. Without it, the upgrade is from a copy of this build. The wire protocol of both
must match, so 0.1.0 does not qualify; tests/compatibility opens its stored data.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support import cell as cell_module
from support.cell import BIN_DIRECTORY, wait_until
from support.load_process import write_workload
from support.mount import try_lock
from support.volumes import get_tree, write_continuously
from support.write_behind import hold_backlog

PREVIOUS_BIN_DIRECTORY = Path(os.environ.get("CELLFS_PREVIOUS_BIN_DIRECTORY", BIN_DIRECTORY))


def install_programs(source_directory, directory):
    """Replaces the files as dpkg does."""
    for name in ("cellfs", "cellfs-fileserver", "cellfs-locationd", "cellfs-supervisor"):
        os.replace(shutil.copy(source_directory / name, directory / "new"), directory / name)


def is_program_replaced(pid):
    return os.readlink(f"/proc/{pid}/exe").endswith("(deleted)")


def restart_node(cell, node):
    """Stands for `systemctl restart`, which also replaces the supervisor."""
    pid = int((cell.directory / "nodes" / node / "run/supervisor.pid").read_text())
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}/cwd"), description=f"the exit of {node}")
    cell.start_node(node)
    cell.run("status", "--wait")


@pytest.fixture
def bin_directory(tmp_path, monkeypatch):
    directory = tmp_path / "bin"
    directory.mkdir()
    install_programs(PREVIOUS_BIN_DIRECTORY, directory)
    monkeypatch.setattr(cell_module, "BIN_DIRECTORY", directory)
    yield directory
    shutil.rmtree(directory)


@pytest.mark.parametrize("default_standby", ["off", "on"])
def test_upgrade_loses_nothing(bin_directory, start_cell, start_mount, start_load, tmp_path,
                               default_standby):
    cell = start_cell(file_servers=3)
    cell.run("volume", "default-standby", default_standby)
    volume = cell.create_volume("--server", "file-1")
    mount, other_mount = start_mount(cell, volume), start_mount(cell, volume)
    load = start_load("run", write_workload(tmp_path, duration_s=20, write_rate=50), tmp_path,
                      "--config", cell.config_path, "--run-name", "upgrade",
                      "--token-key-file", cell.directory / "secrets/token-signing.key",
                      "--faulted-node", "all")
    start_line = next(line for line in load.process.stdout if "warm-up starts at" in line)
    wait_until(lambda: time.time() > float(re.search(r"Unix time ([\d.]+)", start_line)[1]))
    nodes = sorted(cell.get_nodes(), reverse=True)  # Location servers first.
    with (write_continuously(cell, f"{volume}:/load") as written_files,
          open(mount.path / "log", "wb", buffering=0) as log_file):
        assert try_lock(log_file)
        install_programs(BIN_DIRECTORY, bin_directory)
        for node in nodes:
            assert is_program_replaced(cell.get_pid(node))
            restart_node(cell, node)
            assert not is_program_replaced(cell.get_pid(node))
            log_file.write(node.encode())
            os.fsync(log_file)
            with open(other_mount.path / "log", "rb") as other_file:
                assert not try_lock(other_file)

    assert is_program_replaced(mount.process.pid)
    assert cell.read_file(f"{volume}:/log") == "".join(nodes).encode()
    assert get_tree(cell, f"{volume}:/load", tmp_path / "tree") == written_files
    assert not any(load.wait_for_result()["violations"].values())


def test_new_command_releases_a_backlog_on_a_previous_server(bin_directory, client_network,
                                                             start_cell, start_mount):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", volume, "file-1")
    with client_network.enter_client_machine():
        mount = start_mount(cell, volume, "--write-behind")
    install_programs(BIN_DIRECTORY, bin_directory)
    with hold_backlog(mount, client_network.drop_packets) as (directory_name, _):
        command = cell.start_command("volume", "release", volume)
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(1)
    assert command.wait() == 0
    assert cell.read_file(f"{volume}.readonly:/{directory_name}/link").startswith(b"second version")
