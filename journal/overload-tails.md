# Where the slowest light calls wait in 0.7.0

## Problem

Other users' mutations had a p99 of 21 to 114 ms in `many_heavy_users`, 11 to 19 in `heavy_writers`, about 30 in `campus_night_standby`
and 8 to 10 in `campus_night`, against targets of 10 and 5. Nobody had traced the first, nor the spike in second 25 of the last.
**One small change came of this, and every one of those targets is still missed.**

## Method

"Quiet" is 32 idle EPYC vCPUs with the real disk. "Shared" is 14 reserved vCPUs of a busy machine, with the data on tmpfs and the schedule of
`many_heavy_users` compressed to 14 s. The server has 4 CPUs. We split the call traces of `bench/trace_calls.py` by second, and temporarily
timed each frame of the log and each checkpoint. Times are in ms. `*` marks a run whose vCPUs waited over 30 s for the host.

## Traces

Mean stages of the mutations around the p99; quiet, **one run each**. Stages under 4% are left out.

| Workload, group | Total | `credit` | `unpolled` and `turn` | `disk_permit` | `commit` | `answer` |
|---|--:|--:|--:|--:|--:|--:|
| `many_heavy_users`, `steady` | 18.9 | 10.4 | 2.6 | 2.3 | 2.5 | |
| The same, `interactive` | 10.8 | 1.7 | 3.4 | | 4.4 | |
| The same, its slowest 2% in the first second | 33.1 | 26.2 | 3.7 | | 2.1 | |
| `heavy_writers` | 13.0 | 1.5 | 1.7 | | 8.7 | |
| `campus_night` | 9.8 | 1.5 | 1.3 | | 3.8 | 1.7 |
| `campus_night_standby` * | 29.4 | 6.0 | 5.3 | | 11.1 | 4.8 |
| `campus_night` on `gigabit`, 20 s * | 25.8 | 11.7 | 5.5 | | 4.1 | 2.3 |

**We expected `many_heavy_users` to wait in the commit path. It waits for credit.** The traces omit calls that their client refused after 40 ms:
`steady` had 1,000 of those and none from the server, and its real p99 was 59. The gate's virtual time showed that one share is 6.5 to 8 ms of CPU time
a second (shared). A steady user needs about 4.5 (estimated), and is heavy after 1 ms of excess. Also, all 300 heavy users are light during the first
0.2 s of the overload. That is about 1% of the run, so it decides the p99 of `interactive`.

In `campus_night`, a frame's write had a median of 0.14 and a p99 of 0.82, its sync 0.15 and 1.02, and its application 0.02 and 0.35. The log's thread
waited 0.67 for a CPU at the p99. A commit waits for two frames, so the disk explains about half of the `commit` stage, and a fifth of the whole.
No stage dominates. Freezing a checkpoint holds the log's lock for up to 8 ms once in 10 s, which is too rare for a p99. We saw no effect of `ListLocalVolumes`.

In `heavy_writers`, 89% of the primary's commits were light (shared), although the light users make under a tenth of them.
So most of the heavy writers' small commits travel to the standby with the light ones. We did not trace the standby's part of `commit`.

## The order at the gate

Flows with savings passed the gate in arrival order. Now the one that has used least goes first. Quiet, three alternating runs:

| Order by usage | Ordinary users' p99 | `interactive` | Its first second | `steady` | Its worst second | Heavy users, 1000/s |
|---|---|---|---|---|---|---|
| Nowhere | 16.9, 17.2, 17.7 | 11.4, 9.2, 8.3 | 49, 58, 37 | 20, 21, 22 | 137, 102, 71 | 111, 119, 115 |
| **At the gate** | 24.8, 16.3, 16.1 | 8.1, 8.8, 9.2 | 23, 26, 24 | 37, 20, 20 | 180, 83, 170 | 109, 111, 112 |
| Also in the turns, above 250 µs | 48.6, 26.6, 25.6 | 7.4, 7.3, 7.2 | 14, 16, 22 | 62, 35, 34 | 199, 565, 178 | 128, 123, 123 |

The gate's order halves the first second, which is why it stays. **It shows no gain for `steady` there, whose worst second may be worse.**
Three runs of 0.7.0 an hour earlier gave `steady` 59, 84 and 38, so the spread between series exceeds that difference. On the shared machine, with `steady` at
3,200 a second, it had 44 and 17 before, and 9.6 and 10.8 after. In a simulation at nine tenths of a share it had 32 before and 6.4 after.

Ordering the turns too is better for everybody but `steady`, which the server then also refuses. Maintenance rose from 48 to 70 MB/s. We infer that marked heavy flows,
which count as light again after the next charge, no longer report saturation. With both orders, `night_capacity` at 70,500 had 26 and 17 against 32 and 34, and `mass_start` was unchanged.

## Larger savings: the likely fix for `steady`, not adopted

