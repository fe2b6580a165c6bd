# Recovery from a standby lost the snapshots from before a repair

Found by the independent test of the fixes of servers and tools.

**Symptom.** After a repair of lost metadata, `volume promote` and `restore-server` succeeded without a warning, and the earlier snapshots were gone.

**Cause.** Only the fill of a standby asked for such snapshots. Neither command reported the snapshots that it omitted.

**Fix.** Every pull from a standby asks for them, and a recovery also keeps the snapshot `repair`. The volume records the epoch of the loss, so that no backup or release builds on them. A recovery warns if it omits a snapshot.

**Failed attempt.** Recording the epoch with each snapshot made the restore fail: it lists the inodes of the last one.

**Cost.** A release from before the repair [was taken only later](restore-after-repair-releases-drafts.md).

**Test.** `test_standby_and_damage.py::test_recovery_from_a_standby_keeps_the_snapshots_from_before_a_repair` and `test_recovery_from_a_standby_keeps_the_repair_snapshot`. No test covers the warning.
