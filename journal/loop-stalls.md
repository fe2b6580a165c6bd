# What a light call waits for in a busy server

## Problem

In 0.5.0, other users' p99 in `campus_night` was 3.8 ms for reads and 11.5 ms for mutations, with 30 ms in the worst second. The goal is 5 and 5, and 20 in every second.
A user with ten clients also got 1.6 times the share of a user with one.

## Method

Timings are from 32 otherwise idle EPYC vCPUs, 4 of them for the server, with the real disk. They are the p99 of `interactive` in ms, as reads / mutations, and **each is one run**
unless three are given. "Traced" runs have the schedule compressed to 14 s, and count from a call's submission. Tracing costs the heavy user about a fifth.
`*` marks a run whose vCPUs waited for the host for over a quarter of a second in each second. The heavy user's rate follows that wait more closely than any variant below.
Causes come from `perf record --switch-events` on the server's CPUs, on a busier machine: we listed every period of over 2.5 ms in which a loop was off its CPU.
`alternatives/loop-stall-variants.patch` has the switches.

## Result

Three alternating runs of `bench/testbed_table.py` with the whole schedule, for all ordinary users. The new version also has other changes, to the log and to maintenance's share among them.

| `campus_night` on loopback | p99 | Worst second | Heavy user, 1000/s | Maintenance, MB/s: mean / worst window | Others' slowest first response | Slowest busy reply |
|---|---|---|---|---|---|---|
| 0.5.0 | 7.4 / 14.7; 3.9 / 12.0; 3.7 / 11.5 | 13 / 34; 8 / 32; 5 / 33 | 108, 103, 106 | 37 to 42 / 21 to 29 | 137, 37, 29 | 68 to 83 |
| Now | 2.9 / 8.7 *; 1.9 / 6.8; 2.0 / 7.0 | 23 / 32; 16 / 29; 14 / 29 | 86, 95, 89 | 51 to 53 / 32 to 34 | 145, 117, 224 | 64 to 87 |

One run each: `ten_gigabit` 4.3 / 18.2 *, with 48,000 heavy calls a second; `heavy_writers` 4.1 / 15.5; `many_heavy_users` 3.6 / 20.7. The last has 123 to 129 ms for mutations in its first two seconds,
and 2 to 14 afterwards. **That is worse than 0.5.0,** which had 4.7 / 11.8 for `interactive` and 13 for `steady`, against 3.6 / 11.0 and 26 now.

So reads meet their goal, and mutations and the worst second do not. The heavy user keeps 85% of 0.5.0's rate, which is about 70% of the 123,000 to 138,000 that 5ce6782 had in earlier runs.
Reads' worst second and the slowest first response became worse. We infer that the threads on the shared CPU now wait longer for it, but have not traced that.

## The floor

| | p99, ms |
|---|---|
| A direct write of 16 KiB and its sync, on an idle machine | 0.28 (median 0.17) |
| The generator's own delay, without and with the heavy user | 0.3, and 0.4 to 0.7 |
| No heavy user, with the backup and check, traced: four loops with the timer below; three loops | 1.5 / 4.6; 1.5 / 4.9 |

So **the goal for mutations is the figure that the server has without any heavy user.** A mutation is a chain: 55% ask for a grant, all wait for the log (1.5 cycles on average),
and half wait for a `desktop` cache. That is up to six passes through a loop, and two through a client. An idle server would need about 0.7 ms for it (inferred from the sync and a round trip).

## Causes

1. **Other threads take the loops' CPUs.** The log, maintenance, the volumes' thread, reclaim and the kernel's workers use 0.7 to 0.9 of the four CPUs. The kernel (250 Hz) did not enforce our
   slices of 300 µs between ticks: a thread that does not yield, such as the scan for the status, kept a loop off its CPU for 2.5 to 4 ms. Light calls alone need about half of a loop,
   so a loop that shares its CPU with the log also builds a queue of light calls.
