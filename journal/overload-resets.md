# Overload: resets, and where a busy reply's time went

**Problem.** After `overload-backlogs.md` the slowest busy reply took 301 ms for bulk writes, up to 441 for bulk reads and 672
in `connection_storm.toml`. The limit is 200. The peak had never been measured, so no ratio was proven.

**Method.** A temporary patch put three server timestamps into every answer: input noticed, input read, answer queued. The client
added its send and its callback. Figures are single runs of `bench/overload/run.py`. "Shared" means 16 or 22 reserved CPUs of a
busy machine, where a factor under two means little. "Quiet" is a machine of 32 that ran nothing else.

## The slowest busy replies (shared)

| Scenario | Where the time was | Cause | Change | Slowest, ms |
|---|---|---|---|---|
| `bulk_writes` | 300 ms before it was noticed | A socket that was empty for a moment, in the middle of a frame, restarted the age of a 28 MiB backlog | `WaitClock` keeps the age until the input ends at a frame | 371 to 150; 82 to 107 with early resets, and once 247, which did not recur under the trace |
| `bulk_reads` | 277 ms after it was queued | It waited behind 2 MiB of replies, of which each 256 KiB waited for a turn | Output keeps its age | 342 to 225 |
| `bulk_reads` | 226 ms until it was read | Read threads piled up on one CPU, whose loop got 11% of it for 100 ms | Large reads have 8 threads of low priority | 233 to 112-210. Others' p99 15/23 to 5/12. |
| `many_users` | 240 ms in the commit queue | Its dispatcher alternated refusals with grants, which run transactions | All due refusals precede a grant. One timeout of 75 ms, and high priority. | 284 to 154, then 106 |
| `connection_storm` | Seconds until it was read | Shedding could not read the backlog in time, and its oldest connections kept every turn | Resets | 5,002 to 553 |
| `connection_storm` | Up to 470 ms in the generator | It resent everything between two polls, spent 30% in `malloc`, and searched for ports among 14,000 open sockets | Resends in batches, jemalloc, and refusal in the accepting thread, not measured apart | 553 to about 120 |
| 8,000 overloading users | 290 ms until it was read | All counted as light, so four calls of each were exempt | One call after 90 ms, and a shedding share that grows with lateness | 402 to 230, of which 95 in the server |

Wrong guesses. The credits' regrowth was suspected for bulk writes; switching credits off changes nothing there. Counting a large
read as five units of the disk queue gained nothing (225 to 289 ms): five threads starve a loop as well as 24.

## Resets

A storm keeps 262,144 calls outstanding, which is 180 MB at the campus mix and 1.7 GB if they are writes. Refusing each by its ID
means reading all of that ten times a second. So one frame now refuses every call after the last one that the server has seen,
like HTTP/2's GOAWAY without the reconnect. The bytes that are already in the kernel are discarded within 15% of a thread.

The client sends no further call until the server has reached its resume frame, and storm clients obey this as they obey the
handshake. **That wait is not part of a busy reply's time**, though it is part of the operation's. It does not make the storm
polite: the server still receives 1.5 to 2.5 million calls a second. A client of protocol version 1 never waits, and the rows
"resets" below show what happens then: the other users are safe, but a storm of such clients gets its own refusals late.

Rejected by reasoning only:
- No wait. Refused copies would fill every socket buffer, about 8 GB, and no fresh call would ever be reached.
- Serving every call that is too old to refuse in time. The figure would hold by construction.
- Starting the clock when a call reaches the socket. It would hide a backlog that the server causes.
- A timestamp in each call. It is exact, but on a slow link every call would look old.

## Storm throughput

With the faster generator, storms got only 41% (many users) and 23% (one user) of the peak on the quiet machine. A profile put
about a fifth of the CPU time in 11,000 refused connections a second and a quarter in refused calls. Refusing connections in the
accepting thread, and resetting every backlog over 16 KiB, raised the replies from 77,000 to 116,000 a second (shared, peak
170,000), and open sockets fell from 10,600 to 2,500. A third instead of half of a thread for shedding, 15% instead of 20% for
discarding, and fewer clock reads gave 143,000 together.

## Other users' waits (quiet, two runs each)

The guess was that a saturated loop should leave its CPU now and then. What mattered was how long it runs between polls.

| `cheap_calls` | Read p99, ms | Mutation p99 | Replies, k/s |
|---|---|---|---|
| Slices of 600 µs, and a yield after each | 5.7, 5.4 | 11.8, 11.0 | 268, 259 |
| **Slices of 150 µs under overload** | 3.0, 3.3 | 7.4, 8.0 | 202, 216 |
| **No yield** | 5.0, 5.1 | 10.5, 10.8 | 220, 216 |
| A sleep of 50 µs instead | 5.6, 5.8 | 11.3, 11.0 | 185, 205 |
| Loops at nice -5 | 5.6, 5.1 | 11.5, 10.1 | 223, 220 |
| No huge pages | 5.6, 5.2 | 10.2, 10.2 | 206, 214 |

