# A former primary replaced a newer backup or release

Found by the independent test of the operator's tools.

**Symptom.** An isolated primary stored commits that it could not acknowledge, and its standby took over. After the loss of that one's disk, `restore-server` and `volume promote` continued from the
former primary, and lost an acknowledged write that the backup or release had.

**Cause.** The tools compared volume versions, which both copies use for different commits after a failover.

**Fix.** A copy whose epoch has not passed the stream's snapshot is older, whatever its version. A failover raises the epoch by more than a volume has snapshots. Two standbys are ordered by epoch too.

**Cost.** None. A server of an earlier release reports no epoch, and is still compared by version.

**Test.** `test_recovery_with_standbys.py::test_unacknowledged_commits_make_no_standby_newer`.
