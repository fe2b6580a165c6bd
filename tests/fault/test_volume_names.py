"""What a path means once a command has given its volume's name another meaning."""

import errno
import os
import subprocess
import time

import pytest

from support.cell import wait_until
from support.mount import expect_errno, run_program
from support.node_firewall import NodeFirewall
from support.volumes import wait_for_replicas


def create_marked_volumes(cell):
    """Two volumes on different servers, whose file directory/marker holds b"old" and b"new"."""
    names = []
    for server, marker in (("file-1", b"old"), ("file-0", b"new")):
        names.append(cell.create_volume("--server", server))
        cell.run("file", "mkdir", f"{names[-1]}:/directory")
        cell.write_file(f"{names[-1]}:/directory/marker", marker)
    return names


def mount_below_parent(cell, start_mount, name):
    """Returns a mount, and its path to the volume."""
    parent = cell.create_volume("--server", "file-0")
    cell.run("mountpoint", "create", f"{parent}:/child", name)
    mount = start_mount(cell, parent)
    assert (mount.path / "child/directory/marker").read_bytes() == b"old"
    return mount, mount.path / "child"


def replace_volume(cell, name, successor):
    cell.run("volume", "rename", name, f"{name}.old")
    cell.run("volume", "rename", successor, name)


@pytest.mark.parametrize("change", ["rename", "remove", "rename_while_frozen"])
def test_write_reaches_the_volume_that_has_the_name(cell, start_mount, change):
    name, successor = create_marked_volumes(cell)
    mount, root = mount_below_parent(cell, start_mount, name)
    if change == "rename_while_frozen":
        mount.pause()
    if change == "remove":
        cell.run("volume", "remove", name)
        cell.run("volume", "rename", successor, name)
    else:
        replace_volume(cell, name, successor)
    mount.resume()
    (root / "directory/essay").write_bytes(b"saved")
    assert cell.read_file(f"{name}:/directory/essay") == b"saved"


def test_rename_between_the_former_and_the_new_volume_is_refused(cell, start_mount):
    name, successor = create_marked_volumes(cell)
    _, root = mount_below_parent(cell, start_mount, name)
    former_directory = os.open(root / "directory", os.O_RDONLY)
    try:
        replace_volume(cell, name, successor)
        wait_until(lambda: (root / "directory/marker").read_bytes() == b"new")
        (root / "draft").write_bytes(b"draft")
        with expect_errno(errno.EXDEV):
            os.rename(root / "draft", "marker", dst_dir_fd=former_directory)
    finally:
        os.close(former_directory)
    assert cell.read_file(f"{name}:/directory/marker") == b"new"


def test_first_release_ends_access_to_the_read_write_volume(cell, start_mount):
    name, _ = create_marked_volumes(cell)
    _, root = mount_below_parent(cell, start_mount, name)
    cell.run("volume", "add-replica", name, "file-0")
    cell.run("volume", "release", name)
    with expect_errno(errno.EROFS):
        (root / "directory/marker").write_bytes(b"wrong")
    cell.write_file(f"{name}:/directory/marker", b"unreleased")
    assert (root / "directory/marker").read_bytes() == b"old"


def test_released_volumes_swap_names(cell, start_mount):
    name, successor = create_marked_volumes(cell)
    for volume in (name, successor):
        cell.run("volume", "add-replica", volume, "file-2", "file-3")
        cell.run("volume", "release", volume)
    _, root = mount_below_parent(cell, start_mount, name)
    replace_volume(cell, name, successor)
    assert (root / "directory/marker").read_bytes() == b"new"


@pytest.mark.parametrize("is_released", [False, True])
def test_read_reaches_the_successor_of_a_purged_volume(cell, start_mount, is_released):
    name, successor = create_marked_volumes(cell)
    if is_released:
        cell.run("volume", "add-replica", name, "file-2")
        cell.run("volume", "release", name)
    _, root = mount_below_parent(cell, start_mount, name)
    cell.run("volume", "remove", name, "--purge")
    cell.run("volume", "rename", successor, name)
    assert (root / "directory/marker").read_bytes() == b"new"
    assert name not in str(cell.run_json("volume", "list", "--removed"))


def test_write_reaches_the_restored_volume(cell, start_mount, tmp_path):
    name, _ = create_marked_volumes(cell)
    cell.run("volume", "dump", name, "--output", tmp_path / "dump")
    _, root = mount_below_parent(cell, start_mount, name)
    cell.run("volume", "restore", name, "--input", tmp_path / "dump")
    (root / "directory/essay").write_bytes(b"saved")
    assert cell.read_file(f"{name}:/directory/essay") == b"saved"


