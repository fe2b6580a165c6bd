"""Drives a local cell through the cellfs command."""

import contextlib
import json
import os
import select
import signal
import subprocess
import time
import tomllib
import uuid
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("CELLFS_BIN_DIRECTORY", REPOSITORY_ROOT / "build/release/bin"))


def poll_until(get_value, timeout_s, interval_s=0.05):
    """Returns the first true result of get_value(), or its last result after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


def wait_until(get_value, timeout_s: float = 60, description="the condition", interval_s=0.05):
    """Returns the first true result of get_value()."""
    value = poll_until(get_value, timeout_s, interval_s)
    assert value, f"timed out after {timeout_s} s on {description}"
    return value


def stop_process(pid):
    """Returns once no thread runs. SIGSTOP stops the others only after one thread has handled it.

    A thread in state D counts as stopped, because it may wait for a frozen disk or its own mount.
    """
    def is_stopped():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has exited.
            states = {path.read_text().rpartition(") ")[2][0]
                      for path in Path(f"/proc/{pid}/task").glob("*/stat")}
            return states != {"D"} and states <= {"T", "D", "Z"}
        return False

    os.kill(pid, signal.SIGSTOP)
    wait_until(is_stopped, description=f"the stop of process {pid}", interval_s=0.001)


def run_cellfs(*arguments, status=0, stdin=b"", environment=None, timeout_s=300):
    """Runs cellfs and checks its exit status, unless `status` is None. Output is bytes."""
    result = subprocess.run(
        [BIN_DIRECTORY / "cellfs", *map(str, arguments)],
        input=stdin, capture_output=True, env=environment, timeout=timeout_s,
    )
    assert status in (None, result.returncode), (
        f"cellfs {' '.join(map(str, arguments))} exited with {result.returncode}: "
        f"{result.stderr.decode(errors='replace')}{result.stdout[:2000].decode(errors='replace')}"
    )
    return result


@contextlib.contextmanager
def run_supervisor(config_path, *options):
    """Runs the supervisor of a node that `cellfs cell init` configured."""
    command = [BIN_DIRECTORY / "cellfs-supervisor", "--config", config_path, *options]
    with subprocess.Popen(command) as process:
        try:
            yield process
        finally:
            process.terminate()


class Cell:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "admin.toml"

    def get_environment(self, token_file=None):
        """The environment of a command that runs as the administrator, or with `token_file`."""
        environment = {**os.environ, "CELLFS_CONFIG": str(self.config_path)}
        environment["XDG_CACHE_HOME"] = str(self.directory / "cache")
        if token_file:
            environment["CELLFS_TOKEN_FILE"] = str(token_file)
        return environment

    def run(self, *arguments, token_file=None, **options) -> subprocess.CompletedProcess[bytes]:
        return run_cellfs(*arguments, environment=self.get_environment(token_file), **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def start_command(self, *arguments, token_file=None, **options):
        """Starts cellfs in the background. The caller ends the returned process."""
        return subprocess.Popen(
            [BIN_DIRECTORY / "cellfs", *map(str, arguments)],
            env=self.get_environment(token_file), **options,
        )

    def start(self, file_servers=1, location_servers=3):
        """Creates the cell, or restarts it with the servers that it has."""
        run_cellfs("cluster", "up", self.directory, "--file-servers", file_servers,
                   "--location-servers", location_servers)

    def stop(self):
        run_cellfs("cluster", "down", self.directory)

    def get_nodes(self):
        status = self.run_json("cluster", "status", self.directory)
        return {node["name"]: node for node in status["nodes"]}

    def wait_for_sync_site(self) -> str:
        return wait_until(
            lambda: [name for name, node in self.get_nodes().items() if node["is_sync_site"]],
            description="a sync site",
        )[0]

    def get_node_config_path(self, node):
        return self.directory / "nodes" / node / "node.toml"

    def set_node_setting(self, node, section, key, value) -> None:
        """Restarts the node with that line in its configuration."""
        path = self.get_node_config_path(node)
        lines = [line for line in path.read_text().splitlines() if not line.startswith(f"{key} =")]
        lines.insert(lines.index(f"[{section}]") + 1, f"{key} = {json.dumps(value)}")
        path.write_text("\n".join(lines) + "\n")
        self.stop_supervisor(node)
        self.start_node(node)

    def get_address(self, node, key="address"):
        """Returns the host and port of an address in the node's [node] section."""
        config = tomllib.loads(self.get_node_config_path(node).read_text())
        host, port = config["node"][key].split(":")
        return host, int(port)

    def get_data_directory(self, node):
        return self.directory / "nodes" / node / "data"

    def get_pid(self, node):
        return int((self.directory / "nodes" / node / "run/server.pid").read_text())

    def kill_node(self, node) -> None:
        run_cellfs("cluster", "kill", self.directory, node)

    def start_node(self, node) -> None:
        run_cellfs("cluster", "start", self.directory, node)

    def stop_supervisor(self, node):
        pid_path = self.directory / "nodes" / node / "run/supervisor.pid"
        supervisor = os.pidfd_open(int(pid_path.read_text()))
        signal.pidfd_send_signal(supervisor, signal.SIGTERM)
        select.select([supervisor], [], [])
        os.close(supervisor)

    def pause_node(self, node):
        stop_process(self.get_pid(node))

    def resume_node(self, node):
        os.kill(self.get_pid(node), signal.SIGCONT)

    def read_log_lines(self):
        return [
            f"{path.parents[1].name}: {line}"
            for path in sorted(self.directory.glob("nodes/*/log/*.log"))
            for line in path.read_text(errors="replace").splitlines()
        ]

    def create_volume(self, *options):
        """Creates a volume with a unique name, and returns the name."""
        name = f"v{uuid.uuid4().hex[:12]}"
        self.run("volume", "create", name, *options)
        return name

    def write_file(self, path, contents, **options):
        return self.run("file", "put", "-", path, stdin=contents, **options)

    def read_file(self, path, **options):
        return self.run("file", "get", path, "-", **options).stdout
