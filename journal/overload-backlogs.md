# Overload: backlogs that the scheduler did not see

**Problem.** After `overload.md`, the slowest busy reply on a quiet machine was 493 ms in `bulk_reads`, 1,461 ms in
`bulk_writes` and 349 to 668 ms in storms. A new client waited seconds for its handshake during a storm.

Unless marked quiet, figures are single runs of `bench/overload/run.py` on a shared machine at load averages of 65 to 150,
where the server got between 1.7 and 3.5 of its 4 cores. Only factors of about three mean anything.

## Where the time of a busy reply went

The measurement is unchanged: from the client's send to its handling of the reply.

| Scenario | Cause | Change | Busy p99, ms | Slowest, ms |
|---|---|---|---|---|
| `bulk_writes` | Bytes in the socket and in the client. The age of a connection's input restarted at every 256 KiB read, so a backlog of 28 MiB looked 2 ms old, and its credits grew. | The age advances by only 1 ms for each turn until the socket is drained | 549 to 79, 121 | 1,109 to 240, 350 |
| `bulk_reads` | The server. Calls did not age while a reply was unsent, and each 256 KiB of that reply waited for its own turn. | Calls stop aging only while the client does not read | 256 to 147, 152 | 809 to 295, 368 |
| `storm_many_users` | The generator, for up to 540 to 670 ms: one iteration of its loop started hundreds of TLS handshakes. The rest is the server's cycle over 262,144 outstanding calls. | A client loop starts one connection in each iteration, after which its lag was at most 46 to 67 ms. Overdue refusals get three quarters of a thread. | 160 to 299, and 160 to 287 afterwards | 792 to 911, and 372, 554 afterwards |

Prompt refusals had a cost: the bulk writer uploaded 2,157 MiB/s instead of 502, mostly to be discarded. A retry delay of
50 ms more for each MiB brought that to 1,287. One stream alone still reads 2,000 MiB/s and writes 1,180, at 8 and at 64 calls in flight.

Two options were rejected by reasoning. Holding large calls in the channel until its socket is empty would only move the start
of the measurement. Counting the age from the last time that the socket was empty would shed a lone stream, whose socket never is.

## Handshakes during a storm

Fifty TLS handshakes of a new client, 100 ms apart, during `storm_many_users`:

| Version | Median, ms | Slowest |
|---|---|---|
| Refusals and handshakes share one FIFO (two runs) | about 3,900 and 2,700 | 6,549 and 5,289 |
| The ClientHello is checked on arrival, and refusals have their own flow | about 800 | 5,321 |
| and a thread of its own accepts (two runs) | about 20 and 12 | 778 and 624 |

The second row was a regression for other users (read p99 of 508 and 2,458 ms, in runs that also got little CPU). Faster
refusals meant more connection attempts, and the first shard accepted them all outside its scheduler. The clue was that one
handshake in four was slow.

## Handshakes that start too late

`scale-out.md` found a server that completed a third of its handshakes after a restart. It reproduces with 18,500 new
clients, offering 4,000 calls a second, against a server on one core: in arrival order, each handshake starts just before its
client gives up.

| Version | New clients' calls answered, k/s | Their median wait | Others' read p99, ms |
|---|---|---|---|
| FIFO, 512 concurrent handshakes | 1 to 2 | never answered | 5,898 |
| Newest first after 3 s, 128 concurrent, abandoned ones dropped at any stage (measured together) | 3 to 4 | 5.2 s | 256 |
| The final version, with jemalloc, on a less loaded machine | all 4; the slowest took 24 s | 1.9 s | 70 |

On 4 cores, 128 slowed the first connection of 18,500 clients in two runs, so the limit is 256. The other users' wait in the
first row came while the server was at its connection limit, where each eviction scans every account. Evictions now get at
most a tenth of a thread; that change is reasoned, and was not measured alone.

## Who is light (reasoned, and shown only by unit tests)

- "Light" meant under 0.2% of a thread's recent work, which no user of a server with fewer than 2,000 users could be without
  an overload. It now also covers anyone under half of both the heaviest user's cost and an equal share.
- Costs decayed only with work done. The steady users of a quiet server therefore had no burst left when 1,000 new users
  arrived with theirs. Idle time now counts as service. The guess was that this explains the p99 of 125 ms in the first second
  of `storm_many_users`, but that stayed at 93 to 121 ms: while the load ramps up, the two kinds of user have similar costs.
- A user with fewer than eight units in a disk queue waits 140 ms there instead of 70, so a 50 ms stall refuses only heavy
  users. Heavy users lost access to the queue's reserve, which 1,000 of them could fill.
- A loop does not yield its CPU while a light user waits.

## Why a storm gets so few replies

The guess was the cost of refusals. The server's counters in `storm_one_user` showed 19,000 executed calls a second with the
user's part of the commit queue full, and 95,000 a few seconds later with it empty. The likely cause is the order of resends:
reads try another connection first, so mutations move to the front, and the server executes little else until they are
gone. The four-second scenarios would then understate the steady rate. Nothing was changed for this.

## Result

One run each, with jemalloc and the other speed changes of the same day. The shared runs had load averages of 20 to 40.

| Workload | Machine | Others' read p99, ms | Mutation p99 | Slowest busy reply |
|---|---|---|---|---|
| `campus_night.toml`, `interactive` | quiet | 12.4 | 25.3 | |
| `campus_night.toml`, `desktop` | quiet | 6.5 | 18.9 | |
| `bulk_writes` | quiet | 3.1 | 8.7 | 301 |
| `storm_one_user` | quiet | 5.4 | 11.3 | 173 |
| `many_users`, before `FairQueue::peek_next` bounded overtaking | quiet | 27.4 | 32.0 | 153 |
| `bulk_reads` | shared | 43.5 | 63.0 | 441 |
| `storm_many_users`, 144,000 replies/s | shared | 12.0 | 26.4 | 254 |
| `connection_storm.toml`, about 100,000 replies/s | shared | 13.6 | 26.1 | 672 |
| `reconnects`, all served in 3.3 s | shared | 8.6 | 12.7 | |

**Missed.** The slowest busy reply is still over 200 ms for bulk calls and for storms of many users. In `connection_storm.toml`
the generator itself lagged by up to 247 ms. For bulk writes the suspected cause is that credits regrow to 28 MiB within seven calls.
The other users' p99 in `bulk_reads` was 22 to 44 ms in every shared run, also before these changes, against 3.6 ms on the
quiet machine before them. Its cause is unknown.

`overload-resets.md` continues from here.
