# A recovery or repair reverted the snapshots to those of an evicted standby

Found by the independent test of the fixes of servers and tools. It was a side effect of [recovery-drops-standby-snapshots.md](recovery-drops-standby-snapshots.md) and
[repair-ignores-evicted-standby.md](repair-ignores-evicted-standby.md).

**Symptom.** After `restore-server` from a backup that was newer than the standby, a deleted snapshot was back. After that, or a repair from the standby, `.backup` was as of the eviction,
and later nightly snapshots were gone.

**Cause.** The standby supplied the names as well as the data, although the damaged primary or the backup was newer.

**Fix.** Each dump's entry records the names with their volume versions, and a repair reads them from the primary. Only the current version can get a name, so one that the newer list lacks at an
earlier version was deleted. Names at the restored version go to a snapshot of the restored contents. A backup that finds a named snapshot deleted writes an entry even if no file has changed.

**Second fix.** If no file had changed between a snapshot and the backup, its deletion could not be told from its creation after that backup, and it came back. The entry now also records the volume's
epoch, which an eviction raises. A standby with a lower epoch predates the list. An idle volume gets one entry without data after each eviction.

**Limits.** No surviving disk records a deletion after both the eviction and the last backup (`test_recovery_has_the_snapshots_of_its_recovery_point`).
The database, the repository and the standby are then the same as without the deletion, so no recovery can tell. A fix needs a new record in the location database, and would
make `delete-snapshot` depend on a majority. Dropping all of the standby's names instead would lose snapshots that were never deleted. Neither was built.
Snapshots of the versions between the standby's and the backup's are lost with the disk, as without a standby.

**Cost.** About 35 bytes for each snapshot in each entry of the repository. Earlier entries have no list, and keep all of the standby's names.

**Test.** In `test_standby_and_damage.py`: `test_recovery_omits_a_snapshot_that_was_deleted_before_the_backup`, `test_recovery_omits_a_deleted_snapshot_of_an_unchanged_volume`,
`test_recovery_takes_the_snapshot_names_of_the_last_backup`,
`test_repair_from_a_standby_keeps_the_newer_backup_snapshot` and `test_repair_from_a_standby_follows_later_changes_of_snapshots`.
