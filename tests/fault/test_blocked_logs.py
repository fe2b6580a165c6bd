"""A log or audit file whose writes block stops only the calls that need an audit entry.

A full FIFO stands for a stuck disk, because its writers can be killed.
"""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.cell import wait_until
from support.deployment import initialize_cell, run_nodes

NODES = ("location-0", "file-0")


@contextlib.contextmanager
def replace_with_fifo(path):
    """Yields a non-blocking descriptor of the FIFO."""
    path.parent.mkdir(exist_ok=True)
    os.mkfifo(path.with_suffix(".fifo"))
    descriptor = os.open(path.with_suffix(".fifo"), os.O_RDWR | os.O_NONBLOCK)
    path.with_suffix(".fifo").replace(path)
    try:
        yield descriptor
    finally:
        path.unlink()
        drain_fifo(descriptor)
        os.close(descriptor)


def fill_fifo(descriptor):
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


def drain_fifo(descriptor):
    with contextlib.suppress(BlockingIOError):
        return os.read(descriptor, 1 << 20)
    return b""


def get_log_path(cell, node, suffix=".log"):
    return cell.directory / "nodes" / node / "log" / (node + suffix)


def wait_for_text(descriptor, text):
    output = bytearray()
    wait_until(lambda: output.extend(drain_fifo(descriptor)) or text in output)


def test_servers_work_while_their_logs_block(tmp_path):
    cell = initialize_cell(tmp_path, NODES)
    with contextlib.ExitStack() as stack:
        logs = [stack.enter_context(replace_with_fifo(get_log_path(cell, node))) for node in NODES]
        cell.read_log_lines = list  # Reading a FIFO would block.
        stack.enter_context(run_nodes(cell, "--new-cell"))
        for log in logs:
            fill_fifo(log)
            stack.callback(drain_fifo, log)
        cell.run("volume", "create", "home", "--timeout", 30)
        cell.run("user", "create", "alice")
        cell.run("user", "cap", "alice", "--calls", 1000, "--timeout", 30)
        cell.write_file("home:/file", b"contents")
        assert cell.read_file("home:/file") == b"contents"
        wait_until(lambda: cell.run("status", status=None).stdout.count(
            b"a write to the log has been blocked") == len(NODES))
        wait_for_text(logs[1], b"set the cap of alice")


def test_blocked_audit_file_stops_only_audited_calls(tmp_path):
    cell = initialize_cell(tmp_path, NODES)
    with run_nodes(cell, "--new-cell"):
        cell.run("user", "create", "alice")
        pid = cell.get_pid("file-0")
        with replace_with_fifo(get_log_path(cell, "file-0", "-audit.jsonl")) as audit_file:
            fill_fifo(audit_file)
            for command in (("server", "stop", "file-0"), ("user", "cap", "alice", "--calls", 1)):
                assert cell.run(*command, "--timeout", 2, status=None).returncode != 0
            cell.run("top", "--server", "file-0", "--count", 1, "--interval", "100ms")
            cell.run("server", "logs", "file-0", "--timeout", 30)
            wait_until(lambda: b"audit log" in cell.run(
                "server", "stop", "file-0", "--timeout", 2, status=None).stderr)
            drain_fifo(audit_file)
            wait_for_text(audit_file, b"ControlServer")
        # It is executed after the calls that timed out, of which none may have stopped the server.
        wait_until(lambda: cell.run("server", "start", "file-0", status=None).returncode == 0)
        assert cell.get_pid("file-0") == pid


def test_supervisor_restarts_its_server_while_a_log_read_blocks(tmp_path):
    cell = initialize_cell(tmp_path, NODES)
    with run_nodes(cell, "--new-cell"):
        rotated_path = get_log_path(cell, "file-0", ".log.1")
        os.mkfifo(rotated_path)  # Opening it blocks, because it has no writer.
        try:
            cell.run("server", "logs", "file-0", "--timeout", 1, status=None)
            os.kill(cell.get_pid("file-0"), signal.SIGKILL)
            cell.run("file", "put", "-", "root.cell:/file", "--timeout", 60, stdin=b"contents")
        finally:
            descriptor = os.open(rotated_path, os.O_RDWR)
            rotated_path.unlink()
            os.close(descriptor)


@pytest.fixture(name="logging_cell")
def start_cell_with_log_disk(tmp_path):
    """The log directory of file-0 is a file system of its own."""
    if os.geteuid() != 0 or not shutil.which("mkfs.ext4"):
        pytest.skip("requires root and mkfs.ext4")
    cell = initialize_cell(tmp_path, NODES)
    directory, image = get_log_path(cell, "file-0").parent, tmp_path / "image"
    directory.mkdir(exist_ok=True)
    subprocess.run(["mkfs.ext4", "-q", image, "16M"], check=True)
    if subprocess.run(["mount", "-o", "loop", image, directory]).returncode:
        pytest.skip("requires a loop device")
    try:
        with run_nodes(cell, "--new-cell"):
            yield cell
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@contextlib.contextmanager
def freeze_log_disk(cell):
    """Blocked writers cannot be killed, so a child thaws it even if this process dies or hangs."""
    directory = get_log_path(cell, "file-0").parent
    assert directory.is_mount()
    script = 'fsfreeze -f "$0" && { echo; timeout 90 cat; fsfreeze -u "$0"; }'
    with subprocess.Popen(["sh", "-c", script, directory], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, start_new_session=True) as freezer:
        assert freezer.stdout.readline()
        yield


def test_server_restarts_while_its_log_disk_is_frozen(logging_cell):
    pid = logging_cell.get_pid("file-0")
    os.kill(pid, signal.SIGSTOP)  # So that it begins no write.
    wait_until(lambda: all(path.read_text().split()[2] == "T"
                           for path in Path(f"/proc/{pid}/task").glob("*/stat")))
    with freeze_log_disk(logging_cell):
        os.kill(pid, signal.SIGKILL)
        logging_cell.run("file", "mkdir", "root.cell:/directory", "--timeout", 60)


def test_server_restarts_while_its_log_write_is_blocked(logging_cell):
    logging_cell.run("user", "create", "alice")
    with freeze_log_disk(logging_cell):
        wait_until(lambda: b"audit log" in logging_cell.run(
            "user", "cap", "alice", "--calls", 1, "--timeout", 2, status=None).stderr)
        os.kill(logging_cell.get_pid("file-0"), signal.SIGKILL)
        logging_cell.run("file", "mkdir", "root.cell:/directory", "--timeout", 8)


def test_server_writes_its_logs_after_its_writers_are_killed(tmp_path):
    cell = initialize_cell(tmp_path, NODES)
    with run_nodes(cell, "--new-cell"):
        cell.run("user", "create", "alice")
        pid = cell.get_pid("file-0")
        writer_pids = subprocess.check_output(["pgrep", "--parent", str(pid)]).split()
        assert len(writer_pids) == 2
        for writer_pid in writer_pids:
            os.kill(int(writer_pid), signal.SIGKILL)
        cell.run("user", "cap", "alice", "--calls", 1000)
        assert "alice" in get_log_path(cell, "file-0", "-audit.jsonl").read_text()
        wait_until(lambda: "set the cap of alice" in get_log_path(cell, "file-0").read_text())
        assert cell.get_pid("file-0") == pid
