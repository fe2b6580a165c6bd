# A batch of small changes put the standby out of sync

**Symptom.** With `--write-behind`, truncating 256 files made a commit of 8.9 MB. It did not fit in a call to the standby, so `fsync` returned with one copy.

**Cause.** A batch was limited by its request. But a truncation rewrites a chunk, and any change of an inode sends all its extended attributes.

**Fix.** The server counts the chunks and inodes of the transaction, and ends it at 2 MiB. The reply says how many changes remain, and the client sends them again.

Found by the independent test of [write-behind](../write-behind.md), before its release. `test_a_batch_with_a_large_commit_keeps_the_standby_in_sync` covers it.
