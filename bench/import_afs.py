#!/usr/bin/env python3
"""Times `cellfs volume import-afs` from a pipe, on a real dump that is extended with files."""

import os
import struct
import subprocess
import time

from bench_cell import BIN_DIRECTORY, REPOSITORY_ROOT, start_cell

END_MARKER_BYTES = 5


def make_dump(file_count: int, file_size: int) -> bytes:
    dump = (REPOSITORY_ROOT / "tests/data/openafs/full.dump").read_bytes()
    vnodes = [
        struct.pack(">BIIcBcI", 3, 1000 + 2 * index, 1, b"t", 1, b"f", file_size)
        + os.urandom(file_size) for index in range(file_count)
    ]
    return b"".join([dump[:-END_MARKER_BYTES], *vnodes, dump[-END_MARKER_BYTES:]])


def main() -> None:
    for file_count, file_size in ((64, 16 << 20), (10000, 100_000)):
        dump = make_dump(file_count, file_size)
        with start_cell() as cell:
            start_time = time.monotonic()
            with subprocess.Popen([BIN_DIRECTORY / "cellfs", "volume", "import-afs", "afs", "-",
                                   "--config", cell.config_path],
                                  stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
                assert process.stdin is not None
                process.stdin.write(dump)  # communicate() would write 4 KiB at a time.
            assert process.returncode == 0
            rate = len(dump) / (time.monotonic() - start_time) / 1e6
        print(f"import of {file_count} files of {file_size} bytes: {rate:.0f} MB/s")


if __name__ == "__main__":
    main()
