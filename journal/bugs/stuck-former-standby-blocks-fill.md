# A former standby on a stuck disk blocked the fill of the next one

Found by the independent test of [an earlier fix](aborted-handoff-deletes-standby.md), before which the move failed.

**Symptom.** A volume moved to the second disk of its standby's server, whose first disk was stuck. The new standby stayed out of sync.

**Cause.** The steps of a pair run in sequence. The removal of the former standby came first, and waited for the disk.

**Fix.** The removal is planned only while that disk is not stalled.

**Second fix.** A disk that stuck during the removal, or less than 2 s before it, blocked the fill too. The steps now continue once it is stalled. The removal keeps the standby's lock,
so no other copy can take its slot. The disk of an unfinished replacement counts too, which no test shows.

**Cost.** None.

**Test.** `test_standby_during_moves.py`: `test_former_standby_on_a_stuck_disk_does_not_block_the_next_fill` and `test_stalled_removal_of_a_former_standby_does_not_block_the_next_fill`.
