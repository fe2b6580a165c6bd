# Reads of a growing file stalled or failed

Found by the independent test of the mount, beside a truncation. A load test of that fix found the case of two appenders.

**Symptom.** One machine appended while another read the file, and truncated it or appended too. Calls on both took 4 to 18 s, and a read could give `EIO`.

| Cause | Fix |
|---|---|
| A short READ waited until the kernel had the exact size. But a truncation ignores sizes while it waits for that READ's page, and Linux 7.3 waits for that page before any extension | The READ waits only until the size is not too large, which a `statx` without an offer shows. If its data is older than the kernel's size may be, it fetches again |
| An invalidation waited for a truncation that began after it, and the server made the truncation wait for the invalidation | The update checks for a resize at each step. A truncation no longer waits for its own client's confirmations |
| During a truncation, a revocation went on although the file was current, and each reply restarted it | It ends then |
| Each truncation delayed probes by 100 ms | A truncating thread that sleeps has applied its reply |

**Failed attempt.** With only the mount changed, each collision cost a revocation of 400 ms, and readers waited up to 9 s behind a series of them.

**Cost.** One more `statx` for some short READs. In 40 s of each load, the longest call took 0.22 s.

**Still open.** `stat` waits for a truncation that waits for a frozen client: the kernel [shows its own size](size-during-own-truncation.md) until the reply, and an earlier reply would acknowledge too soon.
By reading, a READ also still fails after 2 s if another machine shortens the file further while the truncation waits for its page. No load produced that.

**Tests.** `test_truncation_races.py::test_no_call_fails_or_waits_for_a_lease`, and `append_record` in `test_mount_growing_files.py`.
