# A move to the standby's server stops the volume if its commit loses the majority (not fixed)

It remained from [move-stops-reads.md](move-stops-reads.md).

**Cause.** The primary stops serving and then proposes the promotion. Without a reply it cannot resume, because the standby serves at once if it learns of the commit.

**Option, not built.** The primary could serve until it learns of the promotion, if the standby waited for its confirmation or for the end of its lease. That lease covers all volumes of the two
servers, so ending it evicts the other standbys. A lease for each volume changes the rule that keeps two servers from both serving, to shorten an outage that ends with the majority's.

**Test.** `test_standby_retention.py::test_move_to_the_standby_keeps_serving_if_its_commit_loses_the_majority`, an expected failure.
