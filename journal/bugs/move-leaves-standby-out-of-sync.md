# A move left its volume with one copy

**Found by** the independent test of the operator's tools.

**Symptom.** A standby that restarted during a move did not catch up until its end. A healthy one was evicted before the last rounds, while writes were still acknowledged. A loss of the source's disk lost
those writes.

**Cause.** The move forbade fills from its start, because a fill can label a snapshot that the target has passed. It evicted the standby before it withdrew the callbacks.

**Fix.** Fills run until the copy has converged, and the move omits a standby's base that its target has passed. The source blocks writes before the eviction.

**Cost.** Writes wait for the eviction too. A volume with a standby takes one more round.

**Limits.** After an aborted handoff, or an eviction that took over 2 s, the volume has one copy until the standby has caught up or the move has ended.

**Test.** In `test_standby_during_moves.py`: `test_standby_catches_up_during_a_move` and `test_move_acknowledges_no_write_after_it_has_evicted_the_standby`.
