"""Restores, dumps and exports."""

import contextlib
import errno
import os
import random
import shutil
import subprocess
import tarfile

import pytest

from support.backup import BackedUpVolume, limit_file_size, read_tree
from support.cell import BIN_DIRECTORY, run_cellfs, run_supervisor, wait_until
from support.identity import create_user
from support.volumes import list_snapshot_names, put_random_tree


@pytest.fixture
def volume(cell, tmp_path):
    return BackedUpVolume(cell, tmp_path)


def test_extract_and_export_need_no_cell(volume, tmp_path):
    volume.cell.run("file", "mkdir", f"{volume.name}:/thesis")
    volume.write_file("thesis/chapter \udcff", b"text")
    volume.back_up()
    common = [volume.name, "--repository", volume.repository, "--output"]
    run_cellfs("backup", "extract", *common, tmp_path / "thesis", "--path", "/thesis")
    assert read_tree(tmp_path / "thesis") == {"chapter \udcff": b"text"}
    run_cellfs("backup", "extract", *common, tmp_path / "large", "--path", "large")
    run_cellfs("backup", "extract", *common, tmp_path / "large", "--path", "small", status=1)
    assert (tmp_path / "large").read_bytes() == volume.files["large"]

    run_cellfs("backup", "export", *common, tmp_path / "volume.tar")
    with tarfile.open(tmp_path / "volume.tar") as archive:
        archive.extractall(tmp_path / "untarred")
    assert read_tree(tmp_path / "untarred") == volume.files


def test_restore_in_place_keeps_the_replaced_contents_and_snapshots(volume, tmp_path):
    cell = volume.cell
    cell.run("volume", "dump", volume.name, "--output", tmp_path / "dump")
    dumped_files = dict(volume.files)
    cell.run("volume", "snapshot", volume.name, "draft")
    volume.write_file("later", b"written after the dump")
    restore = ("volume", "restore", volume.name, "--input", tmp_path / "dump")
    replaced_name = cell.run_json(*restore)["replaced_volume"]
    assert volume.read_volume(volume.name) == dumped_files
    cell.run("volume", "undelete", replaced_name)
    assert volume.read_volume(replaced_name) == volume.files
    assert list_snapshot_names(cell, replaced_name) == ["draft"]
    assert cell.run_json(*restore, "--discard-current")["replaced_volume"] == ""


def list_data_ranges(path):
    """Returns the size, and the offset and contents of each range that is no hole."""
    ranges = []
    with path.open("rb", buffering=0) as file:
        descriptor, end = file.fileno(), 0
        try:
            while True:
                begin = os.lseek(descriptor, end, os.SEEK_DATA)
                end = os.lseek(descriptor, begin, os.SEEK_HOLE)
                ranges.append((begin, os.pread(descriptor, end - begin, begin)))
        except OSError as error:
            assert error.errno == errno.ENXIO
    return path.stat().st_size, ranges


def test_restore_in_place_keeps_data_and_holes_that_differ_from_the_snapshot(cell, start_mount):
    name = cell.create_volume()
    root = start_mount(cell, name).path
    generator = random.Random(1)
    file_names = [str(index) for index in range(20)]

    def read_files(directory):
        return [list_data_ranges(directory / file_name) for file_name in file_names]

    def edit_files():
        for file_name in file_names * 4:
            descriptor = os.open(root / file_name, os.O_WRONLY | os.O_CREAT)
            offset, length = generator.randrange(1 << 20), generator.randrange(400_000)
            if generator.randrange(4) == 0:
                os.truncate(descriptor, offset)
            else:
                data = generator.choice([generator.randbytes, bytes])(length)
                os.pwrite(descriptor, data, offset)
            os.close(descriptor)
        return read_files(root)

    dumped_files = edit_files()
    dump = cell.run("volume", "dump", name, "--output", "-").stdout
    snapshot_files = edit_files()
    cell.run("volume", "snapshot", name, "later")
    cell.run("volume", "restore", name, "--input", "-", stdin=dump)
    root = start_mount(cell, name).path
    assert read_files(root) == dumped_files
    assert read_files(root / "OldFiles/later") == snapshot_files
    assert cell.run_json("check", "run", "--volume", name)["damaged"] == []


