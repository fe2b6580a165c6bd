#!/usr/bin/env python3
"""Times bulk creation, cloning, dumps, releases and moves on a local cell.

Times are those of whole commands, process start and TLS handshakes included. Client waits are
measured through a mount, as the time of one 4 KiB write and fsync.
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench_cell import BenchCell, start_cell
from file_transfer import create_large_file, create_tree

SERVERS = [f"file-{index}" for index in range(4)]


class Benchmark(BenchCell):
    def __init__(self, options: argparse.Namespace, cell: BenchCell) -> None:
        super().__init__(cell.directory)
        self.options = options

    def time_ms(self, *arguments: object) -> float:
        return 1000 * self.time_command(*arguments)

    def print_repeated(self, measure: Callable[[int], dict[str, float]]) -> None:
        results = [measure(index) for index in range(self.options.repeat_count)]
        for key in results[0]:
            print(f"{key}: {' '.join(f'{result[key]:.1f}' for result in results)}", flush=True)

    def fill_volume(self, name: str) -> Path:
        tree = self.directory / "tree"
        create_tree(tree, self.options.file_count)
        os.sync()
        self.run("volume", "create", name, "--server", SERVERS[0])
        self.run("file", "put", tree, f"{name}:/tree")
        return tree

    @contextlib.contextmanager
    def record_write_waits(self, name: str) -> Iterator[list[float]]:
        """Yields the waits, in ms, of a client that appends to a file of the volume."""
        mount = Path(tempfile.mkdtemp(dir=self.directory))
        waits: list[float] = []
        stop = threading.Event()

        def append_blocks() -> bytes:
            blocks = []
            with (mount / "log").open("wb", buffering=0) as log:
                while not stop.wait(0.001):
                    blocks.append(os.urandom(4096))
                    start_time = time.monotonic()
                    log.write(blocks[-1])
                    os.fsync(log.fileno())
                    waits.append(1000 * (time.monotonic() - start_time))
            return b"".join(blocks)

        self.run("mount", mount, "--volume", name, "--cache-directory", f"{mount}.cache")
        with ThreadPoolExecutor(1) as executor:
            written = executor.submit(append_blocks)
            try:
                yield waits
            finally:
                stop.set()
                executor.shutdown()
                self.run("unmount", mount)
        assert self.run("file", "get", f"{name}:/log", "-") == written.result()

    def time_under_writes(self, waits: list[float], *arguments: str) -> dict[str, float]:
        waits.clear()
        time.sleep(0.3)
        usual_ms = max(waits)
        waits.clear()
        duration_ms = self.time_ms("volume", *arguments)
        time.sleep(0.1)
        return {f"{arguments[0]}, ms": duration_ms, "  longest write, ms": max(waits),
                "  longest write in the 0.3 s before, ms": usual_ms}

    def measure_creation(self) -> None:
        def create_and_clone(index: int) -> dict[str, float]:
            names = [f"bulk.{index}.{number}" for number in range(self.options.volume_count)]
            server = SERVERS[index % len(SERVERS)]
            create_ms = self.time_ms("volume", "create", *names, "--server", server)
            report = self.run_json("backup", "run", "--volume", *names,
                                   "--repository", self.directory / "repository")
            assert (report["volume_count"], report["failed_count"]) == (len(names), 0)
            return {"volumes created per second": 1000 * len(names) / create_ms,
                    f"clone of {len(names)} volumes, ms": 1000 * report["clone_s"],
                    "  with their dumps, ms": 1000 * report["total_s"]}

        self.print_repeated(create_and_clone)

    def measure_release(self) -> None:
        def release_change(_: int) -> dict[str, float]:
            contents = os.urandom(4096)
            self.run("file", "put", "-", "software:/tree/directory0/file0", stdin=contents)
            duration_ms = self.time_ms("volume", "release", "software")
            volume = self.run_json("volume", "show", "software")
            assert [copy["release"] for copy in volume["replicas"]] == [volume["release"]] * 4
            path = "software.readonly:/tree/directory0/file0"
            assert self.run("file", "get", path, "-") == contents
            return {"release of one file to four copies, ms": duration_ms,
                    "  a command that only reads, ms": self.time_ms("job", "list")}

        self.fill_volume("software")
        self.run("volume", "add-replica", "software", *SERVERS)
        print(f"first release, ms: {self.time_ms('volume', 'release', 'software'):.0f}")
        self.print_repeated(release_change)

    def measure_move(self) -> None:
        tree = self.fill_volume("home")
        with self.record_write_waits("home") as waits:
            self.print_repeated(lambda index: self.time_under_writes(
                waits, "move", "home", SERVERS[(index + 1) % len(SERVERS)]))
        self.run("file", "get", "home:/tree", self.directory / "copy")
        subprocess.run(["diff", "--recursive", tree, self.directory / "copy"], check=True)

    def measure_snapshot(self) -> None:
        name, = self.fill_volumes(1, self.options.snapshot_file_count, 64)
        with self.record_write_waits(name) as waits:
            self.print_repeated(lambda _: self.time_under_writes(waits, "snapshot", name))

    def measure_dump(self) -> None:
        dump = self.directory / "dump"
        create_large_file(dump, self.options.size_mib)
        self.run("volume", "create", "large")
        self.run("file", "put", dump, "large:/file")
        self.run("volume", "dump", "large", "--output", dump)
        kilobytes = dump.stat().st_size / 1000

        def dump_and_restore(_: int) -> dict[str, float]:
            dump_ms = self.time_ms("volume", "dump", "large", "--output", dump)
            restore_ms = self.time_ms("volume", "restore", "large", "--input", dump,
                                      "--discard-current")
            return {"dump, MB/s": kilobytes / dump_ms, "restore, MB/s": kilobytes / restore_ms}

        self.print_repeated(dump_and_restore)


PHASES = {"release": Benchmark.measure_release, "move": Benchmark.measure_move,
          "snapshot": Benchmark.measure_snapshot,
          "create": Benchmark.measure_creation, "dump": Benchmark.measure_dump}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES))
    parser.add_argument("--file-count", type=int, default=50000)
    parser.add_argument("--snapshot-file-count", type=int, default=1_000_000)
    parser.add_argument("--volume-count", type=int, default=5000)
    parser.add_argument("--size-mib", type=int, default=512)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    for phase in options.phases:
        with start_cell(len(SERVERS)) as cell:
            PHASES[phase](Benchmark(options, cell))


if __name__ == "__main__":
    main()
