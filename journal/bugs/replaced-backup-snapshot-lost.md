# Files in a replaced backup snapshot got `ESTALE` after a restart or move

Found by a review of the project's own records. It remained from [backup-snapshot-refresh.md](backup-snapshot-refresh.md).

**Cause.** Only a pin in memory kept the snapshot.

**Fix.** The commit that replaces a backup snapshot with readers gives it the label `held:ID`. The server removes that when no reader has renewed its hold for 20 s of service.

**Cost.** A move copies such a snapshot too. One that is replaced between a restart and its reader's first renewal still gets no label.

**Test.** `test_release_visibility.py::test_replaced_backup_snapshot_stays_open_through_an_event`.
