# A temporary read error condemned a dump

**Found by:** The independent test of backup and restore.

**Symptom:** After one `EIO` in verification and a prune, an intact dump could never be restored.
Without the catalog, a damaged dump was preferred to its replacement.

**Cause:** Compaction copied the catalog's mark into the new pack, nothing read a marked dump again,
and the search took a state's oldest dump.

**Fix:** Marks in packs are neither written nor believed. Verification reads marked dumps again, a
restore tries them as a last resort, and the newest dump of a state is preferred.

**Test:** `tests/fault/test_backup_history.py::test_temporary_read_error_condemns_no_dump`. Also the
test after it.