def test_restore_in_place_keeps_old_files(start_cell, start_mount, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-0")
    for name, contents in put_random_tree(cell, tmp_path / "many", f"{volume.name}:/many", 600,
                                          max_bytes=100).items():
        volume.files[f"many/{name}"] = contents
    volume.back_up()
    restored_files = dict(volume.files)
    snapshot_files = {"backup": restored_files}
    for index in range(3):
        volume.write_file("small", f"draft {index}".encode())
        volume.write_file(f"many/new{index}", b"only in this snapshot")
        cell.run("volume", "snapshot", volume.name, f"draft{index}")
        snapshot_files[f"draft{index}"] = volume.files
        assert volume.run_backup("restore", volume.name)["snapshot_problem"] == ""
        volume.files = dict(restored_files)

    root = start_mount(cell, volume.name).path
    for server in "file-1", "file-0":
        assert read_tree(root) == restored_files
        for name, files in snapshot_files.items():
            assert read_tree(root / "OldFiles" / name) == files
        assert cell.run_json("check", "run")["damaged"] == []
        cell.run("volume", "move", volume.name, server)
    volume.back_up()
    assert volume.read_backup() == restored_files


def test_damaged_snapshot_does_not_prevent_a_restore(volume):
    volume.back_up()
    volume.cell.run("volume", "damage", volume.name)
    assert "unreadable" in volume.run_backup("restore", volume.name)["snapshot_problem"]
    assert volume.read_volume(volume.name) == volume.files


def test_truncated_dump_leaves_no_volume(volume):
    dump = volume.cell.run("volume", "dump", volume.name, "--output", "-").stdout
    result = volume.cell.run("volume", "restore", "partial", "--input", "-", stdin=dump[:-3],
                             status=1)
    assert b"truncated" in result.stderr
    wait_until(lambda: volume.cell.run("volume", "show", "partial", status=None).returncode == 1)


def test_lost_server_is_restored(start_cell, tmp_path):
    cell = start_cell(file_servers=2)
    volumes = [BackedUpVolume(cell, tmp_path, "--server", "file-1") for _ in range(3)]
    volumes[0].run_backup("run")
    cell.kill_node("file-1")
    shutil.rmtree(cell.get_data_directory("file-1"))
    cell.get_data_directory("file-1").mkdir()
    cell.start()
    assert volumes[0].run_backup("restore-server", "file-1")["restored_count"] == 3
    volumes[0].write_file("new", b"written after the restore")
    assert volumes[0].run_backup("restore-server", "file-1")["restored_count"] == 0
    for volume in volumes:
        assert volume.read_volume(volume.name) == volume.files


def test_lost_cell_is_restored_under_a_running_mount(start_cell, start_mount, tmp_path):
    cell = start_cell(file_servers=2)
    cell.run("user", "create", "reader")
    cell.run("group", "create", "readers")
    cell.run("group", "add", "readers", "reader")
    cell.run("user", "token", "reader", "--output", tmp_path / "token")
    volume = BackedUpVolume(cell, tmp_path, "--server", "file-0")
    cell.run("acl", "set", f"{volume.name}:/", "readers", "read")
    cell.run("volume", "add-replica", volume.name, "file-1")
    cell.run("volume", "release", volume.name)
    volume.run_backup("run")
    mount = start_mount(cell, volume.name)
    (mount.path / "small").write_bytes(b"written after the backup")

    cell.stop()
    for node in cell.get_nodes():
        for directory in ("data", "run"):
            shutil.rmtree(cell.directory / "nodes" / node / directory)
        cell.get_data_directory(node).mkdir()
        program = "cellfs-locationd" if node.startswith("location") else "cellfs-fileserver"
        subprocess.run([BIN_DIRECTORY / program, "--initialize", "--config",
                        cell.get_node_config_path(node)], check=True)
    with contextlib.ExitStack() as supervisors:
        for node in cell.get_nodes():
            supervisors.enter_context(run_supervisor(cell.get_node_config_path(node)))
        wait_until(lambda: all(node["is_ready"] for node in cell.get_nodes().values()))
        wait_until(lambda: cell.run("file", "ls", "root.cell:/", status=None).returncode == 0)
        wait_until(lambda: len(cell.run_json("partition", "list")) == 2)
        refusal = cell.run("backup", "run", "--repository", volume.repository, status=1)
        assert b"restore-cell" in refusal.stderr
        assert volume.run_backup("restore-cell")["restored_count"] == 2
        assert cell.read_file(f"{volume.name}.readonly:/small",
                              token_file=tmp_path / "token") == volume.files["small"]
        wait_until(lambda: read_tree(mount.path) == volume.files)


def test_export_keeps_links_holes_and_attributes(volume, start_mount, tmp_path):
    root = start_mount(volume.cell, volume.name).path
    with (root / "sparse").open("wb") as file:
        file.seek(1 << 30)
        file.write(b"middle")
        file.truncate(2 << 30)
    with (root / "hole").open("wb") as file:
        file.truncate(1 << 30)
    os.link(root / "small", root / "hard")
    os.symlink("small", root / "soft")
    os.setxattr(root / "small", "user.key", b"value")
    os.utime(root / "small", ns=(1, 1234567890123456789))
    volume.back_up()
    common = [volume.name, "--repository", volume.repository, "--output"]
    run_cellfs("backup", "extract", *common, tmp_path / "extracted")
    archive = run_cellfs("backup", "export", *common, "-").stdout
    assert len(archive) < 6 << 20
    (tmp_path / "untarred").mkdir()
    subprocess.run(["tar", "-x", "--xattrs", "-C", tmp_path / "untarred"], input=archive,
                   check=True)
    for copy in (tmp_path / "extracted", tmp_path / "untarred"):
        assert (copy / "hard").samefile(copy / "small")
        assert os.readlink(copy / "soft") == "small"
        assert os.getxattr(copy / "small", "user.key") == b"value"
        assert (copy / "small").stat().st_mtime_ns == 1234567890123456789
        assert [(copy / name).stat().st_size for name in ("hole", "sparse")] == [1 << 30, 2 << 30]
        with (copy / "sparse").open("rb") as file:
            assert os.pread(file.fileno(), 8, (1 << 30) - 1) == b"\0middle\0"


@pytest.mark.parametrize("verb", ["extract", "export"])
def test_incomplete_extraction_is_reported_as_partly_done(volume, tmp_path, verb):
    volume.back_up()
    with volume.cell.start_command(
        "backup", verb, volume.name, "--repository", volume.repository,
        "--output", tmp_path / "output", preexec_fn=limit_file_size, stderr=subprocess.PIPE,
    ) as process:
        assert b"is incomplete" in process.stderr.read()
    assert process.returncode == 3


@pytest.mark.parametrize("command", [
    "file get {name}:/small -", "volume dump {name} --output -",
    "backup export {name} --repository {repository} --output -",
])
def test_write_error_that_only_close_reports_fails_the_command(volume, start_mount, command):
    cell = volume.cell
    cell.run("file", "rm", f"{volume.name}:/large")
    volume.back_up()
    target = cell.create_volume()
    token_file = create_user(cell, target)
    cell.run("acl", "set", f"{target}:/", target, "write")
    root = start_mount(cell, target, token_file=token_file).path
    arguments = command.format(name=volume.name, repository=volume.repository).split()
    with contextlib.suppress(OSError), (root / "output").open("wb") as output:
        cell.run("acl", "set", f"{target}:/", target, "read")
        status = cell.start_command(*arguments, stdout=output).wait()
    assert status in (1, 3)


def test_dump_is_written_through_a_symlink(volume, tmp_path):
    (tmp_path / "dump").touch()
    (tmp_path / "link").symlink_to("dump")
    volume.cell.run("volume", "dump", volume.name, "--output", tmp_path / "link")
    assert (tmp_path / "link").is_symlink() and (tmp_path / "dump").stat().st_size > 5 << 20


def test_restore_under_another_name_replaces_no_volume(volume):
    volume.back_up()
    other_name = volume.cell.create_volume()
    volume.cell.write_file(f"{other_name}:/file", b"contents")
    volume.cell.run("backup", "restore", volume.name, "--as", other_name,
                    "--repository", volume.repository, status=1)
    assert volume.read_volume(other_name) == {"file": b"contents"}
