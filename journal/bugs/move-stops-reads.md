# A move that could not advance stopped reads on healthy servers

Found by the independent record of requests.

**Symptom.** Mounts waited for up to 5 minutes if the target's disk hung late in a move. A move to the standby's server stopped the volume while there
was no majority.

**Cause.** Rounds under withdrawn callbacks had the job's long timeout. The primary resigned before it knew that the promotion could commit.

**Fix.** Those rounds end after 5 s without progress. The primary confirms a majority before it resigns. One that is lost in the next moment still
stopped the volume, until [a later fix](switchover-loses-majority.md).

**Cost.** One linearizable read for each exchange of roles.

**Test.** `test_uncertain_jobs.py::test_reads_continue_if_the_target_disk_hangs_late_in_a_move`;
`test_standby_retention.py::test_move_to_the_standby_keeps_serving_without_a_majority`.
