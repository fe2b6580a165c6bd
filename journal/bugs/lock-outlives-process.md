# An `fcntl` lock outlived its process

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Found by the independent test of the mount.

**Symptom.** A lock through a read-only descriptor lasted until the last child closed its copy.

**Cause.** Such a descriptor sends no FLUSH.

**Fix.** The daemon reads the descriptor's number from the `fcntl` call, and checks in `/proc` every 250 ms that it is still open. A caller that it
may not trace keeps the old behavior.

**Rejected.** A FLUSH for every descriptor takes the inode's lock on Linux 6.1, so readers could not exit in an outage.

Ending an untraced caller's locks at its exit would also end its open file description locks, which a child may rely on: `fuse_lk_fill` of Linux 6.12
sends both kinds alike. `test_mount_untraced_callers.py` has the expected failure.

**Cost.** Those checks, while such a lock is held.

**Test.** `test_mount_locks.py::test_only_a_description_lock_lasts_while_a_duplicate_is_open`.
