# A move to the trash skipped a shared mount's modes

Found by the independent test of access checks.

**Symptom.** A local user moved another user's 0700 directory into a trash in another volume. All copies belonged to root, so the caller could not read or delete them.

**Cause.** The daemon copies and removes the tree with the mount's token, and the kernel checks only the top entry.

**Fix.** The daemon checks each entry's mode and its directory's sticky bit before it copies. The copies belong to the caller, as with `mv`.

**Cost.** None measured.

**Test.** `test_shared_mount_modes.py::test_move_to_the_trash_applies_modes`.
