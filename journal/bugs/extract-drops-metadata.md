# Extraction dropped metadata silently

**Found by:** The independent test of backup and restore.

**Symptom:** A directory's set-group-ID bit and an attribute too large for ext4 were missing, with
status 0.

**Cause:** All set-ID bits were masked, and libarchive's warnings were ignored.

**Fix:** Directories keep their bits. Files lose them with a message, because root may be
extracting. Other warnings are printed and give status 3.

**Test:** `tests/integration/test_backup_archives.py`.
