# A standby was evicted after every fill

Found by the independent test of the standby.

**Symptom.** "This copy lacks snapshot 2", after a primary failed with an unmirrored deletion, or after a repair of lost metadata.

**Cause.** The fill listed snapshots without their labels, so the standby chose a base after a missing one. Mirrored metadata also listed snapshots
that no stream can carry.

**Fix.** The list has the labels, and mirrored metadata omits snapshots from before a loss of metadata.

**Failed attempt.** At first, a move to the standby's server then deleted those snapshots. It now fails like any other move.

**Cost.** A failover loses the latter snapshots.

**Test.** `test_standby_retention.py::test_former_primary_gets_back_a_snapshot_whose_deletion_was_not_mirrored`;
`test_movable_volumes.py::test_snapshots_from_before_a_repair_of_lost_metadata_follow_their_volume`.
