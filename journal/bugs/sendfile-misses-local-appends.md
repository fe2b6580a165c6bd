# Open: `sendfile` misses local appends beside a remote appender

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

- **Found by** the independent test of the fixes of truncated logs.
- **Symptom:** two mounts appended to a log, and one truncated it several times a second. There, `sendfile` ended before a record whose `write` had returned, in 17 of 48 rounds, against 1 of 24 with 0.3.0, which
  completed fewer reads. One of 15 rounds without truncations showed it too. `pread` missed nothing, and the stored file was correct.
- **Probable cause, by reading:** a remote append moves the queued local ones beyond the kernel's size, at which `sendfile` stops. A READ tries to extend that size only once, and now not at all during a truncation.
- **No fix was tried.** That change stays, because the hang that it ended was worse.
- **Test:** `test_truncation_races.py::test_sendfile_returns_local_appends_while_another_mount_appends`, expected to fail.
