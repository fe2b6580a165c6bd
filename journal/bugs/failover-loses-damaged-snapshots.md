# A failover lost the snapshots from before a repair

Found by a review of the project's own records. It was the cost of [standby-lacks-snapshot.md](standby-lacks-snapshot.md).

**Symptom.** A standby was in sync without any snapshot that preceded a repair of lost metadata.

**Cause.** Differences come from change keys, which that loss makes incomplete, so no stream carried those snapshots.

**Fix.** For a standby, the primary compares all nodes of such snapshots. It omits each inode that a snapshot has only in part, which would otherwise get zeros or a shorter listing.
The standby records the epoch of the loss, so that no backup or release builds on them after a failover.

**Cost.** A fill reads the volume's metadata up to three times for each such snapshot. On the standby, the files below a damaged directory of that snapshot are unreachable.

**Test.** `test_standby_and_damage.py::test_failover_keeps_the_snapshots_from_before_a_repair`.
