# Backups skipped volumes that had failed over from a stuck disk

Found by the independent test of the operator's tools.

**Symptom.** While the disk hung, most runs of `backup run` failed for those volumes, although they were online. A backup or check that caused the failover waited 60 to 120 s.

**Cause.** The former primary cannot commit its demotion, so it still lists the volume. It reported the stall as `kOffline`, which a sweep does not retry. Its pending commits never ended.

**Fix.** A paired copy without a lease on a stalled disk counts like an isolated primary. It reports a failover, which also ends a backup's clone and a check, and the sweep looks the volume up again.

**Cost.** None.

**Still open.** `volume snapshot` and `volume dump` wait for their timeout. The standby may have the stuck commit, so a repeated named snapshot could report that it exists.

**Test.** In `test_stuck_partitions.py`: `test_backup_skips_a_former_primary_whose_disk_stays_stuck`, `test_tool_follows_the_failover_that_it_causes`, and an expected failure for the snapshot.
