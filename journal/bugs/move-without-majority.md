# A moved volume was unreachable without a majority

Found by the independent test of the location database.

**Symptom.** Clients ignored the redirect if the entry had changed during the move. A source that restarted after the handoff did not tell its target.

**Cause.** The redirect had the generation of the job's start. A restarted server planned nothing before a linearizable read.

**Fix.** The redirect is newer than the entry that the server knows. A stored handoff is repeated without a majority.

**Cost.** None.

**Test.** `test_uncertain_jobs.py::test_moved_volume_is_reachable_without_a_majority` covers the redirect. Only the finder's script covers the
restart.
