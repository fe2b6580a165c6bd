# A volume could not move with its snapshots from before a repair

Reported by the independent test of the fixes of servers and tools. It remained from [volumes-that-cannot-move.md](volumes-that-cannot-move.md).

**Symptom.** After a repair of lost metadata, `volume move` and `server drain` failed until the operator deleted the earlier snapshots, even if the target was the standby, which had them.
A restore in place omitted them.

**Cause.** Only [a standby](failover-loses-damaged-snapshots.md) asked for a comparison of all nodes.

**Fix.** Moves and restores ask for it too, and the target records the epoch of the loss. A move still omits the server's own snapshots from before the loss.

**Cost.** That of a standby's fill: the source reads the volume's metadata up to three times for each such snapshot, and the target lacks the inodes that a snapshot has only in part.
A move of such a volume to a server of an earlier release fails.

**Test.** `test_movable_volumes.py::test_snapshots_from_before_a_repair_of_lost_metadata_follow_their_volume`, which replaces the test that expected the refusal.
