# The kernel's inode lock, instead of timers and exemptions

**Superseded** by [direct I/O](direct-io.md).

**Problem.** Without a callback, a file's size is [revoked](kernel-file-state.md) so that `sendfile` waits. But an append takes its descriptor's position
from the same `i_size`. So a file with an `O_APPEND` descriptor kept its size, and `sendfile` could report an old end. The fault campaign had an exemption for it.
Four more gaps were fixed delays that a preempted thread can outlast.

## What the kernel offers

From `fs/fuse` of Linux 6.1.197 and 6.12.124. None of the rejected designs was built.

| Design | Verdict |
|---|---|
| Attribute timeout 0, or `AUTO_INVAL_DATA` | Enough for `sendfile` on 6.1, which splices through `read_iter`. `filemap_splice_read` in 6.12 compares with `i_size` and sends nothing |
| `direct_io` on every handle | 6.12.124 then splices through a READ. Page faults and `copy_file_range` still use `i_size`, 6.1 refuses shared mappings, and no read is cached |
| Writeback cache | A write then asks for attributes first, but the kernel ignores the daemon's size, and whole pages overwrite other machines' bytes |
| One kernel inode for readers, another for appenders | An `a+` descriptor is both, and `/dev/stdout` cannot be redirected |
| Keep the callback of such a file | One machine that is cut off would block all other appenders without limit |
| Revoke by one byte, and correct the position afterwards | The position is `i_size` plus the reply's count, and `SEEK_CUR` sends no request |
| Fail appends at a revoked size | `tail -f` on a job's log would make each outage fail the job |
| **Hold the inode's lock while the size is revoked** | Both write paths take it before they read `i_size`, and `sendfile` does not |

A thread of the daemon calls `removexattr` on the file, under a name in the probes' directory, and gets its reply once the size is current. The watchdog does the same
for a frozen daemon, so that name is cached beforehand. The thread closes its descriptors first. Otherwise it would keep `/dev/fuse` open after `SIGKILL`, and wait for itself.

## The price

A wait for that lock is uninterruptible, and on 6.1 and 6.12 even `close` takes it. Nothing reports a waiter. Releasing the lock every second with the true size would bring back the
false end for a moment each time. So the daemon scans `/proc` for blocked threads, with a twentieth of a core. If one is signalled, exits or closes, and no other may be writing to the file,
the holder queues a successor and lets go. The size stays revoked throughout.

An append can still read the revoked size: the first one of a descriptor without `O_APPEND`, one that is queued behind a write that gets interrupted, or any on a frozen `--shared` mount,
whose path walk needs the daemon. It fails with `EINTR` and a log record once the server is back, and its repetition succeeds. Before, it succeeded and left the position at 2^51.

## The same lock as a barrier

An unknown caller that was preempted between reading `i_size` and queuing its WRITE looked like a deliberate overwrite. `EndOffsets` now keeps every size that the kernel may have had,
until a thread of the daemon has held the lock once. Keeping them until the next WRITE would need no barrier, but would refuse a database's locked overwrite at a former end.
The exact set replaced three heuristics, and shows `RWF_NOAPPEND`, which had been appended. Descriptors with `O_TRUNC` lost their exemption: an error is better than a lost append.

## Timers

| Delay | Now |
|---|---|
| 100 ms for a thread to apply a reply, renewed at most eight times | After it, `/proc/TID/stat` says whether the thread is still preempted, blocked, or has returned. No limit on renewals |
| 400 ms for `lseek` to read the size after its GETATTR | The same check postpones the revocation |
| 1 s between the two parts of a cached append | The same |
| 50 ms for a writer to sleep, spinning on the loop | 10 s, while the loop serves others |
| 2 s of probe timeouts before a READ fails | A slow machine got spurious `EIO` in 1 of 24 campaign rounds. It now also takes 200 offers that the kernel ignored |
| An update's deadline moved with a restarted server's new lease | It is fixed when the update starts. No test forces this case |

The simulation now preempts threads for up to 450 ms after a reply, and finds the defect that ignores this. It has no model of the lock's holder.

One delay cannot go. `stat` and `lseek` on cached attributes check the timeout and then read `i_size`, with no request, so the daemon cannot know the thread. It gets 400 ms.
An entry's timeout likewise starts when its caller runs. A changed name is therefore notified up to 4 s after its expiry.

## An append in flight

A remote extension could be confirmed while a local append was in flight, with a size that counted only the larger of the two. The update now waits for that one call.
I had rejected [draining](append-flag.md) because a steady appender never ends, but only one append is ever in flight.

## Zeros in place of a remote append

During a move, 1 of 333 reads of a log ended in zeros where another machine had just appended. The first guess was a preempted reader that held the old last page.
But on Linux 7.3, with 24 files whose readers and appenders all waited for a paused server, a starved reader got zeros in 2 of 168 `sendfile` calls, and a normal one in 12.
The cause was the size probe. Its lookup sets `i_size`, waits for the last page's lock, and then zeroes that page beyond *its own* size. Meanwhile
a second probe raised the size, and the READ that held the lock delivered the new record.

| Design | Verdict |
|---|---|
| Wait for the readers, or store the new tail first | Not built: the probe would still zero the page |
| Grow by `notify_store`, which does not truncate | Not built: it cannot lower a revoked size |
| Fail the READ | Not built: the kernel's retry can win the lock again, and a second failure is `EIO` |
| **Offer no remote extension until the probe's threads have returned** | Zeros in 0 of 1,056 calls, against 60 of 1,080. The READ does not wait, and the append is acknowledged afterwards |

The rule cannot hold back a size that must be visible already: after a write of the same mount, or after a second revocation. With local appends added, 0 of 288 calls failed, against 14 of 264.
A kernel model that zeroes the page fails 2 of 2,000 simulation runs, with or without the rule. Those runs were not analyzed, and that model was not kept.

## Abandoned mutations

Small calls overtake large ones, so a write that was given up could land after the next. The server already refuses sequences below a session's watermark, but an older pending
call kept the watermark low. The next mutation now waits for such calls. Listing the abandoned sequences in each header would avoid the wait, but they would have to be stored and moved.

The mount abandoned only writes near the quota, which bypassed its queue. There `EINTR` was itself a wrong answer: Python repeats the write, and the append was stored twice. They now go through the queue.

## LMDB on two machines

| Design | Verdict |
|---|---|
| Give each machine its own mapping of the lock file | A writer would not see the other machine's readers, and reuse their pages |
| `EROFS` for the lock file, which LMDB's readers take for a read-only disk | The same |
| **That, with a shared mapping lock on the data file** | A writer's `mmap` fails with `ENODEV` while such a reader exists, and the reader fails as before while a writer does |

It recognizes LMDB by its file names, which is a special case for one library. Data sets in this format are read by many machines at once, and FUSE reports no `mmap` from which a general rule could follow.
