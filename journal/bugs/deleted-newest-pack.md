# A deleted newest pack went unnoticed

Found by the independent test of backup and restore.

**Symptom.** `backup verify` succeeded, and a restore returned the previous dump with exit status 0.

**Cause.** The catalog forgot every pack that was missing.

**Fix.** It keeps a volume's newest dump as unreadable, until another is at least as new.

**Cost.** None. A catalog that is rebuilt from the packs cannot know of the loss.

**Test.** `test_backup_history.py::test_deleted_newest_pack_is_reported_until_the_next_backup`.
