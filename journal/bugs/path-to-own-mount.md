# The daemon depended on the path of its own mount

Found by the independent test of the mount.

**Symptom.** After a rename above the mount or `umount -l`, `sendfile` missed appends. An unlock waited for the file system that held the mount's
directory. On Linux 6.1, `munmap` and an immediate `umount` lost half of 4 MiB.

**Cause.** Size probes and inode locks walked the original path. Linux 6.1 waits for write-backs in neither call, and the unmount discards the
requests that the daemon has not read.

**Fix.** While files are open, the daemon holds a descriptor of the mount's root and starts its paths there. The kernel sends RELEASE only after a
file's write-backs, so the mount is busy until the daemon has them.

**Rejected.** A permanent descriptor would make every ordinary unmount fail.

**Cost.** `umount` can fail with `EBUSY` for a moment after the last close of a file that was open read-write or for over 100 ms. `cellfs unmount`
retries for 2 s.

**Test.** `test_mount_open_files.py`: the first three tests, the second under Linux 6.1.
