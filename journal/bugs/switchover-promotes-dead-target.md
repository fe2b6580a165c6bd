# A move promoted a standby that had failed while the majority was lost

A lead from the independent test of [an earlier fix](switchover-loses-majority.md), which caused it.

**Symptom.** The majority was lost during a move to the standby's server. That server failed less than a lease before the majority returned, and was promoted. The volume then waited for it.
No acknowledged write was lost: after `partition retire`, `volume promote` continued from the former primary, with a write from the outage.

**Cause.** The primary showed with a mirrored commit that the standby worked, and then proposed the promotion for as long as the outage lasted. A proposal cannot be withdrawn.

**Fix.** The move waits for a majority before that commit, which gets a failed standby evicted.

**Regression,** found by the independent test of this fix. With a round trip of over 1 s to the location servers, no attempt succeeded. A late reply now counts for the next attempt. This was checked by hand.

**Unchanged.** A target that fails after that commit has passed the handoff. As in any move, the volume waits for it, unless its new standby has caught up.

**Cost.** One linearizable read for each exchange of roles.

**Test.** `test_standby_retention.py::test_move_does_not_promote_a_standby_that_failed_while_the_majority_was_lost`.
