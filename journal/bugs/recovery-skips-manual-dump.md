# Recovery skipped a newer manual dump of another backup host's volume

Found by the independent test of the operator's tools. It is a side effect of [an earlier fix](recovery-takes-other-shards-dumps.md).

**Symptom.** A manual `backup run` on one of two hosts dumped all volumes. After the loss of a disk, that host refused the other shard as older, and the other host restored last night's contents.

**Cause.** The shard of the last nightly run alone decides. Only a comparison of both repositories could tell which dump is newer.

**Fix.** A repository that has had a nightly run of one shard takes no dump of another shard's volume. For a dump from before that, the recovery's refusal gives its time.

**Failed attempt.** Accepting a dump that follows this host's last nightly run, within 24 hours of it. Its independent test dumped the volume again on the other host, and got the older dump with exit status 0.
A refusal at least tells the operator, so the attempt was undone.

**Test.** In `test_backup_history.py`: `test_sharded_repository_takes_no_manual_dump_of_another_shard`, `test_recovery_takes_the_manual_dump_of_each_shard` and
`test_recovery_offers_a_dump_from_before_the_repository_had_a_shard`.
