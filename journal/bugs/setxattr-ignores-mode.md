# `setxattr` ignored the owner's write bit

Suspected by the independent test of the operator's tools, from reading the code.

**Symptom.** On a private mount, a program could set and remove the extended attributes of a file with mode 0444.

**Cause.** The kernel leaves that check to the daemon, and the server checks only the ACL.

**Fix.** The daemon applies the mode as it does for `open`.

**Cost.** One more call if the file's status is not cached.

**Test.** `test_extended_attributes_of_a_read_only_file_cannot_be_changed` in `test_mount_posix.py`.
