"""Tools and a former primary that was cut off from the other servers, but not from them."""

import contextlib
import random
import subprocess

import pytest

from support.cell import wait_until
from support.node_firewall import NodeFirewall
from support.volumes import create_pair, show_volume, wait_for_standby

TOOL_TIMEOUT_S = 60  # Half the timeout of a call that the former primary leaves unanswered.


@contextlib.contextmanager
def isolate_primary(cell, firewall, name):
    with firewall.drop_packets("location-0", "file-2"):
        wait_until(lambda: show_volume(cell, name)["server"] == "file-2")
        yield


@pytest.fixture
def cell(client_network, start_cell):
    return start_cell(file_servers=3, location_servers=1)


@pytest.mark.parametrize("tool", ["backup", "check"])
def test_tool_does_not_wait_for_an_isolated_former_primary(cell, tmp_path, tool):
    firewall = NodeFirewall(cell, "file-1")
    name = create_pair(cell)
    unpaired_name = cell.create_volume("--server", "file-1")
    cell.write_file(f"{unpaired_name}:/file", b"without a standby")
    cell.write_file(f"{name}:/file", b"before the failover")
    options = ["--repository", tmp_path / "repository"]
    cell.run("backup", "init", *options)
    with isolate_primary(cell, firewall, name):
        cell.run("file", "mkdir", f"{name}:/later")
        # The tool then lists the former primary first.
        cell.pause_node("file-2")
        with cell.start_command(tool, "run", *options, "--timeout", TOOL_TIMEOUT_S) as command:
            with contextlib.suppress(subprocess.TimeoutExpired):
                command.wait(timeout=1)
            cell.resume_node("file-2")
        assert command.returncode == 0
    if tool == "backup":
        for source, path in ((name, "later"), (unpaired_name, "file")):
            cell.run("backup", "restore", source, "--as", f"{source}.restored", *options)
            assert path.encode() in cell.run("file", "ls", f"{source}.restored:/").stdout


def test_failover_ends_the_claim_of_a_restore(cell):
    firewall = NodeFirewall(cell, "file-1")
    name = create_pair(cell)
    cell.write_file(f"{name}:/file", random.randbytes(8 << 20))
    dump = cell.run("volume", "dump", name, "--output", "-").stdout
    with cell.start_command("volume", "restore", name, "--input", "-", stdin=subprocess.PIPE,
                            bufsize=0) as restore:
        restore.stdin.write(dump[:4 << 20])
        wait_until(lambda: cell.run_json("claim", "list"))
        wait_until(lambda: show_volume(cell, name)["standby"]["is_in_sync"])
        with isolate_primary(cell, firewall, name):
            assert restore.poll() is None
        wait_for_standby(cell, name)
        assert cell.run_json("claim", "list") == []
        cell.run("volume", "move", name, "file-1")
        cell.write_file(f"{name}:/later", b"after the failover")
    assert restore.returncode == 1
    assert cell.read_file(f"{name}:/later") == b"after the failover"
