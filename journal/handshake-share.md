# The handshakes' share near capacity, and the last comparison with 0.6.0

## Problem

`night_capacity` fails operations in its first seconds at 75,000 to 85,000 calls a second. [call-budget](call-budget.md) inferred that its 5,000 clients connect too late,
because handshakes get a tenth of a loop while light calls wait 1 ms ([connection-storms](connection-storms.md)). **The share is a cause, but the defect is not fixed.**

The generator allows each client 64 outstanding operations, so a client that waits about 3.8 s fails some. If the loops have 3.2 CPUs, calls take 2.55 and all handshakes 4 CPU-seconds,
the backlog ends after 6 s in any order of service (estimated). A share only decides who waits.

## Options

"Shared" is 14 reserved CPUs of a busy Xeon, with small volumes on tmpfs. "Quiet" is 32 EPYC vCPUs with the real disk. Latencies are the p99 in ms.

| | A tenth under load (kept) | Always half |
|---|---|---|
| Shared, `night_capacity` at 85,000: failed operations | 9,240; 2,195; 4,480 | 1,224; 424; 22 |
| Shared, `peer_mix` at 165,000: failed operations | 0; 65,475; 0 | 2,978; 0; 0 |
| Shared, `connection_storm`: connected users' reads | 13; 8; 10 | 9; 12; 13 |
| Shared, `mass_start` with small volumes: connected users' reads | 23; 15; 9; 7 | 9; 17; 22; 43 |
| **Quiet, the same** | 0.6.0: 22; 60; 13. 6afeecef, later: 15; 16 | **1,786; 2,064; 1,933** |
| Quiet: its new clients' worst second, s | 5.5 to 6.3; 4.9 to 5.9 | 6.3; 8.9; 12.2 |

The last column's quiet runs also had the real-time log thread, but `mass_start` makes few mutations. `alternatives/fixed-handshake-share.patch` has the change.

**The shared machine would have approved it.** On the quiet one, new clients need twice as long, and a fixed half made both groups wait longer. We infer that it admits clients faster than their backlogs end.
A share that grows with the handshakes' wait was not built: they wait as long in `mass_start` as in `night_capacity`, so it would reach a half in both.

Single runs on the shared machine:

- `night_capacity` at 80,000 failed 14,166 operations, 42 with a half, 226 without the catch-up in the handshakes' flow, and none with both changes. But both gave `mass_start`'s reads 541.
- In `mass_start`, a threshold of 10 ms instead of 1 gave reads 13, and a lower share of 0.3 gave 56. Neither ran on the quiet machine or with `night_capacity`. The threshold is the next candidate.

The handshake already uses X25519, ECDSA P-256 and libsodium for the token ([handshake-cost](handshake-cost.md)). It was not profiled again.

## The real-time log thread is removed

Quiet machine, alternating. Figures are ordinary users' p99 in `many_heavy_users`, as reads / mutations. `*` marks a round whose vCPUs waited 131 s for the host; the others waited 4 to 28 s.

| Series | Programs | Runs |
|---|---|---|
| First | 0.6.0 | 4.2 / 20; 2.9 / 19; 5.2 / 124 |
| | eb71a17f, with real-time priority | 6.3 / 207; 8.6 / 365 *; 3.6 / 154 |
| | The same without it | 3.6 / 111; 7.0 / 109 * |
| Second | 0.6.0 | 3.3 / 68; 9.0 / 68 |
| | 6afeecef, without it | 3.0 / 27; 4.0 / 114; 3.7 / 21 |
| | The same with the write windows of 0.6.0 | 3.9 / 126; 3.6 / 22 |

All three runs with that priority had a higher p99 for mutations than all twelve without, and [mutation-cost](mutation-cost.md) had found no gain from it. After the first series we suspected the larger windows of a further regression.
The second shows neither that regression nor an effect of the windows. **No version keeps this workload's mutations within 20 ms reliably,** and we have not traced why.

With that priority, `campus_night` compressed to 16 s gave 4.0 / 9.9, 5.1 / 14.8 * and 3.3 / 8.7, against 3.4 / 9.6, 3.6 / 10.6 and 4.5 / 12.3 for 0.6.0. We concluded that the [division of CPUs](cpu-division.md) gains nothing.
That was wrong for the whole schedule without the priority, as [Performance](../docs/internals/performance.md#overload) shows: 2.2 to 3.2 / 8.4 to 10.0, against 4.7 to 8.3 / 13.4 to 16.9.
