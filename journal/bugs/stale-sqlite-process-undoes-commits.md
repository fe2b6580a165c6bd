# A SQLite process that had lost its lock could undo another machine's commits

Found by the [independent test of the mount](../independent-test-of-the-mount.md). WAL mode on two machines was never released with it. A rollback journal was equally unprotected before.

**Symptom.** One machine was frozen for 20 s during a checkpoint, and another committed meanwhile. After the thaw, the database was malformed. With the freeze during a `close`, 200 committed rows were gone.

**Cause.** Only writes named the tokens of their process's locks, and only of locks on mapped files. A checkpoint ends by truncating the database to the size that it knows. The last
connection removes the log under a lock on the database, which is not mapped.

**Fix.** Every mutation of a process names the tokens of its exclusive `fcntl` locks in that volume. Only a WRITE has a lock owner, so the others compare the calling thread
with the lock's process, by `tgkill` with signal 0. A call whose token another thread has ended by an unlock is sent again.

**Readers.** A reader in WAL mode has a shared lock on the index, which the other machine takes together with the lease. After the thaw it read newer pages into its
snapshot, without an error. A `read` now fails if its process has lost a lock on a mapped file. Page faults name no lock owner, so `PRAGMA mmap_size` bypasses that.

**Rejected.** Failing a truncation after a refused write of that file misses a freeze between the two, and the removal. Checking the hold at the client is not atomic with the change.

**Cost.** A process that has lost such a lock gets `EIO` for unrelated changes in that volume too, until it unlocks. An unlock waits for the writes that were made under the lock. `flock` is not covered.

**Test.** `test_mount_sqlite_outages.py`. It pauses SQLite at one system call, through the `xSetSystemCall` of its VFS.