def test_name_is_confirmed_without_a_location_server(start_cell, start_mount):
    cell = start_cell(file_servers=2, location_servers=1)
    name, _ = create_marked_volumes(cell)
    _, root = mount_below_parent(cell, start_mount, name)
    # Ends the callback on the whole volume, and with it the confirmation of the name.
    cell.run("acl", "set", f"{name}:/", "system:anyuser", "read")
    cell.kill_node("location-0")
    (root / "essay").write_bytes(b"saved")
    assert sorted(os.listdir(root)) == ["directory", "essay"]


def test_name_leaves_a_volume_whose_server_is_dead(start_cell, start_mount):
    cell = start_cell(file_servers=2, location_servers=1)
    name, successor = create_marked_volumes(cell)
    _, root = mount_below_parent(cell, start_mount, name)
    cell.kill_node("file-1")
    rename = cell.run("volume", "rename", name, f"{name}.old", "--timeout", 6, status=3)
    assert b"is committed" in rename.stderr and b"file-1" in rename.stderr
    cell.run("volume", "rename", successor, name)
    assert (root / "directory/marker").read_bytes() == b"new"


def test_removal_follows_a_failover(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name = cell.create_volume("--server", "file-1")
    cell.run("volume", "add-standby", name, "file-2")
    cell.pause_node("file-1")
    try:
        cell.run("volume", "remove", name, "--timeout", 25)
    finally:
        cell.resume_node("file-1")


def test_release_does_not_go_back_across_a_restore_and_a_remount(start_cell, start_mount, tmp_path):
    cell = start_cell(file_servers=3, location_servers=3)
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1", "file-2")
    cell.write_file(f"{name}:/version", b"1")
    cell.run("volume", "release", name)
    wait_for_replicas(cell, name)
    cell.run("volume", "dump", name, "--output", tmp_path / "dump")
    lagging_nodes = ("location-2", "file-2")
    for node in lagging_nodes:
        cell.kill_node(node)
    cell.wait_for_sync_site()
    cell.run("volume", "restore", name, "--input", tmp_path / "dump")
    cell.write_file(f"{name}:/version", b"2")
    cell.run("volume", "release", name)
    mount = start_mount(cell, f"{name}.readonly", "--outage-timeout", "5s")
    assert (mount.path / "version").read_bytes() == b"2"
    mount.stop()
    for node in ("file-0", "file-1", "location-0", "location-1"):
        cell.kill_node(node)
    (cell.directory / "nodes/file-2/run/heartbeat-v1").unlink()  # As a reboot does.
    for node in lagging_nodes:
        cell.run("cluster", "start", cell.directory, node, "--timeout", 1, status=None)
    wait_until(lambda: cell.read_file(f"{name}.readonly:/version", status=None) == b"1")
    mount.start()
    with expect_errno(errno.EIO, errno.ETIMEDOUT):
        (mount.path / "version").read_bytes()


def test_change_of_settings_follows_a_move_that_ends_meanwhile(client_network, start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = cell.create_volume("--server", "file-0")
    run_program("nft", "-f", "-", input=f"""
        table ip command {{
            chain output {{
                type filter hook output priority 0
                meta skgid 7000 tcp dport {cell.get_address("file-0")[1]} counter drop
            }}
        }}
    """)
    with cell.start_command("volume", "set", volume, "--quota", "1G", "--timeout", 9, group=7000,
                            stdout=subprocess.DEVNULL) as command:
        wait_until(lambda: "packets 0" not in run_program("nft", "list", "table", "ip", "command"))
        cell.run("volume", "move", volume, "file-1")
        run_program("nft", "delete", "table", "ip", "command")
        assert command.wait() == 0


def test_rename_waits_for_a_copy_that_receives_its_entry_late(client_network, start_cell):
    cell = start_cell(file_servers=2, location_servers=1)
    firewall = NodeFirewall(cell, "file-1")
    name = cell.create_volume("--server", "file-0")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    with firewall.drop_packets("location-0"):
        start_time = time.monotonic()
        cell.run("volume", "rename", name, f"{name}.old")
        # file-1 answers busy throughout, so only the call's timeout of 10 s ends the wait.
        assert time.monotonic() - start_time > 8
