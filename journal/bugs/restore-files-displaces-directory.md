# `restore-files` put a file in place of a directory or mount point

Found by the independent test of the mount.

**Symptom.** `--to VOLUME:/mounted/` disconnected the mounted volume, and `--to VOLUME:/OldFiles` hid the snapshots.

**Cause.** The command renames the target out of the way, so the server's checks never ran.

**Fix.** It checks the target before it copies.

**Cost.** None.

**Test.** `test_command_reports.py::test_restored_file_displaces_no_directory`.
