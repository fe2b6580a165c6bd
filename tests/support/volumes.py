"""Helpers for tests of volumes and their jobs."""

import contextlib
import random
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from support.cell import BIN_DIRECTORY, wait_until


def show_volume(cell, name):
    return cell.run_json("volume", "show", name)


def wait_for_state(cell, name, state):
    wait_until(lambda: show_volume(cell, name)["state"] == state, description=f"state {state}")


def wait_for_replicas(cell, name):
    def are_current():
        volume = show_volume(cell, name)
        return all(replica["release"] == volume["release"] for replica in volume["replicas"])

    wait_until(are_current, description="the read-only copies")


def create_pair(cell):
    name = cell.create_volume("--server", "file-1")
    cell.run("volume", "add-standby", name, "file-2")
    return name


def wait_for_standby(cell, name):
    """Returns the volume once its standby is in sync."""
    def get_protected_volume():
        volume = show_volume(cell, name)
        return volume["standby"]["is_in_sync"] and volume["state"] == "online" and volume

    return wait_until(get_protected_volume, description=f"the standby of {name}")


def wait_for_jobs(cell):
    wait_until(lambda: not cell.run_json("job", "list"), description="the end of all jobs")


def count_stored_copies(cell, server):
    """Includes hidden copies."""
    return sum(row["volume_count"] or 0 for row in cell.run_json("partition", "list", server))


def list_snapshot_names(cell, name):
    return sorted(row["name"] for row in cell.run_json("volume", "list-snapshots", name))


def put_random_tree(cell, directory, destination, file_count, max_bytes=20_000):
    """Returns the contents by file name."""
    files = {str(index): random.randbytes(random.randrange(max_bytes))
             for index in range(file_count)}
    directory.mkdir()
    for name, contents in files.items():
        (directory / name).write_bytes(contents)
    cell.run("file", "put", directory, destination)
    shutil.rmtree(directory)
    return files


def get_tree(cell, source, directory):
    cell.run("file", "get", source, directory)
    files = {path.name: path.read_bytes() for path in directory.iterdir()}
    shutil.rmtree(directory)
    return files


def damage_largest_table(cell, node):
    """Flips one bit in both of its copies."""
    tables = cell.get_data_directory(node) / "tables"
    table = max(tables.glob("*.sst"), key=lambda path: path.stat().st_size)
    data = bytearray(table.read_bytes())
    data[len(data) * 2 // 3] ^= 1
    table.write_bytes(data)
    shutil.copyfile(table, tables / "mirror" / f"{table.name}.copy")


def retire_server(cell, node):
    """Kills the server, and retires its only partition."""
    (partition,) = cell.run_json("partition", "list", node)
    cell.kill_node(node)
    cell.run("partition", "retire", node, partition["store"])


def lose_database(cell):
    cell.kill_node("location-0")
    shutil.rmtree(cell.get_data_directory("location-0"))
    subprocess.run([BIN_DIRECTORY / "cellfs-locationd", "--initialize", "--config",
                    cell.get_node_config_path("location-0")], check=True)
    cell.start_node("location-0")


def save_disk(cell, node, directory):
    cell.kill_node(node)
    shutil.copytree(cell.get_data_directory(node), directory)
    cell.start_node(node)


def replace_disk(cell, node, saved_directory=None):
    """Leaves the node down, with an empty or an older disk."""
    cell.kill_node(node)
    shutil.rmtree(cell.get_data_directory(node))
    if saved_directory:
        shutil.move(saved_directory, cell.get_data_directory(node))


@contextlib.contextmanager
def replace_with_second_partition(cell, node, directory):
    """Adds a partition, and detaches the first one during the block."""
    directory.mkdir()
    cell.run("partition", "add", node, directory)
    data_directory = cell.get_data_directory(node)
    detached_directory = data_directory.rename(data_directory.with_name("detached"))
    wait_until(lambda: any(row["problem"] for row in cell.run_json("partition", "list", node)))
    yield
    detached_directory.rename(data_directory)


@contextlib.contextmanager
def hold_move(cell, name, target):
    """Keeps a move from advancing during the block, and then waits for its end."""
    cell.pause_node(target)
    with cell.start_command("volume", "move", name, target):
        try:
            wait_until(lambda: cell.run_json("job", "list"), description="the move")
            yield
        finally:
            cell.resume_node(target)


@contextlib.contextmanager
def write_continuously(cell, directory):
    """Yields the acknowledged contents by file name. Every write must succeed."""
    files = {}
    stop = threading.Event()

    def write_files():
        while not stop.is_set():
            name, contents = str(len(files)), random.randbytes(100)
            cell.run("file", "put", "-", f"{directory}/{name}", "--timeout", 120, stdin=contents)
            files[name] = contents

    cell.run("file", "mkdir", directory)
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_files)
        try:
            yield files
        finally:
            stop.set()
        writer.result()
