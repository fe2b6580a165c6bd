# `backup run`, `check run` and `volume snapshot` did not follow a failover

Found by the independent test of standbys and the independent record of requests.

**Symptom.** They failed although the standby served.

**Cause.** They looked a volume up again only after a redirect.

**Fix.** They also do so after a transient error, if it has a standby.

**Cost.** None.

**Test.** `test_recovery_with_standbys.py`, the tests that follow a failover.
