# An older or empty database became the newest backup

**Found by:** The independent test of backup and restore.

**Symptom:** After a backup through an out-of-date member, `restore-cell` lacked a user and a
volume. It also omitted, with status 0, a volume that only `backup run --volume` had stored.

**Cause:** Any export was stored as the newest. The guard against an empty cell was off with
`--volume` or a second volume. Recovery listed only exported volumes.

**Fix:** An export records its database's ID and highest generation. An older one is not stored, and
another database that was never restored is refused. `restore-cell` reports volumes that are newer
than the export.

**Test:** `tests/fault/test_backup_history.py::test_outdated_member_replaces_no_newer_export`. Also
its two neighbors.
