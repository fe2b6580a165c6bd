# Pacing maintenance

## Problem

Dumps and checks must use an idle server fully, yet cost a busy one under 15% of its goodput.

## Options

| Option | Result |
|---|---|
| Low thread priority | Not built. Workers take cache and volume locks, so a preempted one would stall users |
| A fixed byte rate | Not built. It wastes an idle server, and a structure check moves few bytes |
| No limit | Measured below |
| Workers sleep in proportion to their CPU time, with a share that follows users' load | Chosen |

## Measurements

`night_capacity.toml` at 75,000 calls/s on 4 cores of an idle machine, for 10 s, with the first full
backup and a scrubbing check starting at 4 s. Three alternating runs each, no violations. This rate
already used about 3.7 cores, so the server was at its limit before maintenance began.

| | No limit | Paced |
|---|---|---|
| Goodput before maintenance, thousands per second | 73, 71, 71 | 74, 69, 67 |
| Goodput during it | 31, 46, 19 | 68, 56, 41 |
| Loss | 58%, 35%, 74% | 8%, 19%, 38% |
| Clone of 5,000 volumes, s | 4.8, 6.0, 7.0 | 0.13, 0.28, 0.78 |

Pacing helps in each pair, but met the 15% in only one run of three. Users' p99 was above 70 ms in
every second of maintenance, and never under 8 ms before it.

Workers' CPU time omits the TLS and socket work for their chunks, so that is now charged too, at an
estimated 50 us a call and 1 ns a byte. Its gain is unproven: the comparison ran on a commit with an
unrelated crash under load, every run reported violations, and the ranges overlapped.

A client's longest write around a snapshot of 1,000,000 files was 5 to 14 ms (six samples, right
after the fill). It was 1 to 16 ms in the 0.3 s before each, so the snapshot's own cost was not
resolved.

## Next

Not tried: chunks smaller than 1 MiB, which an event loop encrypts between users' calls; pacing by
disk time; and feedback from users' waits instead of from CPU use.
