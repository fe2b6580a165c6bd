# The collapse of equal writers with standbys

## Problem

`mutation_capacity` with standbys [completed 54,800 mutations a second of 55,000 offered, but 15,800 of 70,000](mutation-cost.md#result). The target is 90% of the best rate at three times the capacity.

All runs here have two servers of 3 CPUs among 14, on a shared machine and disk. The standby shares its CPUs with the load generator. 2,000 users step to 100,000 a second for 8 s.
The best rate is about 30,000 (28,800 to 30,600 at 32,000 offered), and varies with the machine's other load.

## Cause

A counter in the disk's queue showed 10,000 writes starting each second, and 60,000 to 100,000 expiring. The loops received, parsed and refused those.
The call limit should have kept them in their clients. But it regrows by its own size each second, and falls by one for each refusal. With 50 refusals a second, a user's limit
settles near 50, while the loop's gate lets it have three calls in flight. So the limit never applied. The earlier entry had blamed the slow fall, but there was no fall.

## Options

Completed mutations, in thousands a second. Each variant alternated with the first row, over an hour.

| A heavy user's refusal lowers the limit to | Completed | MB/s of data | Busy results from the server, 1000/s |
|---|---|---|---|
| One less, as in 0.7.0 | 21.0, 16.0, 18.3, 22.4, 18.3, 18.0, 23.4, 22.5 | 31 to 43 | 190 to 220 |
| Twice its active calls | 29.3, 23.5, 27.9, 25.8, 33.2 | 98, 127 | 13 to 15 |
| The calls that it has started in 0.2 s | 25.7, 18.9, 21.9, 22.9, 21.6, 23.1, 24.7, 25.5 | 77 to 94 | 12 to 18 |
| **Twice its active calls, if it has started under 128 in 0.2 s** | 32.9, 28.9, 32.7 | 110 to 125 | 11 to 13 |

The first row's count flatters it: its first two seconds precede the collapse, and it then completed mostly the smallest calls.

I merged the second row first. But the last of a burst of refusals leaves no active call, so one burst also cut the limit of a single heavy user whose reads were being served.
In a shortened `campus_night_standby`, that user got 77, 40, 35, 51 and 60 thousand calls a second, against 58, 70 and 56. The third row avoided that, and I merged it too soon: it left equal users two or three calls each.
**Whether the last row costs such a user throughput is open.** It got 36 and 36 against 67 on a slightly older build, and 47 against 89 in one pair on the same build. Other users' p99 showed no pattern.
By reading, that user starts far more than 128 calls in 0.2 s, and so is treated as in 0.7.0. The later runs were lost to other load on the machine.

| Also tried, with the second or third row | Result |
|---|---|
| A limit below one, which pauses the user for 0.3 or 0.7 s | With 8,000 users: 28.8 and 31.2 against 30.1. Not needed |
| [The threads that ship and apply heavy commits at the loops' priority](alternatives/heavy-thread-priority.patch) | The slowest second rises from about 13 to 19, but the mean does not: 27.5, 27.7 and 26.3 against 29.3, 23.5 and 27.9, and later 21.0 and 22.5 against 21.9 and 22.9. Other users' reads in `heavy_writers` had a p99 of 5.5 to 8.7 ms against 4.4 to 4.7 |
| [Credit only for large runs of commits](alternatives/credit-for-large-runs.patch) | No gain, alone or with a target of 60 ms for the standby's window (23.8 against 24.1) |
| That target alone | The window doubled, and so did the round trip of the larger batches, which take credit |

## What stands in the way

The rate now oscillates. For a second or two, all users count as heavy, and only 13,000 to 20,000 mutations complete. The limits then make them light, and the server completes up to 44,000 until they are heavy again.
At 34,000 offered, one such dip gave a mean of 27,600.

A heavy commit then takes 33 ms even with the data in memory: 8 for the local sync and its waits for the loop, and 17 to 23 for the shipping. That exceeds the target of the standby's window, which stays at its minimum.
Meanwhile the loops stay busy, presumably with the demands of clients that have no credit. With 8 CPUs on a quiet machine, as in the original measurement, nothing was run.
