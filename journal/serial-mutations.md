# Serial changes through a mount

**Problem.** `tar`, `git` and `rm` make one change at a time, and each is durable when it returns. They ran at 0.5 to
1.25 times the speed of MooseFS, which syncs nothing. The aim is twice its speed.

## Roofline

A direct write of 4 KiB and its `fdatasync` take 0.21 ms on the test disk (`fio`). The disk has no FUA, so `O_DSYNC`
takes as long. In a trace of the server, the pair took 0.3 ms.

| Phase, 2,000 files | Commits | Their syncs alone, s | Half of MooseFS's time, s | 1.3 times the FUSE floor, s |
|---|--:|--:|--:|--:|
| Untar | 4,200 | 0.9 to 1.3 | 1.57 | 1.47 |
| `rm -rf` | about 2,600 | 0.55 to 0.8 | 0.40 | 0.51 |

So a durable `rm -rf` cannot meet the aim on this disk. Untar could only if six upcalls, two calls and `tar` itself took
0.15 to 0.3 ms for a file.

## Polling

A change passes from the program to the mount, the server's loop, its log thread and the disk, and back. Each of them
slept in between. `alternatives/serial-polling-variants.patch` has the server's variants. An idle machine, medians and
ranges of three alternating runs:

| Variant | Untar, s | git commit, s | fsync/s | `rm -rf`, s |
|---|---|---|---|---|
| None | 2.66 (2.46–2.82) | 0.79 (0.78–0.94) | 1,750 (1,480–1,870) | 1.90 (1.88–2.01) |
| 1. The mount polls for the reply | 2.60 (2.36–2.96) | 0.81 (0.68–0.86) | 1,560 (1,410–1,800) | 1.65 (1.65–1.97) |
| 2. And the server's loop polls | 2.36 (2.35–2.39) | 0.69 (0.66–0.69) | 1,990 (1,910–2,230) | 1.59 (1.33–1.72) |
| **2, and the log thread polls** | 2.13 (1.89–2.20) | 0.59 (0.58–0.62) | 2,090 (1,880–2,420) | 1.52 (1.47–1.52) |
| 2, and the log thread runs on the loop's CPU | 2.03 (2.02–2.04) | 0.64 (0.56–0.69) | 2,090 (1,820–2,220) | 1.60 (1.57–1.64) |

I expected the last to win clearly, because the disk's completions then wake no idle CPU. It did not, and it would have to
change the thread's affinity with the load. The first step alone is within the noise, except for `rm`.

The server polls only while consecutive mutations on a loop come from one session, each within 4 ms of the last commit,
so a loop that many clients write to does not. With a limit of 1 ms, a client 2 ms away got no polling: its `fsync` took 3.5 to
4.3 ms, against 3.0 to 3.7 with a limit of 3 ms (four alternating runs, shared machine). Every poll yields, and polling stops for 50 ms
when another thread has kept the CPU; that rule was reasoned, not timed.

**The cost** is up to two otherwise idle server cores. The maintenance pacer first counted them as users' time, so by its
formula one such client lowered the share of maintenance on four cores from about 2.2 cores to about 0.6. Now the time between
two polls that are at most 4 µs apart counts as idle. In one run of 4,640 serial `mkdir` calls in 2 s, the server used 3.1 s of CPU,
of which the pacer saw 0.65 s. Leaving serial calls out of the pacer's call count was rejected by reasoning: it helps only while
no other user is active.

## Fewer commits

`git` opens each object read-write, which takes the mapping lock. Its release after `close` was a commit of its own, and the
`link` that follows waited for that sync. Releases now happen every 10 ms, together, and a reopen in between needs no call.
This was not timed alone. The first version also kept a lost lock for those 10 ms, so the next open got `EIO`; a fault test caught it.

## Not built

| Design | Why not |
|---|---|
| Return from `create` or `unlink` before the commit, under a directory delegation | It would meet every aim, but a client crash would lose a change that had returned |
| Reply before the sync, and replay after a server crash | Another client could take the name first, so `O_EXCL` could have two winners |
| Keep byte-range locks for a while after an unlock. They are about half of the calls of an SQLite transaction | Another machine's `F_SETLK` would fail on a lock that nobody holds |

## Measured bounds

