# `backup run` and `check run` did not follow a failover

Found by the independent test of standbys.

**Symptom.** They retried the dead server for 25 s and exited with 3, although the standby served.

**Cause.** They looked a volume up again only after a redirect.

**Fix.** They also do so after a transient error, if its standby was in sync.

**Cost.** None.

**Test.** `test_recovery_with_standbys.py::test_run_follows_a_failover`.
