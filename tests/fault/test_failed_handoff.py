"""A sync of a move's source fails, although the write before it has reached the disk."""

import errno
import itertools
import os
import select
import signal

from campaign.disk import Settings
from support.cell import BIN_DIRECTORY, run_cellfs
from support.volumes import show_volume, wait_for_jobs


def test_volume_stays_online_whichever_sync_of_a_move_fails(start_cell, tmp_path):
    cell = start_cell(file_servers=2)
    settings_path = tmp_path / "settings"
    settings_path.write_bytes(bytes(Settings()))
    environment = cell.get_environment() | {
        "LD_PRELOAD": BIN_DIRECTORY / "libcellfs_fault_layer.so",
        "CELLFS_FAULT_DISK": cell.get_data_directory("file-1"), "CELLFS_FAULT_DIRECTORY": tmp_path}

    def write_settings(**values):
        with settings_path.open("r+b") as file:
            file.write(bytes(Settings(**values)))

    def restart_source():
        write_settings()
        cell.kill_node("file-1")
        run_cellfs("cluster", "start", cell.directory, "file-1", environment=environment)

    # The server inherits `environment` only from a new supervisor.
    supervisor_pid = int((cell.directory / "nodes/file-1/run/supervisor.pid").read_text())
    supervisor = os.pidfd_open(supervisor_pid)
    signal.pidfd_send_signal(supervisor, signal.SIGTERM)
    select.select([supervisor], [], [])
    os.close(supervisor)
    restart_source()
    for sync_index in itertools.count(1):
        volume = cell.create_volume("--server", "file-1")
        cell.write_file(f"{volume}:/file", b"contents")
        write_settings(sync_errno=errno.EIO, error_period=sync_index)
        move = cell.run("volume", "move", volume, "file-0", "--timeout", 3, status=None)
        restart_source()
        wait_for_jobs(cell)
        assert show_volume(cell, volume)["state"] == "online", sync_index
        assert cell.read_file(f"{volume}:/file") == b"contents"
        if move.returncode == 0:
            break
    assert sync_index > 1
