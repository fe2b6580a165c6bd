# The exclusive lease

**Problem.** A shared mapping writes back whole pages, and FUSE reports no store. Until 0.4, a read-write `open` took a mapping lock until `close`, and a second machine got `ENODEV`.
Other machines' writes went on, and the server merged them into write-backs from a list of 256 ranges. That needed a version and a baseline for each page, and still lost stores when
the daemon froze. With [direct I/O](direct-io.md) the refusal is no longer possible: the kernel's flag that allows mappings covers the whole connection.

**Decision.** A page can become dirty only under a lease that the first page fault acquires, and that the server recalls. `docs/internals/consistency.md` has the protocol.
The client's side is `client/exclusive_lease.h` and the server's is `fileserver/calls/exclusive_leases.h`. Neither does I/O, so local locks and write-behind can reuse them.

## The prototype, and what replaced each part

| Prototype | What was wrong | Now |
|---|---|---|
| The lease was the old mapping lock | A mount of 0.4 holds that until `close`, so it would block all writers | A new lock kind. The server keeps the list of ranges for those mounts; without it their write-backs would silently undo remote writes |
| A contender got a busy reply, and retried every millisecond | About one WAL commit a second on two mounts under emulation | The server parks the call, and runs it when the lease returns |
| A recall was the end of the callback | Each move, restart and `chmod` returned the lease, and moves waited for that | A notification of its own. The lease ignores callbacks, and expires with the hold on locks |
| The first version returned the lease while writes to other files were queued | It corrupted a SQLite database: the index named log frames that the server lacked | The holder has its writes to the volume acknowledged first |
| That wait ended after 10 s, because two holders can wait for each other | The same corruption, only rarer | The server finds the cycle, and the holder downgrades |
| An unlock left dirty pages in the kernel | A WAL commit took 721 µs instead of 1,845, but the manual promises that an unlock stores them | An exclusive unlock writes them back, as before |
| The lease lasted at least 10 ms, or 500 ms until its first use, and came back 3 ms late | Three timers for progress and fairness | A recall waits for the faults that waited for the grant, and 3 ms. Parked calls run before the holder's next one |

## Recalls that wait for each other

| Option | Verdict |
|---|---|
| Write through while any lease is held, so that no queued write can be parked | No cycle, but one open browser would slow every write in a home |
| Always downgrade before the wait for other files | Simple, but a further commit in each handover, and pages would reach the server before the writes that they describe |
| Abort one holder's write | It has returned to its program already |
| The server searches the parked writes for a cycle, and only then does a holder downgrade | Chosen. The downgrade depends only on writes to the leased file, which are never parked |

The search sees only waits at the server. Reading the client for other waits found two, each of which was a deadlock: [a write waited for a parked lock](bugs/write-waits-for-parked-call.md).

## SQLite on two machines needs more than the lease

WAL mode locks the index file, but writes the log without a lock of its own. A lost lock fenced only the locked file. So a writer that was frozen for 20 s would
wake and overwrite the other machine's frames, where 0.4 had refused the second machine. And a write-back of the index could overtake the queued log, so that
a lost connection left a header without its frames.

| Option | Verdict |
|---|---|
| Fence all of a mount's writes to the volume once it has lost a lease | An editor would fail because of a browser. A writer can also hold the lock without the lease |
| Order every write-back after all earlier writes | A purge sends one page at a time, so each page would wait for a commit beside any busy file |
| Recognize `-wal` and `-shm` | A special case |
| A process's writes name the exclusive locks that it has on mapped files | Chosen. A direct WRITE has the caller's lock owner, so it needs no `/proc` |

That was too narrow: [every change under any exclusive `fcntl` lock](bugs/stale-sqlite-process-undoes-commits.md) now names it.

The index's header and its hash table are different pages. At first they left in one turn of the loop, as separate calls, and we judged that window small.
The independent test of the mount pointed out that every commit has it. The pages of one purge are now the extents of one call.

## The quota

A program that filled a sparse file through a mapping exited with 0, and [the file had zeros](bugs/mapped-stores-lost-at-quota.md).

| Option | Verdict |
|---|---|
| An overdraft alone | Only moves the limit |
| Fail each fault if the file's holes exceed the quota's remainder | Breaks LMDB's and other huge sparse mappings |
| Reserve quota at each fault | FUSE does not say whether a fault reads or writes, so reading a sparse file would fill the volume |
| An overdraft, a count of the filled holes, and `SIGBUS` for holes in a full volume | Chosen. Over the count's limit, the mount returns the lease to learn which pages are dirty |

Three or more machines that each dirty a whole quota's worth of holes at once can still exceed the overdraft. They get `EIO` or `EDQUOT` at `msync`, and `SIGBUS` at the next fault.

## Wrong guesses

- **A fill's end started the purge too early.** The request left the lease's users while its range still counted as a pending fill, which a purge omits. The page
  survived the return, and SQLite reported a malformed database in the first run. The check for late write-backs refused that page, which showed the cause at once.
- **The simulation passed at its first run,** and found none of the bugs above. All were outside the state machines, in the code that performs their actions.
- **A mount of 0.4 releases its mapping lock at `close`.** It keeps it for up to 70 ms, so the next fault on a new mount raised `SIGBUS`. The fault now waits 300 ms for it.
- **A file has one `OpenState`.** The kernel can forget a closed file while its lease is still being returned. A new open then made a second state, whose lease the first one
  released. The independent test found that by reading. A node now stays while it has a state.
- **A test of withheld write-backs still forced its race.** It delays a mount's first reply, which had become the lease's. It now acquires the lease before that.
- **A purge cannot lose data.** A direct `read` into a mapping pins its pages, and the kernel drops pinned pages too. The data then goes to a page that no file has.
  Each `mmap` purges without the daemon, so such a read [is now repeated](bugs/read-into-mapping-is-lost.md).

## Evidence

`lease_simulation_test.cc` runs three clients and three files for 200 seeds, with frozen and cut-off holders, lost recalls, withheld write-backs, restarts, moves and failovers.
It detects each of ten planted defects by the expected symptom. The tests of mappings also pass on Linux 6.12.124.

In one run, two mounts wrote to eight WAL databases with `synchronous` OFF or NORMAL, while one mount was killed three times and frozen for 22 s three times.
All eight passed SQLite's integrity check and had every commit that had returned, about 20,000 in all. The surviving mount's writers got no error.
That run missed a window which the independent test then hit. SQLite commits by a store to its index, and ignores the error of the unlock that follows. A daemon that is killed, or
silent for 20 s, between the two loses a commit that has returned, if another machine is using the database. It stays consistent.

`bench/mount_sqlite.py --scale 0.5`, milliseconds for each transaction in three alternating runs. Linux 7.3, loopback, the cell on tmpfs. The 32 cores had a load of over 75, so only the order of magnitude counts.

| | 5ce6782 | With the lease and direct I/O |
|---|---|---|
| WAL, `FULL`, one mount | 7.1, 6.3, 3.9 | 2.1, 2.0, 1.8 |
| WAL, `NORMAL`, one mount | 5.1, 6.7, 4.4 | 1.9, 2.0, 1.6 |
| Rollback journal, one mount | 9.5, 8.5, 3.3 | 4.0, 2.8, 2.6 |
| WAL, `FULL`, two mounts | refused | 7.6, 11.4, 8.0 |
| WAL, `NORMAL`, two mounts | refused | 5.9, 4.9, 7.6 |
| Rollback journal, two mounts | 13.1, 10.3, 9.3 | 6.9, 5.5, 8.2 |
