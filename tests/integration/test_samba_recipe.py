"""The directory below the mount of docs/operator/samba.md. tests/install runs the whole recipe."""

import os
import re
import subprocess
import tempfile

import pytest

from support.cell import REPOSITORY_ROOT

SHARE_USER_ID, MOUNT_GROUP_ID = 60001, 60002


@pytest.mark.skipif(os.geteuid() != 0, reason="requires root")
def test_share_user_cannot_save_below_an_absent_mount():
    recipe = (REPOSITORY_ROOT / "docs/operator/samba.md").read_text()
    with tempfile.TemporaryDirectory() as directory:
        recipe = recipe.replace("/srv/shares/physics", directory)
        recipe = recipe.replace("physics", str(SHARE_USER_ID))
        recipe = recipe.replace("cellfs-mount", str(MOUNT_GROUP_ID))
        for command in re.findall("^install -d .*", recipe, re.MULTILINE):
            subprocess.run(command.split(), check=True)

        def can_write(group_ids):
            return subprocess.run(["touch", f"{directory}/files/saved"], user=SHARE_USER_ID,
                                  group=SHARE_USER_ID, extra_groups=group_ids).returncode == 0

        assert not can_write([])
        # fusermount3 needs write access.
        assert can_write(list(map(int, re.findall(r"SupplementaryGroups=(\d+)", recipe))))
