# One state machine for the kernel's pages and size

**Superseded** by [direct I/O](direct-io.md).

**Problem.** Nine fields in `Node`, `OpenState` and `FileHandle` described what the kernel might hold of a file, and six source files
changed them. Ten faults in 4ceb03b came from their gaps. The worst: on Linux 6.1, 50 LMDB commits left 1 or 2 keys, and during a move,
`flock`, `lseek(SEEK_END)` and `write` overwrote another machine's record. The causes were few:

- A status *without* a callback counted as a successful revalidation, so pages stayed while nothing would report a change.
- Only readable descriptors had their size maintained.
- Direct writes relied on the kernel to drop cached pages, which 6.1 does not do.
- A purge waits for each locked page, and a READ for a dead server locks its pages indefinitely. Eight such purges used up the
  threads, and a thread inside one survives `SIGKILL`.

`KernelFile` now owns all of it, and `FileCoherence` performs its steps. Before a change is confirmed, or 750 ms before the lease ends, a file
with readers becomes *current* or *revoked*.

## Without a callback

| Option | Verdict |
|---|---|
| Poll each second (4ceb03b) | Stale for that second |
| Answer the READ and purge at once | Not built: a window remains, and read-ahead would be discarded again and again |
| **Drop the pages, and let READs wait for a callback** | Exact. The server may then refuse a required callback only briefly. |

Dropping pages is not enough: `sendfile` at the old end of the file returns 0 without a request. So a revoked file gets the size 2^51,
by `notify_store` of one byte, which the watchdog can send too. Adding only one byte was rejected, because `RWF_APPEND` would then leave a hole that
the daemon cannot detect; a write at 2^51 can only be an append. The huge size has costs of its own:

- `lseek` reads the size after its GETATTR, so the size is revoked only 400 ms after the last reply. A thread that is descheduled for longer
  at that point gets 2^51. The delay also lengthens the end of a move, if any mount has a file of the volume open.
- The kernel no longer crops a dirty last page, so the daemon does.
- An `O_APPEND` write would move its descriptor's position to 2^51, and raise `SIGXFSZ` under `ulimit -f`. That is worse than a false end of file, so a
  file with such a descriptor keeps its size. [Holding the inode's lock](inode-lock.md) later removed this stale result, and the fixed delays below.

Readers would have waited a whole lease if a client was absent during a move. So a move now breaks the callbacks once before it withdraws them.

## Purges

The daemon knows which READs are waiting, and their pages hold no data. So a purge omits them, and the READ's version is checked before its reply.
No thread then blocks in an outage. For a READ that arrives during a purge, the purge is planned again after 20 ms, on a pool that grows.

## Mappings under locks

Two more lost writes needed no fault, and were found by reading. A page that was stored to under a lock stayed dirty after the unlock, and the purge for
the next holder's write sent it to the server. The end of an exclusive lock now collects dirty pages. And two machines can lock different bytes of one page:
for pages at the boundary of a lock the daemon keeps a baseline, and sends only the changed bytes. Baselines for all pages would double the memory of every
`O_RDWR` file, because FUSE does not report `mmap`. Clipping to the locked range would lose SQLite's stores, which lie outside its lock bytes.

## `RWF_APPEND`

The kernel sends it as a plain write at its own size, so it cannot even be refused. A current size fixes the sequential case, but not two machines
at once. The daemon therefore reads the caller's arguments from `/proc/TID/syscall`: at a descriptor's first write, and at every write once the file is
shared or has no callback. My first version ignored the last condition, and the fault campaign lost an append to it. [A later design](append-flag.md) closed most of its gaps.

## What the simulation found

The mount's integration tests passed before `tests/simulation/mount` first ran. It then failed at seed 0, and at 24 of 101 seeds after the first fix.

| Defect in my design | Fix |
|---|---|
| A short READ waits for a size probe, which the kernel ignores during a truncation, which waits for that READ's page | Such READs fail once probes have timed out for 2 s. A limit for each READ let a series of them outlast a lease. |
| The end of a local write counted as the kernel's size before the writer had applied it, so a remote extension was confirmed too early | After an invalidation, only a probe raises the lower bound |
| A short READ exposed its padding before a local truncation was applied | The old upper bound lasts until that thread's next request, or 100 ms |
| Newer kernels extend the file after their own purge, which a waiting READ delays beyond those 100 ms | Such a READ's reply renews the bound, up to eight times |
| A READ's probe undid a revocation | No probe once a revocation has started |
| A READ fetched before an outage was admitted after it, because no purge had marked it | A revocation or the end of its coverage also makes it check its version |
| The reply to SETATTR undid a revocation | It repeats the revoked size if it gets no callback |
| A dirty page waited for a dead server inside the revocation's purge, and stayed readable | Dirty pages are queued without waiting |

Each of nine planted defects is found within ten seeds. The simulation has the real `KernelFile`, `Lease` and `InodeCache`, but its own copy of
`FileCoherence`'s loops, and no watchdog, appends or baselines. Its checker accepts zeros where an unlocked local write extends a file whose size
another client changes at the same moment.

With these fixes, 5,000 seeds pass on each kernel model. One gap was known by reading: after a server restart, the deadline of a file's update moves with
the new lease, so an update that stalls for the whole old lease is not revoked in time.

## Cost

`bench/mount_workloads.py` at scale 0.25, eight alternating runs against 4ceb03b, at a load average of 40 to 70 on 32 cores. The new programs also had
other changes of that day. Single phases varied up to tenfold between runs, so the times are weak evidence.

| Median | 4ceb03b | New |
|---|--:|--:|
| Write system calls of both daemons, which include every FUSE reply | 101,988 | 101,890 |
| CPU seconds of both daemons | 12.0 | 12.8 |
| Ratio of each phase's time | | 0.72 to 1.15 |

The worst two were `random_read` (1.15) and `append` (1.13). In 150 short alternating pairs of similar loops, their median ratios were 1.02 and 0.99.

Two read-only LMDB users on two machines still got `ENODEV`, until [later](inode-lock.md#lmdb-on-two-machines). Both map the lock file shared and writable and keep mutexes in it, which no file system can share between machines.
