# `add-standby` just after the primary's failure cancelled the failover

Found by the independent test of the operator's tools. It remained from [standby-deleted-by-command.md](standby-deleted-by-command.md).

**Symptom.** The volume was unavailable until its primary returned.

**Cause.** The database refuses to replace the standby of an unresponsive primary, but notices that later than the standby does.

**Fix.** `add-standby` and `server drain` first require an answer from the primary.

**Cost.** One call. A primary that fails after it has no standby until the new one is in sync, as documented.

**Test.** `test_standby_retention.py::test_replacement_of_a_standby_does_not_cancel_its_takeover`.
