"""A file server that is stopped on purpose hands its volumes over, and gets them back."""

import fcntl
import itertools
import os
import time

import pytest

from support.cell import wait_until
from support.mount import repeat_call, run_program
from support.volumes import create_pair, show_volume, wait_for_standby

LEASE_DURATION_S = 5
MAX_PAUSE_S = 1


def get_copy_servers(cell, name):
    volume = show_volume(cell, name)
    return volume["server"], volume["standby"]["server"]


@pytest.mark.time_limit
def test_open_file_and_lock_follow_the_volume_there_and_back(start_cell, start_mount):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    first, second = start_mount(cell, name).path, start_mount(cell, name).path
    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb", 0) as reader:
        fcntl.flock(writer, fcntl.LOCK_EX)

        def check_write(contents):
            start_time = time.monotonic()
            os.pwrite(writer.fileno(), contents, 0)
            os.fsync(writer)
            assert time.monotonic() - start_time < LEASE_DURATION_S - 1
            assert os.pread(reader.fileno(), 100, 0) == contents
            with pytest.raises(BlockingIOError):
                fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)

        check_write(b"1")
        cell.run("server", "stop", "file-1")
        assert get_copy_servers(cell, name) == ("file-2", "file-1")
        check_write(b"2")
        cell.run("server", "start", "file-1")
        wait_until(lambda: get_copy_servers(cell, name) == ("file-1", "file-2"))
        check_write(b"3")


@pytest.mark.time_limit
def test_standby_is_evicted_before_its_server_stops_and_catches_up(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    cell.run("server", "stop", "file-2")
    assert not show_volume(cell, name)["standby"]["is_in_sync"]
    cell.write_file(f"{name}:/file", b"contents")
    assert get_copy_servers(cell, name) == ("file-1", "file-2")
    cell.run("server", "start", "file-2")
    assert wait_for_standby(cell, name)["standby"]["server"] == "file-2"


def measure_duration(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


@pytest.mark.time_limit
def test_names_in_the_kernel_do_not_pause_a_handover_for_a_second(start_cell, start_mount):
    """The shortest of several pauses counts, because a timeout causes the same one each time."""
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    reader, writer = start_mount(cell, name).path, start_mount(cell, name).path
    (writer / "read").mkdir()
    numbers = itertools.count()

    def measure_pause(server):
        wait_for_standby(cell, name)
        durations_s = []

        def create_directory():
            durations_s.append(measure_duration((writer / str(next(numbers))).mkdir))

        with (repeat_call(lambda: (reader / "read" / str(next(numbers))).exists()),
              repeat_call(create_directory)):
            cell.run("volume", "move", name, server)
            wait_for_standby(cell, name)
        return max(durations_s)

    assert any(measure_pause(server) < MAX_PAUSE_S for server in ["file-2", "file-1"] * 3)


@pytest.mark.time_limit
def test_idle_mount_finds_the_volume_of_a_stopped_machine(client_network, start_cell, start_mount):
    cell = start_cell(file_servers=3, location_servers=1)
    name = create_pair(cell)
    wait_for_standby(cell, name)
    mounts = [start_mount(cell, name) for _ in range(3)]
    cell.run("server", "stop", "file-1")
    run_program("nft", "-f", "-", input=f"""
        table ip stopped {{
            chain input {{
                type filter hook input priority 0
                tcp dport {cell.get_address("file-1")[1]} drop
            }}
        }}
    """)
    durations_s = [measure_duration((mount.path / str(index)).mkdir)
                   for index, mount in enumerate(mounts)]
    assert min(durations_s) < MAX_PAUSE_S
