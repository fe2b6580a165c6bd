# Open: a read that overlaps a write mixes both

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Known from the manual's differences from POSIX.

**Cause.** In Linux 6.12, `filemap_read` copies a batch of pages at a time, and holds no lock and sends no request in between. The daemon cannot know that a read has copied old pages.

**Failed attempt.** With direct I/O for read-only descriptors, the test passed 8 of 8 runs instead of none. But shared mappings then fail with `ENODEV`, which Linux 6.1 does unconditionally.
21 of the 44 tests of the page cache and of programs failed, LMDB among them.

**Test.** `test_mount_open_files.py::test_read_does_not_mix_two_remote_writes`, expected to fail.

**Comparison.** A local ext4 on Linux 7.3 does the same: 47,948 of 96,531 reads of 256 KiB mixed two versions beside a thread that rewrote them.
