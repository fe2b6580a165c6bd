# One scheduler for each disk

## Problem

In `cold_server.toml` on the slow disk, other users' p99 rose from about 2 ms to 38–56 when a backup, a check and a scanning user
began. Five mechanisms decided the share of background work, and none of them metered the disk. Users' reads were limited only in number.

## Roofline

The disk gives 262 MB/s and 20,000 operations a second. Ordinary users read 12 MB/s, which leaves 250. An idle read has a p99 of 1 ms.

Its limit is a budget that is refilled every 100 ms, much like that of a cloud volume. That decides the design: one request in flight can spend the budget in
a fraction of the period, and *every* request then stalls for the rest. No limit on requests in flight helps. The rate must stay under a limit
that nobody has configured, and exceeding it by x% costs a stall of about x ms. A plain queueing disk has the other roofline: a light read waits
for what is in flight, 4 ms for each MiB.

## Design

`sched::DiskScheduler` decides, and `store::DiskQueue` adds the clock and a thread.

- A light user's request starts at once. The rest wait in a fair queue, and are refused 60 ms after their arrival.
- While the disk has light users, the rest are paced, and hold at most 8 ms of the paced rate. Without light users nothing is paced.
- The rate grows while it is used, and falls by a quarter when four consecutive requests are over 5 ms late. If that recurs within 2 s, the delay
  has another cause, and the 5 ms rise.
- Reads and writes have a queue and a rate each. With one queue, a write that waits for a stuck sync would block the reads behind it.
- The cost of a read is what `getrusage` reports for its thread. That excludes the page cache's hits, and includes RocksDB without a wrapper for its file system.
- Background threads take a permit for each blob, and pay afterwards for tables and writes. Short work that blocks users, such as the last round of a
  move, does not queue.
- One CPU budget replaces the pacer, the deferral of checkpoints and the cleaner's duty cycle: maintenance gets 8% of the CPUs for the quanta in which another
  thread needed its CPU. Other quanta are free, so it needs no sample of the load.
- From 24 uncompacted tables, the log's throttle refuses the busiest accounts. Only its rule is tested; no run was made to reach that lag.

## Simulation

`tests/simulation/sched/disk_test.cc`, each rule removed alone. Light users' p99 in ms, and the heavy users' total in MB/s.

| Without | Scenario | With it | Without it |
|---|---|--:|--:|
| The paced rate | Provisioned 250 MB/s | 0.4 ms, 240 | 80 ms, 242 |
| The window | 5 ms for each seek | 48 ms | 190 ms |
| The minimum size in the window | The same | 48 ms | 54 ms |
| The light users' bypass | 31 heavy users, worst second | 8.5 ms | 60 ms |
| Maintenance's minimum share | The same, its rate | 74 | 7 |
| The rising delay limit | Unrelated pauses of 15 ms | 195 | 60 |
| Accelerating growth | The limit rises to 800 MB/s | 786 | 375 |
| The learned ratio of cost to demand | One user reads from the page cache | 241 | 17 |

A first growth of 10% in 100 ms gave a worst second of 32 ms; 4% gives 15. Some scenarios still have one second of 20 to 28 ms.

## Measurements

`cold_server.toml`, other users' p99 as reads / mutations. Single runs on a quiet machine, with unpinned loops and a minimum rate of 32 MB/s:

| | Alone | With all three, by 10 s | Worst second | Scanner, MB/s | Maintenance, MB/s |
|---|--:|--:|--:|--:|--:|
| The scheduler | 0.8 / 1.6 | 3.5–8.7 / 5.6–18 | 15 / 43 | 163 | 38–50 |
| And no readahead for blobs (kept) | 1.0 / 2.0 | 3.7–4.1 / 4.3–5.6 | 6 / 7 | 214 | 103–128 |

The disk then ran at 92% of its limit. **The 20 ms are met, and 1.5 times the idle figure is not.** The server refused 110,000 of the scanner's calls
a second, because it still got credit. We suspect that CPU time, and did not isolate it.

Three alternating runs on a machine with a load average near 60, where the p99 alone was 1 to 37 ms. The scanner's rate is over the whole run.

| | Over the run | Worst second | Scanner, MB/s | Maintenance, worst 10 s |
|---|---|---|---|---|
| b1461c6 | 51 / 44, 38 / 31, 56 / 46 | 64, 61, 68 | 103, 102, 105 | 26, 25, 24 |
| Kept | 7.5 / 17, 9.9 / 18, 6.0 / 11 | 39, 45, 64 | 85, 61, 98 | 71, 45, 85 |

Other programs' stalls make the rate fall too. In one more run it fell to 44 MB/s and maintenance to 19, so the minimum is now 64.

A run of d602214 on that machine showed the cost of the rising delay limit. After a stall of 229 ms, the disk ran at its limit for 16 s, and each second's read p99
was 17 to 38 ms. The simulation fails alike after 3 s of unrelated pauses: the raised limit decays slowly, and meanwhile hides real saturation.

### CPU mechanisms

