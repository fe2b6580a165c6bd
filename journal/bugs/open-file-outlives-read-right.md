# An open file stayed readable without the read right

Found by the independent test of the mount.

**Symptom.** A user had a file open, and lost `r` through `chmod 600` or an ACL with only `l`. `pread` still returned the cached pages, while `open` gave `EACCES`.

**Cause.** Any status with a callback covered the kernel's pages, and `l` suffices for a status.

**Fix.** The loss of `r` makes the pages stale, so they are purged before the change is confirmed.

**Cost.** One purge for each such change.

**Test.** `test_mount_open_file_rights.py`.

## Snapshots

The independent test of that fix still read an open file of a snapshot, which gets no invalidations. Without `r`, the kernel now caches none of its attributes,
and the GETATTR before each `read` fails.

`sendfile` and mappings send no request, and still showed the cached pages. The mount now fetches the status of such a file whenever it expires, and purges the pages if that lacks `r` or is refused.
That costs one call every 5 s for each open file of a snapshot. The pages stay while the server does not answer.

## Running programs

The same test showed a cost: a running program now gets `SIGBUS` when its user loses `r`, as it did before when `l` was lost too.
The manual promises that a change of rights applies everywhere before it returns, and describes the signal. The kernel has one page cache for `execve`, mappings and `sendfile`,
so pages that are kept for a program stay readable through any descriptor. Keeping them only for files that are open for execution alone would not save a program's shared libraries.
So this behaviour stays, and `test_running_program_gets_sigbus_only_without_the_read_right` checks it.
