# A damaged catalog made a restore return an older backup

Found by the independent test of the operator's tools.

**Symptom.** After one flipped bit in an index of `catalog.sqlite`, `backup restore` exited with 0 and restored the previous dump.

**Cause.** Only the entries have checksums. A query through a damaged index omits a row without an error.

**Fix.** Every command but a backup runs SQLite's integrity check when it opens the repository, and rebuilds the catalog if that fails.

**Cost.** 2.3 s for a catalog of 300,000 dumps, on a busy machine. Other commands wait meanwhile to open the repository.

**Test.** `test_backup_history.py::test_damaged_index_of_the_catalog_hides_no_dump`.
