# A login while the previous daemon exited got no mount

Found by the independent test of the clients.

**Symptom.** A user logged out during a server's pause and in again 1 s later. `/cell` stayed empty for the whole session.

**Cause.** The previous daemon still sent writes, and so held the cache's lock. The hook tried once, and marked only a successful start for the timer.

**Fix.** The hook repeats the start for a minute, in the background unless it serves a job, and the timer repeats it after that. The independent test of that fix found a mount
that appeared after the logout, so the hook now stops when its login ends.

**Cost.** A job on a machine whose mount cannot start at all begins a minute later.

**Test.** `test_lab_daemon_crash.py::test_login_gets_its_mount_after_the_previous_daemon_releases_the_cache`.
