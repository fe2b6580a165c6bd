# A read failed while two mounts rewrote a file with `O_TRUNC`

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Found by the independent test of [truncating opens](truncating-open-races.md), whose fix extended it from `truncate` to `open`.

**Symptom.** A read waited for about 3 s and gave `EIO`. The log said "the kernel ignores the size".

**Cause.** The reply to SETATTR replaced a revoked size with that of another mount's later write. The kernel then waited for a page that a READ had locked, and
ignored probes meanwhile. The other mount truncated again, so the READ was short, and waited for a probe.

**Fix.** If the size is revoked, the kernel has no pages, and the file has grown since the truncation, the reply keeps the size revoked. A probe sets it later.

**Still open.** A truncation to a nonzero size that another mount then lowers can deadlock in the same way. A short reply would show zeros, so the READ fails.

**Test.** `test_truncation_races.py`. `test_reads_succeed_while_two_mounts_open_with_truncation` failed in 5 of 14 runs without the fix, and in 0 of 42 with it.

**Why the rest stays open.** In Linux 6.1 and 6.12, `fuse_do_setattr` keeps `FUSE_I_SIZE_UNSTABLE` set while it waits for the page, and that disables every way to lower the size.
The READ can only get zeros or an error. Keeping the size revoked avoids the wait, but [fails appends](truncation-beside-appenders.md).
