# A repeated OpenAFS import deleted new files

**Found by:** The independent test of backup and restore.

**Symptom:** After a move or restore of an imported volume, the next dump deleted the files written
since, with status 0. Conversely, a changed quota made every later dump fail.

**Cause:** The import took the label `received` for proof that nothing had changed. Every move and
restore sets that label, and a change of the settings removes it.

**Fix:** The import reads every inode's change time. OpenAFS has whole seconds and a file server
nanoseconds, so a fraction proves a local change. An incremental dump takes its own base snapshot,
and a full dump no longer discards users' snapshots. Recording the volume version in an attribute
was rejected: a restore rewrites versions, and volumes that 0.1.0 imported lack it. Cost: a repeated
full dump lists the volume first, and a single change in the exact nanosecond of a full second would
be missed.

**Test:** `tests/integration/test_import_afs_repeats.py`.
