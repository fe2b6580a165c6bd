"""Cells that come from `cellfs cell init`."""

import contextlib
import random

from support.cell import Cell, run_cellfs, run_supervisor

SECTIONS = {
    "location-0": 'location_server = { data_directory = "data" }',
    "file-0": 'file_server = { data_directories = ["data"], allow_damage_injection = true }',
    "file-1": 'port = 7130\nfile_server = { data_directories = ["data"] }',
    "backup-0": 'nightly = { repository = "data", scrub_period_days = 1 }',
    "shard-0": 'port = 7140\nnightly = { repository = "data", shard_count = 2 }',
    "shard-1": 'port = 7150\nnightly = { repository = "data", shard_count = 2, shard_index = 1 }',
    "shard-0-again": 'port = 7160\nnightly = { repository = "data", shard_count = 2 }',
}
DEFAULT_NODES = ("location-0", "file-0", "backup-0")


def initialize_cell(directory, nodes=DEFAULT_NODES, host=None, settings=""):
    """Writes the cell's files into `directory`. `host` defaults to a random loopback address."""
    host = host or "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
    inventory = f'name = "example.edu"\n{settings}\n' + "".join(f"""
        [[nodes]]
        name = "{node}"
        host = "{host}"
        listen_host = "{host}"
        runtime_directory = "run"
        supervisor = {{ log_directory = "log" }}
        {SECTIONS[node]}
        """ for node in nodes)
    directory.mkdir(exist_ok=True)
    (directory / "inventory.toml").write_text(inventory)
    run_cellfs("cell", "init", directory / "inventory.toml", "--output", directory)
    cell = Cell(directory)
    for node in nodes:
        cell.get_data_directory(node).mkdir(exist_ok=True)
    return cell


@contextlib.contextmanager
def run_nodes(cell, *supervisor_options):
    with contextlib.ExitStack() as stack:
        for path in cell.directory.glob("nodes/*/node.toml"):
            stack.enter_context(run_supervisor(path, *supervisor_options))
        stack.callback(lambda: print("\n".join(cell.read_log_lines()[-200:])))
        cell.run("status", "--wait")
        yield cell
