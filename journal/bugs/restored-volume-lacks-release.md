# A release was unreadable after a restore while its copies were down

Found by the independent test of the servers.

**Symptom.** Reads of `NAME.readonly` waited, although the volume's server had the release's snapshot. The independent test of the operator's tools added that a new or emptied copy never got it.

**Cause.** A server offered each volume under one incarnation, and the release belongs to the previous one.

**Fix.** It serves `former-release` under the release's own incarnation and number, to readers and to new copies. A restore does not rewrite that snapshot's versions.

**Rejected.** Releasing again without a second server helps only if the copies are already down during the restore.

**Cost.** None. After a restart, the server needs the volume's entry from one location server first.

**Test.** `test_restored_releases.py::test_release_stays_readable_through_a_restore_while_its_copy_is_down` and `test_new_copy_gets_the_release_from_a_restored_volume`.
