# A daemon that aborted never exited, and its mount hung

Found by the independent check of the clients' record, under a memory limit.

**Symptom.** After `SIGABRT` or `SIGSEGV`, every call on the mount could wait without end, and `SIGKILL` did not end the daemon.

**Cause.** Before a core dump, even with a size limit of 0, Linux stops every thread and waits for it. One that invalidated a page waited, uninterruptibly, for a READ that the stopped
event loop could not answer. No thread exited, so the watchdog never learned of the crash.

**Fix.** The watchdog also treats `CoreDumping` in the daemon's status file as its end, and aborts the connection.

**Rejected.** `PR_SET_DUMPABLE` 0 skips that wait, but leaves no core file to debug.

**Cost.** The watchdog reads one file in `/proc` eight times a second. A core dump that takes seconds ends in a forced unmount.

**Test.** `test_mount_exit.py::test_crash_during_a_blocked_invalidation_ends_waiting_reads`.
