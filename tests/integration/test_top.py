"""cellfs top and user caps."""

import os
import threading
import time

import pytest

from support.cell import wait_until


@pytest.fixture(scope="module")
def token_file(cell):
    """The token of alice, who owns the volume home.alice."""
    path = cell.directory / "alice.token"
    cell.run("user", "create", "alice")
    cell.run("user", "token", "alice", "--output", path)
    cell.run("volume", "create", "home.alice", "--owner", "alice", "--server", "file-1")
    return path


@pytest.fixture
def background_writer(cell, token_file):
    is_done = threading.Event()

    def write_files():
        while not is_done.is_set():
            cell.write_file("home.alice:/file", b"x" * 100_000, token_file=token_file)

    thread = threading.Thread(target=write_files)
    thread.start()
    yield
    is_done.set()
    thread.join()


def wait_for_row(cell, table, **expected):
    def find_rows():
        rows = cell.run_json("top", "--interval", "300ms")[table]
        return [row for row in rows if expected.items() <= row.items()]

    return wait_until(find_rows, description=f"a row {expected} in {table}")[0]


def test_top_names_the_user_volume_and_client(cell, background_writer):
    wait_for_row(cell, "users", user="alice", server="file-1")
    assert wait_for_row(cell, "volumes", volume="home.alice")["calls_per_s"] > 0
    assert wait_for_row(cell, "clients", user="alice")["address"].startswith("127.0.0.1:")
    assert b"location-0" in cell.run("top", "--server", "location-0", "--interval", "10ms").stdout


def test_top_shows_a_cap_and_its_refusals(cell, background_writer):
    cell.run("user", "cap", "alice", "--calls", 2)
    wait_for_row(cell, "caps", user="alice", calls_per_s=2)
    wait_for_row(cell, "users", user="alice", refusal_reason="user_cap")
    wait_for_row(cell, "users", user="alice", limited_by="user_cap")
    cell.run("user", "uncap", "alice")
    assert cell.run_json("top", "--interval", "10ms")["caps"] == []


def test_cap_survives_a_restart(cell, token_file):
    cell.run("user", "cap", "alice", "--calls", 7, "--server", "file-1")
    cell.run("server", "restart", "file-1")
    wait_for_row(cell, "caps", user="alice", calls_per_s=7)
    cell.run("user", "uncap", "alice")
    cell.run("server", "restart", "file-1")
    assert cell.run_json("top", "--interval", "10ms")["caps"] == []


def test_cap_slows_a_transfer_without_failing_it(cell, token_file):
    contents = os.urandom(8 << 20)
    cell.run("user", "cap", "alice", "--bandwidth", "4M")
    start_time = time.monotonic()
    cell.write_file("home.alice:/large", contents, token_file=token_file)
    assert time.monotonic() - start_time > 1.25
    cell.run("user", "uncap", "alice")
    assert cell.read_file("home.alice:/large", token_file=token_file) == contents


def test_bad_requests_are_refused(cell, token_file):
    assert b"no user 'nobody'" in cell.run("user", "cap", "nobody", "--calls", 1, status=1).stderr
    assert b"--calls" in cell.run("user", "cap", "alice", status=1).stderr
    assert b"--interval" in cell.run("top", "--interval", "2m", status=1).stderr
    for command in (["top"], ["user", "uncap", "alice"]):
        assert b"permission denied" in cell.run(*command, token_file=token_file, status=1).stderr
