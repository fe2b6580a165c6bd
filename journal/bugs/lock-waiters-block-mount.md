# Thousands of lock waiters stalled their mount

Found by the independent test of the mount.

**Symptom.** With 5,000 waiters, the holder's unlock took up to 34 s.

**Cause.** Each waiter had a call at the server, and these used up the user's share of memory.

**Fix.** Requests for the same lock wait in a queue in the mount, and only the first calls the server.

**Cost.** None.

**Test.** `test_mount_locks.py::test_waiters_of_one_mount_take_turns`.
