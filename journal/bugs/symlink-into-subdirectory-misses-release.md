# `current -> versions/7` gave `ENOENT` at a switch of releases

- **Found by** the independent test of names. 0.4.0 has the bug too.
- **Symptom:** with eight readers, `open` of `current/tool` failed 9 times in 20 releases, each of which replaced the symlink and removed its old target. None failed with one reader, or with the target in the symlink's directory.
- **Cause:** the lookup of `versions` made the daemon forget the symlink, so [the second `ESTALE`](concurrent-walks-miss-a-release.md) was not given. A concurrent revalidation used up the first. A second symlink in the target had the same effect.
- **Fix:** a path walk keeps its symlink across lookups of directories, and across symlinks that it looks up after the switch. A file, a pause of 1 s, or the first lookup of a repeated walk ends that.
  After a directory, only a missing name below it gets the second `ESTALE`.
- **Result:** none failed in 40 releases of that load. With targets two directories deep or behind a second symlink, 75 of 1,111,000 calls failed in 70 releases before, and none of 1,141,000 afterwards.
  Other processes of that load looked up missing names by absolute and relative paths, and never got `ESTALE`.
- **Rejected, by reasoning:** keeping the symlink across every directory. A thread that had called `stat` on `current` could then get `ESTALE` for the removed name in any directory.
- **Cost:** the known `ESTALE` for a removed target that is in use has one more trigger, which the load did not hit. A call through the symlink has `versions` as its last lookup before the switch,
  and the thread's next call, within 1 s, names the target relative to that directory. Before, that needed a cached entry of `versions`.
- **Test:** `NestedTargetTest` in `path_walk_restarts_test.cc`. A test on a real mount would need concurrent revalidations, which only a load produces.
