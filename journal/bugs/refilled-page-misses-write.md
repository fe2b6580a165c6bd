# On Linux 6.1, a synced write was not read back

Found by the independent test of the mount, and again by reading.

**Symptom.** After `pwrite` and `fsync`, the page cache had the old bytes.

**Cause.** The kernel copies a write into a valid page and unlocks it before the WRITE. A purge and another thread's READ then cached the page without
the write.

**Fix.** A cached write that overlaps another thread's READ since the previous write makes the file's pages stale.

**Cost.** One purge of the file in that case. Until it ends, a mapping can still show the old bytes.

**Test.** `test_mount_open_files.py::test_page_that_is_read_again_during_a_write_gets_that_write`, under Linux 6.1.
