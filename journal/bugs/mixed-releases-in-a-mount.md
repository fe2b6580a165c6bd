# A mount mixed two releases

- **Found by** the independent test of recorded requests.
- **Symptom:** three cases. An idle mount answered from the old release if the path crossed a mount point. `stat` went back to the old release after the first release
  that followed a restore. A path through a symlink that existed in both releases gave `ENOENT`.
- **Cause:** the switch waited for the mount point's own entry, which the same path walk had just renewed, and the read gave up after 0.4 s. A restore made the next
  switch count as the first, which skips the kernel's caches. One path walk can span a switch.
- **Fix:** the switch ignores the names of directories, and follows a restore like any other. Once a newer release is known, reads wait up to 3 s for its list of
  changes. Within 1 s of a switch, a thread's first missing name in a changed directory gives `ESTALE`, so the kernel repeats the walk.
- **Later:** [a walk that spans a switch and succeeds](old-symlink-into-new-release.md).
- **Test:** `test_release_visibility.py`.
