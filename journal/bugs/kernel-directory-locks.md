# Waits and locks that Linux does not pass to the daemon

Found by the independent tests of the mount and of recorded requests. The functions are those of Linux 6.1.

| Symptom | Cause in the kernel | Why the daemon cannot fix it |
|---|---|---|
| A listing waits for a creation in its directory, which waits for a frozen client | `filename_create` and `open_last_lookups` hold the directory's `i_rwsem` until the reply. `iterate_dir` takes it before it asks the file system or its cache | The listing sends no READDIR until the creation is answered |
| A creation behind another one ignores SIGKILL | It waits in `inode_lock`, which is uninterruptible | It has sent no request that could be interrupted |
| A rename between directories waits for another volume's dead server | `lock_rename` holds `s_vfs_rename_mutex`, one for each superblock, until the reply | The second rename sends no RENAME. A superblock for each volume needs `FUSE_SUBMOUNTS`, which only virtiofs has, or the privilege to mount |
| `flock` and `fcntl` on a directory exclude only their own mount | `fuse_dir_operations` has neither `flock` nor `lock`, so `fs/locks.c` keeps the lock itself | No request reports it, and `/proc/locks` shows it only after it is granted |

The three waits end only with the first call's reply. Before the acknowledgement, a success would let another client read the old state, and an error would fail a call
that the manual says waits. `ESTALE` releases the lock once, but the retry takes it again without a request in between, unless the path has a component to revalidate.

**Test.** Expected failures in `test_kernel_locks.py` and `test_mount_locks.py`.
