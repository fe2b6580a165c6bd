"""A mount follows new releases, also after the volume has moved."""

from support.cell import wait_until


def release_version(cell, volume, version):
    cell.write_file(f"{volume}:/version", version)
    cell.run("volume", "release", volume)


def test_reader_of_the_read_write_server_sees_a_release_after_a_move(start_cell, start_mount):
    cell = start_cell(file_servers=3, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", volume, "file-1")
    release_version(cell, volume, b"1")
    cell.run("mountpoint", "create", "root.cell:/software", volume)
    cell.kill_node("file-1")
    path = start_mount(cell).path / "software/version"
    assert path.read_bytes() == b"1"
    cell.start_node("file-1")
    cell.run("volume", "move", volume, "file-2")
    assert path.read_bytes() == b"1"
    release_version(cell, volume, b"2")
    wait_until(lambda: path.read_bytes() == b"2", 30, "release 2")
