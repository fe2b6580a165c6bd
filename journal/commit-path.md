# Light commits beside heavy writers and standbys

This continues [light calls](light-calls.md) and [the standby at peak](standby-at-peak.md).

## Problem

In `heavy_writers`, release 0.5.0 gave other users' mutations a p99 of 47 to 205 ms, nearly all of it in the commit stage. The writers' own first responses
took up to 7 s, which broke P5, and they got 70 MB/s from a disk that takes over 1,000. There were four causes:

- **Nothing bounded what a standby had not confirmed.** A mutation gave up its disk permit at the local sync, and could no longer be refused.
- **Light and heavy commits shared batches,** and one thread on each server copied, encrypted and applied all of them.
- **The paced rate of writes stayed near its floor of 64 MB/s.** It took a mutation's whole life for the disk's latency, with its waits for a CPU.
- **The log's thread completed up to 512 commits in a row,** at 6.7 µs each, before it began the next sync.

## Method

"Quiet" is an idle machine with 32 EPYC vCPUs, where both servers write to one virtual disk. "Shared" is 14 reserved vCPUs of a busy machine, whose disk
paused for 5 to 20 ms about once a second, so its p99 of mutations says little. `file-0` has 4 CPUs. Latencies are the p99 of `interactive` in ms, as
reads / mutations. **Each figure is one run.** Temporary counters timed the frames and batches.

## The hardware's limit

| `fio`, `O_DIRECT`, a write and its `fdatasync`; shared | Median, ms | Sum of the two p99, ms | MB/s |
|---|--:|--:|--:|
| 4 KiB over existing blocks | 0.11 | 0.25 | |
| 4 KiB that extend the file | 0.24 | 0.43 | |
| 4 MiB | 1.2 | 2.6 | 3,300 |
| 4 KiB beside a stream of 4 MiB | 0.31 | 2.1 | 2,200 |
| 4 KiB, on CPUs that compilers keep busy | 4.0 | 10 | |

In the loaded server on the quiet machine, a frame took 0.45 to 0.6 ms (p99 1.8), and about 120 µs of CPU time. A commit waits for the sync in progress and for its own,
so its floor there is 0.8 ms, with a p99 near 2.5. Beside heavy writers, a light batch took 1.6 ms (p99 3.5) from its send to the standby's confirmation.

From the threads' CPU time at 350 MB/s, large writes cost the primary about 4.5 ms for each MB: 1.5 to receive, 0.9 in the transaction and 1.6 to ship. So 4 CPUs allow about 800 MB/s,
and the disk is not the limit. Small mutations cost about 70 µs, which allows 57,000 a second.

## Result

The quiet runs are of the design in `alternatives/unspaced-syncs.patch`, before the later fixes of the rate, the credit and the spacing. **The final code has only shared runs.**

| Workload | Machine | 0.5.0 | Now | Writers' slowest first response, ms | Writers' throughput |
|---|---|---|---|---|---|
| `heavy_writers` | Quiet | 9.5 / 205 | 5.0 / 10.9, worst second 15 | 5,543, now 324 | Large writes 47, now 93 MB/s. Small ones 21,300, now 9,700 a second |
| | Shared | 7.4 / 84 (10 s) | 5.3 / 18.9, worst second 47 | 1,696, now 505 | 37, now 113 MB/s. 20,100, now 16,200 a second |
| The same without standbys | Quiet | | 8.4 / 13.2 | 148 | 115 MB/s, and 34,200 a second |
| Only its large writers, at twice the rate | Quiet | | 2.3 / 12.5 | 105 | 254 MB/s, and 330 at best |
| `many_writers`, 8 CPUs | Quiet | 4.0 / 25 | 4.2 / 9.9 | 115, now 117 | 55,800, now 36,900 a second (see below) |
| `many_writers`, 4 CPUs | Shared | | 5.6 / 14.7 | 97 | 46,000 to 53,600 a second, of 90,000 offered |
| `campus_night_standby`, 20 s | Quiet | 10 / 24 | Not measured: 14 CPUs cannot generate it | | |

**The 10 ms for mutations are missed, and so are the writers' 200 ms with standbys.** Large writes reach 40% of the CPUs' limit at best.

`cold_server` on the slow disk (shared, 20 s) had 2.7 / 6.8 and 4.4 / 22, against 7.3 / 33 and 3.4 / 8.6 on 5ce6782. But its scanner and maintenance together read 107 and 116 MB/s,
against 173 and 176. Release 0.5.0 read 100, so the loss is older than these changes. It was not bisected. A third run read 139 MB/s and logged the paced rate: it reached the disk's limit, and
two backoffs in a row then halved it for 5 s. In that run one stall of 0.4 s, of unknown cause, raised the mutations' p99 to 244. So the shared disk's pauses may explain part of the gap.

