"""The default cache directories of mounts."""

import random

from support.cell import run_cellfs

MIB = 1 << 20


def test_unused_default_caches_are_pruned(start_cell, start_mount, tmp_path):
    cell = start_cell(location_servers=1)
    contents = random.randbytes(MIB // 2)
    cell.write_file("root.cell:/file", contents)
    with cell.config_path.open("a") as config:
        config.write('\n[mount]\ndisk_cache_size = "1M"\n')
    cache_root = cell.directory / "cache/cellfs"
    cache_root.mkdir(parents=True)
    used_mount = start_mount(cell)
    (cache_root / "used").symlink_to(used_mount.cache_directory)
    assert (used_mount.path / "file").read_bytes() == contents

    for index in range(12):
        mount_directory = tmp_path / str(index)
        mount_directory.mkdir()
        cell.run("mount", mount_directory)
        try:
            assert (mount_directory / "file").read_bytes() == contents
        finally:
            run_cellfs("unmount", mount_directory)

    def count_bytes(pattern):
        return sum(path.stat().st_size for path in cache_root.glob(f"{pattern}/*/*.data"))

    assert count_bytes("used") == len(contents)
    assert 3 * MIB < count_bytes("[0-9a-f]*") <= 4 * MIB + len(contents)
