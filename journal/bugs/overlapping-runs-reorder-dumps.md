# Overlapping runs made a restore return the older state

Found by the independent test of standbys.

**Symptom.** A run that began first, but cloned a volume last, had its dump ordered first. Pruning then removed it.

**Cause.** Dumps were ordered by the number that a run takes at its start, a regression from the fix for wrong clocks.

**Fix.** If the time and the snapshot ID of two dumps agree on their order, they override the run's number.

**Cost.** None.

**Test.** `test_backup_history.py::test_run_that_began_first_can_take_the_newest_state`.
