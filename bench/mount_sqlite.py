#!/usr/bin/env python3
"""Times SQLite transactions on one mount and on two, and prints one JSON object in microseconds.

It is a BENCHMARK for compare_mounts.sh. Each transaction updates one row and inserts 2,000 bytes.
"""

import argparse
import contextlib
import json
import multiprocessing
import sqlite3
import tempfile
import time
from pathlib import Path

TRANSACTION_COUNT = 300  # Of each writer.
# Between the transactions of a writer that is not alone, because SQLite's locks are unfair.
PAUSE_S = 0.002


def run_transactions(path: Path, synchronous: str, count: int, pause_s: float) -> None:
    with contextlib.closing(sqlite3.connect(path, timeout=600, isolation_level=None)) as database:
        database.execute(f"PRAGMA synchronous = {synchronous}")
        for _ in range(count):
            database.executescript("BEGIN IMMEDIATE; UPDATE counter SET value = value + 1;"
                                   "INSERT INTO log VALUES (randomblob(2000)); COMMIT")
            time.sleep(pause_s)


def time_transaction(paths: list[Path], journal_mode: str, synchronous: str, count: int) -> float:
    """Each path has one writer."""
    with contextlib.closing(sqlite3.connect(paths[0])) as database:
        database.executescript(f"PRAGMA journal_mode = {journal_mode}; CREATE TABLE log (data);"
                               "CREATE TABLE counter (value); INSERT INTO counter VALUES (0)")
    pause_s = PAUSE_S if len(paths) > 1 else 0
    with multiprocessing.Pool(len(paths)) as pool:
        start_time = time.perf_counter()
        pool.starmap(run_transactions, [(path, synchronous, count, pause_s) for path in paths])
        duration_s = time.perf_counter() - start_time
    total_count = count * len(paths)
    with contextlib.closing(sqlite3.connect(paths[-1])) as database:
        assert database.execute("SELECT value FROM counter").fetchall() == [(total_count,)]
    return round(duration_s / total_count * 1e6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--second-mount", type=Path, required=True)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the transaction count")
    parser.add_argument("--no-shared-wal", action="store_true", help="for releases before 0.5")
    options = parser.parse_args()
    mounts = [options.directory, options.second_mount]
    count = max(1, round(TRANSACTION_COUNT * options.scale))
    results = {}
    with tempfile.TemporaryDirectory(dir=mounts[0]) as directory:
        for mount_count in (1, 2):
            for mode, synchronous in (("wal", "full"), ("wal", "normal"), ("delete", "full")):
                if mode == "wal" and mount_count == 2 and options.no_shared_wal:
                    continue
                name = f"{mode}_{synchronous}_{mount_count}_mounts"
                paths = [mount / Path(directory).name / name for mount in mounts[:mount_count]]
                results[name] = time_transaction(paths, mode, synchronous, count)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
