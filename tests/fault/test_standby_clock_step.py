"""A standby is filled whatever its primary's wall clock does."""

from support.cell import wait_until
from support.faulty_disk import FAULTY_SERVER, HEALTHY_SERVER, FaultyDisk
from support.volumes import show_volume, wait_for_standby
from support.wall_clock import restart_with_clock_offset


def test_interrupted_fill_continues_after_the_clock_has_stepped_back(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", HEALTHY_SERVER)
    cell.write_file(f"{name}:/file", b"contents")
    disk = FaultyDisk(cell, tmp_path)
    restart_with_clock_offset(cell, HEALTHY_SERVER, 3600)
    disk.write_settings(is_stuck=1)
    try:
        cell.run("volume", "add-standby", name, FAULTY_SERVER, "--timeout", 3, status=None)
        wait_until(lambda: show_volume(cell, name).get("standby"))
        assert not show_volume(cell, name)["standby"]["is_in_sync"]
        cell.kill_node(HEALTHY_SERVER)
    finally:
        disk.write_settings()
    restart_with_clock_offset(cell, HEALTHY_SERVER, 0)
    wait_for_standby(cell, name)
