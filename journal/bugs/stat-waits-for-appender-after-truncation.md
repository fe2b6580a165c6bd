# `stat` waited for an appender after a remote truncation

- **Found by** the independent test of the fixes of truncated logs.
- **Symptom:** another machine truncated a log to which a process appended at least every 50 ms. `stat` and `open` on that process's mount waited until it stopped.
- **Cause:** each reply to an append could undo a probe of the size, so the update waited. Only an invalidation's update blocked the appends, and a file without readers gets none.
- **Fix:** every update except that of a READ blocks them after 100 ms.
- **Cost:** the appender pauses for that update.
- **Test:** `test_truncation_races.py::test_query_after_a_remote_truncation_does_not_wait_for_an_appender`.
