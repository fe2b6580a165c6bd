#!/usr/bin/env python3
"""Times tar, git, rsync and rm through a mount, and compares each with its bound. Requires root.

The bound is the program's time on the FUSE floor, plus one sync and one round trip for each durable
system call, or for each of the server's syncs if those are fewer.
"""

import argparse
import json
import mmap
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bench_cell import BIN_DIRECTORY
from file_transfer import create_tree

BENCH_DIRECTORY = Path(__file__).resolve().parent
# Each runs in the directory under test, after the previous ones.
COMMANDS = {
    "tar": 'tar --no-same-owner --no-same-permissions --extract --file "$INPUT/tree.tar"',
    "git": "git init --quiet && git add tree && git -c user.name=bench"
           " -c user.email=bench@localhost -c gc.auto=0 commit --quiet --message=first",
    "rsync": 'rsync --archive "$INPUT/tree/" copy',
    "rm": "rm --recursive --force .git tree",
}
DURABLE_CALL_PATTERN = re.compile(
    r"(mkdir|rmdir|(un|sym)?link|rename|[fl]?ch(mod|own)|utimens|ftruncate)(at2?)?\(|open.*O_CREAT")
SYNC_SAMPLE_COUNT = 1000
STATUS_DELAY_S = 1.2  # The server collects a partition's metrics once a second.
ROUND_TRIP_SCRIPT = """
import socket, timeit
listener = socket.create_server(("127.0.0.1", 0))
client = socket.create_connection(listener.getsockname())
server = listener.accept()[0]
exchange = "client.send(b'x'); server.send(server.recv(1)); client.recv(1)"
print(timeit.timeit(exchange, number=200, globals=globals()) / 200)
"""


@contextmanager
def start_system(script_name: str, state_directory: Path) -> Iterator[Path]:
    script = BENCH_DIRECTORY / script_name
    subprocess.run([script, "up", state_directory], check=True, stderr=subprocess.DEVNULL)
    try:
        yield state_directory
    finally:
        subprocess.run([script, "down", state_directory], check=True, stderr=subprocess.DEVNULL)


def time_command(arguments: list[str], directory: Path) -> float:
    start_time = time.perf_counter()
    subprocess.run(arguments, cwd=directory, check=True)
    return time.perf_counter() - start_time


def count_durable_calls(arguments: list[str], directory: Path) -> int:
    """Counts the changes of names and attributes, and each close or fsync that follows writes."""
    call_count = 0
    with tempfile.TemporaryDirectory() as trace_directory:
        time_command(["strace", "-ff", "--successful-only", "--decode-fds=path", "--seccomp-bpf",
                      "--trace=%file,fchmod,fchown,ftruncate,write,close,fsync",
                      f"--output={trace_directory}/trace", *arguments], directory)
        for trace_path in Path(trace_directory).iterdir():
            written_descriptors = set()
            for line in trace_path.read_text(errors="replace").splitlines():
                match = re.match(rf"(write|close|fsync)\((\d+)<{directory}/", line)
                if match and match[1] == "write":
                    written_descriptors.add(match[2])
                elif match and match[2] in written_descriptors:
                    written_descriptors.remove(match[2])
                    call_count += 1
                elif DURABLE_CALL_PATTERN.match(line):
                    call_count += 1
    return call_count


def measure_sync_seconds(path: Path) -> float:
    """Returns the mean time of a direct overwrite of one page and its fdatasync."""
    page = mmap.mmap(-1, mmap.PAGESIZE)
    path.write_bytes(bytes(SYNC_SAMPLE_COUNT * len(page)))
    with open(os.open(path, os.O_WRONLY | os.O_DIRECT), "wb", buffering=0) as file:
        os.fsync(file)
        start_time = time.perf_counter()
        for _ in range(SYNC_SAMPLE_COUNT):
            file.write(page)
            os.fdatasync(file)
        return (time.perf_counter() - start_time) / SYNC_SAMPLE_COUNT


def run_in_namespace(cell: Path, *arguments: str | Path) -> bytes:
    namespace = (cell / "namespace").read_text().strip()
    return subprocess.check_output(["ip", "netns", "exec", namespace, *arguments])


def fetch_counts(cell: Path) -> list[float]:
    """Returns the file server's numbers of calls and of syncs."""
    status = run_in_namespace(cell, BIN_DIRECTORY / "cellfs", "server", "status", "file-0",
                              "--json", "--config", cell / "cell/admin.toml")
    return [sum(metric["value"] for metric in json.loads(status)["metrics"]
                if metric["name"].startswith(prefix))
            for prefix in ("cellfs_rpc_received_calls_total", "cellfs_partition_syncs_total")]


def measure_program(name: str, directory: Path, file_count: int, round_trip_s: float) -> None:
    arguments = ["sh", "-c", COMMANDS[name]]
    durable_count = count_durable_calls(arguments, directory / "local")
    floor_s = time_command(arguments, directory / "floor/mount1")
    sync_s = measure_sync_seconds(directory / "log")
    previous_counts = fetch_counts(directory / "cell")
    cell_s = time_command(arguments, directory / "cell/mount1")
    time.sleep(STATUS_DELAY_S)
    call_count, sync_count = (count - previous_count for count, previous_count
                              in zip(fetch_counts(directory / "cell"), previous_counts))
    bound_s = floor_s + min(durable_count, sync_count) * (sync_s + round_trip_s)
    print(f"{name}: {cell_s:.2f} s, {cell_s / bound_s:.2f}x bound (floor {floor_s:.2f} s, sync"
          f" {sync_s * 1e6:.0f} us); per file {durable_count / file_count:.2f} durable,"
          f" {call_count / file_count:.2f} calls, {sync_count / file_count:.2f} syncs", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=1000)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        os.environ["INPUT"] = str(directory)
        create_tree(directory / "tree", options.file_count)
        time_command(["tar", "--create", "--file=tree.tar", "tree"], directory)
        (directory / "local").mkdir()
        stack.enter_context(start_system("mount_floor.sh", directory / "floor"))
        cell = stack.enter_context(start_system("mount_cell.sh", directory / "cell"))
        if options.round_trip_ms:
            delay = subprocess.Popen(  # It ends with the namespace.
                [BENCH_DIRECTORY / "delay_loopback.py", (cell / "namespace").read_text().strip(),
                 str(options.round_trip_ms)], stdout=subprocess.PIPE)
            assert delay.stdout and delay.stdout.readline() == b"ready\n"
        round_trip_s = float(run_in_namespace(cell, sys.executable, "-c", ROUND_TRIP_SCRIPT))
        print(f"round trip: {round_trip_s * 1e6:.0f} us")
        for name in COMMANDS:
            measure_program(name, directory, options.file_count, round_trip_s)
        time_command(["diff", "--recursive", "--brief", "tree", "cell/mount2/copy"], directory)


if __name__ == "__main__":
    main()
