# Recovery skipped a newer manual dump of another backup host's volume

Found by the independent test of the operator's tools. It was a regression of [an earlier fix](recovery-takes-other-shards-dumps.md).

**Symptom.** A manual `backup run` on one of two hosts dumped all volumes. After the loss of a disk, that host refused the other shard as older, and the other host restored last night's contents.

**Cause.** The shard of the last nightly run alone decided.

**Fix.** A dump is also current if it follows the end of that run, and the run began under 24 hours ago. A refusal gives the time of the dump, and no longer calls it older.

**Rejected.** Accepting every dump that follows the last run. A host that had missed some nights would restore older contents than the other host has.

**Cost.** If the hosts' runs start at different times of day, a manual dump between them is preferred to the later nightly one.

**Still open.** Once the next run is due, the other host is presumed to have a newer dump, even if it was down or the volume was already lost. Only a comparison of both repositories could tell.

**Test.** In `test_backup_history.py`: `test_recovery_takes_a_newer_manual_dump_of_another_shard`, `test_recovery_takes_no_manual_dump_of_a_host_that_missed_a_night`, and the expected failure
`test_recovery_takes_a_manual_dump_that_preceded_the_last_nightly_run`.
