"""Creates and describes the stored cells in tests/compatibility."""

import contextlib
import hashlib
import os
import socket
import stat
import tarfile

from support.cell import wait_until
from support.deployment import initialize_cell

FILE_SERVERS = ("file-0", "file-1")
NODES = ("location-0", *FILE_SERVERS)
CACHED_VOLUMES = ("user.ada", "user.ada.readonly")
# The location database stores its members' addresses, so every stored cell has this one.
HOST = "127.83.84.79"
LOCK_PORT = 7099


@contextlib.contextmanager
def prepare_cell(directory, archive_path=None):
    """Yields a new or an archived cell, once no other process uses HOST."""
    def try_lock():
        with contextlib.suppress(OSError):
            return socket.create_server((HOST, LOCK_PORT))

    if archive_path:
        with tarfile.open(archive_path) as archive:
            archive.extractall(directory)
    with wait_until(try_lock, timeout_s=300, description=f"exclusive use of {HOST}"):
        yield initialize_cell(directory, NODES, HOST)


@contextlib.contextmanager
def mount_volume(cell, volume, *options):
    path = cell.directory / f"mount-{volume}"
    path.mkdir(exist_ok=True)
    cell.run("mount", path, "--volume", volume, *options)
    try:
        yield path
    finally:
        cell.run("unmount", path, "--force")


def get_cache_options(cell, volume):
    return "--cache-directory", cell.directory / "client-caches" / volume


def get_cache_token_path(cell):
    """Since 0.5.0, only the token that has filled a cache opens its private data."""
    return cell.directory / "client-caches" / "token"


def describe_file(path):
    attributes = path.lstat()
    description = {"mode": stat.filemode(attributes.st_mode), "link_count": attributes.st_nlink,
                   "owner": attributes.st_uid if attributes.st_uid != os.getuid() else "admin",
                   "modification_time_ns": attributes.st_mtime_ns}
    if path.is_symlink():
        description["target"] = os.readlink(path)
    elif path.is_file():
        description["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
        description["xattrs"] = {key: os.getxattr(path, key).hex() for key in os.listxattr(path)}
    return description


def describe_tree(root):
    return [[str(path.relative_to(root)), describe_file(path)] for path in sorted(root.rglob("*"))]


def describe_acl(cell, path):
    return [[entry["effect"], entry["principal"], entry["rights"]]
            for entry in cell.run_json("acl", "show", path)]


def describe_volume(cell, volume):
    with mount_volume(cell, volume) as root:
        return {"files": describe_tree(root), "acl": describe_acl(cell, f"{volume}:/shared")}


def describe_snapshots(cell, volume):
    with mount_volume(cell, volume) as root:
        return [[path.name, describe_tree(path)] for path in sorted((root / "OldFiles").iterdir())]


def describe_entries(cell, noun):
    """Omits the built-in users and groups, to which a later release may add, and the volume whose
    orphan expires."""
    return [cell.run_json(noun, "show", entry["name"]) for entry in cell.run_json(noun, "list")
            if not entry["name"].startswith(("system:", "held"))]


def describe_cell(cell):
    project_volumes = ("user.ada", "snapshot.software", "log.software")
    volumes = [name + suffix for name in project_volumes for suffix in ("", ".backup", ".readonly")]
    return {
        "entries": {noun: describe_entries(cell, noun) for noun in ("user", "group", "volume")},
        "roles": {role: cell.run_json("group", "show", f"system:{role}")["members"]
                  for role in ("administrators", "operators", "backup")},
        "removed": [entry["name"] for entry in cell.run_json("volume", "list", "--removed")],
        "volumes": {volume: describe_volume(cell, volume) for volume in volumes},
        "snapshots": {volume: describe_snapshots(cell, volume) for volume in project_volumes},
        "mount_point_quota_bytes": cell.run_json("quota", "root.cell:/ada")["quota_bytes"],
        "caps": sorted(cell.run_json("top", "--interval", "10ms")["caps"],
                       key=lambda cap: (cap["user"], cap["server"])),
    }
