# Unnamed files kept their quota after a restart or restore

- **Found by:** the independent tests of storage and clients.
- **Symptom:** A killed upload, or an unlinked file in a restored backup, was never deleted.
- **Cause:** Only the first mutation of a volume ID started a search for such files.
- **Fix:** A start, a move and a restore each start one.
- **Cost:** One scan of each volume's orphan records after a start.
- **Test:** `test_killed_upload_is_deleted_after_a_restart` and
  `test_unnamed_file_of_a_restored_dump_is_deleted` in `tests/fault/test_quota_accounting.py`.
