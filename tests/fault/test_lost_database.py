"""Every location disk is lost, and the file servers survive."""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import wait_until
from support.volumes import (count_stored_copies, list_snapshot_names, lose_database, show_volume,
                             wait_for_jobs)


def list_volume_names(cell, *options):
    return {row["name"] for row in cell.run_json("volume", "list", *options)}


def wait_for_registrations(cell, server_count):
    wait_until(lambda: len(cell.run_json("partition", "list")) == server_count)


def import_database(cell, repository):
    """Every volume must have survived."""
    report = cell.run_json("backup", "restore-cell", "--repository", repository)
    assert report["restored_count"] == 0


@pytest.mark.parametrize("restarts_file_servers", [False, True])
def test_import_brings_back_the_surviving_volumes(start_cell, tmp_path, restarts_file_servers):
    cell = start_cell(file_servers=2, location_servers=1)
    released, moved, removed = (cell.create_volume("--server", "file-0") for _ in range(3))
    cell.run("volume", "add-replica", released, "file-1")
    cell.write_file(f"{removed}:/file", b"after the backup")
    cell.run("volume", "remove", removed)
    cell.run("backup", "run", "--repository", tmp_path)
    cell.write_file(f"{released}:/file", b"released")
    cell.run("volume", "release", released)
    cell.run("volume", "snapshot", moved, "draft")
    cell.run("volume", "move", moved, "file-1")
    created = cell.create_volume()
    for name in (released, moved, created):
        cell.write_file(f"{name}:/file", b"after the backup")

    lose_database(cell)
    for server in ("file-0", "file-1") if restarts_file_servers else ():
        cell.kill_node(server)
        cell.start_node(server)
    wait_for_registrations(cell, 2)
    import_database(cell, tmp_path)

    assert cell.read_file(f"{released}:/file") == b"after the backup"
    wait_until(lambda: created in list_volume_names(cell))
    wait_until(lambda: list_volume_names(cell, "--removed") == {removed})
    wait_until(lambda: show_volume(cell, moved)["server"] == "file-1")
    wait_for_jobs(cell)
    cell.run("volume", "undelete", removed)
    for name in (moved, created, removed):
        assert cell.read_file(f"{name}:/file") == b"after the backup"
    assert "draft" in list_snapshot_names(cell, moved)
    assert cell.read_file(f"{released}.readonly:/file") == b"released"
    cell.run("volume", "release", released)
    assert cell.read_file(f"{released}.readonly:/file") == b"after the backup"
    assert cell.run_json("backup", "run", "--repository", tmp_path)["volume_count"] == 5


@pytest.mark.parametrize("restarts_empty_server", [False, True])
def test_moved_root_survives_if_the_empty_server_registers_first(
        start_cell, tmp_path, restarts_empty_server):
    cell = start_cell(file_servers=2, location_servers=1)
    cell.run("volume", "move", "root.cell", "file-1")
    cell.run("backup", "run", "--repository", tmp_path)
    cell.write_file("root.cell:/file", b"after the backup")
    wait_until(lambda: count_stored_copies(cell, "file-0") == 0)
    cell.kill_node("file-1")
    if restarts_empty_server:
        cell.kill_node("file-0")
    lose_database(cell)
    if restarts_empty_server:  # It cannot tell this cell from a new one.
        cell.start_node("file-0")
        wait_until(lambda: list_volume_names(cell))
    wait_for_registrations(cell, 1)
    cell.start_node("file-1")
    wait_for_registrations(cell, 2)
    wait_for_jobs(cell)
    import_database(cell, tmp_path)
    assert cell.read_file("root.cell:/file") == b"after the backup"


def test_volume_survives_on_the_server_of_its_exported_replica(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("backup", "run", "--repository", tmp_path)
    cell.run("volume", "move", name, "file-1")
    cell.write_file(f"{name}:/file", b"after the backup")
    lose_database(cell)
    wait_for_registrations(cell, 2)
    import_database(cell, tmp_path)
    assert cell.read_file(f"{name}:/file") == b"after the backup"


@pytest.mark.parametrize("ends_before_import", [False, True])
def test_volumes_survive_jobs_that_outlast_the_database(start_cell, tmp_path, ends_before_import):
    cell = start_cell(file_servers=2, location_servers=1)
    verbs = ["move", "release", "restore"]
    cell.run("volume", "create", *(f"{verb}.exported" for verb in verbs), "--server", "file-0")
    cell.run("backup", "run", "--repository", tmp_path)
    cell.run("volume", "create", *(f"{verb}.unlisted" for verb in verbs), "--server", "file-0")
    names = list_volume_names(cell) - {"root.cell"}
    contents = os.urandom(4 << 20)
    for name in names:
        cell.write_file(f"{name}:/file", contents)
        if name.startswith("release"):
            cell.run("volume", "add-replica", name, "file-1")
    dump = cell.run("volume", "dump", "restore.exported", "--output", "-").stdout
    options = {"move": ["file-1"], "release": [], "restore": ["--input", "-"]}

    with contextlib.ExitStack() as stack:
        def start_job(name):
            verb = name.split(".")[0]
            process = stack.enter_context(cell.start_command(
                "volume", verb, name, *options[verb], stdin=subprocess.PIPE))
            stack.callback(process.kill)
            if verb == "restore":
                process.stdin.write(dump[:-100])
                process.stdin.flush()
            return process

        def finish_restores():
            for name in ("restore.exported", "restore.unlisted"):
                processes[name].stdin.write(dump[-100:])
                processes[name].stdin.close()

        cell.pause_node("file-1")
        processes = {name: start_job(name) for name in names}
        wait_until(lambda: len(cell.run_json("job", "list")) == len(names))
        names.add(cell.create_volume("--server", "file-0"))  # file-0 gets its entries in order.
        lose_database(cell)
        cell.resume_node("file-1")
        if ends_before_import:
            finish_restores()
        # The new database's index passes the one that the file servers have reached.
        for index in range(60):
            cell.run("group", "create", f"group{index}")
        wait_for_registrations(cell, 2)
        assert not list_volume_names(cell, "--removed")
        with ThreadPoolExecutor(1) as executor:
            imported = executor.submit(import_database, cell, tmp_path)
            wait_until(lambda: names <= list_volume_names(cell))
            if not ends_before_import:
                finish_restores()
            imported.result()
        wait_for_jobs(cell)

    for verb in verbs:
        for name in (f"{verb}.exported", f"{verb}.unlisted"):
            assert cell.read_file(f"{name}:/file") == contents
            cell.write_file(f"{name}:/file", b"after the import")
            cell.run("volume", "release", name)
            assert cell.read_file(f"{name}.readonly:/file") == b"after the import"


def test_second_import_of_an_export_reuses_no_id(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    cell.run("backup", "run", "--repository", tmp_path)
    ids = []
    for name in ("first", "second"):
        lose_database(cell)
        wait_for_registrations(cell, 1)
        import_database(cell, tmp_path)
        for kind in ("volume", "group", "user"):
            cell.run(kind, "create", f"{name}-{kind}")
            ids.append((kind, cell.run_json(kind, "show", f"{name}-{kind}")["id"]))
        cell.run("volume", "remove", f"{name}-volume", "--purge")
        path = cell.get_data_directory("file-0") / "principals"
        wait_until(lambda: path.exists() and f"{name}-user".encode() in path.read_bytes())
    assert len(set(ids)) == len(ids), ids
