"""Users and further nodes for a running cell."""

import contextlib
import os
import re
import select
import shutil
import signal
import subprocess
import tomllib

from support.cell import BIN_DIRECTORY, run_cellfs

ADDED_NODE_PORT = 18000


def issue_token(cell, name, *options):
    path = cell.directory / "tokens" / f"{name}.{len(list(cell.directory.glob('tokens/*')))}"
    cell.run("user", "token", name, "--output", path, *options)
    return path


def create_user(cell, name, *token_options):
    """Creates the user, and returns the path of a token."""
    cell.run("user", "create", name)
    return issue_token(cell, name, *token_options)


def stop_supervisor(cell, node):
    pid = int((cell.directory / "nodes" / node / "run/supervisor.pid").read_text())
    with open(os.pidfd_open(pid)) as process:
        os.kill(pid, signal.SIGTERM)
        select.select([process], [], [])


def restart_supervisor(cell, node):
    stop_supervisor(cell, node)
    cell.start_node(node)


def write_node_config(cell, name, template_node):
    """Configures a node like `template_node`, without credentials. Returns the file's path."""
    directory = cell.directory / "added" / name
    directory.mkdir(parents=True)
    shutil.copy(cell.directory / "ca.pem", directory)
    cell_text, node_text = cell.get_node_config_path(template_node).read_text().split("[node]")
    ports = iter(range(ADDED_NODE_PORT, ADDED_NODE_PORT + 4))
    node_text = re.sub(r':\d+"', lambda _: f':{next(ports)}"', node_text)
    path = directory / "node.toml"
    path.write_text(f"{cell_text}[node]{node_text.replace(template_node, name)}")
    return path


@contextlib.contextmanager
def run_enrolled_node(cell, kind, name):
    """Enrols and runs a "file" or "location" server. Yields its address."""
    config_path = write_node_config(cell, name, f"{kind}-0")
    invitation_path = config_path.with_name("invitation")
    cell.run("server", "invite", name, "--kind", kind, "--output", invitation_path)
    run_cellfs("server", "enrol", invitation_path, "--config", config_path)
    program = {"file": "cellfs-fileserver", "location": "cellfs-locationd"}[kind]
    with subprocess.Popen([BIN_DIRECTORY / program, "--config", config_path]) as process:
        try:
            yield tomllib.loads(config_path.read_text())["node"]["address"]
        finally:
            process.kill()
