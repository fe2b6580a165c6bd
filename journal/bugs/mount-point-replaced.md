# A file or a rename replaced a mount point

Found by the independent test of the clients.

**Symptom.** `file put notes root.cell:/users/ana` succeeded and disconnected that home.

**Cause.** The server treated a mount point like a symlink, which any file may replace. Users see a directory.

**Fix.** The server refuses to replace one in CreateFile, LinkFile and RenameFile, and refuses to replace a file by one.

**Cost.** A mount point can no longer be redirected by renaming another over it. `RENAME_EXCHANGE` still swaps two.

**Test.** `test_file_command_targets.py::test_commands_refuse_to_replace_or_hide_a_directory`.
`test_rename_in_a_mount_does_not_replace_a_mount_point` covers mounts.
