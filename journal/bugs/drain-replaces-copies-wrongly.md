# A drain lost a release, added copies, or waited for ever

Found by the independent test of the location database and the independent record of requests.

**Symptom.** It deleted the only copy of a removed volume's release. Each repetition added a copy. It waited without limit for a copy on a dead
server.

**Cause.** The command added and removed copies in separate requests, and nothing recorded which copy replaced which.

**Fix.** The entry records the replacement. The database removes the old copy only when the new one has the release, also for a removed volume. The
wait ends after 60 s without progress.

**Cost.** A field in the entry, and the call `GetReplicaState`.

**Test.** `test_commit_conditions.py::test_drain_keeps_the_only_copy_of_a_removed_volumes_release` and
`test_drain_fails_if_only_a_stopped_server_could_take_a_copy`; `commit_conditions_test.cc`:
`RepeatedReplacementAddsOneCopyAndKeepsTheOldUntilItIsCurrent`.
