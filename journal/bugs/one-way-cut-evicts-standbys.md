# A move to the standby's server evicted other standbys during a one-way cut

Found by the independent test of [an earlier fix](switchover-loses-majority.md).

**Symptom.** Only the connections from the standby's server to the primary's were cut. The move evicted all other standbys between the two, which could not catch up during the cut.

**Cause.** Only the reply to the standby's own `AnnouncePromotion` confirmed that the primary had stopped. Without it, the standby revoked the lease, which all those volumes share.

**Fix.** The primary sends its announcement after it has stopped serving, and says so. If the standby's call fails, that counts as the confirmation, with inherited client leases.

**Cost.** One field in the request. A primary of 0.4.0 does not set it, so its lease is revoked as before.

**Test.** `test_standby_during_moves.py::test_move_to_the_standby_keeps_the_lease_if_its_connections_are_cut`.
