# After a failure of the login hook, files in `/cell` were lost

Found by the independent test of the clients.

**Symptom.** With a full or read-only `/var` at a user's first login, `mkdir -p ~/results`, a write and `fsync` succeeded. The file was gone after the logout.

**Cause.** The hook ended before it created the mount's directory, so nothing covered pam_namespace's tmpfs, whose default mode is 1777.

**Fix.** The tmpfs has mode 0755.

**Cost.** None.

**Test.** `test_mount_login.py::test_failed_login_hook_leaves_no_writable_directory`.
