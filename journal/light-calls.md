# Light calls beside heavy users, with thousands of connections

## Problem

At 5ce6782, other users' p99 in `campus_night` was 42 to 190 ms for mutations, against a limit of 20. Busy replies took up to 374 ms, and 500
writers could collapse a server. No test had noticed: the simulations had at most 3,000 connections, and their light users only read.

0caf5e4 had divided 4 MiB of speculative bytes among all connections. With 5,400 of them, half of the light mutations first needed a grant.
That grant waited in the CPU gate behind the heavy user's backlog, and crossed a link queue of 4 ms that the window had measured as jitter.

## Method

`bench/trace_calls.py` splits each call into stages. Real runs had 32 EPYC vCPUs, 4 of them for the server, and the real disk. Latencies are the p99 of
`interactive` in ms, as reads / mutations. **Unless a range is given, a figure is one run.** `*` marks a run whose vCPUs waited over 30 s in all for the
host; that alone can double a p99. "16 s" is `campus_night` compressed. Rows marked Xeon come from the earlier study of the regression, with data on tmpfs.

## Result

| Workload | 5ce6782 | Now | Slowest busy reply, ms | Heavy users, 1000/s |
|---|---|---|---|---|
| `campus_night`, loopback, alternating | 13.8 / 54; 8.4 / 42; 26 / 80 * | 4.9 / 12.5; 4.5 / 12.3; 4.9 / 13.2 | 78 to 190, now 74 to 97 | 111, 126, 102; now 105, 108, 99 |
| `ten_gigabit` | | 4.2 / 11.6; 10.8 / 22.3 * | 104, 115 | 64, 62 |
| `gigabit` | 69 / 164 | 4.4 / 11.1 | 210, now 105 | 55, now 40 |
| `packet_limited` | | 5.4 / 15.9; 5.6 / 16.4 * | 111, 112 | 13.5, 12.7 |
| `many_writers`, 8 cores | 8.1 / 22 | 3.5 / 24 | 127, now 66 | At the end: 10, now 79. Refusals: 704, now 7 |
| `many_heavy_users` | 9.3 / 30; `steady` 377 | 4.7 / 11.8; `steady` 13 | 121, now 90 | 137, now 123 |
| `heavy_writers` | | 7.4 / 47; 10.1 / 145 | 93, 108 | Large writes: 71 and 62 MB/s |
| `mass_start` | 1,524 / 1,901 | 1,966 / 2,163 | 121, now 100 | 77, now 31 |

With the new mount and the other fixes of 0.5.0, three alternating runs of `bench/testbed_table.py` gave these figures for all ordinary users. No run had a violation.

| `campus_night` | p99 | Worst second, mutations | Slowest busy reply | Heavy user, 1000/s | Maintenance's worst window, MB/s |
|---|---|---|---|---|---|
| Loopback, 5ce6782 | 8.4 / 35; 7.4 / 52; 7.2 / 50 | 69 to 89 | 78, 73, 261 | 138, 127, 123 | 23 to 28 |
| Loopback, 0.5.0 | 3.7 / 11.5; 3.9 / 11.8; 3.6 / 11.4 | 29 to 33 | 78, 73, 66 | 110, 107, 122 | 26 to 32 |
| `gigabit`, 5ce6782 | 64 / 168; 41 / 118; 59 / 160 | 205 to 248 | 224, 191, 256 | 57, 53, 59 | 15 to 21 |
| `gigabit`, 0.5.0 | 3.9 / 10.5; 4.0 / 10.9; 4.0 / 10.8 | 29 to 31 | 106, 112, 100 | 39, 39, 39 | 17 to 27 |

## Each change

