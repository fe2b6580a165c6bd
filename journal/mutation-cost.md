# The cost of a mutation

This continues [the commit path](commit-path.md). The targets are 100,000 durable mutations a second on 8 cores, and 70,000 with standbys, with a p99 within 20 ms.

## Where the time goes in 0.6.0

`mutation_capacity.toml` at 35,000 mutations a second on 5 reserved vCPUs of a busy Xeon, with the data on tmpfs. One profile, by each function's own samples, in µs for each mutation.

| Thread | Total | Kernel | Volume and store | RPC, credit, cipher | Protobuf | Allocation, copies | Locks | Handlers | Disk queue | RocksDB | Other |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Network loops | 68.9 | 21.3 | 10.6 | 10.7 | 6.0 | 6.1 | 2.7 | 3.7 | 2.1 | | 5.7 |
| The log | 10.5 | 5.0 | 2.1 | 0.2 | 0.2 | 1.3 | 0.9 | | 0.2 | | 0.6 |
| The cleaner | 4.8 | 0.9 | 0.8 | | 0.1 | 0.7 | 0.2 | | | 1.3 | 0.8 |
| Checkpoints | 2.8 | 0.7 | 1.5 | | | 0.2 | | | | 0.2 | 0.2 |
| All | 88 | 28 | 15 | 11 | 6.3 | 8.3 | 3.8 | 3.7 | 2.3 | 1.5 | 8 |

No function has over 5%. The receipt's MAC has under 0.1 µs, because the mutations of one sync already share it.

**Roofline.** The loops' kernel, RPC and cipher time, 32 µs, is that of any call with a grant. A mutation must also parse 5 KB, copy it twice and change two nodes, for which we allow 10 µs, and
the log, the cleaner and checkpoints 8 µs. That is 50 µs, or 160,000 a second on 8 such cores, with 550 MB/s of log. The log's thread alone allows 95,000.

**A sync's tail is the scheduler's.** On busy CPUs, a direct write of 16 KiB took 0.15 ms and its `fdatasync` 3.8 ms. The kernel's tracepoints showed the device finishing the flush within 0.15 ms.
But a kernel worker submits the flush, and preempts the caller to do so. The CPU then went to the other runnable thread until the next tick, 4 ms later. That matches the commit stage's p99 of 3.3 to 4.1 ms in
[loop stalls](loop-stalls.md).

## The regression at a round trip of 3 ms

