# The server cleared a byte of a file that was no SQLite index

- **Found by** the independent tester of delegated locks, by reading, before a release.
- **Symptom:** a program had mapped a file of 32 KiB, and had locked and unlocked byte 128. Its mount froze, another machine locked the file, and byte 12 was then zero.
- **Cause:** the server [recognized an index](../sqlite-recovery.md) by its size and its holder's locks. A delegation hides SQLite's write lock, so one stored lock that ends at byte 128 was enough.
  Any program with one lock byte for each record can begin a delegation with that lock.
- **Fix:** the transaction reads the first four bytes, and clears the byte only if they are the index's version, 3007000, in either byte order. An index that lacks them is uninitialized anyway.
  A failed read fails the lock, because skipping the invalidation could lose a commit.
- **Test:** `test_mount_local_locks.py::test_file_that_only_resembles_a_sqlite_index_is_not_changed`.
