# A `writev` append was split if the mount could not trace its caller

Left open by the fix for callers that it can trace.

**Symptom.** Two mounts appended 300 records of 600 buffers each. 169 of the file's 300 records then mixed several.

**Cause.** The kernel sends 256 buffers in a WRITE, and marks no last part. Only the caller's arguments showed that more would follow.

**Fix.** Such a caller's append of 256 bytes or more stays queued until its thread sleeps, or begins another call. The kernel extends the file only after a call's last part,
so its size tells the next call from the next part.

**Rejected.** Taking the inode's lock also shows the end of a call, but a steady writer can keep that lock for more than one message's data.

**Cost.** One `statx` for each such append in a series. Another thread's `stat`, `read` or `fsync` right after it waits about 10 ms, and longer while the writer runs.

**Still open.** With `O_DSYNC`, or near the quota, each part is stored before its reply, because it may be the last. `O_DIRECT` is not covered.
A read on the same mount can force a part out, because the WRITE waits for that read's page.

**Test.** `test_mount_untraced_callers.py`.
