"""Without a majority of the location servers, no kind of change succeeds."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

VOLUME_CHANGES = {
    "set": ["--quota", "7GiB"], "rename": ["renamed"], "move": ["file-1"], "release": [],
    "add-replica": ["file-1"], "remove": [],
}
CHANGES = [
    ["volume", "create", "created"], ["user", "create", "created"], ["user", "disable", "ada"],
    ["group", "add", "system:operators", "ada"],
    *(["volume", verb, verb, *arguments] for verb, arguments in VOLUME_CHANGES.items()),
]


@pytest.mark.parametrize("is_sync_site_frozen", [False, True])
def test_no_change_succeeds_without_a_majority(start_cell, is_sync_site_frozen):
    cell = start_cell(file_servers=2, location_servers=5)
    cell.run("user", "create", "ada")
    for name in VOLUME_CHANGES:
        cell.run("volume", "create", name, "--server", "file-0")
    sync_site = cell.wait_for_sync_site()
    members = sorted((f"location-{index}" for index in range(5)),
                     key=lambda name: (name == sync_site) != is_sync_site_frozen)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(CHANGES)) as executor:
        for name in members[:3]:
            cell.pause_node(name)
            stack.callback(cell.resume_node, name)
        statuses = list(executor.map(
            lambda change: cell.run(*change, "--timeout", 8, status=None).returncode, CHANGES))
    assert set(statuses) <= {1, 3}, statuses  # Refused, or with an unknown outcome.
    for change, status in zip(CHANGES, statuses, strict=True):
        if status == 1:
            cell.run(*change)  # The missing majority was the only obstacle.
