# Recovery from an evicted standby lost its snapshots and release

Found by the independent test of the operator's tools.

**Symptom.** After `volume promote` or `restore-server`, all snapshots were gone, and unreleased contents were released.

**Cause.** A restore copied snapshots only from the read-write copy that it replaced.

**Fix.** The tool names the standby, from which the server pulls them. A standby also keeps its snapshots' names while it catches up.

**Cost.** At first, [space for a second copy](restore-duplicates-snapshot-data.md).

**Test.** `test_standby_and_damage.py::test_recovery_from_a_standby_keeps_its_snapshots_and_release`.
