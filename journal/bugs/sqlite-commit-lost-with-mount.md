# SQLite lost a commit with its mount, and mixed two snapshots

**Found by** the independent test of the mount.

**Symptom.** In WAL mode, another machine overwrote a `COMMIT` that had returned as its daemon was killed. A reader with `mmap_size` saw newer pages after a freeze of 20 s.

**Cause.** The commit's store to the index never reached the server, and page faults did not check the reader's locks.

**Fix.** [The server has SQLite rebuild the index, and fills check those locks](../sqlite-recovery.md).

**Test.** `test_mount_sqlite_outages.py`.
