"""Seeded random operations through two mounts, compared with a local file system."""

import os

import pytest

from support.random_operations import Operations

SEED_COUNT = int(os.environ.get("CELLFS_MOUNT_SEED_COUNT", 3))
OPERATION_COUNT = 1500


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("mount_count", [1, 2])
def test_results_match_a_local_file_system(mount_pair, tmp_path, mount_count, seed):
    expected = Operations(seed, [tmp_path, tmp_path])
    actual = Operations(seed, [mount_pair[0], mount_pair[mount_count - 1]])
    try:
        for index in range(OPERATION_COUNT):
            assert actual.perform_next() == expected.perform_next(), f"operation {index}"
    finally:
        actual.close()
        expected.close()
