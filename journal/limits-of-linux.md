# Known issues that are limits of Linux

The review of the mount judged these rows to be shared with ext4 or NFS, or impossible with FUSE. An engineer who had not written those verdicts checked each against
Debian's Linux 6.12.124, or on ext4 under Linux 7.3. The confirmed ones are now in [Differences from POSIX](../docs/user/posix.md#what-linux-decides-alone).

| Behavior | Evidence | Verdict |
|---|---|---|
| `..` stays the old parent | `follow_dotdot` in `fs/namei.c` returns `dget_parent` and calls no file system. So NFS cannot differ | Confirmed. The mount follows more moves than NFS does |
| `ESTALE` for a moved directory during another rename | `__d_unalias` in `fs/dcache.c` only tries `s_vfs_rename_mutex` and the old parent's lock, and returns `-ESTALE` | Confirmed. It is the only way in which a lookup moves a directory, for any file system |
| `ESTALE` for `..` after `umount -l` | The same function needs a lookup inside the mount, and a detached mount has no path | Confirmed. NFS would silently use the old parent |
| A directory's lock is local | Neither `fuse_dir_operations` nor `nfs_dir_operations` has `flock` or `lock`, so `flock` falls back to `locks_lock_file_wait` | Confirmed |
| Cached pages outlive the right to read | On ext4, as a user without privileges and after `chmod 0`: `pread`, `sendfile`, a new mapping and a running program all worked | Confirmed |
| A walk follows an old symlink | On ext4, `stat("current/p")` gave `ENOENT` in 100 of 2,703,461 calls, while a process switched the symlink and removed the old target | Confirmed. `filename_lookup` retries `ESTALE` once, so a restart cannot cover a second switch |
| `ESTALE` just after a release | `fuse_lookup_init` sends only the name. The mount cannot tell a revalidation or a `mkdir` from the walk that it must restart. `filename_create` returns its last component's error without a retry | Confirmed, as the price of that restart. Without it, existing paths would give `ENOENT` |
| A new owner's `chmod` is refused | `setattr_prepare` compares the cached owner, and `fuse_setattr` refreshes nothing before it | Confirmed for the call itself. NFS does not share it. The mount could delay every remote `chown` by 1 s until the entry expires, but that would not cover `fchmod` |
| Renames and creations wait for each other | `lock_rename` takes one mutex for each superblock. `filename_create` takes the directory's lock uninterruptibly, and `iterate_dir` waits for it | Confirmed. Both are held across the file system's method, so NFS waits likewise |

Their expected failures became tests of the documented remedy, or were removed where another test already covers the documented result.

## The move to a trash in another volume

It needed eleven entries in `bugs/`, two calls and a mark on the server, and still missed writers. It now gives `EXDEV`. A mount of 0.4.1 fails at its query for writers and removes its copy. If it
passed that query just before its server's upgrade, the server refuses its conditional removals, so no original is lost.

## Moving a directory that an idle mount has just used

The move's invalidation of the directory itself named no entry, so it ended the callback. The mount could then confirm it only when the kernel's entries in that directory had expired, after up to 1.1 s.
The server now keeps the callback of any changed directory, as it did after a changed entry, so `chmod`, `utimes` and `rmdir` gain too. `..` needed no change.

Another mount's `rename` took 1.095 to 1.100 s in 0.4.1 and takes 0.7 to 2.2 ms now: nine moves each, after `cat`, `ls -lR` or `cd`, over loopback with the server's data in tmpfs. A mount of 0.4.1 gains as much.

A move that changes who may look the directory up still ends all callbacks of the volume, and waits for those entries. They are what lets a user who has lost access walk the path.
