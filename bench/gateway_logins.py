#!/usr/bin/env python3
"""Connects many users to one SMB gateway, and prints login times and the cost of an idle user.

It needs root and the packages of the tests.
"""

import argparse
import contextlib
import json
import os
import statistics
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench_cell import start_cell
from support.gateway import Gateway, run_gateway
from support.kerberos import run_realm

IDLE_DURATION_S = 10


def measure_processes(gateway: Gateway) -> Counter[str]:
    """Sums over the machine's processes, by program. Shared pages are counted once."""
    totals: Counter[str] = Counter()
    for directory in (gateway.root / "proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            words = (directory / "cmdline").read_text().split("\0")
            program = "smbd" if words[0] == "smbd" else "".join(words[1:2])
            if program not in ("smbd", "mount", "gateway"):
                continue
            memory = (directory / "smaps_rollup").read_text().split()
            totals[f"{program}_kib"] += int(memory[memory.index("Pss:") + 1])
            for thread in (directory / "task").iterdir():
                totals[f"{program}_threads"] += 1
                totals[f"{program}_cpu_ns"] += int((thread / "schedstat").read_text().split()[0])
    return totals


def time_logins(log_in: Callable[[str], None], users: list[str], concurrency: int) -> object:
    def time_login(user: str) -> float:
        start_time = time.monotonic()
        log_in(user)
        return time.monotonic() - start_time

    start_time = time.monotonic()
    with ThreadPoolExecutor(concurrency) as executor:
        durations = list(executor.map(time_login, users))
    return {"median_ms": round(1000 * statistics.median(durations)),
            "max_ms": round(1000 * max(durations)),
            "total_s": round(time.monotonic() - start_time, 2)}


def measure_gateway(gateway: Gateway, users: list[str], upload_path: Path) -> dict[str, object]:
    result: dict[str, object] = {"user_count": len(users)}
    with contextlib.ExitStack() as sessions:
        def open_session(user: str) -> None:
            assert "blocks" in sessions.enter_context(gateway.open_session(user, user))("ls")

        def list_home(user: str) -> None:
            assert "blocks" in gateway.run_client(user, user, "ls")

        half = len(users) // 2
        result["first_login"] = time_logins(open_session, users[:half], 1)
        result["first_login_all_at_once"] = time_logins(open_session, users[half:], half)
        result["login_with_mount"] = time_logins(list_home, users[:half], 1)
        before = measure_processes(gateway)
        time.sleep(IDLE_DURATION_S)
        after = measure_processes(gateway)
        for program in "smbd", "mount", "gateway":
            cpu_ns = after[f"{program}_cpu_ns"] - before[f"{program}_cpu_ns"]
            result[f"{program}_per_idle_user"] = {
                "mib": round(after[f"{program}_kib"] / 1024 / len(users), 2),
                "threads": round(after[f"{program}_threads"] / len(users), 1),
                "cpu_percent": round(cpu_ns / 1e7 / IDLE_DURATION_S / len(users), 4)}
    for name, command in ("write", f"put {upload_path} file"), ("read", "get file /dev/null"):
        start_time = time.monotonic()
        assert "NT_STATUS" not in gateway.run_client(users[0], users[0], command)
        duration = time.monotonic() - start_time
        result[f"{name}_mb_s"] = round(upload_path.stat().st_size / duration / 1e6)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--user-count", type=int, default=200)
    users = [f"user{index}" for index in range(parser.parse_args().user_count)]
    with start_cell() as cell, run_realm(cell.cell, login_lifetime="1h"):
        (cell.directory / "people.csv").write_text("\n".join(["user", *users]))
        cell.run("user", "import", cell.directory / "people.csv")
        (cell.directory / "upload").write_bytes(os.urandom(256 << 20))
        (cell.directory / "machine").mkdir()
        with run_gateway(cell.cell, cell.directory / "machine") as gateway:
            for user in users:
                gateway.add_account(user)
            print(json.dumps(measure_gateway(gateway, users, cell.directory / "upload"), indent=2))


if __name__ == "__main__":
    main()
