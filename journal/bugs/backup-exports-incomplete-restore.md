# A backup during `restore-cell` made its repetition incomplete

**Found by** the independent test of the operator's tools.

**Symptom.** `restore-cell` was interrupted, and a nightly run followed. The repeated command exited with 0, but a volume had no release, or two thirds of the users and volumes were missing.

**Cause.** The new export had the volume between its restore and its release, and the command took it for one that was never released. Backups were also accepted after the import's first batch.

**Fix.** The command also releases the volumes that had a release in the last export of the lost database. Backups are refused until the import is complete.

**Cost.** It reads a second export. One field in `Freshness`.

**Test.** `test_backup_history.py::test_backup_during_restore_cell_loses_no_release` and `test_backup_is_refused_after_an_interrupted_import`.