| Change | Evidence for it alone |
|---|---|
| A call that lacks only bytes skips the gate | Xeon, loopback: 3.6 / 87 to 3.0 / 7.1 |
| Light users pass the gate on a budget of their own | A unit test only. It covers calls beyond the allowance |
| Jitter is measured after four empty rounds, not two | Xeon, `gigabit`: 19.2 / 46 to 6.8 / 17.9 |
| A target of 0.4 ms, a minimum window of 48 KiB, and no bypass for maintenance | Xeon, `gigabit`: to 3.3 / 7.6. In simulation, P5 now holds at 5 Mbit/s |
| The link's delay excludes the server's own waits, by kernel timestamps | Loopback, 16 s: the heavy user rose from 63,000 to 91,000 calls a second, although the feedback below came with it. The small window had been throttling for the CPU's sake |
| Heavy users' share of a loop follows light calls' wait | Loopback, 16 s: 14.3 / 32 at 111,000 without it (and with the former link target), 8.6 / 17.9 at 91,000 with it |
| Pinned loops at nice -5 | 7.1 / 17.9 at 94,000 to 5.4 / 14.0 at 102,000. Gaps of over 1.5 ms in a loop's CPU time fell from 51 to 29 in 4 s |
| Time slices of 300 µs | 7.9 / 14.6 to 4.0 / 11.6; with nice -5, 6.5 / 14.8 to 5.4 / 14.0 |
| A user who waits on k loops is charged k times on each | Simulated, with the other changes: a user with ten clients gets 1.6 times a single client's calls instead of 3.75, and steady writers' p99 falls from 285 ms to 2 |
| Calls that passed the gate as heavy follow light turns | Not measured alone |
| Stuck calls age out of the call limit, instead of a reset after 200 ms without a completion | With grants in batches on the disk queue's thread: `many_writers` ends at 24,000 a second instead of 10,000, still with 193,000 refusals a second |
| The limit falls to 1, bounds each grant, and recovers with time; users with savings take turns at the disk | 57,000 a second, with 7,700 refusals. Others' mutations fell from 99 to 25 ms |
| An admitted upload restarts its timeout instead of being refused | With the row above, in `heavy_writers`: the slowest busy reply from 363 to 116 ms, and large writes from 24 to 70 MB/s |
| Small runs do not wait for a standby's disk | Light mutations in `heavy_writers`: 209 before, 47 and 145 after. Exempting only shared batches gave 45 and 348: single runs took all 16 batches for 500 ms |
| Shedding gets half of the time, not of the turns | `mass_start`: the slowest busy reply from 199 to 100 ms. A handshake takes as long as 20 refusals |
| A client's key exchanges yield to its other connections | `gigabit`, 16 s: the slowest busy reply from 344 to 109 ms |
| A parked call is not charged for a reply | A unit test. The charge could block the very calls for which it waited |

**The late busy replies of the main job were not the server's.** All came in the warm-up. The server shed them after 60 ms, and they then waited
up to 200 ms in a generator process that ran the key exchanges of 1,000 clients in one iteration of its loop.

## Small writes still need a grant

If each of N clients may send S bytes without asking, they can send N x S at once, and nothing that the server does comes in time. For P5 on a gigabit
link, 4,000 writers can have at most 6 KiB each, and the median write is 4 KiB. So no rule both keeps the bound and spares this workload most of its grants.
The grant is 2 to 5 ms of a mutation's p99. A floor of 16 KiB gave 6.3 / 15.1 * on loopback, which shows no gain, and would let 1,500 clients fill
that link for 200 ms. Not built: lending the 4 MiB to the connections that wrote last. It would help runs of writes, and not this workload's random ones.

## What failed

- A fixed 40% of each loop for heavy users cost them 25 to 44% in the earlier study.
- Counting a refusal as progress also ends the collapse, but by our reading it suspends a user for most of the time that one disk is stuck.
- Charging a disk request's estimate at its start, or 512 bytes, each failed a simulation of the paced rate. A charge of 0 only rotates the flows.
- A target of max(0.7 ms, 3 x jitter - 1.6 ms) doubled the simulated p99 on `gigabit`. We infer that the jitter's estimate recovers too slowly from the overload's start.

## Still wrong

- Mutations have 28 to 37 ms in second 25 or 26 of every run. The cause is not traced.
- The heavy user keeps 92% on loopback, but 72% on `gigabit`. Maintenance's worst window is 19 MB/s there, and 22 on `ten_gigabit`.
- Under heavy writers, light mutations wait in the commit stage, and the writers' own first responses take up to 7 s.
- In `mass_start`, connected users wait 2 s, which is longer than before.
- A loop on which a user does not wait is not counted in that user's share. Charging each gate with the user's CPU time on all loops would be exact.
- The earlier study saw all light users wait 2 s at the end of an overload by hundreds of users. `many_heavy_users` does not reproduce that on 5ce6782.
