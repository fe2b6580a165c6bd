# Choosing a read-only copy

## Problem

A read must leave a stalled copy within 0.5 s, and later reads must not wait at all. But the same signal, a slow
read, also appears when every copy or the client itself is overloaded, and then more attempts make things worse.

## Design

A client prefers servers in a fixed random order, so that it needs one connection and one lease. A read that is overdue
goes to the next copy too, and the server is avoided for as long as that read is unanswered. No timer or ping is involved.
A server returns from suspicion only by answering, in the background, the read that it failed. A cheap probe would
be answered from memory by a server with a stuck disk.

The starting design made a server suspect after 1 s. That never catches a copy that answers everything in 0.5 s, so
the limit is 150 ms, and one busy reply is enough. Suspicion is cheap: it only changes the order. (Reasoned, not compared.)

Longest read in ms, in `tests/simulation/client`, worst of three seeds, before the two changes below:

| Fault | One copy, 20 reads/s | One copy, 2,000/s | Three copies, either rate |
|---|--:|--:|--:|
| Killed | 2 | 2 | 4 |
| Frozen or cut off | 16 | 302 | 302 |
| Busy | 17 | 198 | 215 |
| Slow | 17 | 302 | 302 |
| Stuck disk | 16 | 301 | 302 |

At the high rate, the reads that are already in flight exhaust the hedge budget and wait for the reroute at 300 ms.

## Wrong guess: rerouting needs no budget

With the load generator's own process overloaded, 15,000 operations/s became up to 118,000 attempts/s, because every
read that was 300 ms old went to all five servers. Now only a healthy copy gets a read without budget at that time.
Others get it after 1.5 s, which still reaches the fourth copy within 10 s. In simulation, with all copies slow, attempts
now stay under 1.1 for each read.

## Wrong guess: a handshake is a slow read

In a mass login, handshakes queue. Clients hedged after 100 ms, and each hedge was another handshake. Now a read waits
300 ms for a connection, and the handshake does not count as latency. The first 4 s of `start_of_term.toml` with smaller
home volumes, group `lab`, run alternately on a shared machine with only this change between them:

| | Before | After |
|---|---|---|
| Connections, of which about 7,800 are needed | 10,425; 9,783; 10,696 | 8,022; 8,179; 8,509 |
| Reads within 20 ms | 89%; 91%; 82% | 97%; 96%; 90% |
| p99 in ms | 254; 168; 1,262 | 95; 135; 137 |

The cost is 300 ms for each frozen copy that the client has no connection to. With three of four frozen, the slowest of 16
file reads took 1.0 s (`tests/fault/test_replica_failover.py`).

## On a real cell

One run of `replica_stall.toml` on a shared machine, before the last change: no failure and no violation. The longest
read was 17 ms in the second when the copy froze, 122 ms when it resumed and 50 ms when another was killed. In the first second,
before any fault and with the generator lagging after the warm-up, it was 1.3 s.
