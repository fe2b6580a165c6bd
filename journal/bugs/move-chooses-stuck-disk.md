# A move chose a stuck disk beside a healthy one

Found by the independent test of [an earlier fix](stuck-former-standby-blocks-fill.md).

**Symptom.** The move waited until it was cancelled, or failed after 5 minutes.

**Cause.** The choice of a partition for any new copy considered only its free space and whether it had failed.

**Fix.** A partition on which a write has waited for 2 s is chosen only if no other has the space. A disk without a pending write cannot be known to be stuck.

**Failed attempt.** The first fix gave it the same minimal weight as a partition without space. In its independent test, 4 of 12 moves during a 5 s stall then chose a disk that was too small.

**Second find.** The independent test of the operator's tools created, restored and released volumes during such a stall. They need an unknown number of bytes, so a full partition counted as large enough.
Such a copy now counts as 16 MiB. Requiring that much to spare of every copy sent small moves to the stuck disk, as the test of this fix showed. A larger restore or release can still choose a partition that is too small during a stall. It fails with a clear error, and can be repeated.

**Cost.** None.

**Test.** `test_standby_during_moves.py::test_move_avoids_a_stuck_disk`, and `test_move_waits_for_the_only_disk_with_space`; `test_stuck_partitions.py::test_new_volume_waits_for_a_stalled_partition_if_the_other_is_full`.
