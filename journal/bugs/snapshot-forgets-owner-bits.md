# Deleting a file undid `chmod u-r` in snapshots

Found by the independent test of access checks.

**Symptom.** Another user was refused a file in a snapshot after `chmod u-r`, and could read it there after `rm`.

**Cause.** The access history recorded only changes to or from a private mode.

**Fix.** It also records a change of whether the owner bits allow reading. Files that are already deleted are not covered.

**Cost.** One more record for such a change.

**Test.** `test_snapshot_access_history.py::test_deleted_file_without_owner_bits_stays_closed`.
