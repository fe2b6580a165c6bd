"""Lost rights reach a running mount, with its connections and caches."""

import time

from support.cell import wait_until
from support.identity import create_user

REVOCATION_LIMIT_S = 10


def is_permitted(operation):
    try:
        operation()
    except PermissionError:
        return False
    return True


def test_revocations_reach_cached_files_in_time(cell, start_mount):
    volume = cell.create_volume()
    users = ("disabled", "former", "revoked", "logged-out", "unaffected")
    tokens = {user: create_user(cell, user) for user in users}
    cell.run("group", "create", "readers")
    cell.run("group", "add", "readers", *users)
    cell.run("acl", "set", f"{volume}:/", "readers", "read")
    cell.write_file(f"{volume}:/file", b"contents")
    paths = {user: start_mount(cell, volume, token_file=token).path / "file"
             for user, token in tokens.items()}
    for path in paths.values():
        wait_until(lambda: is_permitted(path.read_bytes))

    cell.run("user", "disable", "disabled")
    cell.run("group", "remove", "readers", "former")
    cell.run("user", "revoke-token", tokens["revoked"])
    tokens["logged-out"].unlink()
    deadline = time.monotonic() + REVOCATION_LIMIT_S

    def list_permitted_users():
        return [user for user, path in paths.items() if any(map(
            is_permitted, (path.read_bytes, path.stat, lambda: list(path.parent.iterdir()))))]

    wait_until(lambda: time.monotonic() > deadline or list_permitted_users() == ["unaffected"])
    assert list_permitted_users() == ["unaffected"]
