# Open: `sendfile` ends before the size that `fstat` has reported

- **Found by** the independent test of the fixes of truncated logs.
- **Symptom:** beside an `O_SYNC` appender on the same mount, about 5% of transfers ended early. Only bytes of an append that had not returned were missing.
- **Cause, by reading:** the kernel passes a GETATTR reply's size to `fstat`, but does not store it during a write. `sendfile` uses the stored size.
- **No fix was tried.**
- **Test:** `test_mount_growing_files.py::test_sendfile_reaches_the_size_from_fstat_during_local_appends`, expected to fail.
