"""The planted defects of scripts/check_mutations.sh must follow the code that they change."""

import subprocess

import pytest

from support.cell import REPOSITORY_ROOT

PATCH_PATHS = sorted((REPOSITORY_ROOT / "tests/campaign/mutations").glob("*.patch"))


@pytest.mark.parametrize("patch_path", PATCH_PATHS, ids=lambda path: path.stem)
def test_patch_applies(patch_path):
    subprocess.run(["patch", "--dry-run", "--force", "--strip=1", "--input", patch_path],
                   cwd=REPOSITORY_ROOT, check=True)
