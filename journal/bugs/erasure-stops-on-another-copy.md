# A deleted large file kept its quota after a failover or restore

Found by the independent test of the operator's tools.

**Symptom.** If the standby took over, or a dump was made, during the background erasure of a removed file, the new copy kept its bytes and its inode for good.

**Cause.** Streams carry the deleted file as an orphan, but not the list of files to erase. The search for orphans skipped it, because a deleted file reads as missing.

**Fix.** The search adopts such an orphan too. Its deletion schedules the erasure again. So the next start also frees the files that earlier releases left.

**Cost.** The erasure resumes after the hold time of orphans.

**Test.** `test_quota_accounting.py::test_erasure_of_a_large_file_continues_after_a_restore`.
