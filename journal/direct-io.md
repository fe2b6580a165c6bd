# Direct I/O in read-write volumes

**Problem.** Patching had stopped converging. The known issues went from 23 rows to 41 while we fixed them, most of them in the mount, and many came from earlier fixes.
FUSE cannot change a file's pages and size atomically, and does not report when it has applied a reply. `read` and `write` used both, so the mount inferred the kernel's
state from `/proc`, callers' memory, a fake size and inode locks.

**Decision.** `read` and `write` bypass the page cache (`FOPEN_DIRECT_IO`, with `FUSE_DIRECT_IO_ALLOW_MMAP`). Five rules follow:

1. The daemon checks its lease for each `read` and `write`. Releases, snapshots, programs and shared libraries stay cached.
2. A page exists only under a callback. The kernel gets only true sizes.
3. A page becomes dirty only under the file's exclusive lease.
4. One FUSE request is the unit of atomicity. Stored bytes never come from a caller's memory.
5. What FUSE does not report behaves as on NFS, and is listed in the manual.

## Options

| Option | Verdict |
|---|---|
| Direct I/O only for writers | Keeps cached reads fast, but also mixed reads and zeros at the end of a growing file |
| Pages only under a lease, as in CephFS, SMB and NFSv4 | A descriptor's mode is fixed at `open`, so a recall cannot make it direct. It works for mappings |
| Passthrough for releases | Needs `CAP_SYS_ADMIN` and whole files in the cache, and checks no rights |
| Zero-message open | Covers the whole connection, so no handle could be direct |
| Request timeouts | They abort the connection, but programs must wait out outages |
| `fs.fuse.max_pages_limit` for longer atomic calls | 6.12 lacks it. Not tried |
| Cached descriptors before Linux 6.6, as in the prototype | A second implementation with the old races: on 6.1, two tests of reads beside a remote truncation failed. Shared mappings fail there instead |
| All executable and write-protected files cached, as in the prototype | Leaves scripts and such data the old races. The ELF header now decides. The mode and the name only spare other files that read |

## The prototype

Linux 7.3, loopback, four cores of a busy machine, the cell on tmpfs. Medians of seven alternating runs in µs, before the daemon's cache was tuned.

| Faster | 5ce6782 | Prototype | Equal or slower | 5ce6782 | Prototype |
|---|--:|--:|---|--:|--:|
| `write` of 100 bytes | 17.7 | 13.6 | Random `pwrite` of 4 KiB | 45 | 44 |
| Unaligned `pwrite` of 4 KiB | 33 | 19 | Uncached small file | 163 | 167 |
| Open read-write, write, close | 322 | 161 | Cached small file | 51 | 94 |
| SQLite commit, WAL | 1,845 | 721 | Cached sequential read, 1 MiB | 218 | 604 |
| untar, one file (ranges overlap) | 360 | 301 | Cached `pread` of 4 KiB | 4 | 26 |
| | | | Program start with a direct library | 4,570 | 10,016 |

Each `mmap` of a direct descriptor drops the file's pages, which explains the last row. Without FLUSH on read-only descriptors, the small file took 68 µs against 48.
But only FLUSH ends an untraced process's `fcntl` lock.

Of 457 tests, 15 expected failures passed and 53 newly failed: 17 waited for a deleted mechanism, 12 lost `RWF_APPEND`, 7 got old pages or sizes from `sendfile` or after the daemon's end,
6 had over 256 buffers, 10 concerned mappings, and one missed the disk cache. It also passed 81 of 98 tests of coherence on 6.12, and 69 of 79 on 6.1.

## What the prototype had deleted too eagerly

