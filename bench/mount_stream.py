#!/usr/bin/env python3
"""Writes one file of 1 GiB times --scale, reads it through the second mount, and prints MiB/s.

It is a BENCHMARK for compare_mounts.sh. A second, untimed read checks the contents.
"""

import argparse
import json
import os
import time
from pathlib import Path

MIB = 1 << 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--second-mount", type=Path, required=True)
    parser.add_argument("--scale", type=float, default=1)
    options = parser.parse_args()
    size_mib = round(1024 * options.scale)
    block = bytearray(os.urandom(MIB))

    def get_block(index: int) -> bytearray:
        block[:8] = index.to_bytes(8, "little")
        return block

    start_time = time.perf_counter()
    with open(options.directory / "stream", "wb") as output:
        output.writelines(map(get_block, range(size_mib)))
        os.fsync(output)
    write_end_time = time.perf_counter()
    buffer = bytearray(MIB)
    with open(options.second_mount / "stream", "rb") as file:
        while file.readinto(buffer):
            pass
        read_end_time = time.perf_counter()
        file.seek(0)
        if any(file.readinto(buffer) != MIB or buffer != get_block(index)
               for index in range(size_mib)):
            raise RuntimeError("the file system returned a wrong result")
    print(json.dumps({"write": round(size_mib / (write_end_time - start_time)),
                      "read": round(size_mib / (read_end_time - write_end_time))}))


if __name__ == "__main__":
    main()
