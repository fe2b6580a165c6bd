# One damaged snapshot cost a restored volume all of them

Found by a review of the project's own records, and, for a damaged release, by the independent test of the servers.

**Symptom.** Only the removed volume kept the intact snapshots, for 7 days.

**Cause.** The first snapshot that could not be copied discarded those before it, and ended the copying.

**Fix.** The restore skips that snapshot, and reports it.

**Cost.** Damage that all snapshots share is met once for each. With too little space, the restored volume still gets none.

**Test.** `test_recovery_with_history.py::test_restore_keeps_the_snapshots_that_are_intact`, `test_restored_releases.py::test_damaged_release_costs_a_restore_no_intact_snapshot`.
