"""Writes VERSION.tar.xz: a small cell's disks, a repository, a dump and a description of them.

Run it for each release, and keep the earlier archives unchanged:

    PYTHONPATH=tests /usr/bin/python3 tests/compatibility/create_stored_cell.py

An archive holds no key, certificate or token, so nothing in it expires.
"""

import json
import os
import tarfile
import tempfile
from pathlib import Path

from support.cell import run_cellfs, wait_until
from support.deployment import run_nodes
from support.stored_cell import NODES, describe_cell, mount_volume, prepare_cell


def create_entries(cell):
    cell.run("user", "create", "ada", "ben")
    cell.run("group", "create", "physics")
    cell.run("group", "add", "physics", "ada", "ben")
    cell.run("volume", "create", "user.ada", "--owner", "ada", "--quota", "1G")
    cell.run("volume", "add-replica", "user.ada", "file-0")
    cell.run("mountpoint", "create", "root.cell:/ada", "user.ada", "--read-write")
    cell.run("file", "mkdir", "user.ada:/shared")
    cell.run("acl", "set", "user.ada:/shared", "physics", "write")
    cell.run("acl", "set", "user.ada:/shared", "ben", "d", "--negative")


def create_files(root):
    for index in range(200):
        (root / "shared" / f"file-{index}").write_text(f"{index}\n" * index)
    (root / "large").write_bytes(bytes(range(251)) * 10_000)
    (root / "résumé").write_text("private")
    (root / "résumé").chmod(0o600)
    with (root / "sparse").open("wb") as file:
        file.seek(8 << 20)
        file.write(b"end")
    os.link(root / "large", root / "shared/hard-link")
    os.symlink("large", root / "symlink")
    os.mkfifo(root / "fifo")
    os.setxattr(root / "large", "user.origin", b"\0\1\2")


def change_files(root, generation):
    with (root / "large").open("r+b") as file:
        file.seek(generation * 500_000)
        file.write(b"changed")
    (root / f"shared/file-{generation}").unlink()
    (root / f"shared/file-1{generation}").rename(root / f"renamed-{generation}")


def fill_cell(cell):
    """Leaves a release, a full and an incremental backup, and later changes in the log."""
    backup_command = ("backup", "run", "--repository", cell.directory / "repository")
    create_entries(cell)
    with mount_volume(cell, "user.ada") as root:
        create_files(root)
        cell.run("volume", "release", "user.ada")
        cell.run(*backup_command)
        change_files(root, 1)
        cell.run(*backup_command)
        wait_until(lambda: get_replay_bytes(cell) == 0, description="a checkpoint")
        change_files(root, 2)
    cell.run("volume", "dump", "user.ada", "--output", cell.directory / "volume.dump")


def get_replay_bytes(cell):
    return sum(metric["value"] for metric in cell.run_json("server", "status", "file-0")["metrics"]
               if metric["name"].startswith("cellfs_partition_replay_bytes"))


def main():
    version = run_cellfs("--version").stdout.decode().strip()
    with tempfile.TemporaryDirectory() as directory, prepare_cell(Path(directory, "cell")) as cell:
        with run_nodes(cell, "--new-cell"):
            fill_cell(cell)
            (cell.directory / "expected.json").write_text(json.dumps(describe_cell(cell)))
        with tarfile.open(Path(__file__).with_name(f"{version}.tar.xz"), "w:xz") as archive:
            for name in ("expected.json", "repository", "volume.dump",
                         *(f"nodes/{node}/data" for node in NODES)):
                archive.add(cell.directory / name, name)


if __name__ == "__main__":
    main()
