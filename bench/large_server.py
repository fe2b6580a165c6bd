#!/usr/bin/env python3
"""Fills and ages one file server, and times a light user's calls during each phase.

A tenth of the files are in one volume, in directories of 100. The server's cache holds a tenth of
the metadata, and the page cache of its tables is dropped every second. DIRECTORY keeps the cell,
so that a later run can continue with other phases or programs. For a nearly full disk, make it the
mount point of a small file system, and pass --data-interval 1 with a larger --data-size.
"""

import argparse
import contextlib
import os
import re
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench_cell import BIN_DIRECTORY, BenchCell

SERVER, OTHER_SERVER = "file-0", "file-1"
LARGE_VOLUME = "scale.0"
FILES_PER_DIRECTORY = 100
METADATA_BYTES_PER_FILE = 50  # In one copy of the tables.
MIB = 1 << 20
PROBE_INTERVAL_S = 0.02


@dataclass
class Sample:
    metrics: dict[str, float]
    written_bytes: int
    problems: list[str]

    def get_garbage_bytes(self) -> float:
        return (self.metrics["cellfs_partition_segment_bytes"]
                - self.metrics["cellfs_partition_live_bytes"])


def format_latencies(lines: list[list[str]], kind: str) -> str:
    durations_ms = sorted(int(line[-1]) / 1e6 for line in lines if line[0] == kind) or [0]
    return (f"{kind} p99 {durations_ms[len(durations_ms) * 99 // 100]:.1f} ms, "
            f"slowest {durations_ms[-1]:.0f} ms")


