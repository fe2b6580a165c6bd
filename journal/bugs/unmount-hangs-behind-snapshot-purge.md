# An unmount hung behind the purge of a snapshot's file

Found by the independent test of the mount. It was a regression of the [purge of unreadable snapshot files](open-file-outlives-read-right.md#snapshots), and in no release.

**Symptom.** A program mapped a file in `OldFiles`, and its token expired. After its end, every unmount blocked in state D. A new login then made the daemon unkillable too.

**Cause.** The program's read-ahead waited for a login, and outlived the program. The next purge waited for that READ's pages, while the kernel held a lock for it that an unmount needs.
Purges omit the pages of waiting READs, but only those of read-write volumes were recorded.

**Fix.** A snapshot's READs are recorded too. The next check purges the pages that they fill.

**Cost.** None measured.

**Test.** `test_mount_open_file_rights.py::test_unmount_returns_while_read_ahead_of_a_snapshot_waits_for_a_login`.
