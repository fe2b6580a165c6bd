"""Only the move of a file's original name changes its governing directory (docs/user/access.md)."""

import os
import uuid

import pytest

from support.identity import create_user


@pytest.mark.parametrize("method", ["link", "link_then_rename", "rename_out_and_back"])
def test_moved_second_name_gives_no_write_access(cell, start_mount, method):
    owner, guest = (f"u{uuid.uuid4().hex[:8]}" for _ in range(2))
    owner_token, guest_token = create_user(cell, owner), create_user(cell, guest)
    volume = cell.create_volume("--owner", owner)
    owner_root = start_mount(cell, volume, token_file=owner_token).path
    for name in "closed", "shared":
        (owner_root / name).mkdir()
    cell.run("acl", "set", f"{volume}:/", guest, "l")
    cell.run("acl", "set", f"{volume}:/shared", guest, "write")
    original_path, link_path = owner_root / "closed/grades", owner_root / "shared/grades"
    temporary_path = owner_root / "closed/grades.tmp"
    original_path.write_bytes(b"original")

    if method == "link_then_rename":
        os.link(original_path, temporary_path)
        os.rename(temporary_path, link_path)
    else:
        os.link(original_path, link_path)
    if method == "rename_out_and_back":
        os.rename(link_path, temporary_path)
        os.rename(temporary_path, link_path)

    guest_root = start_mount(cell, volume, token_file=guest_token).path
    with pytest.raises(PermissionError):
        (guest_root / "shared/grades").write_bytes(b"overwritten")
    assert original_path.read_bytes() == b"original"


@pytest.mark.parametrize("method", ["link", "link_then_rename"])
def test_moved_second_name_keeps_access_to_the_original(cell, start_mount, method):
    reader = f"u{uuid.uuid4().hex[:8]}"
    volume_root = start_mount(cell, volume := cell.create_volume()).path
    reader_token = create_user(cell, reader)
    for name in "public", "archive":
        (volume_root / name).mkdir()
    cell.run("acl", "set", f"{volume}:/", reader, "l")
    cell.run("acl", "set", f"{volume}:/public", reader, "read")
    (volume_root / "public/paper").write_bytes(b"paper")
    if method == "link":
        os.link(volume_root / "public/paper", volume_root / "archive/paper")
    else:
        os.link(volume_root / "public/paper", volume_root / "public/paper.old")
        os.rename(volume_root / "public/paper.old", volume_root / "archive/paper")
    assert cell.read_file(f"{volume}:/public/paper", token_file=reader_token) == b"paper"
