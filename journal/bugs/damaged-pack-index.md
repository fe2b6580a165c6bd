# A damaged pack index restored old data

**Found by:** The independent test of backup and restore.

**Symptom:** Without the catalog, a restore gave the previous backup with status 0.

**Cause:** Verification reported the index but changed nothing, and a rebuilt catalog skipped the
pack.

**Fix:** Verification appends a new index from the catalog, or else marks the pack's dumps for
replacement. A restore that skipped a pack exits with 3. Cost: a sealed pack can grow.

**Test:** `tests/fault/test_backup_history.py::test_verification_rebuilds_a_damaged_index`. Also the
test after it.
