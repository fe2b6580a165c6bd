# The tail: page faults, priorities and unequal loops

`campus_night.toml` missed its limit, with a mutation p99 of 18 to 27 ms. `night_capacity.toml` failed at 75,000 calls a
second, half of what the transport can do, although its median was 2 ms. A flat profile showed no cause.

## How we found the causes

Averages hide stalls, so we sorted the profile's samples by CPU and time, and listed every run of over 3 ms in one function
or one background thread. Each thread's run queue time came from `/proc/PID/task/*/schedstat`. That gave five causes.

**1. Huge page faults stalled a loop for 4 to 9 ms, about 20 times a second.** The host backs a guest's memory on first
access, 4 KiB at a time. Several threads often faulted on the same page at once, some with a lock held. The heap grew by
20 to 70 MB a second, mostly cached file data. And only 35 to 40% of it was still in huge pages, because jemalloc's
return of free memory had split the rest. We paid for huge pages and mostly did not have them.

| Heap | User time / kernel TCP time | Page faults' share of CPU | Stalls over 2.5 ms in 3 s |
|---|--:|--:|--:|
| All huge pages, one arena, memory returned after 10 minutes | 1.70 | 5.8% | 93 |
| No huge pages | 2.38 | 1.1% | Not counted |
| Huge pages for objects up to 2 KiB and hash tables (kept: `src/heap`) | 1.47 | 0.8% | Not counted |

These are single runs on a shared machine. Kernel TCP time per call served as the unit, since it cancels much of the
machine's varying speed. We rejected faulting memory in ahead of use: a background thread cannot be preempted in such a
fault either, so it would only have moved the cost to before the measurement.

Overwritten data also stayed cached for as long as a snapshot kept it. It is now dropped at once. We expected that to
stop the growth, and it did not: most of it is appends and partial overwrites.

**2. The log's thread waited for a CPU as long as it ran** (0.38 and 0.40 of a core). That multiplies a commit cycle:
with a duty of 78%, it is 4.5 times the disk's time. At nice -10 its wait fell to 0.07. It then synced more often, which
took 0.42 of a core and *lowered* goodput at 75,000 from 65,000 to 51,000. So a frame with many commits now delays the
next one by up to 2 ms.

**3. A checkpoint took half of one loop's CPU for 400 ms,** in bursts of 4 ms, the kernel's tick. Background threads now
have nice 5, yield every 500 µs and move on to the next CPU. Even then one loop saturated first: at 110,000 offered,
three quarters of the calls were fast. Background work and the log are 0.7 of a core, which is enough to balance the
loops without moving connections: those threads now skip a CPU whose loop has an unusual backlog.

**4. Arrival order among similar users was mostly off.** By estimate, a fifth of 5,000 equal users count as dissimilar by
chance, and the rule looked only at the oldest entry. It now tolerates more and skips such entries. The wider
tolerance delayed light users when 1,000 users began to overload together, so flows under half the typical cost are exempt.

**5. A handshake costs about 0.8 ms with cold caches,** so 5,000 of them could not finish in the 3 s warm-up on a fifth of
the loops' time. They now get half, which helped only in part: thousands of light users still precede them, on purpose
(`restarts.md`). At a constant 85,000 calls a second they got about 13%, and the last clients connected after 6 s. So
we guessed that handshakes limit this workload. On a quiet machine they do not: its capacity was 77,900, and 81,500 with
a warm-up of 10 s. The short rising loads below pass higher rates than 15 s at a constant one.

We tried running handshakes first, in batches of 2 ms, while no call has waited 10 ms
(`alternatives/handshake-batches.patch`). The guess was that both would then run with warmer caches. At 80,000 the first
second's p99 was 664 and 336 ms with it, and 201 and 32 ms without (alternating, on a shared machine), so it was rejected.

## Each alone

`night_capacity.toml` with a rate that rises from 75,000 to 135,000 in 8 s, so 105,000 is the most that can be reached.
Three alternating runs on a quiet machine. `alternatives/tail-latency-variants.patch` has the switches.

| Variant | Goodput, thousands | Mutation p99 at 94,000, ms | Kept |
|---|---|---|---|
| Everything above, syncs at most 2.5 ms apart, maintenance at 7% | 77, 83, 66 | 13, 8, 31 | |
| Without huge pages | 63, 47, 42 | 25, 60, 37 | No |
| Without skipping the loop with a backlog | 76, 80, 64 | 32, 25, 33 | No |
| Syncs 1 ms apart | 56, 75, 51 | 19, 12, 22 | 2 ms, as a compromise with the mutations' median |
| Slices of 1.5 ms instead of 0.6 | 77, 63, 45 | 17, 23, 34 | No |
| Maintenance's minimum share 4% | 83, 101, 80 | 12, 11, 13 | Yes |

The ranges overlap except for huge pages, but every variant is on the same side of the first row in each round, or equal.
The cost of the last row is that maintenance takes up to 1.75 times as long on a saturated server.

## Fewer cache misses

These were measured only as shares of single profiles, before and after. Together they took user time from 1.77 to 1.57
times the kernel's TCP time.

| Change | Functions' share before | After |
|---|--:|--:|
| Each loop caches the ACLs on a directory's path, and node lookups prefetch their locks | 8.5% | 5.7% |
| The key index appends operations and merges them in runs | 2.0% | 0.6%, plus merges by readers |
| Cipher keys and connections are prefetched | 2.7% | 2.0% |

## Wrong guesses

- That the disk or the load generator made the tail. A write and sync takes 0.5 ms (p99 2 ms), and the generator's lag has a p99 of 0.5 ms.
- That the burst of 5,000 clones made the spike at the start of a backup. It was page faults on the dumps' buffers.
- That longer slices would save wake-ups.

## What is left

- Beyond capacity, p99 jumps from about 50 ms to several hundred. Shedding and short slices then cost CPU time although no
  user is lighter than another. This is inferred, not measured.
- The 5 ms target for mutations. One that breaks a callback passes through a saturated loop four times and waits for a
  frame, so even its median is 3 ms. It would need idle CPU time, which only throttling the heavy user could give.
- One stream writes about 10 to 15% slower to a memory file system than before these changes. This was probably noise. Later, one
  build wrote 527 and 770 MiB/s in two runs, and its busiest thread spent three quarters of its time getting that file system's pages.
