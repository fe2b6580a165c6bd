"""Writes VERSION.tar.xz: a small cell's disks and user caps, a repository, a dump, client caches
and a description of them.

Run it for each release, and keep the earlier archives unchanged:

    PYTHONPATH=tests /usr/bin/python3 tests/compatibility/create_stored_cell.py

An archive holds its cell's keys, which protect nothing else, because a client cache belongs to one
certificate authority. That authority's certificate lasts 30 years.
"""

import contextlib
import fcntl
import json
import os
import tarfile
import tempfile
from pathlib import Path

from support.cell import REPOSITORY_ROOT, run_cellfs, wait_until
from support.deployment import run_nodes
from support.mount import Mount, try_lock
from support.stored_cell import (CACHED_VOLUMES, FILE_SERVERS, NODES, describe_cell, describe_tree,
                                 get_cache_options, get_cache_token_path, mount_volume,
                                 prepare_cell)

OPENAFS_DIRECTORY = REPOSITORY_ROOT / "tests/data/openafs"
# They run twice: with the prefix "snapshot" before the location snapshot, and with "log" after it.
ADMINISTRATION_COMMANDS = """
    user create {0}-owner {0}-disabled {0}-deleted {0}-revoked
    user disable {0}-disabled
    user disable {0}-revoked
    user enable {0}-revoked
    user revoke {0}-revoked
    group create {0}-staff {0}-former
    group add {0}-staff {0}-owner {0}-disabled {0}-deleted {0}-revoked
    group remove {0}-staff {0}-revoked
    group set-owner {0}-staff {0}-owner
    group add system:operators {0}-owner
    group add system:backup {0}-revoked
    group delete {0}-former
    user delete {0}-deleted
    volume create {0}.new {0}.removed {0}.undeleted {0}.purged --server file-0
    volume rename {0}.new {0}.software
    volume set {0}.software --quota 2G --file-quota 900 --owner {0}-owner --add-maintainer {0}-staff
    file mkdir {0}.software:/shared
    acl set {0}.software:/shared {0}-staff write
    share {0}.software:/shared {0}-revoked read
    volume add-replica {0}.software file-0 file-1
    volume release {0}.software
    volume snapshot {0}.software first
    file put - {0}.software:/withdrawn
    volume release {0}.software
    volume rollback {0}.software
    volume snapshot {0}.software
    file put - {0}.software:/unreleased
    volume move {0}.software file-1
    volume remove-replica {0}.software file-1
    file put - {0}.removed:/file
    volume remove {0}.removed --retain 3650d
    volume remove {0}.undeleted
    volume undelete {0}.undeleted
    volume remove {0}.purged --purge
"""


def create_entries(cell):
    cell.run("user", "create", "ada", "ben")
    cell.run("group", "create", "physics")
    cell.run("group", "add", "physics", "ada", "ben")
    cell.run("volume", "create", "user.ada", "--owner", "ada", "--quota", "1G",
             "--server", "file-0")
    cell.run("volume", "add-replica", "user.ada", *FILE_SERVERS)
    cell.run("mountpoint", "create", "root.cell:/ada", "user.ada", "--read-write")
    cell.run("file", "mkdir", "user.ada:/shared")
    cell.run("acl", "set", "user.ada:/shared", "physics", "write")
    cell.run("acl", "set", "user.ada:/shared", "ben", "d", "--negative")
    cell.run("user", "cap", "ada", "--calls", 500)
    cell.run("user", "cap", "ben", "--bandwidth", "20M", "--server", "file-1")
    cell.run("volume", "create", "held", "advanced", "--replicas", 1)
    cell.write_file("held:/locked", b"locked")
    cell.run("volume", "release", "advanced")


def administer_cell(cell, prefix):
    for command in ADMINISTRATION_COMMANDS.format(prefix).strip().splitlines():
        cell.run(*command.split(), stdin=prefix.encode())
    for state in ("valid", "revoked"):
        token_path = cell.directory / "issued" / f"{prefix}-{state}"
        cell.run("user", "token", f"{prefix}-owner", "--output", token_path, "--lifetime", "10000d")
    cell.run("user", "revoke-token", token_path)
    roster_path, dump_path = cell.directory / "roster.csv", cell.directory / f"{prefix}.dump"
    roster_path.write_text(f"user,groups\n{prefix}-student,{prefix}-class\n")
    cell.run("user", "import", roster_path)
    cell.run("volume", "dump", f"{prefix}.software", "--output", dump_path)
    cell.run("volume", "restore", f"{prefix}.undeleted", "--input", dump_path, "--discard-current")


