# Reads hung after a logout and a new login

Found by the independent test of the clients.

**Symptom.** After a logout and a login of the same user, every read of a server's read-write volumes waited without end.

**Cause.** A server keeps a session for each user of a client, but the client has one lease. It restarted its sequence of invalidations at 0 on returning to the first session's
epoch, while the server continued at the last confirmed one. The client waited for sequence 1, and so never accepted a lease.

**Fix.** The reply to `RenewLease` shows what has been confirmed, and the client continues from there. The protocol is unchanged.

**Rejected.** A new session ID for each login would lose the locks and request IDs that must outlast a logout.

**Cost.** None.

**Test.** `test_mount_outages.py::test_reads_continue_after_a_logout_and_login`.