## Each change

| Change | Evidence for it alone |
|---|---|
| A window for each standby's server, sized to 30 ms, inside the disk's fair queue | Simulated, with a standby of 20 MB/s: the slowest response falls from 6,725 to 115 ms, at the same throughput |
| Separate connections for light and heavy commits; a run is one transaction | With the window, shared: light mutations from 84 to 27, and the writers' first responses from 1,696 to 216 |
| Heavy data is copied and shipped on other threads; calls that have waited for the disk resume between polls | Shared: 9.5 / 25 to 4.5 / 16 |
| The rate of writes follows the syncs' own latency, and falls only if they are late for 150 ms | Simulated disk of 1,000 MB/s with pauses of 10 ms: 765 MB/s, against 363 if each pause counts |
| That rate starts at what the disk has taken | Simulated: 808 MB/s in the first 2 s after light users arrive, against 150 |
| A commit counts 2 KiB in the disk's window, not 8 | `many_writers`, shared, with the two rows about threads and latency: 28,000 to 48,000 a second. The window had kept the rate unused, so it never grew |
| Heavy commits complete on a second thread | `many_writers`: the log's thread spent up to 5.3 ms on a frame's completions (p99, shared), and 1.4 with it (quiet). Not a controlled pair |
| The network thread ships its own light commits | The shipping thread fell from 0.15 to 0.04 cores in `heavy_writers`. The loops took over part of that |
| Heavy batches take the standby's link credit | `gigabit`, large writers only, shared: median 3.4 / 8.8 to 0.9 / 3.7, p99 8.6 / 22 to 4.5 / 16, and 61 MB/s both times |
| Zeros are written ahead only while the mean frame is under 24 KiB | `heavy_writers`: from 35 to 43 MB/s of zeros to under 10 |

## What failed

- **Removing the spacing of syncs** ([patch](alternatives/unspaced-syncs.patch)). It looked like pure gain for light users. On the quiet machine, the log's thread rose
  from 0.17 to 0.43 cores in `night_capacity` at 90,000 a second, which 0.5.0 barely sustains, and the backlog diverged. With a thread that shipped each light commit within 0.4 ms
  (0.38 cores), `campus_night_standby` went from 10 / 24 to 88 / 145: both threads preempt the loops. When light users saturate the CPUs, their wait is for CPU time, and
  a sync is worth several commits. So the spacing is back, but only light commits lengthen it, and below 6,700 of them a second it is shorter than a sync.
- **Two delays in a row for reads too.** The worst second on a provisioned disk rose from 16 to 28 ms. Reads keep their rule.
- **Always waiting 150 ms for evidence** gave light writers a p99 of 16 ms on a provisioned disk, because each probe of the limit stalls three times. Trusting the first
  delay after 3 s of quiet fixed that, but a real disk pauses about that often, and its rate stayed at 100 to 300 MB/s. Now one delay suffices only near a rate that has saturated the disk.
- **Pacing every user who is over a share of the CPUs,** before the rate had learned anything, cut `many_writers` from 56,000 to 37,000 a second on the quiet machine.
- **Letting any account take free room in a standby's window** starved some of 200 simulated users for good. Those whose requests had just expired overtook the suspended ones.
- **The completing thread at normal priority** waited for a CPU 70% of the time, and held its permits meanwhile.

## A standby's CPU time: barely cut

At 30,000 calls a second, a standby added 53% on 0.5.0, and adds 44 to 51% now (shared). I expected repeating the transaction to be the cost. In a profile it is 19% of the
standby's CPU time, and writing the result to its own log is nearly half of that. So applying the primary's result could save a tenth, and would need both copies to share a
layout. The rest is fixed costs: a message, a reply, three wake-ups and a sync, for one or two commits. Only waiting amortizes those, which is the latency that was to be cut. Heavy
commits do wait, and share batches and transactions.

## What stands in the way

- A volume has one batch in flight, so a second commit waits for two round trips. That is about the p99 of the busiest home. Pipelining needs a standby that reorders runs.
- Large writes are copied seven times on the primary, and `memmove` leads the profiles of the shipping thread and the workers.
- The paced rate needs 6 s to grow tenfold, and checkpoints or other programs that delay syncs for 150 ms still lower it.
- On a provisioned disk, the first discovery of its limit gives light mutations one second with a p99 of 40 ms (simulated).
- Writers' first responses still reach 500 ms. Those who share a volume with large writes wait for several runs, and a batch may wait 400 ms for credit. Which dominates was not traced.
