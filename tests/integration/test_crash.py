"""SIGKILL loses nothing that was acknowledged."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from support.cell import wait_until


def run_across_kills(cell, choose_node, try_change):
    """Repeats try_change(index) while nodes are killed. Returns the acknowledged indexes."""
    acknowledged = []
    indexes = itertools.count()
    is_stopping = threading.Event()

    def make_changes():
        while not is_stopping.is_set():
            index = next(indexes)
            if try_change(index).returncode == 0:
                acknowledged.append(index)

    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(make_changes) for _ in range(4)]
        try:
            for _ in range(3):
                expected_count = len(acknowledged) + 20
                wait_until(lambda: len(acknowledged) >= expected_count)
                node = choose_node()
                cell.kill_node(node)
                cell.start_node(node)
        finally:
            is_stopping.set()
    for future in futures:
        future.result()
    return acknowledged


def test_file_server_killed_under_writes(start_cell, tmp_path):
    def make_contents(index):
        return f"{index},".encode() * (index % 7 * 50000)

    cell = start_cell()
    acknowledged = run_across_kills(
        cell, lambda: "file-0",
        lambda index: cell.write_file(f"root.cell:/{index}", make_contents(index), status=None))
    cell.run("file", "get", "root.cell:/", tmp_path / "tree")
    for index in acknowledged:
        assert (tmp_path / "tree" / str(index)).read_bytes() == make_contents(index)


def test_sync_site_killed_under_creates(start_cell):
    cell = start_cell(location_servers=5)
    acknowledged = run_across_kills(
        cell, cell.wait_for_sync_site,
        lambda index: cell.run("volume", "create", f"v{index}", status=None))
    ids_by_name = {volume["name"]: volume["id"] for volume in cell.run_json("volume", "list")}
    assert {f"v{index}" for index in acknowledged} <= set(ids_by_name)
    assert len(set(ids_by_name.values())) == len(ids_by_name)
