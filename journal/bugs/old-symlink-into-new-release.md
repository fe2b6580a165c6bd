# A path walk followed an old symlink into a new release

Found by the independent test of recorded requests. A review of the first fix suspected the wrong error of `mkdir`.

**Symptom.** `open` or `stat` through a symlink gave a file to which the path led in neither release. `mkdir` just after a switch gave `ESTALE`
instead of `EROFS`.

**Cause.** The kernel walks a path one request at a time, and a switch can fall between two. Only a walk that ended in a missing name was restarted.
`mkdir`, `mknod`, `symlink` and `link` do not retry an `ESTALE` of their last component.

**Fix.** `PathWalkRestarts` records the threads that have looked a name up in a release. After a switch that changes a known symlink or directory, such a
thread's next OPEN, OPENDIR or GETATTR gets one `ESTALE`, and the kernel repeats the walk. LOOKUP cannot carry that error, because a revalidation
discards it. `/proc/TID/syscall` exempts `fstat` and the four creating calls.

**Second fix.** ACCESS, READLINK and the requests for extended attributes are restarted too. The lookup of a symlink by such a thread drops its cached target, so that `readlink` sends a request.
The entry of a symlink in a release is never cached, because a walk through cached entries sends nothing that the daemon could record.

**Third fix.** A walk that stalled for over 1 s was not restarted if another thread had cached the rest of its path again, or if it ended in a missing name. The daemon now checks in `/proc`,
four times a second, whether a thread that spans the switch is still blocked or preempted. The switch stays recent for that long, so the release is not cached meanwhile.

**Still open.** A walk is tracked for 30 s after its last lookup, so that a hung thread does not disable the cache for good. A daemon that is itself stalled for 1 s misses the stall. A caller that the mount may not trace can get `ESTALE` from `mkdir`, or from `fstat` of a new `O_PATH`
descriptor, while a switch is recent.

**Cost.** The release's attributes and entries are not cached for 1 s after such a switch, and each use of a symlink in a release is one LOOKUP. On a loaded machine, `stat` through one took 33 to 85 µs instead of 8 to 36.

**Test.** `test_release_visibility.py`, where a frozen second mount holds the walk. The stalls and the untraced `mkdir` are expected failures.
