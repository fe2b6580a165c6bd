# A move chose a stuck disk beside a healthy one

Found by the independent test of [an earlier fix](stuck-former-standby-blocks-fill.md).

**Symptom.** The move waited until it was cancelled, or failed after 5 minutes.

**Cause.** The choice of a partition for any new copy considered only its free space and whether it had failed.

**Fix.** A partition on which a write has waited for 2 s is chosen only if no other has the space. A disk without a pending write cannot be known to be stuck.

**Failed attempt.** The first fix gave it the same minimal weight as a partition without space. In its independent test, 4 of 12 moves during a 5 s stall then chose a disk that was too small.

**Cost.** None.

**Test.** `test_standby_during_moves.py::test_move_avoids_a_stuck_disk`, and `test_move_waits_for_the_only_disk_with_space`.
