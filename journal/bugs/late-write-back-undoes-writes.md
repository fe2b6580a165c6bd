# A late write-back undid the oldest of over 256 remote writes

Left open by [the fix for fewer writes](mapped-page-undoes-remote-write.md).

**Symptom.** A mount was frozen with a dirty mapped page while another made 400 writes and synced them. The write-back restored old bytes.

**Cause.** The lock record dropped its oldest ranges.

**Fix.** It merges them into at most 64 ranges, which can include unchanged bytes. A write-back that is older than such a range and overlaps it
is refused: `msync` fails with `EIO`, and the page goes to `failed-writes`. Bytes that the mapping's client has locked exclusively are exempt.

**Rejected.** An unbounded list would be rewritten by every write. Delaying the writers until the holder's purge would let a frozen client block them
beyond its lease. Skipping a merged range would lose stores silently.

**Cost.** The record grows by up to a quarter. A page that lies between the merged writes is refused although it would undo none.

**Test.** `test_mount_late_write_backs.py`.
