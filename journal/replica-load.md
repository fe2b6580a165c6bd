# Choosing a copy under load

## The problem

Each client had a fixed order of servers and left one only after it had failed a read. In the morning peak, servers with several
popular volumes stayed saturated while other copies had capacity, hedges and probes added load, and homes on those servers waited
behind readers who had alternatives.

## The signal

A reply carries the moving mean of the number of users who wait in the server's credit pool. The link's delay is no signal, because
credits hold it at its target. Utilization is none either: one backup raises it to 100% and delays nobody.

## Designs

`alternatives/replica-choice.toml` on `packet_limited`, with the links at an eighth of their rate (`alternatives/replica-choice.patch`)
so that the links saturate and not the shared machine. Rate scale 0.09, without temporary copies. The uncached readers' figures, every run;
other work kept the machine's load at 25 to 75.

| Design | p99, ms | Slowest read, s | Calls for each operation | Bytes for each byte |
|---|--:|--:|--:|--:|
| Fixed order | 2,621; 3,670 | 5.6; 13.8 | 1.08; 1.08 | 1.14; 1.12 |
| Greedy: the lowest report of the last second | 311; 291 | 1.2; 1.1 | 1.05; 1.04 | 1.07; 1.07 |
| Sampled about once a second, kept for up to 30 s | 418 | 3.4 | 1.02 | 1.03 |
| Sampled in proportion to the load, kept for up to 10 s | 438; 442; 533 | 2.3; 2.5; 2.4 | 1.03; 1.02; 1.03 | 1.03 |
| The same, kept for up to 3 s | 524 | 2.8 | 1.03 | 1.04 |
| **Up to 10 s, and busy readers first** | 248; 541 | 1.2; 2.5 | 1.03; 1.03 | 1.03; 1.03 |

Greedy was expected to be the worst, and has the best tail during the release. But it oscillates: before any event, several seconds had a
p99 of about 200 ms, where the sampled designs had 10 to 70. It also connects every client to every copy. The sampled design was chosen for
the ordinary seconds. Its worst second follows the release. A first guess was that readers stayed 2 s on the copy that had the release first;
300 ms changed nothing. The second is the handshakes of clients that move. Moving busy readers first helped in one of two runs, so that is unproven.

## Giving way

From eight waiting users, reads of copies cost a multiple of their bytes. Rate scale 0.125, which exceeds the copies' capacity; one run each.

| Factor | Homes' read p99 on the three saturated, running servers, ms | Slowest read of a copy, s |
|--:|--:|--:|
| 1 | 614, 80, 72 | 10.3 |
| **8** | 63, 48, 45 | 9.3 |
| 29 | 991, 41, 32 | 27.9 |

A separate class for copies, like that of maintenance, was not built: it would lose the fairness among readers.

## New copies

File servers pass a newer list of copies inside read replies, so no lookup is needed, and a removed or frozen copy causes none while
another serves. With temporary copies, the run at 0.125 had a p99 of up to 1.3 s and a slowest read of 3.0 s while they were added, and from
then on 10 to 27 ms in every second sampled, through the release, the reconnects and the freeze. Caching readers had 307 ms at the freeze.

## Waiting for credit

A refused read at first reserved credit at every copy. With twelve copies and a backlog, that made about ten local refusals for each
operation. It now joins the two shortest queues, and another only if both servers are silent.

The unscaled `morning_peak_small.toml` had no failed ordinary operation in one run without temporary copies, at a p99 of 7 s. Two later runs with
them, one before and one after this change, collapsed at 28 s. Both were invalid: the machine's load was about 200, and the generator offered
74 to 85% of its schedule. Whether the new connections contribute has to be measured on an idle machine.

## A class behind one uplink

Thirty `file get` commands read 4 MiB each over 100 Mbit/s. The read-write volume took 11.0 to 12.8 s and 1.05 times the bytes. Four copies took
12.9 and 15.0 s and 1.23 and 1.43 times the bytes. With bulk reads hedged eight times later, they take 11.5 and 11.4 s and 1.09 times the bytes.

## Lookups with three of five members frozen

A new client passed frozen members after 50, 150 and 350 ms, and every lookup then waited 200 ms for a member with a sync site. Now one lookup
in 5 s asks four members 25 ms apart. The search for a fresher reply asks all at once, ends 25 ms after a second member without a sync site, and is
not repeated for 5 s. The timers add up to at most 100 ms. On a machine with a load of 90 to 100, the median `file get` of a new process rose from 74 to
474 ms before; after, from 65 to 171, from 81 to 280 and from 54 to 114 ms. In the last run the p99 rose from 87 to 257 ms, process start
included. The target of 150 ms needs an idle machine to be shown.
