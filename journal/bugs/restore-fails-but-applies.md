# After a restore that was reported as failed, releases reached no reader

Found by the independent test of the location database and the independent test of the storage engine.

**Symptom.** The last sync failed, the job failed, and the restore was in effect after a restart.

**Cause.** An unknown outcome counted as a failure, so the copy had a higher incarnation than its entry.

**Fix.** The job waits for the restart. A release also reports its source's incarnation and last release number, which covers changes lost by
`location vouch`.

**Cost.** The job stays until the server restarts or the store is retired.

**Test.** `test_uncertain_jobs.py::test_exit_status_and_later_releases_are_right_whichever_sync_of_a_restore_fails`; `commit_conditions_test.cc`:
`ReleaseFollowsTheSourcesLastOneAndHasItsIncarnation`.
