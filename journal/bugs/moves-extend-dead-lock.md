# Repeated moves kept a dead client's lock

Found by an independent test, in which the lock lasted 103 s.

**Symptom.** While a volume moved more often than every 20 s, no other client got the lock of a dead one.

**Cause.** Holds are in memory, so each target gave every holder a full one.

**Fix.** `DecideMove` lists the holders that never renewed at the source, with the time for which the volume has been served since. The target shortens their holds by that.
The source measures it after the handoff, so no successful renewal can follow. A holder that renewed at the source still gets a full hold, because it must find the target.
A server of an earlier release ignores the list or sends none, which gives a full hold.

**Rejected.** Storing that time in the lock's record. A renewal would then need a commit, or a restart would shorten a live client's hold.

**Unchanged.** A restart or a promotion of the standby gives a full hold, since the new process knows of no renewals. An expected failure shows that for moves to the standby.

**Cost.** The source parses the volume's lock records once more during a handoff.

**Tests.** `test_locks_during_moves.py`, `HoldTable.OnlyARenewalRestartsAHoldDuringRepeatedMoves`.
