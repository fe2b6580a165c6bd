# An open file stayed readable without the read right

Found by the independent test of the mount.

**Symptom.** A user had a file open, and lost `r` through `chmod 600` or an ACL with only `l`. `pread` still returned the cached pages, while `open` gave `EACCES`.

**Cause.** Any status with a callback covered the kernel's pages, and `l` suffices for a status.

**Fix.** The loss of `r` makes the pages stale, so they are purged before the change is confirmed.

**Cost.** One purge for each such change.

**Test.** `test_mount_open_file_rights.py`.

## Snapshots

The independent test of that fix still read an open file of a snapshot, which gets no invalidations. Without `r`, the kernel now caches none of its attributes,
and the GETATTR before each `read` fails. **Still open:** `sendfile` and mappings send no request. No purge was tried for them.

That test also showed a cost: a running program now gets `SIGBUS` when its user loses `r`, as it did before when `l` was lost too. Keeping the pages would break the promise that rights apply everywhere.
