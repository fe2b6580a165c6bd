# `sendfile` ended before the size that `fstat` had reported

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

- **Found by** the independent test of the fixes of truncated logs.
- **Symptom:** beside an `O_SYNC` appender on the same mount, about 5% of transfers ended early. Only bytes of an append that had not returned were missing.
- **Cause:** the append's purge makes the kernel ignore a pending GETATTR's reply, whose size it still passes to `fstat`. The appender had its own reply, but had not yet extended the size that `sendfile` uses.
- **Fix:** such a GETATTR waits up to 1 s until `statx` shows that the kernel has the size. Later appends can outdate the reply meanwhile, so an invalidation makes the kernel ignore it.
- **Cost:** one `statx` by the daemon for a `stat` that directly follows another thread's append to a file that is open for reading. Beside a steady local appender, a loop of `fstat` completed 16 to 34 times fewer calls (single runs on a busy machine).
- **Regression, kept because the old bug needed only plain use:** without a descriptor of its root, a detached mount cannot call `statx`, but still invalidates the reply.
  `sendfile` then ends early directly after a local and a remote append (200 of 200 rounds, against none). That needs `umount -l` within 100 ms of the open, for which sizes were already unreliable.
- **Still open** on `--shared` mounts. There the kernel checks permissions with the mode that GETATTR refreshes, so an ignored reply could admit a user after a remote `chmod`.
- **Tests:** `test_mount_growing_files.py::test_sendfile_reaches_the_size_from_fstat_*`. Without the fix, 10 of 10 runs failed, and with it 0 of 40. That of a shared mount is expected to fail.
