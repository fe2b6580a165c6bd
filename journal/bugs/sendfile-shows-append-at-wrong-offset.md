# Open: `sendfile` shows a cached append at the wrong offset

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

- **Found by** the independent test of the fixes of truncated logs, as two garbled results, and reproduced with a load that compares each read with the stored file.
- **Symptom:** a process appends through a read-write descriptor that got `O_APPEND` from `F_SETFL`, and another machine appends too. About 1% of `sendfile` calls showed the local record where the remote one was stored.
  `pread`, write-only descriptors, descriptors opened with `O_APPEND`, and loads on one mount showed none.
- **Cause:** such a descriptor uses the page cache, so the kernel copies the record to its own end of the file. The page is purged only at the next request or when the append is stored.
- **Failed attempt:** purging before the reply to the WRITE. The writer may hold that page's lock until the reply, and the daemon cannot see whether it does, so the wait needs a timeout.
  With 2 ms the test passed, but the median append took 3.6 ms instead of 12 µs on a loaded machine, and a slower purge would still come too late. FUSE cannot make an open descriptor direct.
- **Test:** `test_mount_growing_files.py::test_sendfile_shows_a_cached_append_only_at_its_stored_offset`, expected to fail.
