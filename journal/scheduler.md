# Credits from one pool

## Problem

Isolation held only while the server's CPU was the bottleneck. On `packet_limited`, one heavy user raised the others' p99 to
2,621 / 5,571 ms (`testbeds.md`). Every limit was for one connection, and a thousand connections of 16 credits each are seconds of
queue. Five feedback loops acted on one send rate. At 5 Mbit/s, a lease renewal waited behind 16 MiB of its own client's writes.

Latencies are other users' p99 in ms, as reads / mutations. "Simulated" is `tests/simulation/rpc/`, which runs the product's pool,
ledgers and queues. "Busy" is a 32-CPU machine at a load average of 50 to 140, where only factors over two mean anything. All are
single runs. [Results](#results) has the final, repeated figures, and `disk-scheduler.md` the disk's half.

## Rooflines

| Bottleneck | Capacity | Ordinary users of `campus_night` | Least delay behind one grant |
|---|---|---|--:|
| `gigabit` | 119.6 MB/s of payload each way | 59 MB/s out, before `prefetch-budget.md` | 0.5 ms for 64 KiB |
| `ten_gigabit` | 1,196 MB/s | The same | 0.2 ms for 256 KiB |
| `packet_limited` | 150,000 packets a second: 37,500 lone small calls with their acknowledgements | 120,000 packets | 0.5 ms for 64 KiB |
| 4 cores | About 96,000 lone calls at 41.5 µs | 2 cores | 0.1 ms, one turn |

A batch shares its packets. Simulated, the heavy user completes 194,000 small calls a second on `packet_limited`, 92 MB/s of
the 99 spare on `gigabit`, and 1,170 of 1,175 on `ten_gigabit`.

## Designs for the link

| Design | Result |
|---|---|
| A delay controller that sets one rate for every user (4ceb03b) | Built; the starting point. It acts only after a queue exists, and cannot stop packets that have credit. |
| The same with byte credits for each connection | An earlier client-side prototype cut the slowest busy reply from 9.2 s to 1.35 s. Not rebuilt, so it was not compared on the testbeds: its bound still grows with the number of connections. |
| A pool that issues credit at a rate (`alternatives/paced-credits.patch`) | Built and rejected: it is not self-clocking. Simulated, window against paced: others' p99 2.0 against 4.3, and 93 against 81 MB/s, on `gigabit`; 1,142 against 697 MB/s on `ten_gigabit`; 13 against 23 with jitter; 0.8 against 174 after a peak of packets. In [one run on each testbed](#results), on another machine, its heavy user got a third less on `gigabit` and `packet_limited`, where the mounts' p99 was 62 / 98 and 332 / 422. The others' p99 was within or just below the window's range on all four. |
| A window in which each grant stays until its own client confirms it | Not built. Slow and frozen clients would hold it. |
| **A window that any client confirms** | Chosen. The server's link is first in, first out, so a probe that returns on any connection proves that all earlier bytes have left it. |

That window cannot see a queue on one group's path, so each pair of user and machine has a window of its own. Light users have a
third, so that they never wait for a heavy user's confirmation. Replies need grants too, which makes a large read's size harmless.

## What the simulation found

Seven of its eleven first scenarios failed.

| Symptom | Cause | Change | After |
|---|---|---|--:|
| Others' p99 613, and a local heavy user got 0 MB/s, beside slow clients | Probes went with large grants, so only slow clients had any | Any active connection is probed when confirmations stop | 12; 19 MB/s |
| Still 10.6, once the model had TCP windows | Grants to frozen clients filled the window | A route that others have overtaken does not count | 2.6; 92 MB/s |
| 131 when 50 heavy users start | They are light at first, and filled the light window | A transfer bypasses the queue only if four times its size is free; a smaller burst | 2.8 |
| 34 beside calls of 400 µs | One grant was 25 ms of CPU time | Grants are sized by the connection's mean CPU time; not measured apart from the first row | 3.5 |
| 654 beside 800 clients that ignore credits | Each announcement of a reply renewed their speculative credit | A connection whose output waits loses it | 37, and 3.6 after the onset |
| A client 50 ms away got 43 MB/s | Its own bursts looked like a queue | The target delay grows with the round trip | 68 to 82 |

## What only real machines found

The first version had 2 to 5 ms in simulation and 14.6 / 19.5 on a busy `packet_limited`. **Between separate machines it had
4,030 / 6,750, worse than the starting point.** I had assumed that delay beyond the kernel's minimum round trip is a queue. Those
machines show 2 to 4 ms of it when idle, above the target of 1.5 ms, so every window sat at its minimum, and a lone stream
got 15 MB/s. Ordinary users then overflowed the fixed light window, lost their speculative credit, and needed twice the packets.

| Version, on the same ten machines | `campus_night` | Heavy user, 1000/s | Maintenance, MB/s |
|---|--:|--:|--:|
| Fixed target | 4,030 / 6,750 | 6.8 | 16.7 |
| The target grows as a window shrinks, as in Swift; the light window adapts; a delayed light user keeps one call | 108 / 143 | 46.5 | 17.2 |
| A route reacts only to delay beyond the link's | 71 / 110 | 57.8 | 28.6 |

Before the last row, the backup host's route got the same share as each of the heavy user's five. The rest of that tail was on the
client machines: reads of the three idle servers had the same p99, and the hosts withheld 8 to 42% of four clients' CPU time.

With the higher target, the minimum delay of a round hid bursts (10.5 simulated). The mean gives 5.9, and costs a lone client 50 ms
away a fifth of its rate: 64 MB/s of a gigabit. The test of that rate was lowered from 90 to 59 MB/s.

The full cell found a livelock at ce8afa8. Replies preceded new calls only within one user, so 9,320 users each had one waiting,
which filled the 400 MiB for buffers. Users without one were refused, paid almost nothing, and won nearly every grant: 100 to 300
calls a second were served. Now no heavy call begins while over 32 users wait for over 16 MiB. Stopping every call instead, by the
number of users alone, left maintenance 1 MB/s and gave light users 741 ms in simulation.

## The client

A call without credit is refused locally after 40 ms. Retrying by timer would cost 12 million attempts a second for 1,000 clients
with full backlogs. The old `BusyQueue` hid the backlog from the channel, so grants would have been small. A refused caller now
leaves a reservation, which counts as demand and holds no copy of the request.

`retry_storm` failed with busy replies of 203, 266 and 211 ms. I suspected the server's queues. A trace showed the client's loop
running thousands of retry timers, or redeeming thousands of reservations, for 50 to 170 ms without reading. With both bounded
for each iteration, no busy reply of a round took over 130 ms.

A review found that a stopped process blocked its user's other connections from that machine, because its transfer stayed first in their
lane and drained at 3 MB/s: 11 s for 32 MiB of replies, in a test of the pool. A connection with a probe older than 1 s now asks for nothing.

## CPU

The pool stops while 16 connections with grants wait for the loops. That replaced the three slice lengths, the shedding allowance,
resets, expedited confirmations and four definitions of "heavy". Flows with savings must sort strictly before the others: with a
tie, a light flow waited behind a round of 200 heavy ones.

Fewer grants for each change of the pool, and 32 instead of 128 calls in progress (`alternatives/grant-bursts.patch`), gave 20.7 / 37.4
and 12.2 / 29.7 against 10.1 / 17.2, while the load average rose from 19 to 144. That decides nothing, and neither was adopted.

## Still wrong

- **When the CPU is the bottleneck, the others' p99 is over twice that of b58497d:** medians of 13.8 / 26.6 against 5.4 / 11.4 on loopback
  (target 5), and 9.6 / 21.2 against 4.1 / 9.9 on `ten_gigabit`. Maintenance and the heavy user do more, and the host was more contended. Not traced.
- **No link row meets the target of 10 over the run.** Only one run, of `shared_files:gigabit`, stayed under 20 in every second.
- `connection_storm` leaves others 483 to 680 / 446 to 606 on `packet_limited`.
- The slowest first response exceeds 200 ms for heavy users in every run of `mixed_overload` (328 to 1,167) and `connection_storm` (276 to 471).
  For others it does in `connection_storm:packet_limited` (235 and 245) and one run of `campus_night:gigabit` (228).
- In `campus_night:packet_limited`, the heavy user completes 18,000 to 20,000 operations a second, against b58497d's 22,000 to 31,000.
  On the slow disk, the scanning user gets 80 MB/s against 100, while maintenance triples.
- The mutation p99 of `mixed_overload` is 98 to 172 on `ten_gigabit`, where maintenance fell below 25 MB/s in a window of two runs (18.8 and 21.9).
- A writer waits for a heavy user's mounts that cache its file. When those reconnect, its p99 in that second is 0.3 to 0.5 s.
- Clients that ignore credits are disconnected, and their connection attempts can fill a link that is limited in packets. They then
  get far less than the spare capacity.
- A step from idle to three times the capacity, by 5,000 users at one instant, spends all speculative credit at once. The slowest first
  response is then 261 ms in simulation. When 5,000 equal users overload the CPU, 80% of its capacity completes calls.

## Results

### dde6ad7

`bench/testbed_table.py --max-duration 16`, which compresses longer schedules to 16 s, on virtual machines with 32 AMD EPYC vCPUs. The commits alternated.
Each used its own generator, and dde6ad7's differs in two ways: first response excludes the wait for other clients' confirmations, and
reconnecting clients are spread over more workers. Every verdict was "Passed", except b58497d's third of `connection_storm:packet_limited`.

| Machine | Rows | vCPUs' wait for the host in each run, s: b58497d | dde6ad7 | CPU time of a run, s |
|---|---|---|---|---|
| First | `campus_night`, `mixed_overload` | 158, 7, 408 | 335, 549, 285 | 3,300 to 3,500 |
| Second | The others, and "Paced" | 430, 5, 21 | 727 (with "Paced"), 9 | 1,300 to 1,600; 3,600 with "Paced" |

"Paced" is dde6ad7 with `alternatives/paced-credits.patch`. The second machine's time limit ended dde6ad7's third run during its first row.
Not measured: `connection_storm` and `shared_files` on `ten_gigabit`, `cold_server` without its competitors, and heavy users' share of the spare capacity.
The worst 10 s window of maintenance can exceed the mean, because every window of so short a run covers its middle.

| Row | Commit | Run | Others' p99 | Worst second | Mounts' p99 | Failed | First response, ms: others / heavy | Heavy, 1000/s: offered / sent / completed | Refused, 1000/s: server / local | Heavy MB/s | Maintenance MB/s: mean / worst window | Control, ms |
|---|---|--:|---|---|---|--:|---|---|---|--:|---|--:|
| `campus_night:loopback` | b58497d | 1 | 8.7 / 11.4 | 13.6 / 15.5 | 4.6 / 11.3 | 0 | 72.5 / 247 | 338.7 / 149.5 / 97.3 | 52.3 / 1.4 | 108.2 | 22.9 / 20.7 | 5 |
| `campus_night:loopback` | b58497d | 2 | 2.9 / 6.4 | 12.5 / 16.9 | 3.3 / 7.2 | 0 | 105 / 260 | 338.7 / 154.3 / 100.7 | 53.6 / 1.4 | 111.9 | 26.8 / 27.5 | 2 |
| `campus_night:loopback` | b58497d | 3 | 5.4 / 11.8 | 14.5 / 19.2 | 6.3 / 13.4 | 0 | 135 / 242 | 338.7 / 139.4 / 87.0 | 52.4 / 0.8 | 96.6 | 23.4 / 23.9 | 6 |
| `campus_night:loopback` | dde6ad7 | 1 | 13.8 / 26.6 | 30.5 / 44.5 | 17.4 / 50.7 | 0 | 175 / 80.2 | 338.7 / 110.0 / 108.3 | 1.7 / 109.2 | 119.6 | 38.8 / 42.8 | 10 |
| `campus_night:loopback` | dde6ad7 | 2 | 6.5 / 17.4 | 11.4 / 32.0 | 11.3 / 33.8 | 0 | 41.2 / 69.6 | 338.7 / 148.6 / 148.1 | 0.5 / 147.1 | 164.9 | 39.1 / 42.3 | 3 |
| `campus_night:loopback` | dde6ad7 | 3 | 18.2 / 33.3 | 35.8 / 48.6 | 26.4 / 76.8 | 0 | 96.8 / 96.1 | 338.7 / 116.2 / 112.4 | 3.8 / 115.0 | 124.2 | 42.0 / 45.0 | 16 |
| `campus_night:loopback` | Paced | 1 | 10.0 / 16.1 | 45.1 / 25.9 | 10.1 / 36.4 | 0 | 254 / 93.0 | 338.7 / 140.2 / 139.5 | 0.8 / 139.0 | 155.0 | 39.1 / 44.2 | 3 |
| `campus_night:ten_gigabit` | b58497d | 1 | 4.0 / 9.3 | 11.5 / 29.2 | 5.2 / 12.8 | 0 | 74.6 / 240 | 338.8 / 125.6 / 71.6 | 54.0 / 0.5 | 79.1 | 17.9 / 16.7 | 3 |
| `campus_night:ten_gigabit` | b58497d | 2 | 4.1 / 9.9 | 9.9 / 73.7 | 6.6 / 17.4 | 0 | 128 / 242 | 338.8 / 139.2 / 88.0 | 51.2 / 3.0 | 97.7 | 20.0 / 18.3 | 3 |
| `campus_night:ten_gigabit` | b58497d | 3 | 4.9 / 10.9 | 13.1 / 52.2 | 5.1 / 11.0 | 0 | 167 / 244 | 338.8 / 119.6 / 65.5 | 54.1 / 0.2 | 72.3 | 18.5 / 16.9 | 9 |
| `campus_night:ten_gigabit` | dde6ad7 | 1 | 11.3 / 26.4 | 15.5 / 34.3 | 20.5 / 49.2 | 0 | 67.8 / 86.0 | 338.8 / 112.2 / 111.4 | 0.8 / 110.5 | 123.1 | 43.2 / 45.7 | 8 |
| `campus_night:ten_gigabit` | dde6ad7 | 2 | 7.6 / 18.4 | 14.3 / 27.4 | 7.9 / 20.0 | 0 | 41.9 / 82.1 | 338.8 / 110.7 / 110.2 | 0.5 / 109.8 | 121.7 | 41.9 / 39.7 | 6 |
| `campus_night:ten_gigabit` | dde6ad7 | 3 | 9.6 / 21.2 | 15.1 / 27.9 | 15.2 / 57.3 | 0 | 64.2 / 86.2 | 338.8 / 109.5 / 108.6 | 0.8 / 108.3 | 120.0 | 39.0 / 42.8 | 5 |
| `campus_night:ten_gigabit` | Paced | 1 | 8.3 / 20.2 | 24.8 / 45.1 | 11.4 / 42.0 | 0 | 77.0 / 77.8 | 338.8 / 112.2 / 111.5 | 0.7 / 111.1 | 122.9 | 41.6 / 44.0 | 4 |
| `campus_night:gigabit` | b58497d | 1 | 18.9 / 30.7 | 32.0 / 59.4 | 29.2 / 37.9 | 0 | 145 / 1,524 | 338.8 / 28.8 / 28.2 | 0.3 / 122.6 | 31.6 | 23.2 / 24.3 | 23 |
| `campus_night:gigabit` | b58497d | 2 | 23.3 / 40.4 | 41.5 / 74.8 | 31.5 / 48.1 | 0 | 180 / 1,949 | 338.8 / 27.9 / 27.7 | 0.0 / 121.2 | 31.0 | 22.1 / 21.8 | 26 |
| `campus_night:gigabit` | b58497d | 3 | 20.7 / 35.3 | 39.4 / 64.5 | 40.4 / 46.6 | 0 | 235 / 1,772 | 338.8 / 29.0 / 28.5 | 0.1 / 125.3 | 31.9 | 21.5 / 21.8 | 25 |
| `campus_night:gigabit` | dde6ad7 | 1 | 9.7 / 21.5 | 12.5 / 28.7 | 18.9 / 37.9 | 0 | 46.1 / 99.8 | 338.8 / 42.1 / 42.0 | 0.2 / 53.5 | 44.9 | 55.9 / 50.9 | 9 |
| `campus_night:gigabit` | dde6ad7 | 2 | 47.6 / 81.9 | 78.8 / 137 | 82.9 / 97.3 | 0 | 228 / 161 | 338.8 / 46.2 / 46.1 | 0.7 / 54.9 | 49.6 | 47.2 / 41.3 | 38 |
| `campus_night:gigabit` | dde6ad7 | 3 | 9.6 / 18.4 | 13.4 / 26.6 | 11.8 / 16.6 | 0 | 40.4 / 95.6 | 338.8 / 46.3 / 46.2 | 0.1 / 55.9 | 49.6 | 51.0 / 44.0 | 15 |
| `campus_night:gigabit` | Paced | 1 | 25.3 / 49.2 | 65.5 / 86.0 | 62.0 / 98.3 | 0 | 212 / 98.3 | 338.8 / 29.0 / 29.0 | 0.0 / 42.2 | 31.2 | 39.9 / 43.6 | 34 |
| `campus_night:packet_limited` | b58497d | 1 | 2,032 / 5,439 | 3,572 / 9,044 | 17,753 / 17,745 | 0 | 12,097 / 7,729 | 338.8 / 31.6 / 31.0 | 0.0 / 117.4 | 35.0 | 20.0 / 14.3 | 972 |
| `campus_night:packet_limited` | b58497d | 2 | 1,507 / 3,867 | 2,556 / 5,308 | 17,564 / 17,638 | 0 | 11,949 / 6,963 | 338.8 / 31.9 / 31.2 | 0.0 / 114.9 | 35.2 | 27.2 / 21.3 | 977 |
| `campus_night:packet_limited` | b58497d | 3 | 5,636 / 9,044 | 9,830 / 16,122 | 18,551 / 18,554 | 0 | 17,768 / 6,558 | 338.8 / 28.1 / 22.2 | 1.3 / 92.5 | 24.5 | 0.0 / 0.0 | 1,302 |
| `campus_night:packet_limited` | dde6ad7 | 1 | 12.8 / 29.4 | 16.9 / 36.9 | 25.9 / 33.8 | 0 | 57.8 / 139 | 338.8 / 19.9 / 19.8 | 0.0 / 45.1 | 21.7 | 50.3 / 44.5 | 24 |
| `campus_night:packet_limited` | dde6ad7 | 2 | 13.1 / 28.7 | 17.7 / 36.4 | 26.6 / 31.7 | 0 | 62.7 / 128 | 338.8 / 17.6 / 17.6 | 0.0 / 45.0 | 19.2 | 53.1 / 49.9 | 35 |
| `campus_night:packet_limited` | dde6ad7 | 3 | 9.0 / 19.7 | 10.5 / 24.6 | 18.7 / 28.7 | 0 | 41.7 / 116 | 338.8 / 18.1 / 18.1 | 0.0 / 45.1 | 19.9 | 74.7 / 71.6 | 32 |
| `campus_night:packet_limited` | Paced | 1 | 8.4 / 20.5 | 47.6 / 63.5 | 332 / 422 | 0 | 85.3 / 76.1 | 338.8 / 12.5 / 12.5 | 0.0 / 47.9 | 14.2 | 84.8 / 86.4 | 51 |
| `mixed_overload:ten_gigabit` | b58497d | 1 | 5.0 / 295 | 7.0 / 1,196 | 7.6 / 14.7 | 0 | 2,010 / 2,171 | 201.6 / 89.1 / 18.3 | 86.5 / 3.3 | 380.4 | 28.5 / 25.4 | 5 |
| `mixed_overload:ten_gigabit` | b58497d | 2 | 4.1 / 274 | 5.3 / 1,327 | 4.4 / 7.5 | 0 | 2,363 / 2,105 | 201.6 / 99.7 / 25.3 | 87.6 / 4.1 | 424.6 | 32.8 / 28.6 | 4 |
| `mixed_overload:ten_gigabit` | b58497d | 3 | 6.2 / 307 | 9.3 / 1,065 | 7.2 / 15.1 | 0 | 2,162 / 2,056 | 201.6 / 97.5 / 23.9 | 87.5 / 3.7 | 408.4 | 29.6 / 25.6 | 6 |
| `mixed_overload:ten_gigabit` | dde6ad7 | 1 | 6.8 / 98.3 | 17.4 / 647 | 6.1 / 13.3 | 0 | 40.2 / 813 | 201.6 / 67.8 / 58.7 | 2.7 / 139.5 | 490.0 | 40.4 / 21.9 | 4 |
| `mixed_overload:ten_gigabit` | dde6ad7 | 2 | 9.5 / 172 | 15.2 / 975 | 14.7 / 26.6 | 0 | 45.2 / 1,167 | 201.6 / 69.2 / 59.4 | 2.4 / 147.9 | 441.3 | 42.7 / 27.3 | 5 |
| `mixed_overload:ten_gigabit` | dde6ad7 | 3 | 7.7 / 133 | 12.2 / 811 | 9.0 / 17.4 | 0 | 32.4 / 991 | 201.6 / 69.0 / 59.8 | 2.0 / 140.7 | 446.3 | 38.8 / 18.8 | 9 |
| `mixed_overload:gigabit` | b58497d | 1 | 91.1 / 4,784 | 221 / 4,981 | 328 / 373 | 0 | 4,913 / 13,161 | 201.6 / 44.6 / 19.2 | 14.9 / 160.3 | 46.0 | 30.2 / 26.3 | 110 |
| `mixed_overload:gigabit` | b58497d | 2 | 71.7 / 4,719 | 97.3 / 4,981 | 62.0 / 105 | 0 | 4,835 / 13,181 | 201.6 / 44.6 / 20.0 | 13.2 / 162.7 | 47.1 | 32.2 / 28.3 | 88 |
| `mixed_overload:gigabit` | b58497d | 3 | 57.3 / 4,784 | 103 / 4,981 | 39.9 / 111 | 0 | 4,799 / 12,433 | 201.6 / 43.5 / 19.5 | 12.8 / 163.3 | 45.2 | 31.2 / 26.2 | 102 |
| `mixed_overload:gigabit` | dde6ad7 | 1 | 7.0 / 24.8 | 20.2 / 283 | 8.4 / 14.8 | 0 | 58.4 / 443 | 201.6 / 21.5 / 17.5 | 0.9 / 164.9 | 50.4 | 82.3 / 69.7 | 5 |
| `mixed_overload:gigabit` | dde6ad7 | 2 | 9.7 / 25.6 | 15.0 / 262 | 11.5 / 22.0 | 0 | 51.1 / 365 | 201.6 / 22.0 / 17.9 | 1.1 / 178.3 | 52.1 | 67.8 / 60.0 | 8 |
| `mixed_overload:gigabit` | dde6ad7 | 3 | 13.1 / 33.3 | 17.2 / 307 | 18.4 / 28.4 | 0 | 48.2 / 432 | 201.6 / 22.7 / 18.5 | 1.3 / 182.7 | 53.3 | 57.4 / 51.0 | 11 |
| `mixed_overload:packet_limited` | b58497d | 1 | 860 / 5,112 | 3,277 / 5,439 | 3,441 / 3,506 | 0 | 5,009 / 13,403 | 201.6 / 52.3 / 21.6 | 11.4 / 158.6 | 31.8 | 29.8 / 29.7 | 522 |
| `mixed_overload:packet_limited` | b58497d | 2 | 1,278 / 5,177 | 3,867 / 5,702 | 4,063 / 4,162 | 0 | 5,003 / 13,136 | 201.6 / 59.5 / 23.7 | 17.5 / 156.5 | 34.5 | 42.1 / 34.2 | 612 |
| `mixed_overload:packet_limited` | b58497d | 3 | 991 / 5,112 | 3,506 / 5,505 | 3,637 / 3,736 | 0 | 4,863 / 13,730 | 201.6 / 55.1 / 23.2 | 11.5 / 159.6 | 34.2 | 40.9 / 36.4 | 544 |
| `mixed_overload:packet_limited` | dde6ad7 | 1 | 11.1 / 23.3 | 33.8 / 238 | 13.2 / 24.1 | 0 | 72.2 / 328 | 201.6 / 23.5 / 19.4 | 1.1 / 158.3 | 55.2 | 93.4 / 86.5 | 25 |
| `mixed_overload:packet_limited` | dde6ad7 | 2 | 13.4 / 27.4 | 36.4 / 227 | 20.7 / 31.5 | 0 | 79.4 / 364 | 201.6 / 24.5 / 20.4 | 0.8 / 157.9 | 57.2 | 78.6 / 73.9 | 23 |
| `mixed_overload:packet_limited` | dde6ad7 | 3 | 11.6 / 24.6 | 35.3 / 262 | 17.2 / 24.6 | 0 | 84.4 / 353 | 201.6 / 23.1 / 19.1 | 0.7 / 153.4 | 54.5 | 99.4 / 96.7 | 24 |
| `connection_storm:gigabit` | b58497d | 1 | 11,403 / 11,403 | 14,418 / 14,549 | 14,549 / 14,549 | 0 | 2,960 / 10,954 | 270.8 / 121.8 / 60.9 | 56.1 / 90.7 | 123.2 | - | 1,052 |
| `connection_storm:gigabit` | b58497d | 2 | 11,141 / 10,879 | 14,287 / 14,418 | 14,418 / 14,680 | 0 | 2,602 / 11,485 | 270.8 / 156.7 / 66.1 | 85.7 / 113.2 | 133.8 | - | 247 |
| `connection_storm:gigabit` | b58497d | 3 | 11,141 / 10,879 | 14,025 / 14,156 | 14,156 / 14,156 | 0 | 2,621 / 11,152 | 270.8 / 131.8 / 65.9 | 60.9 / 94.3 | 133.5 | - | 1,003 |
| `connection_storm:gigabit` | dde6ad7 | 1 | 32.0 / 37.9 | 125 / 87.0 | 124 / 141 | 0 | 152 / 378 | 270.8 / 55.7 / 49.7 | 3.5 / 212.3 | 93.7 | - | 29 |
| `connection_storm:gigabit` | dde6ad7 | 2 | 20.5 / 23.8 | 89.1 / 81.9 | 63.0 / 50.7 | 0 | 98.4 / 276 | 270.8 / 57.9 / 52.0 | 3.5 / 230.7 | 99.1 | - | 18 |
| `connection_storm:packet_limited` | b58497d | 1 | 14,680 / 14,942 | 18,350 / 18,563 | 18,612 / 18,563 | 0 | 8,429 / 16,931 | 270.8 / 47.8 / 37.3 | 3.4 / 12.5 | 74.8 | - | 1,879 |
| `connection_storm:packet_limited` | b58497d | 2 | 15,204 / 15,466 | 18,612 / 18,612 | 18,838 / 18,842 | 0 | 5,585 / 17,105 | 270.8 / 51.7 / 43.8 | 0.2 / 0.8 | 86.6 | - | 2,337 |
| `connection_storm:packet_limited` | b58497d | 3 | 60,000 / 60,000 | 60,000 / 60,000 | 60,000 / 60,000 | 1,285 | 5,748 / 16,969 | 270.8 / 51.6 / 43.7 | 0.6 / 2.0 | 86.8 | - | 2,452 |
| `connection_storm:packet_limited` | dde6ad7 | 1 | 483 / 446 | 770 / 762 | 811 / 803 | 0 | 235 / 471 | 270.8 / 26.3 / 17.5 | 4.3 / 287.7 | 28.7 | - | 120 |
| `connection_storm:packet_limited` | dde6ad7 | 2 | 680 / 606 | 934 / 942 | 844 / 827 | 0 | 245 / 469 | 270.8 / 30.8 / 22.6 | 3.8 / 296.8 | 38.5 | - | 132 |
| `shared_files:gigabit` | b58497d | 1 | 22.8 / 1,229 | 30.0 / 1,737 | 27.1 / 31.7 | 0 | 2,014 / 7,223 | 251.2 / 37.5 / 14.4 | 2.3 / 134.9 | 32.8 | 43.0 / 43.0 | 26 |
| `shared_files:gigabit` | b58497d | 2 | 10.5 / 1,229 | 14.8 / 1,573 | 14.7 / 15.6 | 0 | 2,162 / 7,817 | 251.2 / 32.0 / 13.2 | 1.3 / 133.6 | 29.6 | 59.7 / 59.7 | 8 |
| `shared_files:gigabit` | b58497d | 3 | 25.1 / 705 | 37.4 / 1,065 | 40.4 / 44.5 | 0 | 1,605 / 7,642 | 251.2 / 41.0 / 15.8 | 2.8 / 133.3 | 36.9 | 37.2 / 37.2 | 30 |
| `shared_files:gigabit` | dde6ad7 | 1 | 24.3 / 43.0 | 43.0 / 63.0 | 27.1 / 46.1 | 0 | 80.5 / 132 | 251.2 / 21.6 / 12.9 | 3.6 / 196.5 | 24.0 | 57.7 / 57.7 | 18 |
| `shared_files:gigabit` | dde6ad7 | 2 | 7.4 / 14.1 | 9.0 / 18.9 | 8.2 / 10.1 | 0 | 21.6 / 103 | 251.2 / 21.4 / 12.7 | 2.3 / 179.9 | 24.8 | 107 / 107 | 7 |
| `shared_files:packet_limited` | b58497d | 1 | 51.2 / 2,392 | 73.7 / 3,047 | 118 / 125 | 0 | 3,315 / 5,229 | 251.2 / 28.0 / 13.9 | 0.6 / 131.9 | 30.2 | 97.2 / 97.2 | 48 |
| `shared_files:packet_limited` | b58497d | 2 | 38.9 / 1,999 | 51.2 / 2,327 | 75.8 / 74.8 | 0 | 2,413 / 6,303 | 251.2 / 29.4 / 14.0 | 3.4 / 119.8 | 30.7 | 93.8 / 93.8 | 35 |
| `shared_files:packet_limited` | b58497d | 3 | 60.9 / 2,081 | 87.0 / 2,458 | 141 / 156 | 0 | 2,709 / 4,419 | 251.2 / 29.4 / 14.5 | 0.2 / 136.0 | 30.9 | 96.2 / 96.2 | 63 |
| `shared_files:packet_limited` | dde6ad7 | 1 | 15.5 / 25.6 | 20.0 / 29.7 | 18.2 / 29.4 | 0 | 36.0 / 105 | 251.2 / 26.1 / 16.1 | 2.1 / 170.4 | 29.9 | 76.4 / 76.4 | 14 |
| `shared_files:packet_limited` | dde6ad7 | 2 | 13.7 / 20.7 | 17.7 / 30.2 | 14.6 / 18.2 | 0 | 36.0 / 88.7 | 251.2 / 25.4 / 15.5 | 2.5 / 154.2 | 29.0 | 115 / 115 | 12 |
| `cold_server:slow_disk` | b58497d | 1 | 61.4 / 50.2 | 72.7 / 69.6 | 56.3 / 58.9 | 0 | 91.0 / 140 | 10.1 / 4.1 / 2.7 | 2.0 / 0.0 | 100.2 | 32.7 / 31.9 | 2 |
| `cold_server:slow_disk` | b58497d | 2 | 65.0 / 55.8 | 70.7 / 66.6 | 64.0 / 64.0 | 0 | 86.8 / 112 | 10.1 / 4.0 / 2.7 | 2.0 / 0.0 | 98.1 | 32.2 / 32.6 | 2 |
| `cold_server:slow_disk` | b58497d | 3 | 62.0 / 55.3 | 68.6 / 74.8 | 59.4 / 59.9 | 0 | 89.2 / 101 | 10.1 / 4.1 / 2.7 | 2.0 / 0.0 | 100.6 | 30.0 / 30.4 | 2 |
| `cold_server:slow_disk` | dde6ad7 | 1 | 3.1 / 5.6 | 5.1 / 9.3 | 3.8 / 5.8 | 0 | 23.2 / 101 | 10.1 / 2.3 / 2.2 | 0.2 / 69.3 | 79.7 | 94.3 / 89.2 | 5 |
| `cold_server:slow_disk` | dde6ad7 | 2 | 1.5 / 2.3 | 3.1 / 4.6 | 2.2 / 3.0 | 0 | 20.8 / 100 | 10.1 / 2.3 / 2.2 | 0.1 / 69.4 | 79.8 | 105 / 101 | 1 |

### 7e9d264 and earlier, with whole schedules

`bench/testbed_table.py` on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. The commits alternated, and every row's verdict
was "Passed". In runs 1 to 3, the vCPUs waited for the host for 3.9, 22.6 and 23.6 s at b58497d (0.2 to 1.1% of the CPU time),
and for 57.6, 77.6 and 39.8 s at 7e9d264 (1.4 to 3.0%), whose runs had a third row.

| Row | Commit | Run | Others' p99 | Worst second | Mounts' p99 | Failed | First response, ms: others / heavy | Heavy, 1000/s: offered / sent / completed | Refused, 1000/s: server / local | Heavy MB/s | Maintenance MB/s: mean / worst window | Control, ms |
|---|---|--:|---|---|---|--:|---|---|---|--:|---|--:|
| `campus_night:loopback` | b58497d | 1 | 9.9 / 10.6 | 14.0 / 15.1 | 4.4 / 10.4 | 0 | 74.1 / 266 | 338.8 / 180.0 / 128.4 | 51.7 / 7.4 | 145.4 | 14.9 / 10.4 | 5 |
| `campus_night:loopback` | b58497d | 2 | 3.1 / 6.7 | 9.0 / 23.0 | 3.5 / 8.1 | 0 | 75.0 / 258 | 338.8 / 134.8 / 83.6 | 51.2 / 0.9 | 94.2 | 18.3 / 10.4 | 3 |
| `campus_night:loopback` | b58497d | 3 | 2.8 / 6.5 | 11.0 / 27.9 | 3.5 / 7.0 | 0 | 74.7 / 267 | 338.8 / 136.6 / 85.7 | 50.8 / 1.0 | 96.5 | 18.0 / 9.5 | 5 |
| `campus_night:loopback` | 7e9d264 | 1 | 6.1 / 12.7 | 32.5 / 18.4 | 6.3 / 12.5 | 0 | 234 / 97.3 | 338.8 / 111.5 / 98.4 | 13.2 / 110.4 | 110.5 | 44.3 / 28.9 | 4 |
| `campus_night:loopback` | 7e9d264 | 2 | 6.6 / 15.7 | 10.6 / 25.6 | 7.7 / 14.7 | 0 | 53.1 / 102 | 338.8 / 87.9 / 76.3 | 11.6 / 87.0 | 85.4 | 41.5 / 25.5 | 7 |
| `campus_night:loopback` | 7e9d264 | 3 | 5.8 / 12.9 | 9.1 / 17.7 | 5.4 / 10.2 | 0 | 62.9 / 97.9 | 338.8 / 109.7 / 95.9 | 13.8 / 108.5 | 107.7 | 47.5 / 26.0 | 4 |
| `campus_night:packet_limited` | b58497d | 1 | 2,130 / 4,981 | 3,473 / 27,263 | 40,370 / 40,370 | 0 | 24,722 / 11,162 | 338.8 / 40.6 / 39.9 | 0.0 / 108.1 | 44.4 | 24.2 / 20.2 | 1,545 |
| `campus_night:packet_limited` | b58497d | 2 | 1,589 / 3,899 | 2,490 / 27,001 | 38,797 / 39,262 | 0 | 14,567 / 7,445 | 338.8 / 39.1 / 39.0 | 0.0 / 106.5 | 43.2 | 21.7 / 6.5 | 1,168 |
| `campus_night:packet_limited` | b58497d | 3 | 1,556 / 3,998 | 2,458 / 27,001 | 39,846 / 39,846 | 0 | 24,391 / 7,582 | 338.8 / 38.0 / 37.8 | 0.0 / 107.9 | 42.0 | 24.4 / 7.6 | 1,132 |
| `campus_night:packet_limited` | 7e9d264 | 1 | 8.7 / 17.4 | 18.7 / 30.2 | 13.6 / 20.0 | 0 | 94.4 / 63.4 | 338.8 / 18.8 / 18.8 | 0.0 / 26.8 | 20.6 | 45.8 / 32.3 | 50 |
| `campus_night:packet_limited` | 7e9d264 | 2 | 8.7 / 17.7 | 14.6 / 27.9 | 13.2 / 17.2 | 0 | 89.7 / 69.8 | 338.8 / 19.1 / 19.1 | 0.0 / 27.1 | 20.8 | 43.0 / 22.7 | 33 |
| `campus_night:packet_limited` | 7e9d264 | 3 | 8.7 / 17.7 | 16.9 / 26.6 | 12.9 / 20.2 | 0 | 65.3 / 63.5 | 338.8 / 19.3 / 19.3 | 0.0 / 27.0 | 21.1 | 45.2 / 32.4 | 21 |
| `campus_night:gigabit` | 7e9d264 | 1 | 8.0 / 15.6 | 13.1 / 19.7 | 9.3 / 13.7 | 0 | 45.9 / 71.1 | 338.8 / 40.3 / 40.3 | 0.0 / 40.9 | 44.5 | 34.8 / 22.1 | 9 |
| `cold_server:slow_disk` | 7e9d264 | 2 | 2.5 / 3.7 | 4.3 / 5.8 | 3.3 / 4.9 | 0 | 21.2 / 101 | 10.1 / 15.0 / 4.3 | 12.9 / 61.5 | 105.0 | 117 / 98.9 | 3 |
| `mixed_overload:packet_limited` | 7e9d264 | 3 | 12.4 / 26.9 | 23.6 / 291 | 10.8 / 17.4 | 0 | 456 / 410 | 201.6 / 26.4 / 22.7 | 0.1 / 137.0 | 71.3 | 56.7 / 25.6 | 24 |

Single runs of 9af87ba on such a machine:

| Row | Others' p99 | Worst second | Heavy, completed 1000/s | Maintenance MB/s |
|---|---|---|--:|--:|
| `campus_night:loopback` | 12.0 / 25.3 | 36 / 61 | 72.5 | 24 |
| `mixed_overload:loopback` | 9.0 / 213 | 19 / 479 | 72.9 | 59 |
| `campus_night:packet_limited` | 10.8 / 24.6 | 20 / 33 | 20.7 | 42 |
| `mixed_overload:gigabit` | 10.6 / 27.4 | 16 / 475 | 18.2 | 60 |
| `connection_storm:packet_limited` | 836 / 737 | 1,212 / 1,147 | 18.6 | |

The storm's whole tail is in its first two seconds. Later seconds have at most 25 / 30.
