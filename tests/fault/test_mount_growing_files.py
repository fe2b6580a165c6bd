"""The size and end of a file to which another mount appends."""

import multiprocessing
import os
import time

import pytest

from support.mappings import run_processes
from support.mount import read_with_sendfile

LOAD_DURATION_S = 4


@pytest.mark.parametrize("method", ["pread", "fstat", "lseek", "sendfile"])
def test_every_result_includes_the_acknowledged_appends(mount_pair, method):
    acknowledged_size = multiprocessing.get_context("fork").RawValue("q", 0)

    def append_records(path):
        with open(path, "ab", buffering=0) as file:
            while time.monotonic() < end_time:
                file.write(b"x" * 37)
                os.fsync(file.fileno())
                acknowledged_size.value += 37

    def check_size(path):
        descriptor = os.open(path, os.O_RDONLY)
        while time.monotonic() < end_time:
            size = acknowledged_size.value
            if method == "fstat":
                assert os.fstat(descriptor).st_size >= size
            elif method == "lseek":
                assert os.lseek(descriptor, 0, os.SEEK_END) >= size
            else:
                read_range = os.pread if method == "pread" else read_with_sendfile
                data = read_range(descriptor, 4096, max(size - 100, 0))
                assert len(data) >= min(size, 100) and b"\0" not in data

    local_path, remote_path = (root / "log" for root in mount_pair)
    remote_path.touch()
    end_time = time.monotonic() + LOAD_DURATION_S
    run_processes((append_records, remote_path), *[(check_size, local_path)] * 6)
