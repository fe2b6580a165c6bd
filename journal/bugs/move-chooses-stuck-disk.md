# A move chose a stuck disk beside a healthy one

Found by the independent test of [an earlier fix](stuck-former-standby-blocks-fill.md).

**Symptom.** The move waited until it was cancelled, or failed after 5 minutes.

**Cause.** The choice of a partition for any new copy considered only its free space and whether it had failed.

**Fix.** A partition on which a write has waited for 2 s gets the minimal weight, like one without space. A disk without a pending write cannot be known to be stuck.

**Cost.** None.

**Test.** `test_standby_during_moves.py::test_move_avoids_a_stuck_disk`.
