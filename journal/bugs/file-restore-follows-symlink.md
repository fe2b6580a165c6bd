# `file restore --overwrite` of a symbolic link overwrote its target's files

Found by the independent test of the users' features, before their release.

**Symptom.** The link `current` had been changed from `first` to `second`. Restoring it left the link as it was, replaced the newer files in `second`, and reported success.

**Cause.** The argument was resolved through its last component if that led to a directory.

**Fix.** The last component is not followed, unless it has a trailing slash.

**Test.** `test_restore_of_a_symlink_leaves_its_target_alone`.
