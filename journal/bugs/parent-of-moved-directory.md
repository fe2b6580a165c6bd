# `..` led to the old parent of a moved directory

Found by the independent tests of the mount, the clients and recorded requests.

**Symptom.** Another machine moved a process's working directory. A write to `../notes` then overwrote the file in the old parent, and `getcwd` failed
or gave the old path. No fault was needed.

**Cause.** Linux resolves `..` and `getcwd` in its dentry tree, without a FUSE request. FUSE has no notification that moves a dentry.

**Fix.** The kernel does move a directory when a lookup finds it under a new path (`d_splice_alias`), so the daemon looks that path up in its own mount.

- The daemon mirrors the kernel's parent links. It learns of a working directory from the ACCESS request of `chdir`, and forgets it when two scans of
  `/proc` find no process there. It keeps callbacks on working and open directories and their ancestors, and follows a move before it confirms it.
- A shared mount sends no ACCESS, but a GETATTR precedes each `..`. That request follows the move.
- After a missed callback, a request on an old ancestor first checks the links below it, in the same volume. If one has moved and the caller is in it, the
  request gets `ESTALE`, which restarts the path walk. `__d_unalias` only tries the old parent's lock, so a call that holds it, such as `open(O_CREAT)`,
  can return `ESTALE` once. The kernel discards an `ESTALE` from a revalidation, so the repeated lookup gets it too.
- If the new path is inaccessible, the directory moves below 32 placeholders, which answer `EACCES`.

**Rejected.** Checking only at requests: `getcwd` and cached entries send none, and creations would fail in plain use. A first version did not follow
moves at an invalidation of the whole volume, and a move into a private directory gave `ESTALE`.

**Second fix.** No request announces an `O_PATH` descriptor, or a working directory of a shared mount. Two mechanisms find them.

- The kernel forgets an unused directory when its entry is invalidated. If it still has the inode after a move's invalidation, the daemon relocates it. This needs no tracing, but a lease.
- So that the lease does not lapse, the daemon reads `/proc/PID/fd` of each process for 3 s after its last lookup, and for as long as it holds such a directory. That takes at most 5% of one thread.
  Scanning every process was rejected: each mount of a machine would pay for all descriptors.

**Third fix.** A child that inherits a descriptor looks nothing up, so the scan missed it. Each scan now also covers the processes that have started since the previous one,
which it finds from the last process ID in `/proc/loadavg`. That lists `/proc` once a second while the mount has lookups or such descriptors. It took 1.6% of a thread on a saturated machine.
The limit of 5% now counts CPU time, because elapsed time made the scans too rare there.

**Still open.** If the scan misses the process, because it is untraced or got the descriptor through a socket, and the mount has no callback, `..` stays old until a lookup of the new
path. Only keeping callbacks on every directory that the kernel caches would close that, and no mount would be idle again. After a missed callback, a `..` that
leaves the volume is not checked, because requests must not wait for another volume's server.

**Cost.** A mount with a process below a read-write volume's root is not idle: it renews its lease, and a writer waits for it if it is cut off. Each
ended callback on such a directory adds a call before the confirmation. Not measured.

**Test.** `test_working_directories.py`, `test_stale_names.py`. Each open case has an expected failure.