`fio --rw=write --bs=4k --direct=1 --fdatasync=1 --overwrite=1` on the idle machine gave 5,110, 5,730 and 5,790 syncs a second, or 0.175 ms.
The bound is the number of serial changes, estimated from the tree, times a round trip and a sync. Results are those of `docs/internals/performance.md` at 7e9d264.

| Phase | Round trip | Changes | Bound, s | Aim, s | cellfs, s |
|---|--:|--:|--:|--:|--:|
| `rm -rf` | 0 | 6,100 | 1.07 | 1.06 | 3.22 |
| `rm -rf` | 2 ms | 1,300 | 2.83 | 2.39 | 3.83 |
| Untar | 0 | 10,700 | 1.87 | 3.86 | 5.58 |
| Untar | 2 ms | 2,140 | 4.66 | 5.45 | 5.88 |

So no durable system meets the aim for `rm`. The disk alone does not rule it out for untar. In a trace of system calls on a loaded machine,
a file took about 1.1 ms: 0.55 for two writes and syncs, 0.3 for waking `tar` after each of its six upcalls, and 0.25 in the mount and the server.
Every upcall is one that the kernel requires. A git object takes four changes: create, write, link and unlink.

I expected 20% from keeping the CPU of `tar` awake, and saw that on the loaded machine with a busy loop of idle priority on each CPU.
On the idle machine 2,000 files took 2.18 s (2.08–2.45) without the loops, 2.33 (2.07–2.43) with them on the client's CPUs, and 2.37 (2.33–2.59)
on the server's too. So the mount has no such thread.

## Calls for each file

Counted over 300 files, one run each, on a busy machine. The only call that no program asked for is the release of the mapping lock. Its interval is now
50 ms instead of 10. Sending it inside the next mutation would remove the call too; that was not built.

| Program | Durable system calls | Calls | Syncs, 4ceb03b | Syncs now |
|---|--:|--:|--:|--:|
| tar | 2.0 | 2.0 | 1.9 | 2.0 |
| git | 4.6 | 5.7 | 5.5 | 5.2 |
| rsync | 6.0 | 7.1 | 6.2 | 6.0 |

## Polling again, and releases inside mutations

The [disk scheduler](disk-scheduler.md) removed the server's polling without timing the loss. A serial `fsync` then took 0.73 to 0.74 ms instead of
0.43 to 0.50, and untar and `rm -rf` were 24 to 34% slower than on 4ceb03b. A trace showed the three wake-ups: of the loop, the log thread and the loop again.
Polling is back. It now needs a series of five mutations, and stops while the process is saturated.

The release of a mapping lock now travels in the header of the volume's next mutation, and makes a call only if none comes within 20 ms.
It names the lock's token, so a late or repeated release cannot end a newer lock. The cost is that another machine may wait 20 ms longer for that lock.
Delaying `SetLock` until it could share a sync was rejected by reasoning: the server would still handle one call for each file.

`bench/serial_changes.py` with 400 files and no added delay, three alternating runs on an idle machine. Time over the bound:

| Variant | tar | git | rsync | `rm -rf` | Calls for each file: git, rsync |
|---|---|---|---|---|---|
| Neither | 1.51, 1.49, 1.78 | 1.22, 1.27, 1.19 | 1.29, 1.63, 1.62 | 1.55, 1.48, 1.52 | |
| Polling | 1.27, 1.29, 1.28 | 1.07, 1.13, 1.06 | 1.43, 1.60, 1.34 | 1.17, 1.34, 1.19 | 5.9, 7.1 |
| **And releases inside mutations** | 1.30, 1.28, 1.44 | 1.09, 1.12, 1.19 | 1.27, 1.24, 1.14 | 1.37, 1.04, 1.14 | 4.8, 6.1 |

The last change cannot affect tar or `rm`, so those columns show the noise. The programs make 4.8 and 6.1 durable system calls for each file.

What exceeds the bound is CPU time in series. In a traced `mknod` of 431 µs on 4ceb03b, which polls in the same way, the write and sync took 210,
the server 39 before and 28 after them, the two socket transfers 44, and the two upcalls with the caller's wake-ups 110.
A loop that wrote the log itself would save two handoffs, but no loop may wait for a disk.