The bold rows were adopted. `alternatives/overload-slices.patch` has them all.

Serving similar users in arrival order made the others wait 32 ms while 1,000 users began to overload. Users under half of the
typical cost now skip that order. In a simulation of one loop the p99 fell from 17.7 to 3.8 ms, and equal users lost 0.2 ms.

## What each protection gains (shared)

One is switched off at a time, with `alternatives/overload-switches.patch`. `overload.md` has the collapse without any.

| Scenario | Switched off | Others' read p99, ms | Mutation p99 | Slowest busy reply | Received, k/s | Replies, k/s |
|---|---|---|---|---|---|---|
| `cheap_calls` | Nothing | 6.4, 6.3 | 14.7, 13.1 | 89, 112 | 228, 235 | 222, 231 |
| | Credits | 5.1, 4.6 | 9.9, 10.2 | 84, 91 | 413, 394 | 338, 315 |
| | Backpressure | 4.9, 4.7 | 10.2, 10.1 | 84, 117 | 284, 253 | 280, 250 |
| `small_writes` | Nothing | 5.3, 6.8 | 14.6, 15.4 | 89, 117 | 67, 65 | 27, 26 |
| | Credits | 5.7, 7.4 | 13.6, 15.2 | 84, 99 | 80, 72 | 28, 23 |
| | Backpressure | 12.0, 16.9 | 19.2, 23.3 | 114, 119 | 124, 119 | 26, 25 |
| `storm_one_user` | Nothing | 8.1, 9.2 | 13.8, 17.7 | 114, 125 | 1,952, 1,522 | 120, 98 |
| | Backpressure | 15.2, 14.6 | 24.3, 22.0 | 198, 171 | 1,769, 1,614 | 137, 120 |
| `storm_many_users` | Nothing | 9.0, 11.6 | 14.3, 20.7 | 116, 132 | 1,478, 1,627 | 145, 131 |
| | Storm throttle | 11.8, 10.4 | 18.4, 17.9 | 133, 128 | 200, 164 | 72, 81 |
| | Resets | 9.0, 15.4 | 15.2, 24.1 | 135, 118 | 2,006, 1,517 | 139, 110 |
| `bulk_writes` | Nothing | 3.1, 2.0 | 14.6, 21.0 | 247, 107 | 6.6, 6.8 | 5.4, 5.4 |
| | Credits | 3.1, 2.5 | 14.5, 14.6 | 129, 93 | 8.4, 8.3 | 5.4, 5.4 |
| | Resets | 2.6, 2.2 | 12.5, 13.1 | 177, 100 | 7.2, 7.3 | 5.5, 5.5 |
| `small_writes` by 800 storm clients | Nothing | 12.4 | 20.2 | 112 | 1,359 | 24 |
| | Resets | 10.6 | 18.7 | 4,924 | 1,883 | 21 |
| `connection_storm` | Resets | 20.2 | 62.0 | 7,734 | 1,925 | 118 |
| | Resets, after overdue connections began to share the shedding turns | 6.2 | 12.3 | 379 | 1,947 | 133 |

- **Credits** protect nobody. They halve the calls that reach the server and spare it half of a bulk writer's uploads, which
  matters on a real network. They cost the heavy user 30%, because fewer calls share a read. The minimum was therefore raised
  from four to eight: `cheap_calls` went from 192,000 to 236,000 replies a second (quiet, one run each), and `many_users` did not
  change in three alternating runs.
- **The storm throttle** holds the connections at 2,460 instead of 17,300, and nearly doubles the replies.
- **Backpressure** halves the other users' read p99 when the heavy user's mutations exceed the commit queue.
- **Resets** decide the busy limit once a storm's backlog is mostly writes. This ablation also found the starvation in the last row.

## Tests on two CPUs

With one CPU each, the generator saturates before the server, and a bulk write then waits up to a second in the client's own send
queue. Two busy processes on the server's CPU made the server slow enough, but also stalled it for 100 ms. The tests now delay each
sync by 15 ms instead, and their slowest busy replies take 80 to 123 ms.

## Still missed

`overload-late-refusals.md` later traced the first and third of these, and improved the second.


- In the final quiet run, one scenario of 18 broke the busy limit: `connection_storm_one_user`, with 206 ms and a p99 of 67. The run
  beside it, which differed only in the minimum credits, had 164. That tail was not traced.
- `many_users` got 83% of its peak in both runs, and `storm_one_user` 53% and 63%. The peak is the best second of a ramp, and the
  best second of `many_users` equals it.
- A client that cannot upload as fast as it calls gets late busy replies: 2 s for storm clients with 7 GB of 1 MiB writes
  outstanding. The server had held those calls for under 80 ms.
- With 8,000 overloading users, an equal share is 18 calls a second. Users who make 10 are then hardly lighter, and their p99 is 470 ms.
- A batch user's own waits are normal only once its clients' backlog is served. For bulk reads that is 50 GiB. Dropping it would
  turn busy into an error.
