"""A server whose wall clock is past a token's expiry fails no call that another one can serve."""

import subprocess

import pytest

from support.identity import create_user
from support.wall_clock import restart_with_clock_offset

CLOCK_OFFSET_S = 7200


def test_read_of_a_release_waits_for_the_copy_with_the_right_clock(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    token = create_user(cell, "ada", "--lifetime", "1h")
    volume = cell.create_volume("--server", "file-0", "--owner", "ada")
    cell.write_file(f"{volume}:/file", b"released")
    cell.run("volume", "add-replica", volume, "file-1")
    cell.run("volume", "release", volume)
    restart_with_clock_offset(cell, "file-1", CLOCK_OFFSET_S)
    cell.pause_node("file-0")
    with cell.start_command("file", "get", f"{volume}.readonly:/file", "-", token_file=token,
                            stdout=subprocess.PIPE) as download:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                download.wait(2)
        finally:
            cell.resume_node("file-0")
        assert download.communicate()[0] == b"released"


def test_commands_use_the_location_servers_with_the_right_clock(start_cell):
    cell = start_cell()
    token = create_user(cell, "ada", "--lifetime", "1h")
    restart_with_clock_offset(cell, "location-0", CLOCK_OFFSET_S)
    cell.wait_for_sync_site()
    for index in range(15):  # Each command begins with a random member.
        cell.run("whoami", token_file=token)
        cell.run("group", "create", f"ada:group{index}", token_file=token)
    for node in ("location-1", "location-2"):
        restart_with_clock_offset(cell, node, CLOCK_OFFSET_S)
    assert b"expired" in cell.run("whoami", token_file=token, status=1).stderr
