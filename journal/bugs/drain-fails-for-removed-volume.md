# A drain failed because a volume was removed meanwhile

**Found by** the independent test of the operator's tools, as a lead.

**Symptom.** `server drain` exited with 3 and "NAME (standby): no such volume".

**Cause.** Only moves ignored a volume that was removed or renamed after the listing. The replacements of standbys and read-only copies counted it as a failure.

**Fix.** All three leave it to the next pass.

**Cost.** None.

**Test.** `test_commit_conditions.py::test_drain_succeeds_if_a_volume_is_removed_during_its_standbys_fill`.
