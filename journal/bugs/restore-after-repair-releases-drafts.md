# A restore after a repair published unreleased contents

Found by the independent test of the recovery fixes.

**Symptom.** A volume without read-only sites was released, edited, and repaired after a loss of metadata. A restore in place, or a recovery from its standby, then released the restored contents, although the release was readable.

**Cause.** The restore omitted a release from before the loss, because that may lack inodes. The tool then took the release for lost.

**Fix.** The restore keeps that release, as a move does. The volume records the epoch of the loss, so no difference builds on it.

**Cost.** The release lacks the inodes that it had only in part. As before the restore, a read-only site cannot fetch it from the volume. If all its sites have lost it, the restore asks for `volume release`.

**Test.** `test_movable_volumes.py::test_snapshots_from_before_a_repair_of_lost_metadata_follow_their_volume[restore]` and `test_standby_and_damage.py::test_recovery_from_a_standby_keeps_the_snapshots_from_before_a_repair`.