[The room failure](room-failure.md#a-regression-bulk-writes-with-standbys) suspected that heavy commits wait for the standby's credit. We filled 1,000 volumes with standbys on three servers through `bench/delay_loopback.py`,
with the data on tmpfs. An import is bound by latency, because each volume has one heavy batch in flight, and credit adds a round trip and the wait for the link's window to each. Times are in seconds, one run each.

| Round trip | No standbys | Every batch takes credit | Above 64 KiB | **Above 256 KiB** | Above 1 MiB | None does |
|---|--:|--:|--:|--:|--:|--:|
| 3 ms | 2.8 | 5.6 | | | | 3.9 |
| 3 ms, and stalls of 2 ms on average | 2.4 | 10.4, 8.9 | 5.7 | **4.6** | 4.7 | 4.8, 4.7 |

On the disk, with those stalls, three alternating runs took 12.8, 9.7 and 8.5 s with 0.6.0, and take 3.8, 4.3 and 4.2 now. On a gigabit link, `heavy_writers` gave other users 7.2 / 20.5 ms before and 7.4 / 23.0 now (shared machine, one run each).

Credit is there to keep bursts off the link. A batch of small commits is no burst, since they have just arrived at the pace of their users' credit. A large commit is one, because it was assembled from many grants.
We rejected taking credit only beside light users, because a real import always has some. This reproduces a factor of two, not the four seen between machines. That run also had three loops
and the other threads confined to one CPU, which 0.6.0 reverted.

## Changes

"Quiet" is an idle machine with 32 EPYC vCPUs and one virtual disk, 8 of them for `file-0`, running `mutation_capacity` for 9 s. **Each figure is one run.**

| Change | Evidence for it alone |
|---|---|
| The locks of the log and the disk queue spin for 20 µs before they sleep | Quiet, 100,000 offered: 71,800 completed without it, and 92,400 with it. The loops' context switches fall from 27,000 to 12,000 a second |
| A commit completes on the loop that made it, in one task for each loop and frame. The thread for heavy completions is gone | The log's thread falls from 10.5 µs for each mutation on tmpfs to 3.7 on the quiet machine's disk. Not a controlled pair |
| The log's thread has real-time priority | Quiet, 100,000 offered: 89,900 against 92,400, which is noise. Shared machine, 40,000 on 5 CPUs: p99 41 ms against 23 |
| A volume may have a second light run in flight, which repeats the first | Not measured alone. A standby of 0.6 already skips commits that it has, so the protocol is unchanged |
| Light runs of a busy loop leave up to 1 ms apart | Shared machine, 22,000 on 4 CPUs: the standby's context switches fall from 17,000 to 10,000 a second, and its CPU time by 5%. The primary's is unchanged, and the median rises by 0.8 ms |
| The windows of writes are four times as large while syncs are prompt | Simulated, with completions that wait 30 ms for a CPU: 26 to 217 MB/s. The paced rate grows only while it is used, and the window kept it unused |
| A standby's window counts the time from the local sync | The same simulation with a standby: 33 to 203 MB/s |
| Up to four threads apply heavy runs | Not measured alone. One took 24 µs for each commit |
| Heavy commits space the syncs while there is no light one | Not measured alone. Without spacing, the log's thread of an overloaded `night_capacity` took 0.42 cores instead of 0.24 |

A volume's pending commits all complete on the loop of the first, which keeps their order without a lock. The cost is that a light commit can wait for another loop.

## Result

"Before" is the same build with the first four changes and the rule for credit switched off. Rates are in thousands a second, and latencies in ms.

| Quiet | Offered | Before: completed; p99 | With those five: completed; p99 |
|---|--:|---|---|
| One server | 80 | 44.9; collapsed | 79.9; 26 |
| | 100 | 39.3; collapsed | 90.4; 1,376 |
| With standbys | 50 | 25.9; collapsed | 50.1; 18 |
| | 70 | | 18.9; collapsed |
| `campus_night`, 14 s, traced: the heavy user; others' reads / mutations | | 111; 7.1 / 16.6 | 100; 6.3 / 16.0 |
| `campus_night_standby`, the same, with a contended host | | 35.6; 17.9 / 42 | 53.4; 12.9 / 29 |

The rows with standbys also had a larger window for light writes, which the later change to the windows replaced.

**Both targets are missed.** The final code ran later, together with audit records, hourly snapshots and the migration of connections, and completed less. We did not separate those causes.
The volumes' workers, idle before, then used 0.2 cores. `*` marks a contended host.

| Quiet, final code | Completed, 1000/s; p99, ms |
|---|---|
| One server, 80, 90 and 100 offered | 76.1; 705, then 82.2; 1,212, and 88.7; 2,589 |
| With standbys, 55 and 70 offered * | 54.8; 234, and 15.8; collapsed |
| `campus_night`, the heavy user and others' reads / mutations: with real-time priority *; without | 70.7; 7.9 / 16.6, and 95.7; 4.2 / 11.5. The commit stage had 5.3 and 5.5 ms, so this shows no gain from that priority |
| `campus_night_standby` | 26.2; 13.4 / 30 |
| Creates beside a light user for 25 s, up to 1.7 million files | 57.3; that user's writes 9.9 |

| Shared machine, one run each | 0.6.0 | Now |
|---|---|---|
| `heavy_writers`: others' mutations' p99; large writes; small mutations | 59 ms; 40 MB/s; 9,900 a second | 28 ms; 82 MB/s; 13,100 a second |
| Creates beside a light user for 25 s, up to 1.5 million files; that user's p99 for writes | 46,200 a second; 43 ms | 45,800 a second; 29 ms |

## What stands in the way

- **CPU time.** A mutation still costs about 74 µs on a saturated server, against a roofline of 50, and 97 on a primary. The profile is flat.
- **An overload of thousands of equal writers with standbys can still collapse.** Delays of over 30 ms, also those for the shipping and applying threads' CPUs, shrink the standby's window to its minimum of about 200 small commits.
  The loops then spend their time on 100,000 or more refusals a second, because each user's call limit falls by only one for each.
- **The commit stage in `campus_night` is no shorter:** 4.1 ms of the slowest calls, against 3.2 and 0.7 for the return to the loop. It now includes that return, and the spacing of syncs adds up to 2.5 ms.

## Wrong guesses, and what was not built

- **We expected serialization and copies to lead.** Together with allocation they are 15 of 88 µs, in dozens of functions. Sleeping on three short locks cost more, and showed only as the kernel's time.
- **Applying the primary's result on the standby.** [The earlier estimate](commit-path.md#a-standbys-cpu-time-barely-cut) of a tenth stands, and the primary is the bottleneck: 97 µs against the standby's 55, at 40,000 a second on 4 CPUs.
- **The tenfold amplification of small commits** is a block of padding and a block of zeros for each frame, so it vanishes under load: at 80,000 a second, 295 MB/s of data took 525 MB/s of writes, with the cleaner's.
  Reusing segment files would save the zeros and the metadata writes of a sync, but changes what recovery finds after the last frame.
- A larger window for light writes alone changed nothing at 100,000 offered (90,400 against 92,400), nor did spacing the syncs of an unsaturated server (90,200).

## The larger windows were withdrawn

A comparison with 0.6.0 on the quiet machine showed that `many_heavy_users` had become worse: other users' mutations had a p99 of 109 and 111 ms without the real-time priority, against 19, 20 and 124.
Their reads had not changed, and 110 ms is about two timeouts of the disk's queue, so we suspected the two changes to the windows. Only a simulation had spoken for them, and `mutation_capacity` had also fallen after them,
from 80,000 at a p99 of 26 ms to 76,000 at 705. They are now [a patch](alternatives/larger-write-windows.patch). The row for `heavy_writers` above was measured with them.

**That guess was wrong for `many_heavy_users`:** [a later series](handshake-share.md), which ended after the withdrawal, showed no effect of the windows there. They stay out until a measurement shows a gain.
