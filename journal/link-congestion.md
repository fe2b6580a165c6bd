# Sharing a server's link

`docs/link-congestion.md` has the design and its results. Figures here are single runs unless a range is given, many on shared
machines, so only large differences mean anything. They are other users' read p99 in ms, with the median second's in parentheses.

## Where the delay was

The overloaded server of the campus cell had a p99 of 393 ms. Its clients shared machines with the overloading user's, so the queue
could have been there. It was not: during the burst, bare TCP from those machines to the other 59 servers kept a median of 3 to 4 ms and
a p99 of 12 to 18, while that to the overloaded server went from 4.5 to between 18 and 33, with a p99 of up to 1,000.
A round trip does not say which direction queued, so the fix had to handle both.

Network namespaces with a token bucket reproduced each kind: 352 for bulk reads, 320 for bulk writes, 746 for 4 KiB reads, and 1,024 with
a limit on packets. One file server and five client machines gave 85. There the server refused 53,000 calls a second, which
crossed the full link twice for nothing.

## The signal

| Option | Result |
|---|---|
| The kernel's average round trip on heavy connections | It includes delayed ACKs, and showed 80 ms half a second after a queue had gone. As the only signal it cut small calls from 26,600 to 7,300 a second, and uploads from 103 to 47. |
| Probes that clients answer, lower quartile | Chosen. Old clients ignore unknown frames, so no new version was needed. |
| The lower of the two, so that heavy users must confirm the delay | The lag let queues grow: 65 for bulk reads and 205 for packets, after a sudden start. Kept only for fewer than three probed users. |
| The minimum over all probes | Not built. One connection made during the congestion has an inflated minimum, and would hide the queue. |

A probe also measures a client that has no CPU time. Both sides now subtract the age of their socket's last input. In 12 overload
rounds of the fault campaign, whose link is not limited, a limit still began once, and that round's slowest busy reply took 216 ms. Two more
rounds were traced: each delay over 1 ms lasted one interval, so a limit now needs two. One of those rounds reached 299 ms
without any limit. Four rounds with the rule, on a busy machine, had no pause.
The rule may cost something at the start of a real overload: bulk reads had 9 and 17 before it, and 13 to 21 since.

## Slowing a user

| Option | Bulk reads | Bulk writes | 4 KiB reads |
|---|--:|--:|--:|
| Refuse calls over the limit | Not built. 1,000 clients retry up to 100,000 calls a second, and a refused write is uploaded again. | | |
| `SO_MAX_PACING_RATE` | Not built. It acts on one socket and one direction, and saves no packets. | | |
| After each transfer, sleep until the user's debt is paid (`alternatives/link-pause-timers.patch`) | 21 (9) | 18 (16) | 53 (26) |
| A queue of connections, with one grant reserved at a time (chosen) | 11 (6) | 23 (16) | 23 (12) |

With timers, 1,000 connections had reserved their times at an earlier limit, and each new one transferred before it paid. The
queue oscillated between 0 and 40 ms. On separate machines, the queue also raised the heavy user from about 40,000 to 72,000 calls a second at the same p99,
though the controller's gain changed too.

| Addition | Without | With |
|---|--:|--:|
| A small receive window for paced uploads | 39 (26), 70 writes a second | 13 (9), 103 |
| Clients send in batches: 4 KiB reads | 33 (15) | 23 (12) |

A pause alone does not stop a client's packets while it has credits. Pauses first lasted up to 500 ms, which broke the promise of
a busy reply within 200 ms. They now end after 50 ms, and the send interval grows to take the rest.

## The controller

The first one grew the limit by 0.6% an interval. Its p99 of 6 looked excellent, but it had undershot and took 6 s to fill the
link again: 60 reads a second of 109. Quadratic growth overshot to no limit at all. The growth now rises linearly.

The target delay trades the heavy user's rate for the others' latency where delay rises gradually with load, as in the test machines' tunnels.
A token bucket gave the heavy user nearly the same rate at both targets.

| One file server on its own machine | Reads; mutations | Heavy user's calls a second, roughly |
|---|--:|--:|
| Unpaced (other machines) | 85; 137 | 75,000 |
| Target 2 ms | 31; 49 | 88,000 |
| Target 1 ms (chosen) | 16; 29 | 18,000 |
| Bulk reads and writes, unpaced | 377; 500 | 180 |
| Target 2 ms | 48; 88 | 140 |
| Target 1 ms; about 20 after the first two seconds | 60; 103 | 80 |

A fixed target would starve heavy users on a network that always has some delay, so the controller learns a baseline. Both directions went wrong.
Learning whenever the limit was not binding let each overshoot raise the target, and the p99 went from 25 to 55, with two smaller changes. Learning only without heavy
users left a simulated one 10% of its demand beside two wireless users. It now learns while no user has over 8 MiB/s, and
beyond 1.5 ms only if the limit cannot be the remedy.

## Unexplained

Fifty uploads gave between 12 and 87, depending on the machine and the version. In two traces the spikes came late in the run, with gaps of 30 to 60 ms
between samples. I blamed a new 1 MiB receive buffer, and restricted it to large segments. The next runs had 70 to 87 on one machine and 22 to 25 on
another, so that change has no measured gain. The same rate of writes on an idle link gives 1.1, so the store is not the cause. The kernel
does drop some packets at full receive buffers.

## Seven healthy servers at up to 44 ms

Those were mutations; uncached reads there had 17 to 24. Bare TCP to the same seven had a p99 of 17 to 22 ms, against 15 on the median
server, and each figure is 1.9 to 2.1 times its own server's. Over the 57 healthy servers, the worst p99 has a correlation of 0.93 with that
round trip, 0.55 with the CPU time that the host withheld, and 0.38 with the packet rate. A mutation of a cached file takes two round
trips, which would explain the factor; I did not run without caching clients to confirm it.

With six servers, healthy ones had up to 40 ms in a paced run and 25 in the next unpaced one, and I suspected the pacing. The same build without
it then gave 37 and 41 on the two slow machines, against 38 and 44 with it.

The three paced runs in `docs/internals/scaling.md` are of successive versions: the second lowered the target over a baseline, and the third added the
rule of two intervals. The first two unpaced runs are of the version before pacing.
