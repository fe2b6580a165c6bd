# An absolute path gave `ESTALE` while the working directory moved

- **Found by** the independent review of [the fix for `..`](parent-of-moved-directory.md), which caused it.
- **Symptom:** creations in the old parent failed 7 times in 16 moves.
- **Cause:** the mount assumed that `..` had led there. The calls waited for the relocation while they held the lock that it needs.
- **Fix:** a call proceeds if `/proc` shows that its paths are absolute and have no `..`. A first version also trusted paths through `/proc/self/cwd`, and created files in the old parent.
  Paths with `..` and untraced callers still failed, for as long as several of them retried.
- **Second cause:** there were two cycles. The lookup that moves a directory only tries the old parent's lock, and fails while anyone holds or awaits it. And the
  creation that holds the lock waits at the server for the move, which waits for this mount's confirmation.
- **Second fix:**
  - After 20 ms the daemon calls `rename` in its own mount, which queues for the lock, and answers that request itself.
  - The mount confirms the invalidation before the relocation, and reports its completion afterwards (`completed_sequence`). Only moves of directories wait for that.
    It can take a lease, because 1.2 s was too short on an emulated machine. It is still 1.2 s while this mount renames a directory itself.
  - Until then the move is not acknowledged, so calls may use the old parent and are not checked.
  - After a missed or overdue move they are refused after 20 ms. So is each thread's first lookup in the old parent for about 1 s after the relocation, because it may have been queued.
- **Rejected:** refusing the queued calls so that the kernel retries them. The retry resolves `..` before the rename gets the lock, and there is only one.
  One pass through the lock as a fence for the queued calls: it overtook them in 5 of 20 runs on busy CPUs.
- **Cost:** two new fields in the wire protocol, which earlier programs ignore. With an earlier server the move takes 1.2 s, and calls can fail for a moment after it.
  `inotify` shows the daemon's rename, with a random source name.
- **Limit:** after a missed move, a symlink to `/proc/self/cwd` is not recognized.
- **Test:** `test_working_directories.py`, the tests with `creations` in their names.
