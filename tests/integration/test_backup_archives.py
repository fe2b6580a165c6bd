"""Exported archives and extracted trees have what the volume had, or the command says why not."""

import os
import random
import subprocess

import pytest

from support.backup import BackedUpVolume, read_tree


@pytest.fixture
def volume(cell, tmp_path):
    return BackedUpVolume(cell, tmp_path)


@pytest.mark.parametrize("program", ["tar", "bsdtar"])
def test_sparse_files_keep_their_names_and_contents(volume, start_mount, tmp_path, program):
    root = start_mount(volume.cell, volume.name).path
    # Both sides of the limits of a ustar header.
    for directory in (".", "d" * 148, "d" * 149, "d" * 200 + "/" + "e" * 200):
        (root / directory).mkdir(parents=True, exist_ok=True)
        for name in ("short", "caf\u00e9", "f" * 96, "f" * 99, "f" * 120, "f" * 121):
            with (root / directory / name).open("wb", buffering=0) as file:
                for offset in (0, 100, 5000, 70_001):
                    file.seek(offset)
                    file.write(random.randbytes(7))
                file.truncate(200_003 if len(name) % 2 else 70_008)
    volume.back_up()
    volume.cell.run("backup", "export", volume.name, "--repository", volume.repository,
                    "--output", tmp_path / "archive.tar")
    (tmp_path / "output").mkdir()
    subprocess.run([program, "-xf", tmp_path / "archive.tar", "-C", tmp_path / "output"],
                   check=True)
    assert read_tree(tmp_path / "output") == read_tree(root)


def extract_export(volume, tmp_path, program, user_id):
    volume.back_up()
    archive = volume.cell.run("backup", "export", volume.name, "--repository", volume.repository,
                              "--output", "-").stdout
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    os.chown(output_directory, user_id, user_id)
    subprocess.run([program, "-xf", "-"], input=archive, cwd=output_directory, user=user_id,
                   group=user_id, umask=0o022, check=True)
    return output_directory


@pytest.mark.parametrize("user_id", [0, 65534])
@pytest.mark.parametrize("program", ["tar", "bsdtar"])
def test_directories_keep_their_files_modes_and_times(volume, start_mount, tmp_path, program,
                                                      user_id):
    root = start_mount(volume.cell, volume.name).path
    modes = {"a": 0o555, "a-b": 0o750, "a/x": 0o555, "a/y": 0o700, "b": 0o755, "b/z": 0o500}
    for name in modes:
        (root / name).mkdir()
        (root / name / "file").write_text(name)
        (root / name / "link").symlink_to("../small")
    for name, mode in modes.items():
        os.utime(root / name, (10**9, 10**9))
        (root / name).chmod(mode)
    output_directory = extract_export(volume, tmp_path, program, user_id)
    for name, mode in modes.items():
        directory = output_directory / name
        assert (directory / "file").read_text() == name
        assert os.readlink(directory / "link") == "../small"
        assert (directory.stat().st_mode & 0o777, directory.stat().st_mtime) == (mode, 10**9), name


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_read_only_directory_keeps_a_hard_linked_symlink(volume, start_mount, tmp_path):
    directory = start_mount(volume.cell, volume.name).path / "directory"
    directory.mkdir()
    (directory / "first").symlink_to("../small")
    os.link(directory / "first", directory / "second", follow_symlinks=False)
    directory.chmod(0o555)
    output_directory = extract_export(volume, tmp_path, "tar", 65534)
    assert os.readlink(output_directory / "directory/second") == "../small"


def test_extraction_keeps_or_names_set_id_bits(volume, start_mount, tmp_path):
    root = start_mount(volume.cell, volume.name).path
    (root / "shared").mkdir()
    (root / "shared").chmod(0o2775)
    (root / "small").chmod(0o4755)
    volume.back_up()
    result = volume.cell.run("backup", "extract", volume.name, "--repository", volume.repository,
                             "--output", tmp_path / "output")
    assert (tmp_path / "output/shared").stat().st_mode & 0o7777 == 0o2775
    assert (tmp_path / "output/small").stat().st_mode & 0o7777 == 0o755
    assert b"output/small" in result.stderr


def test_extraction_keeps_or_reports_a_large_attribute(volume, start_mount, tmp_path):
    root = start_mount(volume.cell, volume.name).path
    os.setxattr(root / "small", "user.notes", b"x" * 20_000)  # Exceeds the limit of ext4.
    volume.back_up()
    result = volume.cell.run("backup", "extract", volume.name, "--repository", volume.repository,
                             "--output", tmp_path / "output", status=None)
    assert read_tree(tmp_path / "output") == volume.files
    is_stored = "user.notes" in os.listxattr(tmp_path / "output/small")
    assert result.returncode == (0 if is_stored else 3)
    assert is_stored or b"output/small" in result.stderr
