"""A cap slows a user's transfers without failing them, and `user uncap` takes effect at once."""

import random
import subprocess

import pytest

from support.cell import wait_until
from support.identity import create_user
from support.monitoring import fetch_metrics


def test_uncap_ends_the_delay_of_a_refused_reader(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    token_file = create_user(cell, "alice")
    volume = cell.create_volume("--owner", "alice")
    cell.write_file(f"{volume}:/large", random.randbytes(8 << 20))
    mount = start_mount(cell, volume, token_file=token_file)
    cell.run("user", "cap", "alice", "--bandwidth", "2K")

    def has_refused_a_call():
        metrics = fetch_metrics(cell, "file-0")
        return any("user_cap" in series and value > 0 for series, value in metrics.items())

    with subprocess.Popen(["cat", mount.path / "large"], stdout=subprocess.DEVNULL) as reader:
        try:
            wait_until(lambda: mount.count_received_bytes() > 128 << 10 and has_refused_a_call())
            cell.run("user", "uncap", "alice")
            assert reader.wait(timeout=45) == 0
        finally:
            reader.kill()


# One write, or the 12 reads that are admitted together, delay the next call by 8 s.
@pytest.mark.parametrize("verb, size, cap",
                         [("put", 2 << 20, "128K"), ("get", 20 << 20, "1536K")])
def test_transfer_outlasts_a_cap_delay_over_its_timeout(start_cell, tmp_path, verb, size, cap):
    cell = start_cell(location_servers=1)
    token_file = create_user(cell, "alice")
    remote_path, local_path = cell.create_volume("--owner", "alice") + ":/file", tmp_path / "file"
    contents = random.randbytes(size)
    if verb == "put":
        local_path.write_bytes(contents)
    else:
        cell.write_file(remote_path, contents)
    cell.run("user", "cap", "alice", "--bandwidth", f"{cap}B")
    paths = (local_path, remote_path) if verb == "put" else (remote_path, local_path)
    cell.run("file", verb, *paths, "--timeout", 5, token_file=token_file)
    assert local_path.read_bytes() == cell.read_file(remote_path) == contents
