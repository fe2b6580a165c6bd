# Scattered writes put the standby out of sync

- **Found by** the independent tester of writes with many extents, after the same kind of bug in batches of write-behind.
- **Symptom:** rounds of 256 one-byte writes to different chunks, each with an `fsync`, made a commit of 16 MiB. It exceeded the frame of `ShipCommits`, and the standby was evicted.
  0.6.0 sent such writes one by one, but failed in the same way on a write-back of 256 scattered pages.
- **Cause:** only the request's bytes were bounded. Each extent can make the server rewrite a fragmented chunk of 64 KiB, and chunks that are written alike become fragmented together.
- **Fix:** a transaction that has stored 3 MiB rewrites no further chunk, and the next write to that chunk does it. That allows at least 32 rewrites in a call, which is what 256 small extents cause on average.
  A batch for the standby now ends with the commit that takes it over 2 MiB. It could have almost 4 MiB before that commit.
- **Rejected:** fewer extents in a call. The write-back of a purge must stay atomic, and mounts of 0.6 send it too.
- **Test:** `test_mount_scattered_writes.py`.
