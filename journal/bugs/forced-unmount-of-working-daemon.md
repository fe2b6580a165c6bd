# `unmount --force` aborted a daemon that was collecting dirty pages

Found by the independent test of the fixes to the clients.

**Symptom.** With 12,000 mapped files, or a short `--timeout`, stores were lost.

**Cause.** The command and the daemon limited the total time of the collection.

**Fix.** Both limit only the time without progress. At `--timeout`, the command exits with status 3 and leaves the unmount to the daemon.

**Cost.** None.

**Test.** `test_mount_exit.py::test_forced_unmount_with_a_short_timeout_keeps_dirty_pages`.
