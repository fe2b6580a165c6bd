# `file put` followed symlinks inside the target, but not the one that it was given

Found by the independent test of the clients and the independent test of access control.

**Symptom.** Uploading a tree in which a symlink had become a directory overwrote files outside the target. `put - LINK` replaced the link
by a file of mode 0644, although it led to a private file.

**Cause.** An existing name was resolved like a path, at every depth, if the source was a directory, and never if it was a file.

**Fix.** Only the root of the copy follows symlinks and mount points, for both kinds of source.

**Cost.** One more lookup for each `put` of a single file. A tree cannot be uploaded across mount points in one command.

**Test.** `test_file_command_targets.py::test_put_does_not_leave_the_target_tree` and `test_put_writes_through_a_named_symlink`.