2. **The node cache's hash tables grew in huge pages.** Each fault took 3 to 7 ms, 14 times in 17 s, mostly on the log's thread and under the shard's lock. All four loops then blocked.
3. A reply waited for the next iteration, and a commit's reply for a whole slice of turns.

## Variants

| Traced | p99 | Median | Heavy user, 1000/s | Kept |
|---|---|---|--:|---|
| Four loops, with causes 2 and 3 fixed, and a log that never sleeps | 9.1 / 18.5 * | 0.50 / 3.0 | 81 | |
| The same with background quanta of 150 µs, shorter slices, no status scan and immediate replies | 8.8 / 17.5 | 0.41 / 2.9 | 99 | No |
| Three loops, other threads free | 7.4 / 18.0 * | 0.57 / 3.7 | 52 | Below 70% load |
| **Three loops, other threads confined to the fourth CPU** | 4.4 / 12.0 * | 0.45 / 3.0 | 74 | Yes |
| and no grants for small writes | 2.8 / 8.2 | 0.38 / 1.9 | 89 | No: it breaks P5 |
| and immediate replies in slices of 200 µs | 2.6 / 8.0 | 0.33 / 2.1 | 89 | No |
| and background quanta of 150 µs, with no status scan | 2.3 / 6.6 | 0.37 / 2.1 | 100 | No |
| and 200 µs between syncs | 2.2 / 6.9 | 0.37 / 2.4 | 94 | No |
| and no feedback on the heavy share | 4.0 / 9.1 * | 0.40 / 2.2 | 87 | No |
| and a target of 1 ms for that feedback | 3.3 / 8.5 * | 0.37 / 2.2 | 65 | No |

The last seven rows share the confinement. The four quiet ones lie between 6.6 and 8.2 whatever else they change, so we credit the confinement and none of the additions.
The feedback stays for servers with under four CPUs or a loop for each. With four loops and the timer below (18 s, untraced), a target of 1 ms gave 3.3 / 9.0, 3 ms 5.8 / 14.2 *, and none 6.4 / 16.6 *.

**The cost is capacity.** Overloaded by equal users, `peer_mix` completed 128,700 calls a second instead of 138,500, and `night_capacity` 85,200 instead of 89,000.
A load without writes can lose a quarter (inferred). `thread_count` restores the former layout. In that run of `night_capacity` the other threads were confined permanently, and the backup moved nothing.
So they are confined only while the loops use over 70% of their CPUs, and released below 60%. The backup then moved 41 MB/s, in one run at a lower rate on the busier machine.

Causes 2 and 3 were not timed alone. Together, with four loops and 18 s untraced, they gave 3.9 / 10.4, with 16 in the worst second.

## Equal shares

The gate charged a user once for each loop on which the user was waiting at that instant, and nothing for speculative calls. Now each user has one total of the CPU time used on contended loops,
and every gate charges its growth. Simulated, ten clients get 1.05 times the calls of one instead of 1.69, and steady writers have a p99 of 0.9 ms instead of 2.5.
On the real server the single clients completed 1.35 and 1.42 times the calls of the others. We infer that shares of CPU time are equal, and that calls in larger batches cost less.

## Each mechanism of the gate alone

Simulated, by switching one off. Latencies are p99 in ms.

| Mechanism | Without it | |
|---|---|---|
| A demand for bytes skips the gate | No change, while the light budget exists | **Removed** |
| The count of gates in which a user waits; the class of a connection's last admission as its rank in the turns | Replaced by the user's total | **Removed** |
| Light users' own budget | No change while bytes skipped the gate. If it has no bound, 5,000 equal users complete 25,000 calls a second instead of 32,900 | Kept |
| The gate counts its backlog | Steady writers are refused, and ten clients get 2.7 times a share. For the light budget alone: 30,900 calls a second | Kept |
| A user over the share follows light turns | Light reads 1.0 instead of 0.4, writes 1.9 instead of 0.8 | Kept |
| A user who waits in the gate has no speculative credit | The heavy user completes 156,000 calls a second instead of 218,000 | Kept |
| Nor has a connection that waited 40 ms for its turn | 5,000 equal users complete 28,800. With 15 ms for all, a stall leaves a p99 of 266 | Kept |
| 15 ms instead for a heavy user | No change. Not measured on a real server | Kept |

