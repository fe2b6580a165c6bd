# A restore returned another volume

**Found by:** The independent test of backup and restore.

**Symptom:** After a volume was removed, its name reused for one backup, and the volume undeleted,
restores by that name gave the other volume despite later backups.

**Cause:** A name leads to its newest entry, and an unchanged volume got an entry only if its own
name had changed.

**Fix:** An unchanged volume also gets an entry if another volume has a newer one with its name, or
if its own newest entry is of another state. Cost: one more catalog query for each unchanged volume.

**Test:** `tests/fault/test_backup_history.py::test_undeleted_volume_gets_its_name_back`.