With [this patch](alternatives/extra-loop-savings.patch), a user who stays under its share during an overload saves up to 20 ms more, at the gate and in the turns.
We first dismissed it, because neither the simulation nor the shared machine at 3,200 a second showed a gain beside the gate's order. That machine
reproduces the quiet one's spikes only at 4,000 a second. There, in two alternating runs:

| | `steady` | Its seconds over 25 ms, after the first two | Its local refusals | `interactive` |
|---|---|---|---|---|
| Arrival order | 61, 51 | 5, 3 | 993, 764 | 8.6, 10.1 |
| The gate by usage | 58, 38 | 5, 6 | 831, 596 | 9.0, 10.4 |
| The same with the savings | 17, 15 | 0, 0 | 222, 138 | 10.8, 11.0 |

The first two seconds still have 61 to 135 ms, since nobody has earned savings by then. The risk is that users who arrive during an overload also get the savings,
and stay light for 20 ms each. In `mass_start`, connected users' reads had 17 and 8 with them, and 4.5 and 8 without (shared).

We then ran 54870c63 without and with the patch on the quiet machine, in three alternating pairs of `bench/testbed_table.py` on `loopback`.
The rule, set beforehand, was to adopt it only if the ordinary users of `many_heavy_users` clearly gained and the connected users' reads in `mass_start` did not lose beyond the spread.

| p99, or rate | Without | With the savings |
|---|---|---|
| `many_heavy_users`, ordinary users' reads | 2,753 *, 4.3, 3.5 | 6,226 *, 4.5, 2.9 |
| The same, their mutations | 246 *, 70, 83 | 1,262 *, 28, 11 |
| The same, `steady` | 229 *, 85, 103 | 1,163 *, 41, 11 |
| The same, mutations of `interactive` | 12.8 *, 9.5, 8.7 | 14.8 *, 10.4, 7.7 |
| `mass_start`, connected users' reads | 31 *, 63, 8.4 | 15 *, 250, 13 |
| The same, their mutations | 2,785 *, 4,522, 3,244 | 3,703 *, 4,456, 4,194 |
| The same, heavy user's completions, 1000/s | 6.9 *, 11.1, 51.8 | 8.4 *, 11.8, 11.3 |
| The vCPUs' wait for the host, s | 208 *, 20, 3 | 195 *, 17, 9 |

**We did not adopt it.** `steady` gains in both undisturbed pairs, but the reads in `mass_start` lose in both, once by far more than the spread without the patch.
Two pairs do not prove that loss: the medians of all three runs favor the patch. It has not run with `campus_night` or `night_capacity`.

Without the patch, `steady` had 85 and 103 here, against 20 to 37 with the gate's order in the series above. So that order has not fixed `steady`.
In the disturbed pair, the mounts' p99 in `many_heavy_users` was 6.3 s without the patch and 9.0 s with it. We did not trace that.

## What failed

[The variants](alternatives/fair-queue-variants.patch) have the switches for the first two, and for the orders and savings above.

- **Ordering the link and disks by usage.** Light users behind thousands of readers had 146 instead of under 100 (simulated).
- **Savings of 20 ms that outlast idle time.** The heavy users stayed light for 3 s, and their share fell to 2.3 ms a second meanwhile (shared).
- **[Notifying a release's readers in batches](alternatives/batched-release-notifications.patch).** The trace of a release shows 742 confirmations and 787 listings of changes in 40 ms.
  With batches, that second had 62 against 101 (quiet), 17 against 24 (shared), and 3.6 to 3.8 against 3.4 to 4.9 in a small cell. Without them it had 15 and 28 in another quiet run, so we count no gain.
- **[One lookup repeats a failed search](alternatives/single-repeated-search.patch).** See below. It gave 20 against 28 (quiet), 31 against 29 (shared), and in a small cell
  a worst second of 52, 12 and 51 against 64, 6 and 4.

## Second 25 is the clients' wait for the location database

That spike is in the operations' latency, and in no traced call to the file server. Three of five location servers freeze in second 18. The others refuse long polls, so the file server
reports itself isolated from about second 21. Each mutation then waits for a lookup before it is acknowledged, because the volume could have been restored elsewhere.
A lookup waits 25 ms or more when it meets a silent member, and when it searches for the sync site, which recurs every 5 s.
A cell without a heavy user showed spikes 3 and 8 s after the freeze, in four of six runs. That the wait is in these lookups follows from the code and that timing; we did not trace them.
We first blamed the file server's rotation of its long polls, and then the search alone.

Skipping the lookup while only a minority answers would remove the wait, but could acknowledge one more write to a retired server after a partition heals. We did not build that.

## Late busy replies in `hardest_case`

In one traced round on 10 busy CPUs, the slowest took 104 to 146 ms. The server shed them after 61 to 66 ms, and the rest passed after its send, in the flooding generator process.
We infer that the 207 to 242 ms beside other work are that process's wait for a CPU. We did not reproduce them.
