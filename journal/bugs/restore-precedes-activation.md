# A restore directly after a move to the standby's server destroyed the replaced contents

Found by the independent record of clients' requests. [An earlier fix](switchover-loses-majority.md) had widened the interval to about 0.5 s.

**Symptom.** The restore kept neither a removed volume nor the snapshots. In the same interval, `restore-server` took the volume for lost, `backup restore` was refused, and listings showed it empty.

**Cause.** The promotion ends the job, but the contents stay in the standby's slot until the activation. The restore saw no read-write copy, and the promoted one was then removed as obsolete.

**Fix.** A restore and `accept-loss` wait for the activation, as moves and releases do. `volume move` returns once the new server lists the contents, or after 4 s.

**Cost.** One lookup for each `volume move`, and the wait. Until the activation, other callers still see the volume as offline, as in any failover.

**Test.** In `test_standby_during_moves.py`: `test_restore_before_the_activation_of_a_standby_keeps_its_contents` and `test_move_to_the_standby_returns_when_it_serves`.
