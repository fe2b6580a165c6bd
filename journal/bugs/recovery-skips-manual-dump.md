# Open: recovery skips a newer manual dump of another backup host's volume

Found by the independent test of the operator's tools. It is a side effect of [an earlier fix](recovery-takes-other-shards-dumps.md).

**Symptom.** A manual `backup run` on one of two hosts dumped all volumes. After the loss of a disk, that host refused the other shard as older, and the other host restored last night's contents.

**Cause.** The shard of the last nightly run alone decides. Only a comparison of both repositories could tell which dump is newer.

**Partial fix.** The refusal gives the time of the dump, and no longer calls it older.

**Failed attempt.** Accepting a dump that follows this host's last nightly run, within 24 hours of it. Its independent test dumped the volume again on the other host, and got the older dump with exit status 0.
A refusal at least tells the operator, so the attempt was undone.

**Test.** In `test_backup_history.py`: the expected failure `test_recovery_takes_a_newer_manual_dump_of_another_shard`, `test_recovery_takes_no_older_manual_dump_of_another_shard` and
`test_recovery_offers_the_manual_dump_of_another_shard`.
