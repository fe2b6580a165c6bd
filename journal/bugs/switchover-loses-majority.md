# A move to the standby's server stopped the volume if its commit lost the majority

It remained from [move-stops-reads.md](move-stops-reads.md).

**Cause.** The primary stopped serving and then proposed the promotion. Without a reply it could not resume, because the standby served at once if it learned of the commit.

**Fix.** The order is reversed. The primary proposes the promotion and keeps serving as one of a pair. Whichever server learns of the commit passes the entry to the other (`AnnouncePromotion`).
The standby serves once the primary has confirmed that it has stopped. Without that reply it revokes the lease and waits for its expiry. The reply to a lease renewal says that the standby
does this, so a primary keeps the earlier order with a standby of 0.3.0.

**Regression,** found by the independent test of this fix. A primary of 0.3.0 lacks `AnnouncePromotion`, so each move from it revoked the lease and evicted the other standbys.
Such a primary has stopped before it proposes, so its `kUnsupported` now counts as the confirmation. This was checked by hand, since the tests have no programs of 0.3.0.
A later review asked whether a restarted standby could misread that error. It cannot: the only other proposer is the standby, after it has revoked the lease and seen it expire.
[A one-way cut](one-way-cut-evicts-standbys.md) caused the same eviction.

**Cost.** One or two calls for each exchange of roles, instead of a linearizable read. If the primary fails at that moment, the volume waits up to 2.5 s, and the revocation evicts the other
standbys between the two servers.

**Test.** `test_standby_retention.py::test_move_to_the_standby_keeps_serving_if_its_commit_loses_the_majority`. The simulation of standbys models only the earlier order.
