# A repository was unusable after a copy or a run by root

**Found by:** The independent test of backup and restore.

**Symptom:** A copy of `packs/` was not a repository, although the manual said so. After one backup
by root, the service account could not read the new packs.

**Cause:** Opening required `repository.toml`. New files are private, and belonged to the caller.

**Fix:** A directory with packs opens without that file. Files that root creates get the owner of
their directory.

**Test:** `tests/fault/test_backup_history.py::test_packs_alone_are_restored`. Also the test after
it.
