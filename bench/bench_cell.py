"""A temporary local cell for the benchmark scripts."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, Cell  # noqa: E402

__all__ = ["BIN_DIRECTORY", "REPOSITORY_ROOT", "BenchCell", "start_cell"]


class BenchCell:
    def __init__(self, directory: Path) -> None:
        self.directory = directory  # Also for the benchmark's own files.
        self.cell_directory = directory / "cell"
        self.cell = Cell(self.cell_directory)
        self.config_path = self.cell.config_path

    def run(self, *arguments: object, stdin: bytes = b"") -> bytes:
        """Returns the output of a cellfs command that must succeed."""
        return self.cell.run(*arguments, stdin=stdin, timeout_s=None).stdout

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def time_command(self, *arguments: object) -> float:
        start_time = time.monotonic()
        self.run(*arguments)
        return time.monotonic() - start_time

    def fill_volumes(self, volume_count: int, file_count: int, file_size_bytes: int) -> list[str]:
        """Creates volumes of incompressible files on file-0, and returns their names."""
        old_names = {volume["name"] for volume in self.run_json("volume", "list")}
        run_name = f"fill{len(old_names)}"
        workload = (Path(__file__).parent / "workloads/peer_mix.toml").read_text()
        for old, new in (("count = 1000", f"count = {volume_count}"),
                         ("value = 4096 ", f"value={file_size_bytes} "),
                         ("value = 40 ", f"value={file_count} ")):
            workload = workload.replace(old, new, 1)
        workload_path = self.directory / f"{run_name}.toml"
        workload_path.write_text(workload)
        subprocess.run(
            [BIN_DIRECTORY / "cellfs-load", "fill", workload_path, "--config", self.config_path,
             "--directory", self.directory / run_name, "--run-name", run_name,
             "--token-key-file", self.cell_directory / "secrets/token-signing.key"],
            check=True, stdout=subprocess.DEVNULL, env={**os.environ, "SPDLOG_LEVEL": "warn"},
        )
        names = {volume["name"] for volume in self.run_json("volume", "list")} - old_names
        return sorted(name for name in names if "home" in name)


@contextlib.contextmanager
def start_cell(file_server_count: int = 1) -> Iterator[BenchCell]:
    with tempfile.TemporaryDirectory(prefix="cellfs-bench-") as directory:
        cell = BenchCell(Path(directory))
        try:
            cell.run("cluster", "up", cell.cell_directory, "--file-servers", file_server_count)
            yield cell
        finally:
            cell.run("cluster", "down", cell.cell_directory)
