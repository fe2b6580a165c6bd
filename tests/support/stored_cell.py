"""Creates and describes the stored cells in tests/compatibility."""

import contextlib
import hashlib
import os
import socket
import stat

from support.cell import wait_until
from support.deployment import initialize_cell

NODES = ("location-0", "file-0")
VOLUMES = ("user.ada", "user.ada.backup", "user.ada.readonly")
# The location database stores its members' addresses, so every stored cell has this one.
HOST = "127.83.84.79"
LOCK_PORT = 7099


@contextlib.contextmanager
def prepare_cell(directory):
    """Yields a cell with new keys and empty disks, once no other process uses HOST."""
    def try_lock():
        with contextlib.suppress(OSError):
            return socket.create_server((HOST, LOCK_PORT))

    with wait_until(try_lock, timeout_s=300, description=f"exclusive use of {HOST}"):
        yield initialize_cell(directory, NODES, HOST)


@contextlib.contextmanager
def mount_volume(cell, volume):
    path = cell.directory / f"mount-{volume}"
    path.mkdir(exist_ok=True)
    cell.run("mount", path, "--volume", volume)
    try:
        yield path
    finally:
        cell.run("unmount", path, "--force")


def describe_file(path):
    attributes = path.lstat()
    description = {"mode": stat.filemode(attributes.st_mode), "link_count": attributes.st_nlink,
                   "modification_time_ns": attributes.st_mtime_ns}
    if path.is_symlink():
        description["target"] = os.readlink(path)
    elif path.is_file():
        description["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
        description["xattrs"] = {key: os.getxattr(path, key).hex() for key in os.listxattr(path)}
    return description


def describe_volume(cell, volume):
    with mount_volume(cell, volume) as root:
        files = {str(path.relative_to(root)): describe_file(path) for path in root.rglob("*")}
    acl = [[entry["effect"], entry["principal"], entry["rights"]]
           for entry in cell.run_json("acl", "show", f"{volume}:/shared")]
    return {"files": files, "acl": acl}


def describe_cell(cell):
    return {"volumes": {volume: describe_volume(cell, volume) for volume in VOLUMES},
            "members": cell.run_json("group", "show", "physics")["members"],
            "quota_bytes": cell.run_json("quota", "root.cell:/ada")["quota_bytes"]}
