# A command in a directory from before a restore changed another directory

Found by the independent test of the clients and the independent record of requests.

**Symptom.** `file rm notes` in a stale working directory removed `thesis/notes`.

**Cause.** The address that the mount gives to commands had no incarnation, and a restored volume reuses inode numbers.

**Fix.** The address has the incarnation, which the server checks in every call. It also has the mount's current release, so that a command
reads no older one.

**Cost.** None.

**Test.** `test_file_command_targets.py::test_command_fails_in_a_directory_that_a_restore_replaced`.
