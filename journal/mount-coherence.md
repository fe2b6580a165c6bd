# Coherence through the kernel's caches

Pages and sizes have since moved into [one state machine](kernel-file-state.md).

**Problem.** P1 says that every read after an acknowledged write sees it. The kernel answers `stat`, path
walks and `read` from its own caches, so a callback must reach those before the client confirms it. The
notifications that do so take locks which the kernel holds while it waits for the daemon.

## The scheme

These choices come from experiments on an in-memory model made before the mount was written. They
were not measured again here.

| Cache | Choice | Why not the alternative |
|---|---|---|
| Attributes | Timeout up to the lease's end, less 100 ms | A frozen daemon then serves nothing stale |
| Entries, missing names | At most 1 s, and 0 for 2 s after a remote change. Confirm when the notification returns or the entry expires. | The notification needs the directory's lock, so two machines that create files there wait for each other |
| Listings | From the daemon, with READDIRPLUS | The kernel's cached listing survives an invalidation if the time is equal |
| Writes | Queued in the daemon; the server replies when they are durable, and FLUSH awaits the acknowledgement | The kernel's writeback cache sends whole pages and loses another machine's adjacent bytes |
| OPEN | Always sent | Without it there is no RELEASE and no access check |
| Releases | Changed names get timeout 0, expire, and then the client switches | Invalidating after the switch lets reads go backwards |

A closed file's pages are never purged by a notification. The next OPEN compares data versions and
lets the kernel drop them, so the common invalidation is one non-blocking system call on the loop.

## A cached descriptor read zeros past a truncation

The kernel ignores the size in a GETATTR reply, and the size that a short READ implies, if any
notification or other reply touched the inode meanwhile. `test_mount_coherence.py` has two processes read
one descriptor while another mount makes 300 changes.

| Attempt | Result |
|---|---|
| Purge, then store the file's last byte to raise the size. The server holds later changes until a truncation is confirmed. | Growth passed. Shrinking returned zeros past the end in both runs, and so did rewriting with `O_TRUNC`. The wrong guess was that only a *further change* can overtake the short READ: the other reader's GETATTR does too. |
| Fail the short READ so that the kernel retries | Not built: a synchronous READ has no retry, so the program would get `EIO` |
| Lower the size with a probe (below); raise it by storing zero bytes, which locks no page | Shrinking passed. Growth failed at version 9: Linux 7.3 accepts an empty store and does nothing (`stat --cached=always` showed 6 bytes of 10). |
| **Probes in both directions** | All four patterns pass |

A probe is a `statx(AT_STATX_DONT_SYNC)` by the daemon on a secret name in its own mount. The daemon
answers that lookup with the file's node and size, and the call returns the size that the kernel really
has, so it is repeated until the size is right. A short READ is answered only after that. The lookup that
lowers the size blocks on that READ's page, so a second one runs beside it and reports. Probes run only
when a file that is open through the page cache has changed. They made the server's truncation gate and
the last byte in invalidations unnecessary, and both were removed.

## Shared writable mappings on two machines

**Superseded** by [the exclusive lease](exclusive-lease.md).

FUSE does not report `mmap`, and mappings write whole pages. So a read-write open takes a per-file
mapping lock on the server, and a client that cannot get it uses direct I/O, for which the kernel refuses
shared mappings. SQLite in WAL mode then reports an I/O error on the second machine and loses nothing.
The price is one commit at such an open (none for a new file) and one in the background after close.
Moving page ownership between machines would make WAL work, but the daemon sees no write faults.

## Reads that send no request

A review found that `sendfile` could read old pages while the daemon was frozen. The source of Linux 6.12 showed a wider problem.
`fuse_splice_read` calls `filemap_splice_read`, which uses the inode's size and pages and checks no timeout. `fuse_open` refreshes no
attributes. `copy_file_range` falls back to the same path, and `sendfile` is what Python's `shutil.copyfile` and web servers use.
I repeated the coherence tests with `sendfile`, and all five failed **with a running daemon**:

| Case | Cause | Fix |
|---|---|---|
| A truncated file right after `open` | Invalidating a closed file's attributes leaves its size, and only `read` and `stat` fetch the new one | The daemon tracks a lower bound of the kernel's size. OPEN runs a probe if the file is larger. |
| Old data for up to 1 s on an open descriptor | A file that changes often lost its callback, and was only polled | `requires_callback`: a file that is open for reading always gets one |
| A truncated file on a direct descriptor | I expected `FOPEN_DIRECT_IO` to bypass the page cache, as in the source of 6.12.124. On 7.3 the test still failed at the first direct descriptor. | Every readable descriptor counts as cached. Read-only ones are no longer direct, so they can always be mapped. |

The price is one invalidation for each change and each machine that has a busy file open. It was not timed.

A frozen daemon cannot purge, and FUSE has no timeout for pages. The options, of which only the last was built:

| Option | Verdict |
|---|---|
| Direct I/O for every file | No shared mappings, twice the time for a warm read, and no help on 7.3 |
| The writer waits for the confirmation instead of the lease | One stopped process would block every writer |
| The watchdog process gets the FUSE descriptor and a shared table of lease expiries, and purges 200 to 400 ms before each | Covers `SIGSTOP`, a debugger and a blocked loop. It cannot set the size, which takes a reply, and a cgroup freezer stops it too. |

**Suspend.** FUSE timeouts count jiffies, which stop during a suspend, and the kernel thaws all processes together. So no daemon
can act first after a resume, and the caches must be empty before the suspend. A delay inhibitor of logind would add no fixed delay,
but needs D-Bus in every mount. Signals would make root trust process IDs from the mount table, which users control. So a systemd
unit creates a directory and waits 2.5 s, and each mount checks for it once a second. The test imitates the clocks;
the test machines cannot suspend, and the unit has not run under systemd.

## Conformance

pjdfstest failed 1,798 of its 8,798 checks on a `--shared` mount. Its loops over file types include devices, which we refused,
and that was the only cause: with device files stored, all pass. Mounts are `nodev`, but a copy that root makes is not, so only
administrators can create them. `test_mount_exerciser.py` is our own test in the style of fsx, through two mounts; fsx itself was not run.

## Other findings

- libfuse 3.14 accepts `FUSE_CAP_PARALLEL_DIROPS` and does not pass it to the kernel. During an outage a
  second lookup in a directory then slept in `fuse_lock_inode`, where no signal reaches it. The daemon now
  edits the INIT reply.
- The random comparison with a local file system found a lost write: it carried a lock token that the
  same client's background unlock ended first. It also found that a file without a callback was not
  kept after a remote unlink.
- Concurrent replacement by `rename` gave `ESTALE` from `read`: the open saw the old file after the server
  had decided to delete it and before that was durable. Lookups now wait for such a deletion.
- The kernel sends an interrupt for every signal, and `make` does not expect `EINTR` from `stat` because a
  child exited. The daemon reads the caller's pending signals and cancels only for those that ask it to end.
- A mount point is a node of its own and directories below it are keyed by it. One node for a
  directory that two mount points show would make the kernel move it between the paths.
- libfuse's `auto_unmount` was rejected: after a crash, programs would silently write into the directory
  underneath. A watchdog aborts the connection only if the killed daemon is stuck in a notification.