| Mechanism | Why a small form is back |
|---|---|
| The [check of a write's flags](append-flag.md#with-direct-io) | `RWF_APPEND` overwrote other machines' appends |
| The watchdog's purge | A mapping showed old data indefinitely after the daemon was killed |
| A lookup that sets the size | [`lseek` returned a former size](bugs/kernel-keeps-former-size.md). It now runs only after a truncation elsewhere, and sets only the true size |

With these, three alternating runs on five shared cores gave these medians for a write of 100 bytes in µs, and these times for `cp` of 128 MiB within a mount in ms:

| | At the end | With `O_APPEND` | Overwrite | `cp` |
|---|---|---|---|---|
| 5ce6782 | 13.3, 11.5, 11.3 | 10.6, 9.6, 8.9 | 10.0, 9.9, 9.3 | 303, 270, 229 |
| Direct I/O | 12.7, 10.8, 10.2 | 9.9, 9.0, 8.5 | 9.7, 9.1, 8.7 | 281, 216, 190 |

So the check of the flags costs about 2 µs, in the first column only. `cp` now uses the daemon's `copy_file_range`.

## What the kernel prevents

Read in Debian's 6.1.197 and 6.12.124, and in the upstream patch for splice.

| Call | Source | Consequence |
|---|---|---|
| `sendfile`, `splice` on 6.1 | `generic_file_splice_read` calls the file's `read_iter` | Direct, so exact |
| The same on 6.12.124 | `fuse_splice_read` calls `copy_splice_read` for `FOPEN_DIRECT_IO` (upstream 10bd6b329652) | Direct, so exact |
| The same from 6.5 on without that commit, as on our 7.3 | `filemap_splice_read` returns at `i_size` before any request, and reads `i_size` again after it has found a page | A former end of file without a callback. Zeros if the size rises in between |
| `copy_file_range` | `generic_copy_file_checks` shortens the call to `i_size` before the file system sees it | A former end of file without a callback |
| AIO read with `O_DIRECT` | `fuse_direct_IO` returns 0 at `i_size` | The same |
| A page fault | `filemap_fault` gives `SIGBUS` beyond `i_size` | The same |

0.4.1 made these calls wait by giving the kernel a size of 2^51 whenever it had no callback. That size also reached `lseek`, `stat` and appends, and hiding it from them took the inode locks
and most of the known issues. So the former end of file is a real loss against 0.4.1, which we accept for rule 2.

The end of a move has the same gap, for up to 250 ms, because the new server starts without callbacks. I first listed it as the kernel's limit. The independent test of the mount rejected that:
across 8 moves, 211 of 1,417 copies that started after an acknowledged append returned 0. The new server [now waits](callback-transfer.md) for the mounts that had callbacks.

Failing a READ whose size the kernel would ignore was rejected by reasoning: the daemon cannot tell read-ahead from a page fault's own READ, whose failure is `SIGBUS`.

## What became of the known issues

| Issue | Now |
|---|---|
| Writes stored with zeros or other bytes; split appends of up to 256 pages; appends beyond the quota, or after their error in several parts | Gone: a write is one request, with the caller's bytes |
| Reads that mix two writes or return zeros; `EIO` and delays beside truncations | Gone |
| `sendfile` misses or misplaces its mount's appends, or ends before the size from `fstat` | Gone |
| An untraced process's `fcntl` lock outlasts its `close` | Gone: every `close` sends FLUSH. So it also waits while the daemon is frozen |
| One call of over 256 pages | Withdrawn. The kernel marks no last part, so only the caller's memory showed it. Two NFS 4.2 mounts kept 111 of 200 plain `O_APPEND` records |
| Zeros from `sendfile` while the size changes | A limit of the kernels in the third row above |
| A synchronous append that the network delays beyond its timeout | [Fixed later](bugs/abandoned-writes.md) |

## A delegation of a whole volume: not built

It would fit, because every call now reaches the daemon. But its gain of 5 to 29 times comes from returning from `close`, `mkdir` and `rename` before the server has them. If that machine
is switched off, the server must block the volume or discard acknowledged changes. If `close` still waits, untar gains at most 2 times.
