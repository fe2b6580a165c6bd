#!/usr/bin/env python3
"""Runs a workload with call tracing, and prints where each group's slow calls spend their time.

Each row has the mean time, in ms, before each stage of src/rpc/call_trace.h. Stages under 2% of the
total are left out. `reads` and `mutations` are the calls around the 99th percentile, and `busy` the
ten slowest busy replies.
"""

import argparse
import heapq
import os
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, pairwise
from pathlib import Path

from load_runs import load_workload, run_workload

STAGES = ("credit", "link_in", "unpolled", "turn", "disk_permit", "commit", "post", "answer",
          "flush", "reply_credit", "link_out", "client")
# The indexes of the 64-bit fields of a CallTrace.
KEY, METHOD_ID, IS_REFUSED, SUBMIT_TIME, SEND_TIME = range(5)
DURABLE_TIME, COMPLETE_TIME, FIELD_COUNT = 9, 15, 16
MAX_SAMPLE_COUNT = 200_000  # Of a group's calls.
BUSY_REPLY_COUNT = 10

Record = Sequence[int]


def read_records(directory: Path, name: str) -> memoryview:
    return memoryview(b"".join(path.read_bytes() for path in directory.glob(f"{name}.*"))).cast("q")


def select_records(fields: memoryview, indexes: Iterable[int]) -> list[Record]:
    return [fields[index * FIELD_COUNT:(index + 1) * FIELD_COUNT].tolist() for index in indexes]


def find_slowest_busy_replies(fields: memoryview) -> list[Record]:
    columns = zip(*(fields[field::FIELD_COUNT] for field in (IS_REFUSED, SEND_TIME, COMPLETE_TIME)))
    waits = ((end - start, index) for index, (is_refused, start, end) in enumerate(columns)
             if is_refused)
    return select_records(fields, (index for _, index in heapq.nlargest(BUSY_REPLY_COUNT, waits)))


def add_server_records(records: list[Record], server_fields: memoryview) -> list[Record]:
    by_key = {record[KEY]: record for record in records}
    indexes = (index for index, key in enumerate(server_fields[KEY::FIELD_COUNT]) if key in by_key)
    return [[max(pair) for pair in zip(record, by_key[record[KEY]])]
            for record in select_records(server_fields, indexes)]


def select_tail(records: Iterable[Record]) -> list[Record]:
    ordered = sorted(records, key=lambda record: record[COMPLETE_TIME] - record[SUBMIT_TIME])
    return ordered[len(ordered) * 985 // 1000:len(ordered) * 995 // 1000]


def format_stages(records: list[Record], start_time_ns: int) -> str:
    times: list[Iterable[int]] = [accumulate(record[SUBMIT_TIME:], max) for record in records]
    durations = [[end - start for start, end in pairwise(row)] for row in times]
    means_ms = [sum(column) / len(records) / 1e6 for column in zip(*durations)]
    stages = " ".join(f"{stage}={mean_ms:.1f}" for stage, mean_ms in zip(STAGES, means_ms)
                      if mean_ms > sum(means_ms) / 50)
    seconds = [(record[SEND_TIME] - start_time_ns) // 10**9 for record in records]
    return f"{sum(means_ms):.1f}: {stages}; most in second {max(set(seconds), key=seconds.count)}"


def describe_group(directory: Path, name: str, warmup_s: float) -> Iterator[str]:
    fields = read_records(directory, name)
    if not fields:
        return
    start_time_ns = min(fields[SUBMIT_TIME::FIELD_COUNT]) + int(warmup_s * 1e9)
    count = len(fields) // FIELD_COUNT
    samples = [record for record in select_records(fields, range(0, count,
                                                                 count // MAX_SAMPLE_COUNT + 1))
               if record[SUBMIT_TIME] >= start_time_ns and not record[IS_REFUSED]]
    records = add_server_records(samples + find_slowest_busy_replies(fields),
                                 read_records(directory, "cellfs-fileserver"))
    answered = [record for record in records if not record[IS_REFUSED]]
    rows = {"reads": select_tail(record for record in answered if not record[DURABLE_TIME]),
            "mutations": select_tail(record for record in answered if record[DURABLE_TIME]),
            "busy": [record for record in records if record[IS_REFUSED]]}
    for kind, selected in rows.items():
        if selected:
            yield f"{name} {kind} {format_stages(selected, start_time_ns)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", help="a name in bench/workloads")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="for `cellfs-load run`")
    arguments = parser.parse_args()
    workload = load_workload(arguments.workload)
    with tempfile.TemporaryDirectory(prefix="cellfs-trace-", dir="/dev/shm") as directory:
        os.environ["CELLFS_CALL_TRACE_DIRECTORY"] = directory
        run_workload(workload, *arguments.options)
        for group in workload["client_groups"]:
            for line in describe_group(Path(directory), group["name"], workload["warmup_s"]):
                print(line, flush=True)


if __name__ == "__main__":
    main()
