# A path walk followed an old symlink into a new release

Found by the independent test of recorded requests. A review of the first fix suspected the wrong error of `mkdir`.

**Symptom.** `open` or `stat` through a symlink gave a file to which the path led in neither release. `mkdir` just after a switch gave `ESTALE`
instead of `EROFS`.

**Cause.** The kernel walks a path one request at a time, and a switch can fall between two. Only a walk that ended in a missing name was restarted.
`mkdir`, `mknod`, `symlink` and `link` do not retry an `ESTALE` of their last component.

**Fix.** `PathWalkRestarts` records the threads that have looked a name up in a release. After a switch that changes a known symlink or directory, such a
thread's next OPEN, OPENDIR or GETATTR gets one `ESTALE`, and the kernel repeats the walk. LOOKUP cannot carry that error, because a revalidation
discards it. `/proc/TID/syscall` exempts `fstat` and the four creating calls.

**Still open.** A walk that uses only cached entries, and then stalls for over 100 ms beyond their expiry outside this mount, sends nothing that the daemon
could record. `access`, `readlink` and `getxattr` are not restarted. A caller that the mount may not trace can get `ESTALE` from `mkdir`, or from `fstat` of a new `O_PATH`
descriptor, for 1 s after a switch.

**Cost.** The release's attributes are not cached for 1 s after such a switch. Not measured.

**Test.** `test_release_visibility.py`, where a frozen second mount holds the walk.
