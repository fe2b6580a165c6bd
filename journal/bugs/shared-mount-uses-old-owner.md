# A shared mount checked an outdated owner

The independent test of the fixes found the refused `chmod`. The race was a lead, and its test showed the former owner's rights.

**Symptom.** An owner's `chmod` of a mount point that nobody had entered gave `EPERM`. For a second after a remote `chown`, the former owner could still
`chmod` a file. In a sticky directory, a user removed or replaced another user's file that had just taken the name.

**Cause.** Linux compares the caller with the owner in its cached inode, and does not refresh that first. Its check is also not atomic with the server's change.

**Fix.** The entry of an unentered mount point is not cached, and its LOOKUP fetches the real owner if the caller is in `chmod`, `chown` or `utimensat`. The daemon
repeats the owner and sticky checks with current attributes. `RemoveFile` and `RenameFile` then name the inodes that it checked, and a conflict
makes the kernel retry.

**Still open.** The first `chmod` is still refused if the mount may not trace its caller. A new owner can be refused for up to 1 s after a remote `chown`, unless
it calls `stat` first: `setattr_prepare` refuses the call before any request. Delaying each remote change until the entry expires would cost its writer 1 s, and was not tried.

**Cost.** One more LOOKUP for each use of an unentered mount point on a shared mount. Not measured.

**Test.** `test_shared_mount_modes.py`, with an expected failure for each open case.
