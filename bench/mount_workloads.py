#!/usr/bin/env python3
"""Times parallel, random and bulk workloads on a mounted file system, and prints one JSON object.

It is a BENCHMARK for compare_mounts.sh. Every result is checked through the second mount.
"""

import argparse
import json
import os
import random
import sqlite3
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

MIB = 1 << 20
PAGE_BYTES = 4096
THREAD_COUNT = 32


@dataclass
class Workspace:
    """One empty directory through both mounts, and one on the local disk."""

    first: Path
    second: Path
    local: Path
    scale: float
    durations_s: dict[str, float]

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    @contextmanager
    def time_phase(self, name: str) -> Iterator[None]:
        start_time = time.perf_counter()
        yield
        self.durations_s[name] = round(time.perf_counter() - start_time, 3)


def run_program(*arguments: str | Path) -> bytes:
    return subprocess.check_output(arguments)


def check_result(is_correct: bool) -> None:
    if not is_correct:
        raise RuntimeError("the file system returned a wrong result")


def run_threads(function: Callable[[int], object], arguments: Iterable[int]) -> None:
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(function, arguments))


def measure_build(space: Workspace) -> None:
    (space.first / "include").mkdir()
    for index in range(50):
        (space.first / f"include/{index}.h").write_text(f"extern int variable{index};\n")
    includes = "".join(f"#include <{name}.h>\n" for name in ["stdio", "stdlib", *range(50)])
    for index in range(space.scale_count(500)):
        name = f"function{index}" if index else "main"
        (space.first / f"{index}.c").write_text(f"{includes}int {name}(void) {{ return 0; }}\n")
    (space.first / "Makefile").write_text(
        "CFLAGS = -g -MD -Iinclude\nprogram: $(patsubst %.c,%.o,$(wildcard *.c))\n\tcc -o $@ $^\n")
    with space.time_phase("parallel_build"):
        run_program("make", "--jobs=12", "--directory", space.first)
    run_program(space.second / "program")


def measure_threads(space: Workspace) -> None:
    contents = [random.randbytes(PAGE_BYTES) for _ in range(space.scale_count(10_000))]
    names = [f"{index % 100}/{index}" for index in range(len(contents))]
    for index in range(100):
        (space.first / str(index)).mkdir()

    def write_file(index: int) -> None:
        (space.first / names[index]).write_bytes(contents[index])

    def check_file(index: int) -> None:
        check_result((space.second / names[index]).read_bytes() == contents[index])

    with space.time_phase("threads_create"):
        run_threads(write_file, range(len(names)))
    with space.time_phase("threads_read"):
        run_threads(check_file, range(len(names)))


def measure_random_io(space: Workspace) -> None:
    contents = bytearray(os.urandom(space.scale_count(512) * MIB))
    (space.first / "file").write_bytes(contents)

    def draw_offsets() -> list[int]:
        return random.choices(range(0, len(contents), PAGE_BYTES), k=space.scale_count(10_000))

    def write_page(offset: int) -> None:
        contents[offset:offset + PAGE_BYTES] = page = random.randbytes(PAGE_BYTES)
        os.pwrite(file.fileno(), page, offset)

    def check_page(offset: int) -> None:
        expected = contents[offset:offset + PAGE_BYTES]
        check_result(os.pread(file.fileno(), PAGE_BYTES, offset) == expected)

    def time_mixed_io(phase_name: str) -> None:
        with space.time_phase(phase_name):
            for offset in draw_offsets():
                random.choice([check_page, write_page])(offset)
            os.fsync(file)

    with space.time_phase("random_write"), open(space.first / "file", "r+b") as file:
        list(map(write_page, draw_offsets()))
        os.fsync(file)
    with open(space.first / "file", "r+b") as file:
        time_mixed_io("random_read_write")
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time_mixed_io("random_read_write_cold")
        check_result(file.read() == contents)
        time_mixed_io("random_read_write_warm")
    with open(space.second / "file", "r+b") as file:
        with space.time_phase("random_read"):
            list(map(check_page, draw_offsets()))
        with space.time_phase("threads_random_read"):
            run_threads(check_page, draw_offsets())


def measure_rsync(space: Workspace) -> None:
    for name, count, size in [("small", 3000, 8000), ("large", 30, 16 * MIB)]:
        for index in range(space.scale_count(count)):
            directory = space.local / name / str(index // 30)
            directory.mkdir(parents=True, exist_ok=True)
            (directory / str(index)).write_bytes(random.randbytes(size))
        with space.time_phase(f"rsync_{name}"):
            run_program("rsync", "--archive", space.local / name, space.first)
        with space.time_phase(f"rsync_{name}_checksum"):
            check_result(not run_program("rsync", "--recursive", "--checksum", "--itemize-changes",
                                         space.local / name, space.second))


def measure_appends(space: Workspace) -> None:
    block = random.randbytes(MIB // 8)
    block_count = space.scale_count(2048)
    with space.time_phase("append"), open(space.first / "log", "ab", buffering=0) as file:
        for _ in range(block_count):
            file.write(block)
        os.fsync(file)
    check_result((space.second / "log").read_bytes() == block * block_count)


def measure_sqlite(space: Workspace) -> None:
    row_count = space.scale_count(300)
    with closing(sqlite3.connect(space.first / "database", isolation_level=None)) as database:
        database.execute("CREATE TABLE numbers (value)")
        with space.time_phase("sqlite_commits"):
            for value in range(row_count):
                database.execute("INSERT INTO numbers VALUES (?)", [value])
    with closing(sqlite3.connect(space.second / "database")) as database:
        check_result(database.execute("SELECT count(*) FROM numbers").fetchone() == (row_count,))


WORKLOADS = [measure_build, measure_threads, measure_random_io, measure_rsync, measure_appends,
             measure_sqlite]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--second-mount", type=Path, required=True)
    parser.add_argument("--scale", type=float, default=1)
    options = parser.parse_args()
    durations_s: dict[str, float] = {}
    for measure in WORKLOADS:
        first = Path(tempfile.mkdtemp(dir=options.directory))
        with tempfile.TemporaryDirectory() as local_directory:
            measure(Workspace(first, options.second_mount / first.name, Path(local_directory),
                              options.scale, durations_s))
    print(json.dumps(durations_s))


if __name__ == "__main__":
    main()
