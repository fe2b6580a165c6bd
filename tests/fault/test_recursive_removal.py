"""`file rm --recursive` while another client changes the tree."""

import os
import signal
import time

import pytest

from support.cell import wait_until


@pytest.mark.parametrize("change", ["moved", "replaced"])
def test_recursive_rm_spares_what_changed_after_its_listing(start_cell, change):
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    deepest_path = f"{volume}:/old/{'d/' * 10}file"
    for path in (deepest_path, f"{volume}:/old/paper/text"):
        cell.write_file(path, b"text")
    removal = cell.start_command("file", "rm", "--recursive", f"{volume}:/old", "--timeout", 500)

    def run_one_round_trip():
        """The command and the server never run at the same time."""
        cell.pause_node("file-0")
        removal.send_signal(signal.SIGCONT)
        time.sleep(0.02)
        removal.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, removal.pid, os.WSTOPPED)
        cell.resume_node("file-0")
        return b"no such file" in cell.run("file", "stat", deepest_path, status=None).stderr

    try:
        wait_until(run_one_round_trip, timeout_s=300, description="the first removal")
        if change == "moved":
            kept_path = f"{volume}:/paper/text"
            cell.run("file", "mv", f"{volume}:/old/paper", f"{volume}:/paper")
        else:
            kept_path = f"{volume}:/old/paper/text"
            cell.write_file(kept_path, b"text")
        removal.send_signal(signal.SIGCONT)
        assert removal.wait() == 3
    finally:
        cell.resume_node("file-0")
        removal.kill()
    assert cell.read_file(kept_path) == b"text"
