# A failover lost a release that had no read-only copies

Found by the independent test of the standby.

**Symptom.** Reads failed with "lacks release", and `status` said healthy.

**Cause.** The primary labels a release after the database has committed it. Until then the snapshot has only its job's label, which a promotion
removed.

**Fix.** The promotion labels the entry's release first. `status` reports any release that neither the source nor a copy has.

**Cost.** None.

**Test.** `test_standby_retention.py::test_failover_keeps_a_release_whose_label_the_standby_lacks`.
