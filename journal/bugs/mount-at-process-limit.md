# The mount aborted at its user's process limit

Found by an independent review of the mount.

**Symptom.** At `RLIMIT_NPROC`, the next purge ended the daemon.

**Cause.** The pools that grow on demand, and the resolver, did not catch the failure to start a thread.

**Fix.** Each pool starts two threads in advance, and at the limit its work waits for them. The resolver returns an error.

**Cost.** About 16 idle threads for each mount.

**Test.** `test_mount_exit.py::test_daemon_stays_coherent_at_the_process_limit`.