class Benchmark(BenchCell):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options.directory)
        self.options = options
        self.partition = self.cell_directory / "nodes" / SERVER / "data"
        self.count_path = self.directory / "directory_count"
        self.repository: Path = options.repository or self.directory / "repository"

    def get_directory_count(self) -> int:
        return int(self.count_path.read_text())

    def start_cell(self) -> None:
        up_command = ("cluster", "up", self.cell_directory)
        if not self.config_path.exists():
            self.run(*up_command, "--file-servers", 2, "--location-servers", 1)
        self.stop_cell()
        cache_mib = max(self.options.file_count * METADATA_BYTES_PER_FILE // 10 // MIB, 32)
        path = self.partition.parent / "node.toml"
        settings = (f'[file_server]\ncache_size = "{cache_mib}M"\n'
                    f'hourly_snapshot_interval = "{self.options.snapshot_interval}"\n')
        path.write_text(re.sub(r"\[file_server\]\n((cache_size|hourly_snapshot_interval).*\n)*",
                               settings, path.read_text()))
        self.run(*up_command)
        if self.count_path.exists():
            return
        for user in ("heavy", "light"):
            self.run("user", "create", user)
            self.run("user", "token", user, "--output", self.directory / f"{user}.token")
        self.run("volume", "create", "light", "--owner", "light", "--server", SERVER)
        names = [f"scale.{index}" for index in range(self.options.volume_count)]
        for index in range(0, len(names), 5000):
            self.run("volume", "create", *names[index:index + 5000], "--owner", "heavy",
                     "--server", SERVER)
        self.count_path.write_text("0")

    def stop_cell(self) -> None:
        self.run("cluster", "down", self.cell_directory)

    def start_clients(self, mode: str, user: str, *arguments: object) -> subprocess.Popen[str]:
        options = self.options
        token_file = (self.cell_directory / "admin.token" if user == "operator"
                      else self.directory / f"{user}.token")
        command = [options.client_program, mode, self.cell_directory,
                   "--token-file", token_file,
                   "--volume-count", options.volume_count, "--data-size", options.data_size,
                   "--data-interval", options.data_interval,
                   "--thread-count", options.thread_count, *arguments]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True,
                                env={**os.environ, "SPDLOG_LEVEL": "error"})

    def run_clients(self, mode: str, *arguments: object, duration_s: int | None = None) -> int:
        """Prints the rate of each minute, and returns the next directory."""
        counts = [0]
        with self.start_clients(mode, "heavy", *arguments) as process:
            for line in process.stdout or ():
                counts.append(int(line))
                if len(counts) - 1 == duration_s:
                    process.terminate()
                if len(counts) % 60 == 2 and len(counts) > 2:
                    print(f"  minute {len(counts) // 60}: {(counts[-2] - counts[-62]) // 60} "
                          "files/s", flush=True)
        if process.returncode != 0:
            raise RuntimeError(f"the clients of '{mode}' exited with {process.returncode}")
        next_directory = counts.pop()
        print(f"  mean: {counts[-1] // max(len(counts) - 1, 1)} files/s")
        return next_directory

    def take_sample(self) -> Sample:
        status = self.run_json("server", "status", SERVER)
        io_lines = Path(f"/proc/{status['pid']}/io").read_text().splitlines()
        return Sample({metric["name"].split("{")[0]: metric["value"]
                       for metric in status["metrics"]},
                      int(dict(line.split(": ") for line in io_lines)["write_bytes"]),
                      [problem["description"] for problem in status["problems"]])

    def drop_page_cache(self, directory: str) -> None:
        for name in os.listdir(self.partition / directory):
            with contextlib.suppress(FileNotFoundError):
                descriptor = os.open(self.partition / directory / name, os.O_RDONLY)
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                os.close(descriptor)

    def monitor_server(self, stop_event: threading.Event) -> list[Sample]:
        samples = [self.take_sample()]
        while not stop_event.wait(1):
            self.drop_page_cache("tables")
            samples.append(self.take_sample())
        return samples

    def time_bare_syncs(self, stop_event: threading.Event) -> list[list[str]]:
        """The light user's appends without the server, as lines like those of the probe."""
        lines = []
        with open(self.directory / "bare_syncs", "wb", buffering=0) as file:
            while not stop_event.wait(PROBE_INTERVAL_S):
                start_ns = time.monotonic_ns()
                file.write(bytes(64))
                os.fdatasync(file.fileno())
                lines.append(["sync", str(time.monotonic_ns() - start_ns)])
        return lines

    @contextlib.contextmanager
    def observe_phase(self, has_light_user: bool) -> Iterator[None]:
        stop_event = threading.Event()
        first_count = self.get_directory_count()
        with ThreadPoolExecutor() as pool, self.start_clients("probe", "light") as probe:
            calls = pool.submit(lambda: [line.split() for line in probe.stdout or ()])
            monitor = pool.submit(self.monitor_server, stop_event)
            syncs = pool.submit(self.time_bare_syncs, stop_event)
            if not has_light_user:
                probe.terminate()
            try:
                yield
            finally:
                stop_event.set()
                probe.terminate()
            lines, samples = calls.result(), monitor.result()
        if has_light_user:
            if probe.returncode != 0:
                raise RuntimeError(f"the light user exited with {probe.returncode}")
            print(f"  light user: {format_latencies(lines, 'read')}; "
                  f"{format_latencies(lines, 'write')}; "
                  f"bare {format_latencies(syncs.result(), 'sync')}")
        self.print_resources(samples, self.get_directory_count() - first_count)

    def print_resources(self, samples: list[Sample], added_directory_count: int) -> None:
        def get_peak(name: str) -> float:
            return max(sample.metrics.get(name, 0) for sample in samples)

        first, last = samples[0], samples[-1]
        written_bytes = last.written_bytes - first.written_bytes
        cpu_s = get_peak("process_cpu_seconds_total") - first.metrics["process_cpu_seconds_total"]
        table_bytes = sum(entry.stat().st_size for entry in os.scandir(self.partition / "tables"))
        live_bytes = last.metrics["cellfs_partition_live_bytes"]
        print(f"  {self.get_directory_count() * FILES_PER_DIRECTORY} files; in MiB: tables "
              f"{table_bytes // MIB}, live data {live_bytes / MIB:.0f}"
              f", peak garbage {max(sample.get_garbage_bytes() for sample in samples) / MIB:.0f}, "
              f"peak memory {get_peak('process_resident_memory_bytes') / MIB:.0f}, "
              f"written {written_bytes // MIB}; CPU {cpu_s:.0f} s; peak lag of checkpoints "
              f"{get_peak('cellfs_partition_checkpoint_lag'):.1f}, compactions "
              f"{get_peak('cellfs_partition_compaction_lag'):.1f} and the cleaner "
              f"{get_peak('cellfs_partition_cleaning_lag'):.1f}")
        if file_count := added_directory_count * FILES_PER_DIRECTORY:
            print(f"  for each create: {written_bytes // file_count} bytes written, "
                  f"{cpu_s * 1e6 / file_count:.0f} us of CPU")
        for problem in sorted({problem for sample in samples for problem in sample.problems})[:5]:
            print(f"  problem: {problem}")

    def wait_for_collection(self) -> None:
        """A server before 0.6.0 has no such metric, and gets a minute."""
        start_time = time.monotonic()
        time.sleep(2)
        while self.take_sample().metrics.get("cellfs_partition_reclaim_tasks",
                                             time.monotonic() < start_time + 60):
            time.sleep(1)
        print(f"  deletion of snapshots and volumes: {time.monotonic() - start_time:.0f} s")

    def create_files(self, *arguments: object, duration_s: int | None = None) -> None:
        self.count_path.write_text(str(self.run_clients(
            "create", "--first-directory", self.get_directory_count(), *arguments,
            duration_s=duration_s)))

    def run_fill(self) -> None:
        end_directory = self.options.file_count // FILES_PER_DIRECTORY
        self.create_files("--end-directory", max(end_directory, self.get_directory_count()))

    def run_create(self) -> None:
        self.create_files(duration_s=self.options.duration_s)

    def run_churn(self) -> None:
        """Replaces a quarter of the files in some directories of all volumes."""
        self.run_clients("churn", "--end-directory", self.get_directory_count(),
                         "--directory-stride", self.options.churn_stride,
                         duration_s=self.options.duration_s)

    def run_backup(self) -> None:
        report = self.run_json("backup", "run", "--repository", self.repository)
        print(f"  snapshots {report['clone_s']:.1f} s, with dumps of "
              f"{report['bytes_written'] // MIB} MiB {report['total_s']:.0f} s", flush=True)

    def run_expire(self) -> None:
        """Deletes the nightly snapshots of all volumes, as a later night does."""
        if self.start_clients("expire", "operator").wait() != 0:
            raise RuntimeError("the snapshots did not expire")
        self.wait_for_collection()

    def run_check(self) -> None:
        self.run("check", "run", "--server", SERVER, "--scrub-period", 30)

    def run_move(self) -> None:
        """Away and back, so the light user's server is both source and target."""
        for target in (OTHER_SERVER, SERVER):
            duration_s = self.time_command("volume", "move", LARGE_VOLUME, target)
            print(f"  move to {target}: {duration_s:.0f} s")
            self.wait_for_collection()

    def run_verify(self) -> None:
        directory_count = self.get_directory_count()
        self.run_clients("verify", "--end-directory", directory_count,
                         "--directory-stride", directory_count // 30_000 * 10 + 11)

    def run_restart(self) -> None:
        """After SIGKILL, which directly follows writes, and with nothing in the page cache."""
        self.create_files(duration_s=5)
        self.run("cluster", "kill", self.cell_directory, SERVER)
        self.drop_page_cache("tables")
        self.drop_page_cache("segments")
        start_time = time.monotonic()
        self.run("cluster", "start", self.cell_directory, SERVER)
        self.run("file", "ls", f"scale.{self.options.volume_count - 1}:/")
        print(f"  to the first listing: {time.monotonic() - start_time:.1f} s")

    def run_phase(self, phase: str) -> None:
        print(phase, flush=True)
        start_time = time.monotonic()
        observer = self.observe_phase(has_light_user=phase not in ("fill", "verify"))
        with contextlib.nullcontext() if phase == "restart" else observer:
            getattr(self, f"run_{phase}")()
        usage = shutil.disk_usage(self.partition)
        print(f"  {time.monotonic() - start_time:.0f} s; the file system is "
              f"{1 - usage.free / usage.total:.0%} full", flush=True)


def main() -> None:
    phases = ["fill", "backup", "create", "churn", "backup", "expire", "check", "restart", "move",
              "verify"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("--phases", nargs="+", choices=set(phases), default=phases)
    parser.add_argument("--file-count", type=int, default=10_000_000, help="after the fill")
    parser.add_argument("--volume-count", type=int, default=30_000)
    parser.add_argument("--duration-s", type=int, default=600, help="of create and churn")
    parser.add_argument("--snapshot-interval", default="1h", help="of the hourly snapshots")
    parser.add_argument("--churn-stride", type=int, default=7, help="of the directories")
    parser.add_argument("--data-interval", type=int, default=8, help="of the files with data")
    parser.add_argument("--data-size", default="48B")
    parser.add_argument("--thread-count", type=int, default=2, help="each has 128 clients")
    parser.add_argument("--repository", type=Path, help="default: DIRECTORY/repository")
    parser.add_argument("--client-program", type=Path, default=BIN_DIRECTORY / "cellfs-scale-bench")
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    benchmark = Benchmark(options)
    try:
        benchmark.start_cell()
        for phase in options.phases:
            benchmark.run_phase(phase)
    finally:
        benchmark.stop_cell()


if __name__ == "__main__":
    main()
