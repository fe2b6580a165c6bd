# `check` and `backup` waited for an isolated former primary

**Found by** the independent test of standbys, as a lead.

**Symptom.** A primary was cut off from its standby and the majority, but not from the tool. `backup run` and `check run` waited until their calls timed out, after 120 s.

**Cause.** The former primary still listed the volume and accepted the clone, whose commit waited for a standby that had taken over.

**Fix.** Once its lease has been expired for 3 s, a primary refuses snapshot changes and checks, and ends its wait for a backup's clone or a check. The tools then ask the database for the volume's server.

**Cost.** While neither the standby nor a majority answers, the tools give up on the volume after 25 s of retries, and no longer after 2 minutes.

**Test.** `test_isolated_primary.py::test_tool_does_not_wait_for_an_isolated_former_primary`.
