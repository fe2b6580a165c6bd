# A mount that ended dropped dirty pages and served stale ones

Found by the independent test of the mount.

**Symptom.** SIGTERM and `unmount --force` lost stores to a mapping. After either, or a crash, `sendfile` and mappings returned replaced data without
limit.

**Cause.** The connection was aborted with the pages in the kernel.

**Fix.** The daemon refuses all requests but write-backs, revokes the open files, and only then unmounts. `unmount --force` lets it do so first. After
a crash the watchdog revokes them. It replaces its descriptor by a clone, which ends the requests that the daemon had read and whose pages are locked.

**Cost.** With open files, the end of a mount takes 0.4 s longer, and a forced unmount of a frozen daemon 5 s.

**Test.** `test_mount_exit.py::test_ended_mount_serves_no_pages`.
