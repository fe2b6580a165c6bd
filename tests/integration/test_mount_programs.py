"""Real programs, writing through one mount and reading through another."""

import os
import random
import sqlite3
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing

import pytest

from support.mount import requires_shared_mappings, run_program

MAKEFILE = "program: main.o value.o\n\t$(CC) -o $@ $^\n"
MAIN_SOURCE = '#include <stdio.h>\nextern int value;\nint main(void) { printf("%d", value); }\n'


@pytest.fixture
def source_tree(tmp_path):
    generator = random.Random(1)
    root = tmp_path / "source"
    for index in range(100):
        path = root / f"module{index % 7}" / f"part{index % 3}" / f"file{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(int(generator.lognormvariate(8, 2))))
    (root / "large").write_bytes(generator.randbytes(3_000_000))
    (root / "Makefile").write_text(MAKEFILE)
    (root / "main.c").write_text(MAIN_SOURCE)
    (root / "value.c").write_text("int value = 1;\n")
    (root / "symlink").symlink_to("main.c")
    os.link(root / "large", root / "module0" / "hard_link")
    return root


def test_untar_build_and_read_back(mount_pair, source_tree, tmp_path):
    first, second = mount_pair
    run_program("tar", "-cf", tmp_path / "source.tar", "source", cwd=tmp_path)
    run_program("tar", "-xf", tmp_path / "source.tar", cwd=first)
    run_program("tar", "--compare", "-f", tmp_path / "source.tar", cwd=second)
    run_program("diff", "-r", source_tree, second / "source")

    run_program("make", "-j2", cwd=first / "source")
    assert run_program(second / "source/program") == "1"
    run_program("make", "--question", cwd=second / "source")
    (first / "source/value.c").write_text("int value = 2;\n")
    assert "main.c" not in run_program("make", cwd=second / "source")
    assert run_program(first / "source/program") == "2"


def test_rsync_preserves_everything(mount_pair, source_tree):
    first, second = mount_pair
    run_program("rsync", "-aHS", source_tree, first)
    assert run_program("rsync", "-aHc", "--itemize-changes", source_tree, second) == ""


def test_git_works_from_both_mounts(mount_pair, source_tree):
    first, second = (path / "source" for path in mount_pair)
    git = ["git", "-c", "user.name=test", "-c", "user.email=test@example.org"]
    run_program("cp", "-a", source_tree, first)
    run_program(*git, "init", cwd=first)
    run_program(*git, "add", "--all", cwd=first)
    run_program(*git, "commit", "-m", "First", cwd=first)
    # diff-files trusts the inode numbers and times that the other mount put in the index.
    assert run_program(*git, "diff-files", cwd=second) == ""
    (second / "value.c").write_text("int value = 3;\n")
    assert run_program(*git, "status", "--porcelain", cwd=first) == " M value.c\n"
    run_program(*git, "commit", "-am", "Second", cwd=second)
    run_program(*git, "gc", cwd=second)
    run_program(*git, "fsck", "--strict", cwd=first)
    run_program(*git, "checkout", "HEAD~", cwd=first)
    assert (second / "value.c").read_text() == "int value = 1;\n"


def test_python_virtual_environment(mount_pair):
    first, second = (path / "environment" for path in mount_pair)
    run_program(sys.executable, "-m", "venv", "--copies", first)
    assert str(second) in run_program(second / "bin/python", "-m", "pip", "--version")


@pytest.mark.parametrize("options", [
    "--ioengine=psync --rw=randrw --bsrange=512-128k",
    "--ioengine=psync --rw=write --bs=1m",
    "--ioengine=mmap --rw=randwrite --bs=16k",
    "--ioengine=libaio --rw=randwrite --bs=64k --direct=1 --iodepth=8",
])
def test_fio_verifies_on_both_mounts(mount_pair, options):
    command = ["fio", "--name=job", "--size=8m", "--verify=crc32c", "--verify_state_save=0"]
    run_program(*command, *options.split(), cwd=mount_pair[0])
    run_program(*command, *options.split(), "--verify_only", cwd=mount_pair[1])


def connect_database(path):
    return closing(sqlite3.connect(path, timeout=120, isolation_level=None))


def create_counter(path, journal_mode):
    with connect_database(path) as database:
        database.execute(f"PRAGMA journal_mode = {journal_mode}")
        database.execute("CREATE TABLE counter AS SELECT 0 AS value")


def increment_counter(path, update_count):
    with connect_database(path) as database:
        for _ in range(update_count):
            database.execute("UPDATE counter SET value = value + 1")


def read_counter(path):
    with connect_database(path) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return database.execute("SELECT value FROM counter").fetchone()[0]


@pytest.mark.parametrize("journal_mode, mount_indexes", [
    ("DELETE", [0, 1, 0, 1]), pytest.param("WAL", [0, 0], marks=requires_shared_mappings)])
def test_sqlite_keeps_concurrent_updates(mount_pair, journal_mode, mount_indexes):
    paths = [mount_pair[index] / "database" for index in mount_indexes]
    create_counter(paths[0], journal_mode)
    with ProcessPoolExecutor(len(paths)) as executor:
        list(executor.map(increment_counter, paths, [25] * len(paths)))
    assert read_counter(mount_pair[1] / "database") == 25 * len(paths)


@requires_shared_mappings
def test_sqlite_wal_works_on_a_second_machine(mount_pair):
    first, second = (path / "database" for path in mount_pair)
    create_counter(first, "WAL")
    with connect_database(first) as database:
        database.execute("UPDATE counter SET value = 7")
        increment_counter(second, 1)
        assert database.execute("SELECT value FROM counter").fetchall() == [(8,)]
    increment_counter(second, 1)
    assert read_counter(first) == 9
