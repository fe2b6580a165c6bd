# A logout cost waiting writes and held locks

Found by the independent test of the clients.

**Symptoms.** A write that waited for the next login failed with `ETIMEDOUT` at that login, and its data went to `failed-writes`, if the server had restarted meanwhile.
Where anybody could read the directory, any lock call during the logout ended all of the mount's locks on that file.

**Cause.** A logged-out mount sent the user's mutations anonymously. The server keeps request IDs and locks by user, so an unanswered attempt could not be repeated after
the login, and the user's lock token counted as lost. [The fix for renewals](logout-loses-lock.md) covered only that one call.

**Fix.** From a logout until the next login, a client sends no mutation. Those that wait for a login do so locally, and the others give `EACCES`.

**Cost.** After a logout, a mount can neither lock public files nor create files in an anonymous drop box. A mount that never had a token still can.

**Tests.** `test_mount_outages.py::test_write_that_waits_for_a_login_outlasts_a_server_crash` and `test_lock_call_after_a_logout_does_not_end_another_lock`.
