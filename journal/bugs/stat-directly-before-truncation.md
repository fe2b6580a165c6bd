# `stat` missed an append directly before a truncation

- **Found by** `test_stat_during_a_truncation_shows_an_acknowledged_append`, which failed twice on overloaded CPUs. 0.3.0 has the bug too.
  The independent record of requests found it again, with a load in which about 1% of the sizes were stale. With the fix, none of 7,974 was.
- **Symptom:** `stat` of a closed file showed the size from before another machine's acknowledged append, while `truncate` began on its mount.
- **Cause:** during a truncation, Linux 7.3 reports its own size instead of a reply's larger one. This was found by experiment; a smaller one is reported.
  [The earlier fix](size-during-own-truncation.md) delays GETATTR once SETATTR has arrived. But the truncation can begin earlier, or between the reply and its caller's next run.
  The test continued as soon as the truncating thread waited for any request, which can be the GETXATTR before its SETATTR.
- **Fix:** if the kernel's size of a closed file may be too small, a probe raises it before the reply to GETATTR. The next OPEN still probes, because a closed file has no record
  of replies that could undo the first probe.
- **Limit:** the probe is abandoned after 1 s, so that `stat` does not hang with the file system that holds the mount.
- **Cost:** one probe for the first GETATTR after a remote extension, and a second call to the server if the file has no callback.
  A loop of `stat` beside a steady remote appender completed about a third fewer calls.
- **Test:** `test_mount_open_files.py::test_stat_directly_before_a_truncation_shows_a_remote_resize`, which queues both requests while the daemon is stopped. Its extension failed in 10 of 10 runs without the fix.
