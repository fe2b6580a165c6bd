# Concurrent readers got ENOENT at a switch of releases

Found by the independent test of the fixes of path walks.

**Symptom.** With 16 readers, `current/bin/tool` gave `ENOENT` 2 to 11 times in 16 releases, although every release had it.

**Cause.** Each thread got one `ESTALE` for the old symlink's missing target, and only the first lookup of that name counted as a revalidation. Several threads
revalidate at once, and the kernel ignored their one error.

**Fix.** A thread whose last result is a symlink from before the switch gets `ESTALE` twice for such a name. A repeated walk looks the symlink up again, which ends that.
That load failed in 4 of 4 runs before, and in 0 of 4 after.

**Still open.** The independent test of this fix showed its cost: a thread whose `readlink` the kernel answered from its cache, and which then looks the removed name up directly,
gets `ESTALE` instead of `ENOENT`. That is now limited to 1 s after the symlink's lookup, instead of 30 s. The fix stays, because the call fails either way.
The same test saw `ENOENT` in 5 of 160,000 calls with releases 0.2 s apart, and in none of 170,000 with 1.3 s. That was not traced.

**Test.** `path_walk_restarts_test.cc`.
