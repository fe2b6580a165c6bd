# Commands refused some paths inside a mount

Found by the independent test of the clients.

**Symptom.** `get MOUNT/OldFiles/backup` failed with "inode 0 does not exist", and `put` did not create missing parents.

**Cause.** A path was addressed through its parent, which may be synthetic or missing.

**Fix.** Synthetic directories have no address, so the path's own is used. Missing parents are resolved from the nearest existing ancestor.

**Cost.** None.

**Test.** `test_file_command_targets.py::test_mounted_paths_may_name_snapshots_and_missing_parents`.
