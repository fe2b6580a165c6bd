# `partition retire` retired a store that was serving

Found by the independent test of the location database.

**Symptom.** Without `--force`, from a machine that could not reach the server, it exited with 0 and the volumes were offline for good.

**Cause.** The command took the failure of its own call as proof that nothing was served.

**Fix.** The commit requires what the command saw: that the server does not poll the database, or that no volume has arrived on the empty store.

**Cost.** None.

**Test.** `commit_conditions_test.cc`: `RetirementNeedsWhatTheCommandObserved`.
