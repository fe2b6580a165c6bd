# Collapses among equal users, and delay that is no queue

## Problem

The first credit pool (`scheduler.md`) was designed against a heavy user. At a3617b3, three runs without one collapsed and never recovered:

| Run | Symptom |
|---|---|
| The whole cell's morning peak | One server, on a host that withheld 46% of its CPU time, delivered 9 to 11 MB/s against a demand of 10 to 11. 345,260 operations failed. |
| Power cuts with standbys | After a move, a server delivered 3 to 4 MB/s for 40 s. 42,096 operations failed. |
| `night_capacity` at 75,000 a second | After the warm-up's handshakes, goodput was 5,000 a second, while the loops slept. |

The simulation had missed all three. It had no delay that is independent of load, charged no CPU time for a grant, and never lowered
the demand again to see whether latency followed. With those three additions, the unchanged product failed six scenarios.
Figures below are simulated unless they name a workload.

## Three causes

**The virtual time stood still.** Start-time fair queueing advances it by the flow that is served. Flows with savings tie just
before it, so among thousands of equal users it never moved. Each user spent its burst, became heavy, lost its speculative credit, and
then needed four messages for each call instead of two. Now every cost also advances it, divided by the waiting flows plus 256. Dividing by the
waiting flows alone, as a fluid model would, makes a lone heavy user look light.

**One busy loop stopped the grants of all.** The pool counted the granted connections that waited for any loop.

| Design for the CPU | 5,000 equal users at 85% of capacity after a peak: p99, ms / calls a second | Light users' p99 beside two heavy ones |
|---|---|--:|
| Stop at 16 waiting connections (a3617b3) | Refusals until the end / 78,000 | 14.5 |
| Pace grants by their CPU time, and stop at 2 ms of backlog for each loop, summed (`alternatives/global-cpu-backlog.patch`) | 2,913 / 61,000 | 1.0 |
| The same, with CPU time charged only while it is the bottleneck | 2,032 / 85,000 | 1.0 |
| The same, with four times the backlog and faster pacing | 681 / 98,000 | 0.9 |
| **A gate on each loop, before the pool** | 0.9 / 99,000 | 0.7 |

The 14.5 ms are a burst: the backlog shows a grant one round trip late, and meanwhile every waiting connection got one. I then tuned the global
backlog three times before I read the trace properly. A quarter of the connections, which is one loop's, always waited over 15 ms: the fair order
had sorted the users by loop. The gate needs no lock, and took the CPU's price in bytes, the suspensions and the shared counter out of the pool.
On a busy machine, the heavy user of a shortened `campus_night` rose from 80,000 to 151,000 calls a second with it.

The gate brought a stall of its own. A demand that the allowance covered did not enter it, and the same message's probe could then withdraw the
allowance. A caller without a reservation never repeated its demand, and an idle server refused it for 60 s. A release's fault test found that.

**Jitter was taken for a queue.** A window at its minimum of 128 KiB carries 9 MB/s when the round trip takes 15 ms.

| Target delay | 3 ms of jitter: others' p99 (9.5 alone) / heavy MB/s of 218 | 18 ms of jitter, equal users: p99 | `shared_files` on `gigabit`, busy machine: others' median, ms |
|---|---|--:|--:|
| 2 ms, growing to 5.7 as the window shrinks (a3617b3) | 11.2 / 85 | 9,902 | |
| 1 ms plus the delay of probes that were sent with a third of the window in flight | 12.5 / 173 | 59 | 7.5 |
| The same, and an unused window shrinks | 12.0 / 176 | 89 | 6.5 |
| 1 ms plus the delay after two rounds under 64 KiB, for which a full window drains every 24 rounds | 11.1 / 118 | 6,477 | 1.5 |
| **The same, with 1.5 times that delay, and three times the target while over 256 users wait** | 13.0 / 173 | 68 | |

The second row was best in simulation and bad on a real link, where the estimate crept up to 11 ms in five seconds. A dump has one call in flight, and its
expected reply counts in the window before the real one does. The window grew by those peaks, its real use was a third of that, and so its own queue was measured as jitter.
Only an absolute threshold is independent of such errors in the count. The estimate is capped at 15 ms, because the queue of speculative calls looks like jitter too,
and would otherwise raise the very threshold that limits it.

## Handshakes

A call that waited for its connection got no answer for seconds, and after 5 s its client gave up and started again. The library may not refuse
by a timer alone, since a frozen server would then look busy. Refusing the connection costs the client its position and eight packets for each attempt.
The server now sends a 7-byte TLS warning instead, which lets the client refuse its calls and keep waiting.

After a restart, 18,900 clients need 7.6 s of the server's CPU time, but had a quarter of four cores, while the first arrivals' backlog took the rest.
The share now grows to three quarters with the fraction of connections that wait. A fixed large share would make every small storm hurt the connected users.

A renewal that was in flight when its connection broke was repeated after a fixed 250 ms, while a writer waited for it. It now backs off from 10 ms.

## What no scheduler can do

When 5,000 idle users step to three times a link's packet rate in one instant, the slowest first response is 217 ms. With one speculative call each instead of two it is 165 ms,
but equal users at 85% of the CPU then have a p99 of 16 ms instead of 0.9, so two stayed. The first packet of each client precedes anything that the server can tell it.
That queue is the path's own time.

## The kernel's run queue

In `mixed_overload`, a trace showed loops waiting up to 19 ms for their CPU. The 24 read threads of heavy users, at nice 5, outweighed the four loops two to one.
Loops also slept on locks whose holders had been preempted, for 3% of their time, spread over a dozen locks. Single runs on a busy machine, others' p99 in ms:

| | Reads / mutations |
|---|---|
| Before | 10 to 22 / 97 to 145 |
| Loops at nice -8, which needs a privilege | 8.1 / 54 |
| Heavy users paced at half of each loop | 10.8 / 53, with 40% fewer heavy calls |
| A time slice of 300 µs for the loops | 14.8 / 112 |
| **Those read threads at nice 13** | 7.9 / 75 |

## Light users behind thousands of readers

The virtual time that every cost advances had a side effect. With 2,000 backlogged readers, each saves a little during its round, and so tied with
the light users. A light user who missed the bypass once then waited a whole round: a p99 of 976 and 1,083 ms, at 3 and 6 ms of jitter.
I first blamed the higher target delay for many users. Without it, the p99 is 19 and 28 ms, but only because nobody misses the bypass, and the readers get 90 and 69 MB/s
instead of 107 and 97. Letting light users bypass during congestion gave 917 and 955, and not charging for probes 565 and 770. Sorting light flows before the other savers gives 58 and 88, at the full rate.
