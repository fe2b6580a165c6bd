# The independent test of delegated locks, extents and prefetch

A tester who wrote none of it read the changes of 0.7.0 to the default mount, and forced the suspected orders of events on the real programs. All four findings came from reading. Random faults found none.

## Findings

| Finding | State |
|---|---|
| [Scattered writes put the standby out of sync](bugs/scattered-writes-evict-the-standby.md). For mappings, 0.6.0 does so too | Fixed |
| [The server cleared a byte of a file that was no SQLite index](bugs/delegation-clears-byte-of-other-file.md) | Fixed |
| After a move or failover to a server of 0.6, another machine's `F_GETLK` missed a held lock, and its lock on a free range got `EAGAIN`, still after 7 s. The held lock still excluded it | Not fixed. It needs clients that are upgraded before the servers, and the changelog names the order and this effect |
| After a logout, an open file without locks delayed another machine's lock by 17 s. 0.6.0 had no delay | [Open](../docs/known-issues.md#delays) |

A server of 0.6 answers from the locks that were stored at the grant, and recalls only when they do not conflict. Storing none would end the `EAGAIN`, but `F_GETLK` would stay wrong,
and the server needs SQLite's connection lock to recognize an index. The logout revokes the token before the mount hears of it, and the server finds a session's locks by their user.
A fix must let the session return its lease without a token, or make `logout` wait for the mounts.

## Tried without a finding

| Area | Test | Result |
|---|---|---|
| SQLite | Three runs of 80 s, one with a journal and two with WAL. Two writers on one mount, and one on another every 5 to 8 s, so that delegations begin and are recalled | 8,312 recorded commits, none lost or duplicated; `integrity_check` passed |
| Mutual exclusion | The same with a counter in a second file under an `fcntl` lock, with and without a mapping of the locked file, and pauses as long as the idle return's 2 s | 3,911 increments, no value twice |
| Faults in those five runs | Crashes of the primary, moves, pauses of the server and freezes of a mount | 51 in all. Three freezes lasted 24 s, none of them in journal mode. After one, a WAL writer got the documented `SIGBUS` |
| A delegation with pages | Restart, move and failover to a current server | The other machine saw exactly the current locks |
| A frozen holder | `F_GETLK` elsewhere | It waited 20 s and reported no lock. The holder kept its lock on its return, because nobody had taken it |
| The end of a delegation | Unmount; a logout and a new login with a lock; the loss of all rights with a lock | No delay; the lock survived; the lock survived, and the next one was refused |
| Extents | Random overlapping writes, appends, truncations and reads through three descriptors, compared on both mounts and after a remount | 142,000 operations, about half against a server of 0.6 |
| Refused extents | A write beyond the largest file size after a queued one; 4,000 one-byte writes to a sparse file under a quota | `EFBIG` at once, and the first write was stored. The quota was not reached, so a refusal in mid-call was only read: the call is atomic, and each extent is saved |
| Skipped `chmod` and `chown` | 1,200 changes of mode on new files, through two mounts and two hard links | Every `stat` was right |
| Stored listings and the start history | 8 rounds of remounts with 4 new releases, flipped bits in `.data` and `.keys`, and `SIGTERM` in the first 50 ms of a scan; a release and a read-write volume; servers of 0.7 and 0.6 | Every tree equaled the current release, and every daemon exited with 0 |
| A former owner | Listing a release after `volume set --owner`, on both versions | The mount agreed with the server. Other revocations and the logout were only read; `test_mount_cache.py` has them |
| A scan's callbacks | 400 creations between scans; 60 writes while the scanning mount was frozen | Each name was visible at once. One write waited 5 s for the lease, and the others at most 10 ms |

Not tried: network partitions, power losses, a hung cache disk, and the sanitizers.

## Two limits of the kernel, read a second time

Both were read in Debian's Linux 6.12.124.

**The old size in an outage: confirmed.** `filemap_splice_read` leaves its loop at `*ppos >= i_size_read()`, before `filemap_get_pages`, which is its first call into the file system. It checks neither a timeout nor `fuse_is_bad`.
`do_splice_read` avoids it only for `O_DIRECT`, which the program chooses, and for DAX. So the daemon's only means is a size that is too large, which other calls would report.
Where `fuse_splice_read` sends `FOPEN_DIRECT_IO` to `copy_splice_read`, as that kernel does, `sendfile` does not take this path.

**The read into a mapping: confirmed.** `invalidate_complete_folio2` ignores a folio's references, and refuses only a dirty one, which `fuse_launder_folio` has just cleaned. Nothing in `fs/fuse` or `mm/truncate.c` tests for a pin,
and no request reports one. `fuse_file_mmap` invalidates all pages of a direct handle's file without a request, so the daemon cannot even delay that. Without `FOPEN_DIRECT_IO` this local case would vanish, but not the remote one:
a recall must drop the pages, and `fuse_reverse_inval_inode` uses the same function.