## What failed

- **A timer that enforces time slices** (`alternatives/preemption-timer.patch`). A thread on each loop's CPU woke every 500 µs, so that the kernel would look at the slice. Untraced, it gave 5.8 / 14.2 * with
  88,000 heavy calls a second, and 6.3 / 14.3 * with 70,000 at 250 µs, against 3.9 / 10.4 with 114,000. We infer that a timer's interrupt costs tens of microseconds on this virtual machine.
- **We expected the grant to be the largest part.** Without it, four loops went from 14.2 * to 10.1 in a quieter run, but with confinement it is 0.3 ms of the mean, and its removal showed nothing in the p99.
  An allowance in proportion to the measured rate of the link was not built: shapers pass short bursts at full speed, and 250 MB/s would cover only half of these writes.
- Withdrawing speculative credit from every user over the share changed no share, and kept 5,000 equal users at a p99 of 120 ms after their peak.
- Once bytes passed the gate, a steady writer's grants added up to a debt on an idle server, since only contention advanced the gate's clock. The writer then counted as heavy at the disk when an overload began,
  and had a p99 of 199 ms in `many_heavy_users`. Idle time now repays debt (21 ms, on the busier machine). No simulation had shown it, because they have no disk.

## What stands in the way

- **The commit is the largest stage:** a mean of 1.0 ms and a p99 of 3.3 to 4.1, against 0.17 and 0.28 for a bare sync. Without the heavy user it has 0.6 and 2.0 to 2.9, so most of it is the log's own cycle,
  and its sharing a CPU and a disk with maintenance. It is the largest stage in about 40% of the mutations over 4.5 ms.
- A loop with its own CPU still leaves 1% of the inputs unpolled for 0.8 to 1.1 ms, and for 0.5 to 0.7 without the heavy user. A mutation meets that several times. Its cause is not traced.
- The second of a release has 20 to 27 ms in most runs, spread over all stages of the loops. We infer that 1,000 clients' invalidations, confirmations and new reads are all light, and queue with everybody's.
- When hundreds of users begin together, all are light until they have spent their bursts. We have not shown that this explains the first seconds of `many_heavy_users`.
- Another spike, of 13 to 43 ms, comes at 60 to 70% of the schedule, and in second 24 or 25 of every whole run. In some runs it is all commit. Checkpoints run about every 10 s, but we have not shown that they cause it.

## The default is a loop for each CPU again

The cost was larger than the figures above suggested, because they counted completed calls of a saturated server. `night_capacity` at 75,000 a second, as goodput, p99 and failed operations:

| | 0.5.0 | Three loops | Four loops |
|---|---|---|---|
| Quiet machine, three alternating runs, with a contended host | 72,800 to 74,800; 8 to 40 / 17 to 66; none | 55,200 to 65,600; 319 to 1,622 / 348 to 1,704; 155 to 5,839 | |
| Half of the development machine, one run each, two at a time | 56,400; 336 / 299; none | 68,900; 166 / 203; 1,849. With a warm-up of 10 s: 33,600; 4,719 / 5,112; 6,964 | 74,500; 12 / 31; none |

So three loops failed operations in five of five runs, at a rate that four loops carry. Only one run had four loops on the new code. Both layouts keep the main job within 20 ms, and then goodput decides.
Three loops remain a setting. A layout that divides the CPUs only while a heavy user is being limited would have both gains, and was not built.

With four loops, `campus_night` then gave 8.4 / 17.7, 5.4 / 16.3 and 4.9 / 14.2, with 80,000 to 94,000 heavy calls a second. The vCPUs waited 92, 61 and 36 s, and 0.5.0 did not run alternately.
An hour earlier it had 3.7 to 7.4 / 11.5 to 14.7 and 103,000 to 108,000. So the default shows no gain over 0.5.0, and may have lost. That is not traced.