Runs of 12 s with 2,000 volumes, two at a time (`alternatives/disk-ablation.patch`). That was a mistake: the host then withheld a fifth or more of the CPU
time. These are the 8 of 23 runs whose generator lagged under 2 ms, and one more, marked †.

| | `campus_night`: median second's p99 | Its heavy calls, 1000/s | `night_capacity`, rising to 130,000: goodput |
|---|---|---|---|
| All mechanisms | 9.7 / 17, 8.4 / 15 | 131, 158 | 31†, 30 |
| No rotation of threads over CPUs (kept) | 8.8 / 15 | 142 | 29 |
| No pinning | 10 / 19 | 105 | 13 |
| Neither, and no spacing of syncs | | | 9 |

So rotation was removed (`call-cost.md` has its successor), and loops are now pinned whenever there is one for each CPU. Maintenance got 50 to 66 MB/s in the first workload, and 27 to 32 in the second.
Time slices, yields and the spacing of syncs had no usable run, and stay on the evidence of `tail-latency.md` and `saturation.md`.
**The 5 ms for mutations in `campus_night.toml` are missed by far.** Reads are slow there too, so the log is not the only cause.

Polling for serial clients was removed here too, unmeasured. That cost them a third, so [it is back](serial-mutations.md).

## Maintenance on busy CPUs

Under CPU overload, dumps and checks got 16 to 23 MB/s, and 13 in a profiled run of `night_capacity.toml`. We suspected the CPU budget, but they used only 3% of the
CPUs. They were bound by latency. Without readahead, a thread read one blob of about 8 KiB, and then waited for a CPU with its permit, of which the window has five to eight.
Its quantum was wall time, so it had expired by then, and the thread yielded the CPU that it had just got.

| Option | Verdict |
|---|---|
| Restore readahead | No. It helps only while the page cache keeps other volumes' blobs until their turn, which holds for test data and not for 7 TB. |
| Reading threads of high priority | Not built. Two more thread switches for each blob. |
| A fixed number of reads in flight | No. On a disk that seeks, users would wait behind 8 threads with 32 reads each. |
| **Look 1 MiB ahead, sort and join the blobs, and submit a batch under one permit** | Kept. A batch grows by one read while it ends within 8 ms, and otherwise halves. |
| **A quantum of CPU time** | Kept. Not measured apart. |

In simulation, batches give 221 MB/s although each waits up to 6 ms for a CPU, and leave light users a p99 of 66 ms on the disk with seeks of 5 ms.
On a quiet machine, with a rate that rises from 90,000 to 140,000 in the last 10 s, three alternating runs gave 65, 66 and 76 MB/s before, and 98, 99 and 95 after.
On the busy machine, single overloaded runs gave 5 to 21 before and 43 to 60 after. Seconds with none at all came at the start of collapsed runs, and ended
with the fix of that collapse in the credit pool.

100 MB/s is four times what a night needs, and cost users a quarter of their goodput, so it is now limited to 45 while the loops are saturated (`call-cost.md`).

## Hidden saturation and needless refusals

The raised delay limit now returns to 5 ms when delays begin after 2 s without any. Raising it takes several reductions of the rate, so such an interval lies between
unrelated stalls and real saturation. Unlike `alternatives/disk-saturation.patch`, this costs nothing while the stalls continue: the simulation keeps its 195 MB/s.

A user could have 512 unanswered calls, and the slow disk serves fewer within the queue's 60 ms, so the rest timed out. Each refusal now lowers that limit by one, and 64
completions raise it by one. Delay is not the signal, because it would also throttle a user whose disk or standby merely has a long latency.

`cold_server.toml` on a quiet machine, one run each:

| | Alone | With all three, by 10 s | Worst second | Refusals by the server | Scanner, MB/s | Maintenance, MB/s |
|---|--:|--:|--:|--:|--:|--:|
| 2b60eed | 0.8 / 1.6 | 1.5–2.2 / 2.5–2.9 | 3 / 5 | 225,451 | 140 | 109–140 |
| With the limit and batches | 0.8 / 1.5 | 1.4–2.0 / 2.2–2.9 | 7 / 4 | 3,004 | 125 | 94–115 |
| And `SCHED_BATCH` with longer slices for low-priority threads (rejected) | 1.0 / 1.7 | 1.6–2.0 / 2.7–3.0 | 7 / 4 | 3,238 | 122 | 95–114 |

**1.5 times the idle figure is still missed:** it is 1.8 to 2.5 times for reads, which is 0.6 to 1.2 ms more. So the refusals' CPU time was not the cause, as we had suspected.
Throughput fell by an eighth. Batches then joined blobs across gaps of 12 KiB; we lowered that to 4.

## Wrong guesses

- That one late request shows a busy disk. On a busy machine the rate fell to its minimum in the first second, and needed 14 s to recover. Hence the four consecutive
  requests and a minimum growth.
- That a request which a later one overtook should be ignored, since it waited for a CPU. It gained nothing in simulation, and gave maintenance 66 MB/s against 73
  in a pair of runs (`alternatives/disk-overtaken-requests.patch`).
- That readahead helps dumps. It took more than half of their throughput. Recovery and the cleaner's scan keep it. A dump of one large, cold file was not measured.
