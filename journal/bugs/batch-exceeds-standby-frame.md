# A write-behind batch put the standby out of sync

Found by the independent test of write-behind, before its release.

**Symptom.** A program truncated 256 files of 256 KiB to 100,001 bytes. The primary logged `ShipCommits.Request has 8860120 bytes, over the limit of 8388608`, and the next `fsync` returned with one copy.
Changing the times of 256 files with large extended attributes did the same.

**Cause.** A batch is one transaction, and only its request had a limit. A change of a few bytes can rewrite a chunk or a whole inode.

**Fix.** The server ends a batch at 2 MiB of commit, and the client sends the remaining changes again.

**Test.** `test_write_behind_orders.py::test_a_batch_with_a_large_commit_keeps_the_standby_in_sync`.
