# Open: appends that the kernel splits are accepted beyond the quota

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Found by the independent test of the mount.

**Symptom.** With a quota of 4 MiB and no other machine, `write` accepted 20 MiB in appends of 1 MiB from an unaligned buffer. The rest went to `failed-writes`, and `close` gave `EDQUOT`.

**Cause.** The kernel sends such an append in two WRITEs. Both skip the check of the quota, because writing the first through would let another machine append between them.

**Partial fix.** Near the quota, a first part waits for the file's queued writes, and reports their failure. The excess is one append instead of 16 MiB.

**Cost.** Near the quota, or while the mount's write budget is exhausted, such appends no longer overlap.

**Still open.** The kernel reports a first part as written even if the last one fails. Refusing the first part in the mount could give a false `EDQUOT`, since the known remainder can be a second old.

**Test.** `test_mount_append_quota.py`. `test_no_append_is_accepted_beyond_the_quota` is expected to fail.
