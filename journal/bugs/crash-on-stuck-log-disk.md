# A server that crashed on a stuck log disk did not restart

Found by the test of the fix in `stuck-log-disk.md`.

**Symptom.** With its log disk frozen, a killed server stayed in the process table with its ports and locks. Its volumes were unavailable until the disk returned.

**Cause.** Its log and audit threads waited uninterruptibly in the file system, and Linux ends a process only with its last thread.

**Fix.** Each server forks two writers before its first thread. The threads send them each record and wait for the result, in a wait that a signal ends.
If a writer is killed, its thread does the I/O again.

**Rejected by reasoning.** A private descriptor table for those threads would still keep the server's memory. Writing through the supervisor
would make audited calls depend on it.

**Cost.** Two small processes for each server, and two more context switches for each record. A restart on a frozen disk takes 2 s longer, as before.
Supervisors and mounts still write from threads.

**Test.** `test_blocked_logs.py::test_server_restarts_while_its_log_write_is_blocked`.
