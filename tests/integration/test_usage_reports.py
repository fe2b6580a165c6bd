"""cellfs quota, the warning at login, and cellfs group usage."""

import json
import os

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, wait_until
from support.colleagues import create_colleagues
from support.mount import run_program

KIB = 1024


def test_quota_names_the_largest_directories(start_cell, start_mount):
    cell = start_cell(location_servers=1)
    ada, ben = create_colleagues(cell, "ada", "ben")
    for path, size_kib in ("a/b/c", 300), ("a/d", 100), ("e/f", 200), ("g", 50):
        ada.write_file(f"user.ada:/{path}", os.urandom(size_kib * KIB))
    home = start_mount(cell, "user.ada", token_file=ada.token).path
    os.link(home / "a/d", home / "a/link")

    def list_directories(user, path):
        return [tuple(row.values()) for row in user.run_json("quota", path)["largest_directories"]]

    assert list_directories(ada, home) == [
        ("a", 400 * KIB, 4, True), ("e", 200 * KIB, 2, True), (".", 50 * KIB, 1, True)]
    assert list_directories(ada, home / "a")[0] == ("b", 300 * KIB, 2, True)
    assert b"largest_directories" in ada.run("quota", "user.ada").stdout

    ada.run("share", home / "e", "ben", "write")
    assert list_directories(ben, "user.ada:/") == []
    (start_mount(cell, "user.ada", token_file=ben.token).path / "e/private").mkdir(mode=0o700)
    assert ("e", 200 * KIB, 3, False) in list_directories(ada, home)


def test_login_warns_at_90_percent(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    [ada] = create_colleagues(cell, "ada", quota="1000K")

    def log_in():
        result = cell.run("login", "--from-file", ada.token, "--json",
                          token_file=tmp_path / "token")
        assert json.loads(result.stdout)["user"] == "ada"
        return result.stderr

    ada.write_file("user.ada:/first", os.urandom(890 * KIB))
    assert log_in() == b""
    assert ada.run("quota", "--warn", "user.ada").stdout == b""
    ada.write_file("user.ada:/second", os.urandom(20 * KIB))
    wait_until(lambda: b"user.ada uses 91% of its quota" in log_in())

    mount = start_mount(cell, token_file=ada.token)
    script = (REPOSITORY_ROOT / "packaging/login/cellfs-quota.sh").read_text()
    environment = {**cell.get_environment(ada.token), "HOME": f"{mount.path}/users/ada",
                   "PATH": f"{BIN_DIRECTORY}:{os.defpath}", "PS1": "$"}
    script = script.replace("/cell/", f"{mount.path}/").replace("timeout 1", "timeout 60")
    wait_until(lambda: "uses 91%" in run_program("sh", "-c", f"{script}\n:", env=environment))

    cell.run("volume", "set", "user.ada", "--quota", "1G", "--file-quota", 3)
    wait_until(lambda: b"100% of its file quota (3 of 3 files)" in log_in())
    mount.stop()
    cell.kill_node("file-0")
    assert log_in() == b""


def test_group_usage_counts_each_volume_once(start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    ada, _, _ = create_colleagues(cell, "ada", "ben", "cleo")
    for group, members in [("optics", ["ada"]), ("physics", ["optics", "ada", "ben"]),
                           ("empty", [])]:
        cell.run("group", "create", group)
        for member in members:
            cell.run("group", "add", group, member)
    cell.run("volume", "create", "lasers", "--owner", "optics", "--server", "file-1")
    cell.run("volume", "add-standby", "lasers", "file-0")
    for volume, size in ("user.ada", 1000), ("user.ben", 200), ("user.cleo", 30), ("lasers", 4):
        cell.write_file(f"{volume}:/file", os.urandom(size))
    cell.run("volume", "add-replica", "lasers", "file-0")
    cell.run("volume", "release", "lasers")

    assert cell.run_json("group", "usage")[:2] == [
        {"group": "physics", "volume_count": 3, "used_bytes": 1204, "quota_bytes": 2 << 30,
         "file_count": 6, "unmeasured_count": 0},
        {"group": "optics", "volume_count": 2, "used_bytes": 1004, "quota_bytes": 1 << 30,
         "file_count": 4, "unmeasured_count": 0}]
    lines = cell.run("group", "usage", "empty", "optics").stdout.splitlines()
    assert [line.split()[:2] for line in lines] == [
        [b"GROUP", b"VOLUME_COUNT"], [b"optics", b"2"], [b"empty", b"0"]]
    assert b"not a group" in cell.run("group", "usage", "ada", status=1).stderr
    ada.run("group", "usage", status=1)

    cell.run("volume", "remove-standby", "lasers")
    cell.kill_node("file-1")
    [row] = cell.run_json("group", "usage", "optics", "--timeout", 20, status=3)
    assert row["volume_count"] == 2 and row["unmeasured_count"] >= 1
