# Tests of lost metadata damaged a redundant table

Found by a chance failure of `test_last_dump_before_lost_metadata_outlasts_a_move_and_pruning`, which recurred in 1 of 12 runs on busy CPUs. The cause was in the test.

**Symptom.** `check run` found and repaired nothing.

**Cause.** The test waited for a checkpoint with some of its links, stopped the server, and damaged the largest table. The stop had interrupted a second checkpoint,
whose table was the largest and had no copy in the mirror. The log still held its commits, so the server lost nothing.

**Fix.** `wait_for_checkpoint` waits until the checkpoint file has reached the log's position. The damage and the assertions are unchanged.
`test_movable_volumes.py` had the same wait. `test_standby_and_damage.py` waited for `cellfs_partition_replay_bytes` to be 0, which marks only the start of a checkpoint. Both now use the same function.

**Failed attempt.** Trusting the first sample of the metrics failed in 1 of about 16 runs: a sample is up to 1 s old, and can precede all commits.

**Cost.** 2 s, or up to one checkpoint interval of 10 s, for each test.
