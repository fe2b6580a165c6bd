# Evictions and job completions after a vouch undid lost changes

Found by the independent test that checks a record of requests. 0.3.0 has it too.

**Symptom.** After a vouch or a rollback, with all file servers running, up to 26 of 30 volumes with standbys had their former name, quota or removal. An undeleted volume was purged with its writes.
The same happened to a volume whose move ended while the location servers were down.

**Cause.** The eviction that follows a vouch, or a pending completion, reached the database before the server's cached entry. It gave the obsolete entry a generation after the vouch, so the cached one was refused.

**Fix.** A file server sends neither while it is returning entries. A report of completions names the last vouch that its server knows. The member refuses it after a later vouch, or while other servers are returning entries.
No rule of the state machine has changed.

**Failed attempt.** Waiting only for the caller's own entries failed in 3 of 12 runs: a move's target reports the completion too, and can lack the lost entry.
Waiting only for the servers that had reported to the member still failed once in about 40 runs: a server can reconnect later than the target.

**Limits.** A server that is down during the recovery returns its entries too late for a change that the database makes meanwhile, as the known issues say. [A purge that falls due](purge-after-lost-undelete.md) was fixed later.

**Cost.** One confirmation of the majority for each batch of completions. After a vouch, jobs end up to 5 s later.

**Test.** `test_lost_location_changes.py::test_standby_evictions_after_a_vouch_undo_no_lost_change` and `test_job_completion_after_a_vouch_undoes_no_lost_change`.
