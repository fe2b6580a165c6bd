# Crossing moves kept the old parent

- **Found by** the independent test of [the deferred completion of moves](absolute-path-gives-estale.md). The bug is older.
- **Symptom:** two machines each moved directories in which the other had processes. Most creations through `..` gave `ESTALE`, and 1 of 189 landed in the old parent.
  The first report counted more, because its check took an `ESTALE` of `stat` for a missing file.
- **Cause:** each rename holds its kernel's rename lock while it waits for the other machine's relocation, which needs that machine's lock. Both waits end after 1.2 s.
  The daemon's queued rename could then run after a second move, and put the directory in a former parent. The link named the new parent only once a lookup had confirmed the path,
  so calls in that former parent were not checked.
- **Fix:** the link follows the daemon's rename before the reply. Calls in an outdated parent get `ESTALE`. None of 186 creations landed there.
- **Still open:** the `ESTALE`, also for absolute paths, and the delay. The kernel keeps the lock until the reply to `RENAME`, which must follow the other machine's relocation.
  By reading, a program's lookup can also move the directory without updating its link, and a second move would then leave that parent unchecked. That was not reproduced.
- **Test:** `test_outdated_relocation_does_not_expose_the_old_parent`; `test_parents_follow_crossing_moves` is expected to fail.

**Comparison.** Under crossing moves, about 90% of creations through `..` now give `ESTALE` and a rename takes 2.4 s, against 24% and 0.2 to 0.9 s with 8f9444e.
That release put 7 of 416 creations in the old parent, and this one none of 186, so the change stays.
