# `stat` missed an append during a truncation by path

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Found by the independent record of requests.

**Symptom.** While `truncate` waited for the server, `stat` on that mount showed a size from before an acknowledged append.

**Cause.** During a truncation, Linux 7.3 shows its own size instead of the reply's, and that of a closed file is not kept current.

**Fix.** GETATTR of such a file waits until the truncating thread has returned.

**Cost.** That `stat` can wait for another client's lease.

**Test.** `test_mount_open_files.py::test_stat_during_a_truncation_shows_an_acknowledged_append`.
