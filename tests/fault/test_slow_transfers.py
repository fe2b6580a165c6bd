"""Transfers that take many times their timeout, over a slow link."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.mount import run_program
from support.wall_clock import restart_with_clock_offset

CONTENTS = os.urandom(3 << 20)
TIMEOUT_S = 2


@pytest.fixture
def distant_cell(client_network, start_cell):
    """Has the released volume `data`. The test runs on the client machine."""
    cell = start_cell(file_servers=3, location_servers=1)
    cell.run("volume", "create", "data", "--replicas", 3)
    cell.write_file("data:/file", CONTENTS)
    cell.run("volume", "release", "data")
    with client_network.enter_client_machine(rate="4mbit"):
        yield cell


@contextlib.contextmanager
def limit_replies(cell, server):
    """In the test's own network namespace, 1 MiB from `server` then takes over 26 s."""
    port = cell.get_address(server)[1]
    run_program("ip", "link", "set", "lo", "mtu", 1500)
    run_program("tc", "-batch", "-", input=f"""
        qdisc add dev lo root handle 1: htb
        class add dev lo parent 1: classid 1:1 htb rate 320kbit
        qdisc add dev lo parent 1:1 tbf rate 320kbit burst 4kb latency 200ms
        filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1
    """)
    try:
        yield
    finally:
        run_program("tc", "qdisc", "delete", "dev", "lo", "root")


def count_received_bytes(device="eth0"):
    return int(re.search(rf"{device}: *(\d+)", run_program("cat", "/proc/net/dev"))[1])


def test_commands_neither_time_out_nor_hedge(distant_cell):
    download = distant_cell.run("file", "get", "data.readonly:/file", "-", "--timeout", TIMEOUT_S)
    assert download.stdout == CONTENTS
    assert count_received_bytes() < 1.5 * len(CONTENTS)
    distant_cell.run("file", "put", "-", "data:/copy", "--timeout", TIMEOUT_S, stdin=CONTENTS)


def test_mount_does_not_time_out(distant_cell, start_mount):
    root = start_mount(distant_cell, "data", "--outage-timeout", TIMEOUT_S).path
    assert (root / "file").read_bytes() == CONTENTS
    (root / "copy").write_bytes(CONTENTS)
    assert (root / "copy").stat().st_size == len(CONTENTS)


def test_mount_works_on_the_slowest_supported_link(client_network, start_cell, start_mount):
    contents = CONTENTS[:1 << 20]
    cell = start_cell(location_servers=1)
    volume = cell.create_volume()
    cell.write_file(f"{volume}:/file", contents)
    with client_network.enter_client_machine(rate="1mbit", round_trip_s=0.1):
        mount = start_mount(cell, volume, "--outage-timeout", TIMEOUT_S)
        assert (mount.path / "file").read_bytes() == contents
        (mount.path / "copy").write_bytes(contents)
        mount.stop()
    assert cell.read_file(f"{volume}:/copy") == contents


def test_release_succeeds_while_one_chunk_takes_longer_than_its_timeout(client_network, start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    cell.run("volume", "create", "data", "--server", "file-0")
    cell.write_file("data:/file", CONTENTS[:1200 << 10])
    cell.run("volume", "add-replica", "data", "file-1")
    run_program("ip", "link", "set", "lo", "mtu", 1500)  # Of the test's own network namespace.
    run_program(*"tc qdisc add dev lo root tbf rate 640kbit burst 16kb latency 100ms".split())
    try:
        cell.run("volume", "release", "data")
    finally:
        run_program("tc", "qdisc", "delete", "dev", "lo", "root")


def test_releases_succeed_while_they_wait_behind_others(client_network, start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    volumes = [f"data.{index}" for index in range(8)]
    cell.run("volume", "create", *volumes, "--server", "file-0")
    for volume in volumes:
        cell.write_file(f"{volume}:/file", CONTENTS)
        cell.run("volume", "add-replica", volume, "file-1", "file-2")
    with ThreadPoolExecutor(len(volumes)) as executor, limit_replies(cell, "file-0"):
        initial_byte_count = count_received_bytes("lo")
        releases = [executor.submit(cell.run, "volume", "release", name) for name in volumes[:4]]
        wait_until(lambda: count_received_bytes("lo") > initial_byte_count + (192 << 10))
        releases += [executor.submit(cell.run, "volume", "release", name) for name in volumes[4:]]
        wait(releases, timeout=15)  # A release fails after 10 s without progress.
    for release in releases:
        release.result()


def test_slow_read_succeeds_after_a_copy_with_a_wrong_clock_refused_it(client_network, start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    token = create_user(cell, "ada", "--lifetime", "1h")
    volume = cell.create_volume("--server", "file-0", "--owner", "ada")
    cell.write_file(f"{volume}:/file", CONTENTS[:600 << 10])
    cell.run("volume", "add-replica", volume, "file-1")
    cell.run("volume", "release", volume)
    restart_with_clock_offset(cell, "file-1", 7200)
    with limit_replies(cell, "file-0"):
        download = cell.run("file", "get", f"{volume}.readonly:/file", "-", token_file=token)
    assert download.stdout == CONTENTS[:600 << 10]


@pytest.mark.time_limit
def test_read_leaves_a_copy_whose_link_is_slow(client_network, start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = cell.create_volume("--replicas", 2)
    cell.write_file(f"{volume}:/file", CONTENTS[:1 << 20])
    cell.run("volume", "release", volume)
    with limit_replies(cell, "file-1"):
        # Each command prefers a random copy, and only the slow one makes it take seconds.
        for _ in range(30):
            start_time = time.monotonic()
            download = cell.run("file", "get", f"{volume}.readonly:/file", "-", timeout_s=10)
            assert download.stdout == CONTENTS[:1 << 20]
            if time.monotonic() - start_time > 3:
                break
