# A store to a mapping undid another machine's write to the same page

Found by an independent review of the manual, which admitted it.

**Symptom.** Without locks, the write-back of a dirty page restored the old values of bytes that another machine had written and synced.

**Cause.** The kernel writes whole pages, and FUSE reports neither `mmap` nor the changed bytes.

**Fix.** While a client holds the mapping lock, the file's lock record lists the ranges that others change. A write-back names the version at which
its page was read, and the server skips the newer ranges.

**Rejected.** Baselines of all pages would double the memory of every read-write file. Ranges in the invalidation would miss the write-backs in
flight.

**Cost.** Each write reads the lock record, and rewrites it if another machine has the file open read-write. A READ waits for the queued write-backs
of its pages. The list has 256 entries, so the oldest of more separate writes can still be undone if all precede the holder's purge.

**Test.** `test_mount_mappings.py::test_store_without_a_lock_keeps_a_remote_change` and
`test_racing_stores_and_remote_writes_to_one_page_are_all_kept`.
