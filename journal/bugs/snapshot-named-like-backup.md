# `delete-snapshot` deleted the backup snapshot instead of a named one

Found by the independent test of the storage engine.

**Symptom.** With a snapshot named `NAME.backup`, `--kind named` deleted the other.

**Cause.** The name was matched before the kind.

**Fix.** The kind decides, and that name is reserved.

**Cost.** None.

**Test.** `test_commit_conditions.py::test_named_snapshot_is_never_confused_with_the_backup_snapshot`.
