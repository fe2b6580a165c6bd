# A rename did not wait for a copy that received the entry late

Found by the independent test of [an earlier fix](name-change-waits-for-former-server.md). A regression of that fix.

**Symptom.** After two renames had returned, a mount read the former volume from a copy whose link to the location servers dropped packets.

**Cause.** The limit of 1 s on busy replies also applied to read-only copies, whose calls the command does not repeat.

**Fix.** A call to a copy is retried for 10 s again.

**Cost.** None beyond 0.3.0.

**Test.** `test_volume_names.py::test_rename_waits_for_a_copy_that_receives_its_entry_late`.
