"""What users, administrators and anonymous clients can do without anyone changing a default."""

import os
import subprocess
from pathlib import Path

import pytest

from support.cell import wait_until
from support.identity import create_user


def test_administrator_does_not_follow_a_users_mount_point(cell, start_mount):
    token = create_user(cell, "student")
    colleague_token = create_user(cell, "colleague")
    cell.run("group", "create", "staff")
    cell.run("group", "add", "staff", "colleague")
    cell.run("group", "add", "system:administrators", "staff")
    home, lab = (cell.create_volume("--owner", "student") for _ in range(2))
    cell.write_file(f"{lab}:/results", b"results")
    cell.run("mountpoint", "create", f"{home}:/lab", lab, token_file=token)
    cell.run("mountpoint", "create", "root.cell:/lab", lab)
    assert cell.read_file(f"{home}:/lab/results", token_file=token) == b"results"
    wait_until(lambda: cell.read_file("root.cell:/lab/results", token_file=colleague_token,
                                      status=None))
    error = cell.run("file", "rm", f"{home}:/lab/results", status=1).stderr
    assert b"mount points of student" in error
    subprocess.run(["rm", "-rf", start_mount(cell, home).path / "lab"])
    assert cell.read_file(f"{lab}:/results") == b"results"


@pytest.mark.parametrize("size", [10, 3 << 20])
def test_file_that_an_administrator_restores_belongs_to_the_user(cell, tmp_path, size):
    token, guest_token = (create_user(cell, f"{name}{size}") for name in ("owner", "guest"))
    home = cell.create_volume("--owner", f"owner{size}")
    cell.run("acl", "set", f"{home}:/", f"guest{size}", "write")
    source = tmp_path / "key"
    source.write_bytes(b"k" * size)
    source.chmod(0o600)
    cell.run("file", "put", source, f"{home}:/replaced", token_file=guest_token)
    for name, owner, other in ("new", token, guest_token), ("replaced", guest_token, token):
        cell.run("file", "put", source, f"{home}:/{name}")
        assert len(cell.read_file(f"{home}:/{name}", token_file=owner)) == size
        cell.read_file(f"{home}:/{name}", token_file=other, status=1)


def test_private_directory_closes_what_another_mount_has_cached(cell, start_mount):
    author_token, reader_token = create_user(cell, "author"), create_user(cell, "reader")
    volume = cell.create_volume("--owner", "author")
    cell.run("acl", "set", f"{volume}:/", "reader", "read")
    author = start_mount(cell, volume, token_file=author_token).path
    reader = start_mount(cell, volume, token_file=reader_token).path
    (author / "outer/inner").mkdir(parents=True)
    (author / "outer/inner/file").write_text("contents")
    inner = os.open(reader / "outer/inner", os.O_RDONLY)
    try:
        cached_file = Path(f"/proc/self/fd/{inner}/file")
        assert cached_file.read_text() == "contents"
        (author / "outer").chmod(0o700)
        with pytest.raises(PermissionError):
            cached_file.read_text()
        (author / "outer").chmod(0o755)
        assert cached_file.read_text() == "contents"
    finally:
        os.close(inner)


def test_members_of_the_owning_group_own_the_volume(cell):
    token = create_user(cell, "physicist")
    cell.run("group", "create", "physics")
    cell.run("group", "add", "physics", "physicist")
    volume = cell.create_volume("--owner", "physics")
    cell.run("acl", "set", f"{volume}:/", "physics", "none")
    wait_until(lambda: cell.run("acl", "set", f"{volume}:/", "physics", "all", token_file=token,
                                status=None).returncode == 0, timeout_s=20)


def test_only_users_can_list_imported_homes(cell, tmp_path):
    (tmp_path / "accounts.csv").write_text("user\nada\n")
    cell.run("user", "import", tmp_path / "accounts.csv")
    cell.run("file", "ls", "root.cell:/users", token_file="/dev/null", status=1)
    token = create_user(cell, "visitor")
    assert b"ada" in cell.run("file", "ls", "root.cell:/users", token_file=token).stdout


def test_file_with_several_names_follows_its_moved_original_name(cell, start_mount):
    owner_token, guest_token = create_user(cell, "linker"), create_user(cell, "onlooker")
    volume = cell.create_volume("--owner", "linker")
    root = start_mount(cell, volume, token_file=owner_token).path
    for name in ("shared", "draft", "final"):
        (root / name).mkdir()
    cell.run("acl", "set", f"{volume}:/", "onlooker", "l")
    cell.run("acl", "set", f"{volume}:/shared", "onlooker", "write")
    for path in (root / "draft/exam", root / "shared/grades"):
        path.write_bytes(b"secret")
        os.link(path, root / f"shared/{path.name}.link")
        path.rename(root / "final" / path.name)

    def get_guest_rights(name):
        path = f"{volume}:/shared/{name}"
        return cell.run_json("file", "stat", path, token_file=guest_token)["rights"]

    assert "w" not in get_guest_rights("exam.link")
    cell.read_file(f"{volume}:/shared/grades.link", token_file=guest_token, status=1)
    (root / "final/grades").unlink()
    assert "w" in get_guest_rights("grades.link")


def test_opened_directory_shares_its_hard_links_at_once(cell, start_mount):
    tokens = [create_user(cell, name) for name in ("sharer", "link-reader")]
    volume = cell.create_volume("--owner", "sharer")
    cell.run("acl", "set", f"{volume}:/", "link-reader", "l")
    root, reader_root = (start_mount(cell, volume, token_file=token).path for token in tokens)
    (root / "shared").mkdir(0o700)
    cell.run("acl", "set", f"{volume}:/shared", "link-reader", "read")
    (root / "file").write_text("data")
    (root / "shared/file").hardlink_to(root / "file")
    with pytest.raises(PermissionError):
        (reader_root / "file").read_text()
    (root / "shared").chmod(0o755)
    assert (reader_root / "file").read_text() == "data"
