# A move to the standby's server delayed writes by a lease

Found by the independent test of recovery.

**Symptom.** If a mount had a file of the volume open, the first write after the move waited about 5.5 s.

**Cause.** Such a mount confirms the end of its callbacks once it has new ones. The standby waited 0.5 s for that confirmation before it served, and then inherited the leases.

**Failed attempt.** Raising that wait to 1 s raised the delay to 6 s.

**Fix.** The standby serves reads at once. Its acknowledgements wait until the former primary announces that its callbacks have ended.

**Test.** `test_standby_during_moves.py::test_move_to_the_standby_does_not_delay_writes_for_a_lease` and `test_planned_stops.py`.
