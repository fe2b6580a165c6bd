"""Mounts with --write-behind, and backlogs that cannot reach their server."""

import contextlib
import os
import stat
from concurrent.futures import ThreadPoolExecutor, wait

from support.random_operations import Operations

MAX_ATTEMPT_COUNT = 10
LEASE_VALIDITY_S = 4  # A client trusts its cache for less than 5 s without a server.


class LocalOperations(Operations):
    """Leaves out most of the changes that need the server, so that the backlog grows."""

    def allocate_range(self):
        return self.write_data()

    def set_xattr(self):
        return self.unlink_file()

    def get_xattr(self):
        return self.make_directory()

    def rename_entry(self):
        os.rename(self.choose_path(), self.choose_path())


def sync_directory(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def describe_tree(directory):
    """By relative path: the contents, and all attributes but st_blocks."""
    descriptions = {}
    for path in directory.rglob("*"):
        status = path.lstat()
        contents = (path.read_bytes() if stat.S_ISREG(status.st_mode)
                    else os.readlink(path) if path.is_symlink() else None)
        descriptions[str(path.relative_to(directory))] = (
            contents, status.st_mode, status.st_nlink, status.st_size, status.st_ino,
            status.st_mtime_ns, status.st_ctime_ns)
    return descriptions


def make_each_change(directory):
    """Makes every kind of change that can be local, and returns describe_tree(directory)."""
    (directory / "tree/empty").mkdir(parents=True)
    (directory / "tree/file").write_bytes(b"first version")
    with open(directory / "temporary", "wb", buffering=0) as file:
        file.write(b"second version")
        os.pwrite(file.fileno(), b"end", 100_000)
        file.truncate(100_002)
    os.chmod(directory / "temporary", 0o600)
    os.utime(directory / "temporary", ns=(1, 2))
    os.replace(directory / "temporary", directory / "tree/file")
    os.link(directory / "tree/file", directory / "link")
    os.symlink("tree/file", directory / "symlink")
    (directory / "removed").touch()
    (directory / "removed").unlink()
    (directory / "tree/empty").rmdir()
    (directory / "tree").rename(directory / "renamed")
    return describe_tree(directory)


@contextlib.contextmanager
def hold_backlog(mount, start_outage, make_changes=make_each_change):
    """Runs make_changes(directory) in a new directory, during the context start_outage().

    Yields the directory's name and that result, still during the outage. An attempt is repeated if
    it waits for the server, which happens when the idle lease is returned before the outage.
    """
    with ThreadPoolExecutor() as executor:
        for attempt_number in range(MAX_ATTEMPT_COUNT):
            directory = mount.path / f"attempt-{attempt_number}"
            directory.mkdir()
            (directory / "stored").write_bytes(b"stored")
            sync_directory(directory)
            with start_outage():
                changes = executor.submit(make_changes, directory)
                if wait([changes], LEASE_VALIDITY_S).done:
                    yield directory.name, changes.result()
                    return
            changes.result()
    raise AssertionError(f"the changes waited for the server in {MAX_ATTEMPT_COUNT} attempts")
