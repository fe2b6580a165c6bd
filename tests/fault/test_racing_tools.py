"""Backups, checks, releases and moves race for the same volumes, and are killed and frozen."""

import contextlib
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support.cell import wait_until
from support.volumes import (
    count_stored_copies, get_tree, put_random_tree, wait_for_jobs, wait_for_replicas,
    write_continuously,
)

SERVERS = [f"file-{index}" for index in range(3)]
RACE_DURATION_S = 6


def repeat_tool(cell, make_arguments):
    """Every run that is not killed must succeed."""
    deadline = time.monotonic() + RACE_DURATION_S
    while time.monotonic() < deadline:
        with cell.start_command(*make_arguments(), stdout=subprocess.PIPE,
                                stderr=subprocess.STDOUT) as tool:
            time.sleep(random.uniform(0.02, 0.15))
            tool.send_signal(random.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT]))
            time.sleep(random.uniform(0, 0.2))
            tool.send_signal(signal.SIGCONT)
            output, _ = tool.communicate()
        assert tool.returncode in (0, -signal.SIGKILL), f"{tool.args}: {output.decode()}"


def test_racing_tools_all_finish_and_leave_nothing_behind(start_cell, tmp_path):
    cell = start_cell(file_servers=len(SERVERS))
    names = [cell.create_volume("--replicas", 2) for _ in range(3)]
    for name in names:
        put_random_tree(cell, tmp_path / "tree", f"{name}:/tree", 200)
    tools = [
        *[lambda index=index: ["backup", "run", "--repository", tmp_path / f"repository{index}"]
          for index in range(4)],
        *[lambda: ["check", "run"]] * 2,
        *[lambda: ["volume", "release", random.choice(names)]] * 2,
        *[lambda: ["volume", "move", random.choice(names), random.choice(SERVERS)]] * 2,
    ]
    with contextlib.ExitStack() as stack:
        written = {name: stack.enter_context(write_continuously(cell, f"{name}:/log"))
                   for name in names}
        with ThreadPoolExecutor(len(tools)) as executor:
            list(executor.map(lambda tool: repeat_tool(cell, tool), tools))
    wait_for_jobs(cell)

    cell.run(*tools[0]())
    for name in names:
        cell.run("volume", "release", name)
        wait_for_replicas(cell, name)
        cell.run("backup", "restore", name, "--repository", tmp_path / "repository0",
                 "--as", f"{name}.copy")
        for view in (name, f"{name}.readonly", f"{name}.copy"):
            assert get_tree(cell, f"{view}:/log", tmp_path / "log") == written[name]
    assert cell.run_json("check", "run")["damaged"] == []
    assert cell.run_json("claim", "list") == []
    volumes = [cell.run_json("volume", "show", row["name"])
               for row in cell.run_json("volume", "list")]
    copy_count = sum(1 + len(volume["replicas"]) for volume in volumes)
    wait_until(lambda: sum(count_stored_copies(cell, server) for server in SERVERS) == copy_count)


def test_backup_skips_a_volume_that_a_restore_is_still_creating(start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    name = cell.create_volume()
    cell.write_file(f"{name}:/file", random.randbytes(8 << 20))
    dump = cell.run("volume", "dump", name, "--output", "-").stdout
    with cell.start_command("volume", "restore", "new", "--input", "-",
                            stdin=subprocess.PIPE) as restore:
        restore.stdin.write(dump[:-100])
        wait_until(lambda: cell.run_json("claim", "list"))
        cell.run("backup", "run", "--repository", tmp_path / "repository")
        restore.stdin.write(dump[-100:])
    assert restore.returncode == 0
