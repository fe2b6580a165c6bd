# A restore in place filled the disk

- **Found by:** the independent test of backups.
- **Symptom:** After a user had removed all files, the restore failed, and so did writes to other
  volumes.
- **Cause:** The room for snapshots was judged by the current size, and the restored data counted as
  shared with them.
- **Fix:** The restored size is reserved while the snapshots are copied, and in full afterwards.
- **Cost:** None.
- **Test:** `test_restore_omits_the_snapshots_that_would_take_its_space`.
