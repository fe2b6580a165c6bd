# Concurrent readers got ENOENT at a switch of releases

Found by the independent test of the fixes of path walks.

**Symptom.** With 16 readers, `current/bin/tool` gave `ENOENT` 2 to 11 times in 16 releases, although every release had it.

**Cause.** Each thread got one `ESTALE` for the old symlink's missing target, and only the first lookup of that name counted as a revalidation. Several threads
revalidate at once, and the kernel ignored their one error.

**Fix.** A thread whose last result is a symlink from before the switch gets `ESTALE` twice for such a name. A repeated walk looks the symlink up again, which ends that.
The tester's load failed in 4 of 4 runs before, and in 0 of 4 after.

**Cost.** By reading, a thread whose previous call ended at a symlink without a further request, and which then looks the removed name up directly within 1 s of the switch, gets `ESTALE` instead of `ENOENT`.

**Test.** `path_walk_restarts_test.cc`.
