"""A file that was closed to a user stays closed in snapshots, after a move or a restore."""

import time

import pytest

from support.identity import create_user

SNAPSHOT_PATH = "home.backup:/open/secret"
SNAPSHOT_RIGHTS_DELAY_S = 5


def create_home(cell):
    """Returns the tokens of the owner, and of a guest who can read `open` but not `closed`."""
    owner_token, guest_token = create_user(cell, "ada"), create_user(cell, "ben")
    cell.run("volume", "create", "home", "--owner", "ada")
    for name in "open", "closed":
        cell.run("file", "mkdir", f"home:/{name}", token_file=owner_token)
    cell.run("acl", "set", "home:/", "ben", "l")
    cell.run("acl", "set", "home:/open", "ben", "read")
    return owner_token, guest_token


def create_and_restrict_file(cell, root, restriction):
    """Returns the file's current path. The snapshot has it with mode 0644 in `open`."""
    path = root / "open/secret"
    path.write_bytes(b"secret")
    cell.run("volume", "snapshot", "home")
    if restriction == "move":
        return path.rename(root / "closed/secret")
    path.chmod(0o600)
    return path


@pytest.mark.parametrize("restriction", ["chmod", "move"])
@pytest.mark.parametrize("event", ["move", "restore", "restore_after_deletion"])
def test_restore_opens_no_file(start_cell, start_mount, tmp_path, restriction, event):
    cell = start_cell(file_servers=2, location_servers=1)
    owner_token, guest_token = create_home(cell)
    cell.run("volume", "dump", "home", "--output", tmp_path / "dump")
    mount = start_mount(cell, "home", token_file=owner_token)
    path = create_and_restrict_file(cell, mount.path, restriction)
    if event != "restore":
        path.unlink()
    cell.read_file(SNAPSHOT_PATH, token_file=guest_token, status=1)
    if event == "move":
        server = cell.run_json("volume", "show", "home")["server"]
        cell.run("volume", "move", "home", "file-1" if server == "file-0" else "file-0")
    else:
        cell.run("volume", "restore", "home", "--input", tmp_path / "dump")
    assert cell.read_file(SNAPSHOT_PATH) == b"secret"
    cell.read_file(SNAPSHOT_PATH, token_file=guest_token, status=1)


def test_deleted_file_without_owner_bits_stays_closed(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    owner_token, guest_token = create_home(cell)
    path = start_mount(cell, "home", token_file=owner_token).path / "open/secret"
    path.write_bytes(b"secret")
    cell.run("volume", "snapshot", "home")
    assert cell.read_file(SNAPSHOT_PATH, token_file=guest_token) == b"secret"
    path.chmod(0o244)
    path.unlink()
    cell.read_file(SNAPSHOT_PATH, token_file=guest_token, status=1)


@pytest.mark.parametrize("snapshot_name", ["backup", "named"])
def test_acl_change_applies_to_a_cached_snapshot(start_cell, start_mount, snapshot_name):
    cell = start_cell(location_servers=1)
    _, guest_token = create_home(cell)
    cell.write_file("home:/open/secret", b"secret")
    cell.run("volume", "snapshot", "home")
    cell.run("volume", "snapshot", "home", "named")
    root = start_mount(cell, "home", token_file=guest_token).path
    path = root / "OldFiles" / snapshot_name / "open/secret"
    assert path.read_bytes() == b"secret"
    cell.run("acl", "set", "home:/open", "ben", "l")
    deadline = time.monotonic() + SNAPSHOT_RIGHTS_DELAY_S
    # Each read could prolong the cached rights.
    with pytest.raises(PermissionError):
        while True:
            start_time = time.monotonic()
            assert path.read_bytes() == b"secret"
            assert start_time < deadline
            time.sleep(0.05)
