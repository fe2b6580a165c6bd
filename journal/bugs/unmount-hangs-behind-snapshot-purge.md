# An unmount hung behind the purge of a snapshot's file

Found by the independent test of the mount. It was a regression of the [purge of unreadable snapshot files](open-file-outlives-read-right.md#snapshots), and in no release.

**Symptom.** A program mapped a file in `OldFiles`, and its token expired. After its end, every unmount blocked in state D. A new login then made the daemon unkillable too.

**Cause.** The program's read-ahead waited for a login, and outlived the program. The next purge waited for that READ's pages, while the kernel held a lock for it that an unmount needs.

**Failed attempt.** Letting the purge omit the pages of a snapshot's waiting READs, as it does in read-write volumes. Its independent test still hung in 8 of 9 runs with a prefetcher, whose READs start during the purge.

**Fix.** That, and no purge while a READ would wait for a login.

**Crash,** found by the full test suite. The record of a READ outlived its reply, which another thread sends if it is large, and so could outlive the file's state. It now ends before the reply.
`test_snapshot_file_is_closed_directly_after_a_large_reply` shows it.

**Cost.** After a token's expiry, `sendfile` and mappings can use the cached pages of a snapshot's open file, as in 0.4.0. So they can after a revocation in the token's last 5 minutes, which counts as an expiry.

**Still open.** The independent test of this fix hung an unmount by starting an outage or an expiry during the purge that follows the loss of `r`, timed with `mincore`: 6 of 6 runs with 64 to 512 MiB cached, and 1 of 4 with 4 MiB.
All 69 unmounts with untimed events returned. The purge stays, since the file would otherwise remain readable. Failing READs during a purge was not tried.

**Test.** `test_mount_open_file_rights.py::test_unmount_returns_while_read_ahead_of_a_snapshot_waits_for_a_login`.
