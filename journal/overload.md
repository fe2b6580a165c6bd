# Overload: fairness at the socket

**Problem.** One user's batch jobs must not be felt by others, and every call must be served or refused within
200 ms. Transport is about 70% of a small call (`rpc-transport.md`), so a server that reads every call and then
queues it fairly has already spent its CPU in arrival order.

**Design.** A readable socket is only queued, under its user. Start-time fair queueing picks the next one, which
gets a turn of about 100 µs and is charged the measured time. A socket that has waited 40 ms gets a turn in which
its calls are refused in one frame. The same queue guards the disk threads and the commit queue. Token buckets
(they need a known capacity) and queueing by connection (it rewards storms) were rejected by reasoning only.

Figures are from `bench/overload/run.py`, with the file server on 4 cores during backup and check. "Shared" is a
32-vCPU machine that others were using, and "quiet" one that ran nothing else. Single runs unless a range is given.

## What each protection gains

`storm_one_user`, with `alternatives/overload-ablation.patch`. Shared, at a load average over 100, so only factors
of about five mean anything: the last row gave 6.8 and 17 ms on the quiet machine.

| Protections on | Others' read p99, ms | Mutation p99 | Slowest busy reply | Storm's replies, k/s |
|---|---|---|---|---|
| None | 1,327 | 1,360 | never refuses | 55 |
| Fair queueing alone | 32 | 48 | never refuses | 66 |
| Shedding alone | 22,075 of about 40,000 calls failed | | 2,057 | 12 |
| Disk queues alone | 1,884 | 1,851 | 8,126 | 91 |
| Memory budget alone | 582 | 614 | 5,592 | 148 |
| Fair queueing and disk queues | 5.3 | 32 | 5,153 | 112 |
| and shedding | 7.0 | 24 | 1,350 | 52 |
| and the connection throttle | 26 | 47 | 378 | 36 |
| All | 36 | 44 | 960 | 25 |

Fair queueing gives nearly all the isolation. **Shedding alone is the collapse**, and far worse than nothing, because
storm clients resend at once. Prompt refusals cost such clients most of their throughput: 262,144 outstanding calls
need 1.3 million refusals a second to meet 200 ms. The promise was put before that throughput. Credits were not
measured alone, since storm clients ignore them.

## What went wrong, in order (shared)

1. **Refusals starved grants.** The commit queue refused expired waiters before it granted any. In a storm there
   always was one, and 2,354 of the other users' mutations went unanswered. Now the two alternate, waiters are
   bounded, and a user who holds little takes a reserve without queueing. None went unanswered afterwards.
2. **16,800 connections cannot be refused in time.** One read and write on each is about 0.4 CPU seconds. Tokens that
   are being refused now get 50 new connections a second. With the first change, the slowest busy reply fell from
   1,729 to 852 ms. Refusing inside OpenSSL still cost 100 µs and left 15,000 handshakes queued, so the ClientHello
   is now screened before OpenSSL sees it. The queue stayed as long, so the client's backoff after such a refusal
   was raised to 8 s. That part relies on the client.
3. **The outstanding calls turned into mutations**, which were refused behind the handlers while reads passed. A limit
   on each user's calls in progress, lowered by such refusals, keeps the surplus in the sockets. In `cheap_calls` the
   slowest busy reply fell from 157 to 92 ms, and the batch user's p99 one second after the overload from 3,211 to 9 ms.
4. **Mutations waited for the CPU, not for the disk.** The guess was the disk. Timing showed 1.1 ms of I/O for each
   batch, but up to 45 ms to apply it, with the log thread behind four saturated loops and one user's 384 commits.

   | Change in `cheap_calls` | Others' mutation median, ms |
   |---|---|
   | Before | 12 to 15 |
   | Loops at nice 5, with short time slices and a quarter of the commit capacity (nice rejected) | 6.5 to 14 |
   | Short slices, a quarter of the capacity, mimalloc | 3.5 to 6.6 |
   | The same, and loops yield under backlog | 3.1 to 4.7 |

   A limit for each user replaced the smaller capacity, so that a lone user keeps all of it. Short slices alone, on the
   quiet machine in three alternating runs: read p99 from 4.0-6.3 to 2.5-3.5 ms, mutation p99 from 17.7-18.9 to 12.5-14.7 ms.
5. **Unbounded yielding.** Beside CPU-bound processes the loops ran 16% of the time. Yields are now bounded to a quarter.
6. **One idle moment forgave every heavy user**, or so the waits of 15 to 22 ms among 800 heavy users suggested. A flow's
   burst now shrinks with its recent cost. A unit test shows the mechanism; on a cell the gain was within the noise.

## Result (quiet)

| Scenario | Others' read p99, ms | Mutation p99 | Slowest busy reply | Slowest control reply |
|---|---|---|---|---|
| `no_overload` | 2.0 | 10.4 | | 3.4 |
| `cheap_calls`, three runs | 2.5-3.5 | 12.5-14.7 | 75-97 | 4.0 |
| `cheap_calls_10x` | 2.6 | 14.0 | 79 | 2.6 |
| `bulk_reads` | 3.6 | 14.9 | 493 | 3.3 |
| `bulk_writes` | 3.1 | 12.8 | 1,461 | 4.3 |
| `small_writes` | 3.1 | 11.8 | 78 | 2.5 |
| `huge_directory` | 3.7 | 10.5 | 61 | 2.9 |
| `cache_misses` | 7.4 | 12.8 | 83 | 3.1 |
| `shared_directory` | 2.8 | 17.2 | 110 | 2.0 |
| `many_users` | 6.4 | 25.1 | 99 | 1.7 |
| `storm_one_user` | 6.8 | 17.2 | 349 | 4.2 |
| `storm_many_users` | 21.3 | 30.5 | 215 | 4.1 |
| `reconnects`, without short slices; all served in 5.4 s | 4.2 | 15.9 | | 6.8 |
| `connection_storm.toml`, which has no maintenance | 3.7 | 8.2 | 668 | 5.6 |
| `campus_night.toml`, group `interactive` | 176 | 178 | 117 | 4.6 |

With ordinary clients the server received 117 to 144 thousand calls/s at both 450,000 and 1,500,000 offered; credits held
the rest back. Storm clients sent it 1.8 to 2.7 million a second, of which it served 31 to 46 thousand in the two scenarios.

**Missed.** The mutation p99 is 10 ms before any overload. Busy replies exceed 200 ms in storms, and for bulk calls, which
wait behind the same connection's data. `campus_night.toml` is the subject of the next section.

## Shedding light users was a second collapse

The table above predates this change. The scenarios have 500 light users, and `campus_night.toml` has 5,000, who need over a
core. After one stall their calls all expired. Refusing a lone call costs as much as serving it, so their retries doubled the
load and kept the queue expired for seconds. `interactive`, shared, at load averages of 85 to 130, one run each:

| Version | Read p99, ms | Mutation p99 | Retries a second | Server CPU s |
|---|---|---|---|---|
| Before | 21,758 | 15,991 | 10,000 to 35,000 throughout | 85 |
| Users under their share precede shedding, for up to 80 ms | 1,606 | 1,589 | up to 28,000, after stalls | 125 |
| and a light user's first four overdue calls are served | 14.7 | 38.9 | none visible | 136 |

The runs got unequal CPU time, so the retry counts are the evidence rather than the waits. Nothing has been measured on the quiet
machine since, and the 20 ms limit for mutations in this workload is not yet shown.

`overload-backlogs.md` continues from here.
