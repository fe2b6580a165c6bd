"""The supervisor, `cellfs cluster` and `cellfs cell init`."""

import os
import signal
import stat

import pytest

from support.cell import run_cellfs, wait_until

INVENTORY = """name = "example.edu"
[[nodes]]
name = "db"
host = "db.invalid"
location_server = { data_directory = "/srv/db" }
[[nodes]]
name = "fs"
host = "fs.invalid"
file_server = { data_directories = ["/srv/a"] }
"""


def wait_for_new_server(cell, node, old_pid):
    def is_replaced():
        status = cell.get_nodes()[node]
        return status["pid"] not in (None, old_pid) and status["is_ready"]

    wait_until(is_replaced, description=f"a restart of {node}")


def test_cell_keeps_its_data_across_down_and_up(start_cell):
    cell = start_cell()
    cell.write_file("root.cell:/file", b"contents")
    cell.pause_node("file-0")
    cell.stop()
    assert {node["pid"] for node in cell.get_nodes().values()} == {None}
    cell.start()
    assert cell.read_file("root.cell:/file") == b"contents"


def test_crashed_server_restarts_and_killed_node_stays_down(start_cell):
    cell = start_cell(file_servers=2)
    cell.kill_node("file-1")
    pid = cell.get_pid("file-0")
    os.kill(pid, signal.SIGKILL)
    wait_for_new_server(cell, "file-0", pid)
    assert cell.get_nodes()["file-1"]["pid"] is None
    assert b"'down'" in cell.run("server", "status", "file-1", status=1).stderr
    cell.run("server", "start", "file-1")
    assert cell.run_json("server", "status", "file-1")["pid"] == cell.get_pid("file-1")


def test_frozen_server_is_reported_and_restarted_without_location_servers(start_cell):
    cell = start_cell(location_servers=1)
    cell.kill_node("location-0")
    pid = cell.get_pid("file-0")
    cell.pause_node("file-0")
    wait_until(lambda: b"'frozen'" in cell.run("server", "status", "file-0", status=1).stderr)
    cell.run("server", "restart", "file-0")
    assert cell.run_json("server", "status", "file-0")["pid"] != pid
    assert b"level=" in cell.run("server", "logs", "file-0").stdout


def test_watchdog_restarts_a_frozen_server(start_cell):
    cell = start_cell()
    cell.stop()
    path = cell.get_node_config_path("file-0")
    path.write_text(path.read_text().replace("[supervisor]", '[supervisor]\nfrozen_timeout = "4s"'))
    cell.start()
    pid = cell.get_pid("file-0")
    cell.pause_node("file-0")
    wait_for_new_server(cell, "file-0", pid)


def test_cluster_up_refuses_a_directory_with_other_files(tmp_path):
    (tmp_path / "thesis.tex").write_text("text")
    assert b"not empty" in run_cellfs("cluster", "up", tmp_path, status=1).stderr
    assert os.listdir(tmp_path) == ["thesis.tex"]


def test_cell_init_keeps_its_secrets_private_and_unchanged(tmp_path):
    inventory, output = tmp_path / "inventory.toml", tmp_path / "cell"
    inventory.write_text(INVENTORY)
    run_cellfs("cell", "init", inventory, "--output", output)
    authority = (output / "ca.pem").read_bytes()
    run_cellfs("cell", "init", inventory, "--output", output)
    assert (output / "nodes/fs/ca.pem").read_bytes() == authority
    assert not (output / "nodes/fs/token-signing.key").exists()
    secret_paths = [*output.rglob("*.key"), *output.rglob("*.token")]
    assert {stat.S_IMODE(path.stat().st_mode) for path in secret_paths} == {0o600}


@pytest.mark.parametrize("old, new, message", [
    ('name = "fs"', 'name = "db"', b"inventory.toml:7: nodes.name: an earlier node"),
    ('name = "fs"', 'name = "../fs"', b"inventory.toml:7: nodes.name: invalid name"),
    ('name = "fs"', 'name = "fs"\nprot = 1', b"inventory.toml:8: nodes.prot: unknown key"),
    ('"/srv/a"]', '"/srv/a"], cache_size = "much"', b"toml:9: nodes.file_server.cache_size"),
    ("data_directories", "data_directory", b"toml:9: nodes.file_server.data_directory: unknown"),
    ('data_directory = "/srv/db"', "", b"toml:5: nodes.location_server.data_directory: missing"),
    ('name = "fs"', 'name = "fs"\nnightly = { repository = "/r", time = "3am" }',
     b"toml:8: nodes.nightly.time"),
])
def test_cell_init_names_the_wrong_line(tmp_path, old, new, message):
    inventory, output = tmp_path / "inventory.toml", tmp_path / "cell"
    inventory.write_text(INVENTORY.replace(old, new))
    assert message in run_cellfs("cell", "init", inventory, "--output", output, status=1).stderr
    assert not output.exists()
