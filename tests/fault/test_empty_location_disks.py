"""The commands name the remedy for the loss of all location members' disks."""

from support.cell import wait_until
from support.volumes import replace_disk

MEMBERS = ["location-0", "location-1", "location-2"]


def test_vouch_fails_if_every_disk_is_empty(start_cell):
    cell = start_cell(location_servers=len(MEMBERS))
    for member in MEMBERS:
        replace_disk(cell, member)
    for member in MEMBERS:
        cell.start_node(member)
    wait_until(lambda: cell.run("status", status=None).stdout.count(b"restore-cell") == 3)
    for member in MEMBERS:
        assert b"restore-cell" in cell.run("location", "vouch", member, status=1).stderr
