# The independent test of the redesigned mount

A tester who wrote none of [direct I/O](direct-io.md) and [the exclusive lease](exclusive-lease.md) read both for unlucky orders of events, forced each order on the real
programs, and then recorded clients under random faults. All runs used Linux 7.3 on one busy machine.

## Finds

| Order of events | Result | Found by | Now |
|---|---|---|---|
| A machine freezes for 20 s during a checkpoint or the last `close` of SQLite | A malformed database, or 200 rows lost | Reading | [Fixed](bugs/stale-sqlite-process-undoes-commits.md) |
| The same during a read transaction | A snapshot with newer pages, and no error | One "file is not a database" in the record | Fixed; with `mmap_size` [later](sqlite-recovery.md) |
| The link fails after the first TLS record of the index's write-back | Rows missing from an index | Reading | Fixed: one call for a purge |
| The kernel forgets a closed file whose lease is being returned, and it is opened again | The new mapping's stores are refused | Reading | Fixed |
| A store lands beside the range of a running `copy_file_range` | The kernel discards it | A comment in the kernel | Fixed for targets that are open read-write at the start |
| Four workers each map a slice of one file and `read` into it; or one program does so in an outage of 21 s | 10 of 64 slices lost on a healthy machine; the read's byte lost | Reading | Such a read gets `EINTR`, with [exceptions](../docs/known-issues.md) |
| The daemon is killed or cut off between SQLite's store to its index and its unlock | `COMMIT` succeeds, and the other machine overwrites it | The record | [Fixed later](sqlite-recovery.md) |
| An append is acknowledged just after a move | 211 of 1,417 `copy_file_range` calls, across 8 moves, missed it | Reading the list of kernel limits | [Fixed later](callback-transfer.md) |

The lost `COMMIT` has no fix in the mount: SQLite makes no call after its commit point whose error it checks. A signal to the process could cover a freeze, but not a killed daemon.

These orders did no harm: removal, rename, replacement, truncation from both sides, punching a hole, `file put`, a change of the ACL, `close`, unmount, `SIGTERM` and a server's restart,
each during a recall that waits for a third, frozen mount. Neither did mounts of 0.4.1 and 0.5 that map, write and append to one file, nor 400 stores and writes from two mounts into
reserved space of a full volume after a snapshot and a move.

## SQLite under random faults

Each of two mounts had a writer for each of five databases: WAL with `synchronous` FULL, NORMAL, and OFF with `mmap_size`; and the journal modes DELETE and PERSIST. A writer logged each commit
that returned to a local disk, and checked before each transaction that it saw the last such commit of either mount. At the end, every logged commit had to exist, and `integrity_check` had to pass.
The faults were kills and pauses of the server, failovers, moves, snapshots, kills of a mount, and freezes and cuts of 1, 6 or 24 s.

| Build | Duration | Faults | Commits | Lost | Stale reads | Damaged databases |
|---|--:|--:|--:|--:|--:|--:|
| Before the fixes | 300 s | 25 | 4,771 | 2 | 1, of a lost commit | 0 |
| After them, two runs | 400 s each | 66 | 14,967 | 1 | 0 | 0 |

All three losses were in WAL mode, and returned at a kill of the daemon or at the end of a cut of 24 s. That is the open bug above. The rollback journals lost none of 7,358 commits. No writer hung.
Apart from "database is locked", writers got errors only at those long faults and kills. Writers also ended with `SIGBUS`, 77 times in all.

**The checker can fail.** A sixth database was opened with `nolock=1`, and each run reported it as malformed. A planted commit was reported as lost for each database.

**A wrong guess.** The checker first counted a writer's "database disk image is malformed" as damage. SQLite reports `EIO` from `read` that way, so the later runs rely on the final check.

## The other records

The recorder of 0.1.0 runs real clients on four mounts beside the operator's commands, with kills, reboots, pauses and cuts of file servers and mounts. Its checker found all but one of the 28 violations
that its self-test plants; the miss concerns moves.

| Build | Workload | Duration | Faults | Events | Reports |
|---|---|--:|--:|--:|---|
| Before the fixes | All | 180 s | 52 | 346,189 | None |
| After them | The mount's, with outages of 25 s and an outage timeout of 6 s | 180 s | 37 | 410,905 | Two kinds |

One `sendfile` ended at the former size during a move, which is the open bug above. And 968 reads saw a write whose `fsync` had timed out, stored after another machine's later write.
In the four reports that were examined, the link returned within 3 s of that timeout, so before the `close` could fail. Such a write stays queued by design, and the code of 0.4.1 does the same. That was read, not run.

## Kernel limits

| Claim | Verdict |
|---|---|
| `copy_file_range` ends at the kernel's size without a request | Confirmed in `generic_copy_file_checks` of 6.1 and 6.12.124 |
| `sendfile` and `splice` are direct on 6.1 and 6.12.124, and cached on 7.3 | Confirmed: `generic_file_splice_read` calls `read_iter`, and `fuse_splice_read` calls `copy_splice_read`. Without that branch, `filemap_splice_read` checks the size before any request. The source of 7.3 itself was not available; its behavior was measured |
| So the former size in an outage is the kernel's limit | Only while the mount gives the kernel true sizes. 0.4.1 made those calls wait, with a fake size |
| So is the former size after a move | Refuted. The new server could wait for the mounts that had callbacks |
| A call is split at 256 pages, with no mark on the last part | Confirmed in `fuse_direct_io` |
| The daemon cannot keep the kernel from dropping a pinned page | Confirmed: `invalidate_complete_folio2` ignores references, and `fuse_file_mmap` drops all pages by itself. Delaying purges while a READ is outstanding is not enough, because the kernel pins the pages before it sends that |
| So the loss must be silent | Refuted: a pinned page is dirty, so its write-back comes first, and `/proc` has the buffer's address. The price is a needless `EINTR` if the kernel has written the page back between two reads |

## The changed tests

The rewritten fault tests are as strict as before, apart from the withdrawals, with these exceptions:

- `test_mount_growing_files.py` had been overwritten, which dropped six tests. Restored, two of them failed in 7 of 20 runs, and the mount was fixed.
- The campaign accepts every former size in `lost_callbacks`, and its page faults refresh the size first. That hides the open bug of moves, which has its own test.
- Where `sendfile` is cached, its readers accept any number of padded results instead of 15, and the tests of outages use `pread`. That follows from the limit above.
- `write_with_aio` repeats a call after `EINTR`, which is new behavior that the changelog lists.

The tester changed one test too, and nobody else has checked that. A lost `fcntl` lock now fails all changes of its process, so the campaign's files with such locks each get a process. Seeds and checks are the same.

## Checked only weakly

- Nothing ran on Linux 6.1 or 6.12, so the late write-backs of kernels before 6.16 were only read.
- AIO, the reserved ranges' accounting, `st_ino` and the encrypted cache were only read, or covered by their authors' tests.
- A `stat` or a shared lock in the middle of a purge can still split its pages over two calls. Tearing the index then needs a power loss between those. That was not forced.
- The claims that ext4 or NFS shares a limit were not run again.
