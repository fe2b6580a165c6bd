# A lab session did not regain `/cell` after its daemon died

- **Found by** earlier testing, and listed as a known issue.
- **Symptom:** `/cell` gave `ENOTCONN` until the logout, even after another login had started a new daemon.
- **Cause:** the session bound the mount itself, which receives no propagation from its mount point. Only a login started a daemon.
- **Fix:** the session first binds the covered directory, as a slave. The periodic cleanup replaces the dead daemon of an active user.
- **Rejected, by reasoning:** entering each login's namespace by process ID is [unsafe](../login-module.md), and misses processes that outlive their login.
- **Cost:** two more mounts in each session. Working directories and open files stay on the dead mount.
- **Test:** `test_lab_daemon_crash.py`.
