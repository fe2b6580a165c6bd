# A restore's claim outlived a failover

**Found by** the independent record of requests.

**Symptom.** A restore waited for its input during a failover. Its claim stayed on the former primary, and blocked all mutations once the volume had returned there.

**Cause.** Only a cancellation ended the claim, and the tool kept renewing it.

**Fix.** A demotion ends the claims of tools.

**Cost.** None.

**Test.** `test_isolated_primary.py::test_failover_ends_the_claim_of_a_restore`.
