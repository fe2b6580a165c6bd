"""What all commands share: options, the configuration file and usage errors."""

import pytest

from support.cell import run_cellfs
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
