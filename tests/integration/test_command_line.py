"""What all commands share: options, the configuration file and usage errors."""

import pytest

from support.cell import run_cellfs, wait_until
from support.deployment import initialize_cell


def test_options_override_the_environment(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    environment = {"CELLFS_CONFIG": tmp_path / "missing", "CELLFS_TOKEN_FILE": tmp_path / "missing"}
    result = run_cellfs("whoami", "--config", cell.config_path,
                        "--token-file", cell.directory / "admin.token", environment=environment)
    assert b"admin" in result.stdout


@pytest.mark.parametrize("name, addition, key", [
    ("client.toml", '[client]\ntoken = "a"', "client.token"),
    ("client.toml", '[mount]\ndisk_cache_size = "big"', "mount.disk_cache_size"),
    ("nodes/file-0/node.toml", 'frozen_timeout = "1s"', "supervisor.frozen_timeout"),
])
def test_config_check_names_the_file_line_and_key(tmp_path, name, addition, key):
    path = initialize_cell(tmp_path / "cell").directory / name
    run_cellfs("config", "check", "--config", path)
    path.write_text(path.read_text() + addition)
    message = run_cellfs("config", "check", "--config", path, status=1).stderr.decode()
    assert f"{path}:{len(path.read_text().splitlines())}: {key}" in message


def test_misspelled_verb_is_named_beside_the_valid_ones():
    message = run_cellfs("volume", "craete", "name", status=2).stderr
    assert b"Unknown subcommand 'craete'" in message and b" create " in message


def test_number_with_a_leading_zero_is_decimal(start_cell):
    cell = start_cell(location_servers=1)
    assert cell.run_json("user", "create", "ana", "--id", "01200")["id"] == 1200


@pytest.mark.parametrize("arguments", [
    ["prune", "--keep-monthly", ""], ["prune", "--keep-monthly", "-1"],
    ["prune", "--keep-monthly", "9" * 20], ["restore", "name", "--as", ""],
])
def test_empty_or_out_of_range_value_is_wrong_usage(tmp_path, arguments):
    message = run_cellfs("backup", *arguments, "--repository", tmp_path, status=2).stderr
    assert arguments[-2].encode() in message


def test_empty_xdg_state_home_is_ignored(start_cell, tmp_path, monkeypatch):
    cell = start_cell(location_servers=1)
    cell.run("user", "create", "ana")
    cell.run("user", "token", "ana", "--output", tmp_path / "token")
    monkeypatch.chdir(tmp_path)
    run_cellfs("login", "--from-file", "token", "--config", cell.directory / "client.toml",
               environment={"HOME": tmp_path / "home", "XDG_STATE_HOME": ""})
    assert (tmp_path / "home/.local/state/cellfs/local.token").exists()


def test_cluster_with_a_node_that_cannot_start_is_partly_up(start_cell):
    cell = start_cell(location_servers=1)
    cell.stop()
    cell.get_node_config_path("file-0").with_name("server.key").unlink()
    assert b"cluster down" in cell.run("cluster", "up", cell.directory, "--timeout", 5,
                                       status=3).stderr
    wait_until(lambda: cell.get_nodes()["location-0"]["pid"])
