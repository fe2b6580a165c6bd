"""A disk in another directory, or a copy of one, is not mistaken for a different disk."""

import shutil

import pytest

from support.cell import wait_until


@pytest.fixture
def cell(start_cell):
    return start_cell(file_servers=2, location_servers=1)


def configure_directories(cell, old_list, new_list):
    path = cell.get_node_config_path("file-1")
    assert old_list in path.read_text()
    path.write_text(path.read_text().replace(old_list, new_list))


def add_second_disk(cell):
    """Returns both directories of file-1."""
    first = cell.get_data_directory("file-1")
    second = first.with_name("second")
    second.mkdir()
    cell.run("partition", "add", "file-1", second)
    configure_directories(cell, '["data"]', '["data", "second"]')
    return first, second


def test_disk_in_the_directory_of_an_absent_one_is_no_replacement(cell, tmp_path):
    name = cell.create_volume("--server", "file-1")
    first, second = add_second_disk(cell)
    cell.run("backup", "run", "--repository", tmp_path)
    cell.write_file(f"{name}:/file", b"after the backup")
    cell.run("server", "stop", "file-1")
    detached = first.rename(first.with_name("detached"))
    second.rename(first)
    second.mkdir()
    cell.run("server", "start", "file-1")
    wait_until(lambda: any(not row["problem"]
                           for row in cell.run_json("partition", "list", "file-1")))
    result = cell.run("backup", "restore-server", "file-1", "--repository", tmp_path, status=3)
    assert b"may hold newer data" in result.stdout
    cell.run("server", "stop", "file-1")
    first.rename(second)
    detached.rename(first)
    cell.run("server", "start", "file-1")
    assert cell.read_file(f"{name}:/file") == b"after the backup"


def test_server_refuses_two_copies_of_one_disk(cell):
    name = cell.create_volume("--server", "file-1")
    cell.write_file(f"{name}:/file", b"contents")
    cell.run("server", "stop", "file-1")
    directory = cell.get_data_directory("file-1")
    shutil.copytree(directory, directory.with_name("copy"))
    configure_directories(cell, '["data"]', '["data", "copy"]')
    cell.run("server", "start", "file-1", "--timeout", 3, status=None)
    wait_until(lambda: any("hold copies of store" in line for line in cell.read_log_lines()),
               timeout_s=30)
    cell.run("server", "stop", "file-1")
    configure_directories(cell, '["data", "copy"]', '["copy"]')
    cell.run("server", "start", "file-1")
    assert cell.read_file(f"{name}:/file") == b"contents"


def test_running_server_refuses_an_older_copy_of_its_disk(cell):
    name = cell.create_volume("--server", "file-1")
    first, second = add_second_disk(cell)
    cell.run("server", "stop", "file-1")
    second.rename(first.with_name("detached"))
    shutil.copytree(first, first.with_name("copy"))
    cell.run("server", "start", "file-1")
    cell.write_file(f"{name}:/file", b"current")
    first.with_name("copy").rename(second)
    wait_until(lambda: any("hold copies of store" in line for line in cell.read_log_lines()),
               timeout_s=30)
    assert cell.read_file(f"{name}:/file") == b"current"
    cell.run("server", "stop", "file-1")
    shutil.rmtree(second)
    first.with_name("detached").rename(second)
    cell.run("server", "start", "file-1")
    assert cell.read_file(f"{name}:/file") == b"current"
