#!/usr/bin/python3
"""Compares reads of a replicated and an unreplicated file over slow links. Requires root."""

import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench_cell import BenchCell, start_cell
from support.client_network import ClientNetwork, enter_new_namespace

REPEAT_COUNT = 3
# Each has a rate, a round trip in seconds, a reader count and a file size in MiB.
SCENARIOS = {"laptop": ("20mbit", 0.03, 1, 32), "class": ("100mbit", 0, 30, 4)}


def count_received_bytes() -> int:
    return int(re.findall(r"eth0: *(\d+)", Path("/proc/thread-self/net/dev").read_text())[0])


def time_readers(cell: BenchCell, path: str, reader_count: int, contents: bytes) -> None:
    start_time, start_byte_count = time.monotonic(), count_received_bytes()
    with ThreadPoolExecutor(reader_count) as executor:
        copies = executor.map(lambda _: cell.run("file", "get", path, "-"), range(reader_count))
        if any(copy != contents for copy in copies):
            raise RuntimeError(f"{path} has wrong contents")
    ratio = (count_received_bytes() - start_byte_count) / (reader_count * len(contents))
    print(f"{path}: {time.monotonic() - start_time:.1f} s, {ratio:.2f} times the bytes", flush=True)


def main() -> None:
    with enter_new_namespace():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for name, (rate, round_trip_s, reader_count, size_mib) in SCENARIOS.items():
            contents = os.urandom(size_mib << 20)
            with start_cell(file_server_count=4) as cell:
                cell.run("volume", "create", name, "--replicas", 4)
                cell.run("file", "put", "-", f"{name}:/file", stdin=contents)
                cell.run("volume", "release", name)
                with ClientNetwork().enter_client_machine(rate, round_trip_s):
                    for volume in (name, f"{name}.readonly") * REPEAT_COUNT:
                        time_readers(cell, f"{volume}:/file", reader_count, contents)


if __name__ == "__main__":
    main()
