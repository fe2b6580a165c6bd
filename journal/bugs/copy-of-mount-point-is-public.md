# The copy of a private volume was readable by everybody

- **Found by** the independent test of users' programs.
- **Symptom:** `cp -a` and `rsync -a` copied a volume whose root had mode 0700 with mode 0755.
- **Cause:** they read the mode of the mount point before they enter it, and that was a placeholder.
- **Fix:** [the placeholder is private](../provisional-modes.md).
- **Tests:** `test_mount_name_space.py::test_copy_of_an_unentered_mount_point_is_private`, `test_shared_mount_modes.py::test_untraced_users_pass_a_mount_point_that_stat_shows_as_private`.
