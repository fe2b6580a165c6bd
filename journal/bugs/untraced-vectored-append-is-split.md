# A `writev` append was split if the mount could not trace its caller

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Left open by the fix for callers that it can trace.

**Symptom.** Two mounts appended 300 records of 600 buffers each. 169 of the file's 300 records then mixed several.

**Cause.** The kernel sends 256 buffers in a WRITE, and marks no last part. Only the caller's arguments showed that more would follow.

**Fix.** Such a caller's append of 256 bytes or more stays queued until its thread sleeps, or begins another call. The kernel extends the file only after a call's last part,
so its size tells the next call from the next part.

**Rejected.** Taking the inode's lock also shows the end of a call, but a steady writer can keep that lock for more than one message's data.

**Cost.** One `statx` for each such append in a series. Another thread's `stat`, `read` or `fsync` right after it waits about 10 ms, and longer while the writer runs.

**`O_DIRECT`** had been excluded without need. The same rule keeps its parts together.

**Beside a read.** The purge after a part waited for a READ's page, and the READ for that part, until a timer sent it. A traced caller's append was split in the same cycle, after 1 s.
That purge now omits the pages of READs, which fetch again. Before an untraced append is held, pending READs and probes end, so that a steady appender starves neither.
That is one more purge for each such append to a page that its mount has read.
The new test then read zeros in 6 of 20 runs: a middle part's reply counted as an extension, so the last part no longer waited for a probe that zeroed the page.

**Still open.** A size probe can start between two parts and wait for the READ's page. The next part's reply must wait for that probe, which would zero its bytes, and I take this for the remaining cause:
5 of 20 runs of 300 records had a split on busy CPUs. Delaying probes while a part is held was rejected by reasoning, because a steady appender always has one.

With `O_DSYNC`, or near the quota, each part is stored before its reply, because it may be the last. In Linux 6.1 and 6.12, `fuse_direct_io` marks no last part, and `fuse_direct_write_iter`
sends no FSYNC. Through the page cache it would, but then every append across a page boundary has two parts, and could be [stored after its timeout](abandoned-writes.md).
Holding a part near the quota would move `EDQUOT` from `write` to `close` for all untraced appends. Neither was built.

**Test.** `test_mount_untraced_callers.py`, and `test_mount_split_writes.py::test_vectored_appends_beside_a_reader_stay_whole`.
