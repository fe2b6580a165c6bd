"""The kernel's link count of a file while one of its names is removed."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.known_issues import mark_known_issue

LOAD_DURATION_S = 5


@mark_known_issue("the kernel decrements a count that a concurrent reply has lowered", is_race=True)
def test_file_can_be_linked_after_an_unlink_that_overlaps_a_stat(start_cell, start_mount):
    path = start_mount(start_cell(location_servers=1)).path / "file"
    path.touch()
    end_time = time.monotonic() + LOAD_DURATION_S

    def link_and_unlink():
        while time.monotonic() < end_time:
            path.with_name("link").hardlink_to(path)
            path.with_name("link").unlink()

    with ThreadPoolExecutor() as executor:
        linker = executor.submit(link_and_unlink)
        while not linker.done():
            path.stat()
    linker.result()
