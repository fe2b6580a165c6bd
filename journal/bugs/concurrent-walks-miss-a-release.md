# Concurrent readers got ENOENT at a switch of releases

Found by the independent test of the fixes of path walks.

**Symptom.** With 16 readers, `current/bin/tool` gave `ENOENT` 2 to 11 times in 16 releases, although every release had it.

**Cause.** Each thread got one `ESTALE` for the old symlink's missing target, and only the first lookup of that name counted as a revalidation. Several threads
revalidate at once, and the kernel ignored their one error.

**Fix.** A thread whose last result is a symlink from before the switch gets `ESTALE` twice for such a name. A repeated walk looks the symlink up again, which ends that.
That load failed in 4 of 4 runs before, and in 0 of 4 after.

**Second find.** The independent test of this fix saw `ENOENT` in 5 of 160,000 calls with releases 0.2 s apart. It also showed the fix's cost: a thread that called `readlink`
and then looked the removed name up directly got `ESTALE` instead of `ENOENT`.

**Second cause.** The kernel repeats a walk only once, and a log of the daemon showed repeated walks that spanned the next switch. That switch also replaced the record of the previous one.
And the daemon took the READLINK of a repeated `stat` for the end of its walk, and forgot the symlink.

**Second fix.** A switch waits up to 1 s for the walks that the previous one has restarted, and each switch keeps its own record. The second `ESTALE` is given only while the kernel
has the missing name's node, which a revalidation holds. With 20 ms between releases, 61 of 26,000 calls failed before, and none of 95,000 afterwards.

**Cost.** A switch that follows another within about 5 s can be 1 s later. Reads wait 0.4 s for it, as they do for a switch that waits for cached entries.

**Still open.** A repeated walk that stalls for over 1 s can span a second switch. Waiting longer would let one process withhold releases from its machine.
The `ESTALE` after `readlink` remains while the removed target is in use: the daemon cannot tell a revalidation from a lookup then.

**Test.** `path_walk_restarts_test.cc` and `test_release_visibility.py`, with an expected failure for each open case.
