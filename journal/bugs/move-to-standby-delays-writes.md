# A move to the standby's server delays writes by a lease (not fixed)

Found by the independent test of recovery.

**Symptom.** If a mount has a file of the volume open, the first write after the move waits about 5.5 s.

**Cause, not traced.** The mount does not confirm the end of its callbacks within `kMaxCallbackWait`, so the standby inherits the leases.

**Failed attempt.** Raising that wait from 0.5 s to 1 s raised the delay to 6 s. It must stay below the announcement's timeout of 1.25 s.

**Option, not built.** Withdraw the callbacks while the primary still serves, as other moves do. They would have to resume if the promotion has no majority.

**Test.** `test_standby_during_moves.py::test_move_to_the_standby_does_not_delay_writes_for_a_lease`, an expected failure.
