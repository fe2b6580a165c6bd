# Dividing the CPUs only while a heavy user competes with others

## Problem

With a loop on each of four CPUs, other users' p99 in `campus_night` was about 5 / 14 to 17 ms (reads / mutations). Three loops, with all other threads on the fourth CPU, gave 2 / 7,
but failed operations of `night_capacity` at a rate that four loops carry ([loop-stalls](loop-stalls.md)). The loop that shares its CPU with the log (0.35 to 0.41 of a CPU) and background
work (0.4 to 0.5) has too little time left for its light calls, whatever the heavy user gets.

## Decision

Every 200 ms the server compares the loops' time for light and for heavy users. It divides the CPUs if heavy users take over 20% of the remaining loops, light users 1 to 65%, and a loop has at most 8 heavy users.
So a lone heavy user, a server that light users fill, and an overload by everybody all keep every loop. The last quarter of the loops then give up their connections.

A connection migrates at the end of a turn, when it has no unanswered call, no buffer and no pending callback from another thread. Everything that other threads post to it passes its mailbox,
so notifications keep their order. Its destination follows from its ID, and it returns to its first loop afterwards. There is no feedback that could oscillate between loops.

## Method

32 EPYC vCPUs, 4 of them for the server, with the real disk. Figures are the p99 in ms, as reads / mutations. `*` marks a run whose vCPUs waited for the host for over half a second in each second.
In "interleaved" runs the heavy user's rate is constant, and one server switches between variants in random order. Those rows give the median of 8 to 10 seconds' p99 of `interactive`.
`alternatives/cpu-division-variants.patch` has the switches of the second series and of [call-budget](call-budget.md).

## Result

The whole schedule, for all ordinary users, with the real-time log thread. **Each row is one run.**

| | p99 | Mutations' median second | Worst second | Heavy user, 1000/s | Maintenance, MB/s | A loop's wait for its CPU |
|---|---|--:|---|--:|--:|--:|
| Never divided | 8.3 / 32 | 17 | 54 / 131 | 85 | 39 | 18 to 26% |
| Divided by the rule | 3.6 / 12.9 | 8 | 50 / 99 | 66 | 48 | 1% |

**The goal of 2 / 7 is missed.** Three of the 40 seconds have over 14 ms: the two of the release (76 and 99) and second 25 (28). The heavy user loses 22%.

## Variants

| Interleaved, first series * | p99 | Heavy user, 1000/s | Maintenance, MB/s |
|---|---|--:|--:|
| Four loops | 9.9 / 20.4 | 93 | 35 |
| Background threads under `SCHED_IDLE` | 9.0 / 14.7 | 123 | 16 |
| All other threads of normal priority too | 9.2 / 16.4 | 100 | 32 |
| The same, and heavy users get at most 40% of a loop | 6.2 / 12.7 | 80 | 36 |
| A target of 1 ms for light calls' wait, instead of 3 | 6.9 / 12.3 | 64 | 30 |
| Four loops that share three CPUs, and yield after each slice | 16.6 / 35.1 | 55 | 27 |
| Only the fourth loop shares those three | 7.1 / 16.3 | 59 | 48 |

| Interleaved, second series * | p99 | Median | Heavy user, 1000/s |
|---|---|---|--:|
| Four loops | 10.4 / 18.4 | 0.59 / 3.15 | 88 |
| **Divided** | 8.1 / 12.5 | 0.46 / 2.10 | 73 |
| Divided, but heavy users' connections stay on the fourth loop | 8.5 / 14.0 | 0.53 / 2.35 | 44 |
| Divided, with the target of 1 ms | 7.7 / 12.0 | 0.43 / 1.87 | 56 |

## What failed

- **`SCHED_IDLE` was our first guess,** because a waking loop preempts such a thread at once. It left reads where they were. We infer that the log's thread, which cannot be idle, is the larger cause.
- **A fourth loop that is always spare,** and takes connections whenever inputs wait longer on the others. It needed no notion of heavy users. But at a priority that leaves background work its share,
  it served only 0.21 of a CPU, and `night_capacity` passed 20 ms at about 82,000 calls a second instead of 92,000 to 100,000 (one pair of runs on a busy Xeon).
- **Balancing connections by their loops' mean wait,** with undivided CPUs, was meant to raise capacity. It completed 83,600 calls a second against 89,100 (interleaved, on that Xeon).
  It reacts in hundreds of milliseconds, and the kernel moves the log's thread in a few.
- The runs above bounded the users who wait for credit, at 16, instead of the heavy ones. But a user stays heavy for a second, so after a short stall hundreds of equal users could have divided the CPUs without waiting. That was found by reading.
- A machine that ran other work gave no usable p99, even on reserved CPUs and tmpfs. There, two interleaved runs ranked the division first and last but one.

## What is left

- The seconds of a release are the worst. We infer, as before, that 1,000 clients' invalidations and new reads are all light, and they now have three loops.
- **The spike in second 25 is still not traced.** It comes 30 s after the clients start. Undivided, it also delays reads (28 ms); divided, only mutations. So it probably is a thread other than the loops.
  The clients' calls and the kernel's writeback of dirty pages were flat in that second. A profile by quarter seconds showed no unusual function, but that run was on tmpfs and had no visible spike.
- The same profile showed that one `ListLocalVolumes` of 5,000 volumes takes 16 to 20 ms of CPU time on the volumes' thread, at normal priority.
