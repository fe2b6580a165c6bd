#!/usr/bin/env python3
"""Times reads of files that a mount has cached, and prints one JSON object in microseconds.

It is a BENCHMARK for compare_mounts.sh. The files are written through the second mount.
"""

import argparse
import json
import os
import random
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

MIB = 1 << 20
PAGE_BYTES = 4096
SMALL_FILE_COUNT = 1000
LARGE_FILE_MIB = 48
ROUND_COUNT = 7


def time_calls(call: Callable[[int], None], call_count: int,
               round_count: int) -> tuple[float, float]:
    """Returns the duration of call(index) in the first round, and its median in the later ones."""
    durations_us = []
    for _ in range(1 + round_count):
        start_time = time.perf_counter()
        for index in range(call_count):
            call(index)
        durations_us.append((time.perf_counter() - start_time) / call_count * 1e6)
    return round(durations_us[0], 1), round(statistics.median(durations_us[1:]), 1)


def measure_reads(reader: Path, writer: Path, round_count: int) -> dict[str, float]:
    page = random.randbytes(PAGE_BYTES)
    block = page * (MIB // PAGE_BYTES)
    for index in range(SMALL_FILE_COUNT):
        (writer / str(index)).write_bytes(page)
    (writer / "large").write_bytes(block * LARGE_FILE_MIB)

    def read_small_file(index: int) -> None:
        descriptor = os.open(f"{reader}/{index}", os.O_RDONLY)
        assert os.read(descriptor, MIB // 16) == page and not os.read(descriptor, MIB // 16)
        os.close(descriptor)

    results = {"small_file": time_calls(read_small_file, SMALL_FILE_COUNT, round_count)[1]}
    with open(reader / "large", "rb", buffering=0) as file:
        buffer = bytearray(MIB)

        def read_block(index: int) -> None:
            assert os.preadv(file.fileno(), [buffer], index * MIB) == MIB and buffer == block

        def read_page(_: int) -> None:
            offset = random.randrange(LARGE_FILE_MIB * MIB // PAGE_BYTES) * PAGE_BYTES
            assert os.pread(file.fileno(), PAGE_BYTES, offset) == page

        results["uncached_1_mib"], results["sequential_1_mib"] = time_calls(
            read_block, LARGE_FILE_MIB, round_count)
        results["random_4_kib"] = time_calls(read_page, 5000, round_count)[1]
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--second-mount", type=Path, required=True)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the number of rounds")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.second_mount) as directory:
        writer = Path(directory)
        print(json.dumps(measure_reads(options.directory / writer.name, writer,
                                       max(1, round(ROUND_COUNT * options.scale)))))


if __name__ == "__main__":
    main()
