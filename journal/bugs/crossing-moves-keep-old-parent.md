# Crossing moves kept the old parent

- **Found by** the independent test of [the deferred completion of moves](absolute-path-gives-estale.md). The bug is older.
- **Symptom:** two machines each moved directories in which the other had processes. Most creations through `..` gave `ESTALE`, and 1 of 189 landed in the old parent.
  The first report counted more, because its check took an `ESTALE` of `stat` for a missing file.
- **Cause:** each rename holds its kernel's rename lock while it waits for the other machine's relocation, which needs that machine's lock. Both waits end after 1.2 s.
  The daemon's queued rename could then run after a second move, and put the directory in a former parent. The link named the new parent only once a lookup had confirmed the path,
  so calls in that former parent were not checked.
- **Fix:** the link follows the daemon's rename before the reply. Calls in an outdated parent get `ESTALE`. None of 186 creations landed there.
- **Test:** `test_outdated_relocation_does_not_expose_the_old_parent`.

**Second find.** A longer run of the same load put 3 of 1,345 creations in an old parent. A program's lookup had moved the directory while its relocation waited, so the link did not name
the kernel's parent, and a second move left that parent unchecked. The mount now checks each parent that a lookup has offered until the relocation ends. None of 1,520 creations landed there.

**The delay.** A server acknowledges a volume's moves in order, so the later of two crossing moves certainly waits for the earlier. The mount that made the later one
now reports completion after 20 ms instead of 1.2 s. A new field of the invalidation tells it the order. With an earlier server, it knows that only for a rename that it sends after the invalidation.
With two directories on each machine, the median rename takes 50 ms instead of 2.4 s.

**Absolute paths.** They failed for two reasons. The lookup of the new path needs the rename lock, and now waits for the mount's own move. And `stat`, `access` and `readlink` were
not recognized as calls with an absolute path. Under that load, about 12% of reads by the new path fail instead of 93%.

**Still open.** A creation through `..` directly after such a move gives `ESTALE` as often as before: in about 90% of the cases under that load, against 24% with 8f9444e, which put 7 of 416 in the old parent.
One of the two renames must return before the other mount can follow it. A creation then holds the old parent's lock, which the relocation needs, and its only retry resolves `..` first.
Crossing moves in different volumes still take 1.2 s.

**Rejected, by reasoning.** Releasing the rename lock with an `ESTALE` for the rename. The kernel may have used its retry already, and a retry of an executed rename can fail in its path walk.

**Test.** `test_working_directories.py`: the tests with `crossing`, `during_a_relocation` and `local_move` in their names. `test_parents_follow_crossing_moves` is expected to fail.

**Third find.** The independent test of the shorter wait overwrote `../notes` in the old parent after 13 of 32 crossing moves. The former 1.2 s had outlasted every cached entry, and a path walk
through one reaches no check. The wait now ends early only once the entries of the old ancestors have expired: 0 of 16. So the first crossing moves take up to 1.1 s again, and those within the next 2 s do not.
`test_cached_entries_of_the_old_parent_do_not_outlast_crossing_moves` shows it.
