# A cached append is split, or a cached write is stored with zeros

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Fixed for callers whose buffers the mount can read. Open for the others.

- **Found by** the last independent test, with a load of appenders and readers on two mounts of an overloaded machine. 0.4.0 has the bug too.
- **Symptom:** a read-write descriptor gets `O_APPEND` from `F_SETFL` and appends records of up to 300 KB. Its mount reads and maps the file's end, and another mount appends.
  Every call succeeds. In the stored file, either the other mount's records follow a record's first part of under a page, or its first 91 to 1,212 bytes are zeros (once 639 bytes inside it).
- **Frequency,** in runs of 4 s, most with connection resets: 10 of 102 on 0.4.0 (5 with zeros), and 7 of 102 on a build before 0.4.1 (4 with zeros).
  None in 64 with descriptors opened with `O_APPEND`, in 32 with a write-only one, or in 32 without readers.

## The zeros

**Cause.** A cached WRITE refers to the cached pages, whose bytes are copied only when the daemon reads the request, and the kernel unlocks an up-to-date page before that.
A thread that applies a reply with a new size zeroes the last page beyond that size, without the inode's lock. A build that logged such WRITEs showed one arrive with zeros from the size to the end of its page.

That trace comes from the test below, which needs neither an append nor a second writer: the end of an outage lowers the revoked size into a page that a plain write has filled.
The load gave no zeros in 80 runs of that build, so its cause is inferred: the same zeroing by a delayed probe, which matches the position of its zeros.

**Fix.** The caller is blocked until the reply, so its buffers still have the data. If a WRITE has a zero byte, and the file has appenders or has been offered a new size since it was opened,
`restore_zeroed_bytes` reads those buffers. It uses them if they differ only where the WRITE has zeros, and the call's descriptor is that of the file. The pages are then purged.

**Rejected by reasoning.** Taking the inode's lock for each probe: the lock's holder can wait for a READ that waits for the probe. Refusing a WRITE with suspect zeros: it would refuse correct writes.
Direct I/O for every read-write descriptor: it costs their read cache, and shared mappings on Linux 6.1.

## The split

**Cause.** The kernel ends a WRITE after a first page that it fills partly and has not read. The mount held that part for the next one, but sent it alone after 1.1 s, even if the writer was blocked within its call.
A trace of the load showed the cycle: the writer waited for the next page's lock, a READ held that lock and waited for the queued appends, and the held part waited for the writer.
The READ could reach that page because a probe had raised the size after the append had taken its offset.

Two more causes appeared in the tests. Newer kernels also end a WRITE at a page of the caller's memory that is not resident, and that part was not held at all.
And the write-back of a mapping released a held part. The same timeout also split a direct `writev` of over 256 buffers, with `O_APPEND` from the `open`, whose caller blocked in a page fault.

**Fix.** `track_cached_call` follows each WRITE's position in its call, so the mount knows exactly whether another part follows. If the writer is still in that call at the timeout,
or a write-back arrives, the part leaves the queue. Nothing has to see the data of a call that has not returned, so the READ and everything else proceed. The part returns
with the next WRITE, or once the thread is no longer blocked in the call. The cycle still stalls the append for 1.1 s.

## Regressions

The independent test of the fix found that written zeros were replaced if the buffer mapped the written file, or if the call repeated one that `RLIMIT_FSIZE` had shortened.
After such a short append, a mapping's write-back also let `fsync` return early. Buffers that map the file are now left alone, and a call ends at that limit.
A write that unreadable memory shortens still causes both: a later test had up to 1 MiB of zeros replaced when it repeated the whole call, and the early `fsync` follows by reading.
The fix stays, because the old bug needs no such program. With partly mapped buffers, that test's records were damaged in 16 of 20 seeds before the fix, and in none after.

## Cost

Medians in µs of two alternating runs, at a load average of 80. Descriptors that are write-only or were opened with `O_APPEND` are not affected.

| Call | Before | After |
|---|---|---|
| `write` of 4 KiB of zeros, to a file that only this mount changes | 24, 26 | 24, 23 |
| The same after another mount's change | 46, 44 | 84, 81 |
| The same with 1 MiB | 2,790, 3,272 | 4,516, 4,441 |
| `write` of 100 bytes after `F_SETFL` | 14, 14 | 20, 21 |
| `writev` of the same | 14, 15 | 127, 142 |

## What remains

The mount cannot read the buffers of `io_uring`, AIO, `splice` or a caller that it may not trace. It then has no other copy of zeroed bytes, and cannot tell a blocked call from one that has returned.
Such callers have both bugs as before.

**Tests:** `test_mount_cached_writes.py`, which blocks the writer in a page fault. Its two tests of untraced callers are expected to fail.
