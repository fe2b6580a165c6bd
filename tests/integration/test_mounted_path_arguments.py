"""File commands with a path inside a mount act on what that path shows, within --timeout."""

import pytest

from support.mount import Mount


@pytest.mark.parametrize("suffix", ["/.", "", "/"])
@pytest.mark.parametrize("command", ["get", "put"])
def test_root_of_a_nested_mount_names_the_inner_volume(cell, start_mount, tmp_path, command,
                                                       suffix):
    """As after `cellfs mount ~/project` in a home that is in the cell."""
    home, volume = start_mount(cell, cell.create_volume()), cell.create_volume()
    project = Mount(cell, tmp_path, ("--volume", volume), None)
    project.path = home.path / "project"
    project.path.mkdir()
    project.start()
    local_directory = tmp_path / "local"
    local_directory.mkdir()
    try:
        if command == "get":
            (project.path / "file").write_bytes(b"data")
            cell.run("file", "get", f"{project.path}{suffix}", local_directory)
        else:
            (local_directory / "file").write_bytes(b"data")
            cell.run("file", "put", local_directory, f"{project.path}{suffix}")
        assert (local_directory / "file").exists() and (project.path / "file").exists()
    finally:
        project.stop()


@pytest.mark.parametrize("is_mounted_path", [False, True])
def test_timeout_applies_in_an_outage(start_cell, start_mount, is_mounted_path):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.run("file", "mkdir", f"{volume}:/directory")
    prefix = start_mount(cell, volume).path if is_mounted_path else f"{volume}:"
    cell.kill_node("file-0")
    cell.run("file", "ls", f"{prefix}/directory", "--timeout", 2, status=1, timeout_s=60)