def force_location_snapshot(cell):
    """Grows the log with commands that change nothing."""
    snapshot_path = cell.get_data_directory("location-0") / "snapshot"
    initial_size, name = snapshot_path.stat().st_size, "p" * 60
    cell.run("user", "create", name)
    while snapshot_path.stat().st_size == initial_size:
        cell.run("group", "add", "physics", *[name] * 1000)


def create_files(root):
    for index in range(200):
        (root / "shared" / f"file-{index}").write_text(f"{index}\n" * index)
    (root / "large").write_bytes(bytes(range(251)) * 10_000)
    (root / "résumé").write_text("private")
    (root / "résumé").chmod(0o600)
    with (root / "sparse").open("wb") as file:
        file.seek(512 << 10)  # The encrypted client caches hold the zeros too.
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
    cell.run("user", "import-afs", OPENAFS_DIRECTORY / "protection.txt")
    create_entries(cell)
    administer_cell(cell, "snapshot")
    force_location_snapshot(cell)
    administer_cell(cell, "log")
    cell.run("user", "import-afs", OPENAFS_DIRECTORY / "protection.txt")
    cell.run("volume", "import-afs", "imported", OPENAFS_DIRECTORY / "full.dump")
    with mount_volume(cell, "user.ada") as root:
        create_files(root)
        cell.run("volume", "release", "user.ada")
        cell.run(*backup_command)
        cell.run("volume", "snapshot", "user.ada", "first")
        change_files(root, 1)
        cell.run(*backup_command)
        wait_until(lambda: get_replay_bytes(cell) == 0, description="a checkpoint")
        change_files(root, 2)
    cell.run("volume", "dump", "user.ada", "--output", cell.directory / "volume.dump")


def get_replay_bytes(cell):
    return sum(metric["value"] for metric in cell.run_json("server", "status", "file-0")["metrics"]
               if metric["name"].startswith("cellfs_partition_replay_bytes"))


def fill_client_cache(cell, volume):
    token_path = get_cache_token_path(cell)
    if not token_path.exists():
        token_path.parent.mkdir()
        cell.run("user", "token", "admin", "--lifetime", "10000d", "--output", token_path)
    options = (*get_cache_options(cell, volume), "--token-file", token_path)
    with mount_volume(cell, volume, *options) as root:
        describe_tree(root)


def abandon_lock_and_orphan(cell):
    """Kills a mount that holds a lock and a removed file."""
    mount = Mount(cell, cell.directory / "killed", ("--volume", "held"), None)
    mount.start()
    descriptors = [os.open(mount.path / name, os.O_RDWR | os.O_CREAT)
                   for name in ("locked", "orphan")]
    fcntl.flock(descriptors[0], fcntl.LOCK_EX)
    fcntl.lockf(descriptors[0], fcntl.LOCK_EX)
    # Another mount's attempt ends the delegation, so that the server stores both locks.
    with mount_volume(cell, "held") as root, open(root / "locked", "r+b") as file:
        assert not try_lock(file)
    (mount.path / "orphan").unlink()
    mount.process.kill()
    mount.process.wait()
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    mount.stop()


def main():
    version = run_cellfs("--version").stdout.decode().strip()
    with (tempfile.TemporaryDirectory() as directory, prepare_cell(Path(directory, "cell")) as cell,
          tarfile.open(Path(__file__).with_name(f"{version}.tar.xz"), "w:xz") as archive):
        with run_nodes(cell, "--new-cell"):
            fill_cell(cell)
            (cell.directory / "expected.json").write_text(json.dumps(describe_cell(cell)))
            for volume in CACHED_VOLUMES:
                fill_client_cache(cell, volume)
            abandon_lock_and_orphan(cell)
        for name in ("expected.json", "repository", "volume.dump", "secrets", "issued",
                     *(f"nodes/{node}/data" for node in NODES),
                     *(f"nodes/{node}/run/user-caps" for node in FILE_SERVERS)):
            archive.add(cell.directory / name, name)
        with run_nodes(cell):  # One cache has seen a release that the archived cell lacks.
            cell.write_file("advanced:/file", b"second")
            cell.run("volume", "release", "advanced")
            fill_client_cache(cell, "advanced.readonly")
        archive.add(cell.directory / "client-caches", "client-caches")


if __name__ == "__main__":
    main()
