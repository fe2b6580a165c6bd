# Storms of connections, and the full link of the main job

## Problem

In `mass_start`, 9,000 clients start on a server of 4 CPUs, and 8,000 later reconnect at once. Users who were already connected waited 2.2 s.
Latencies are their p99 in ms, as reads / mutations. **Each figure is one run.** "Quiet" is a machine of 32 vCPUs with a real disk; its two series were an hour apart, and the second
was slower and noisier. `*` marks over 25 s of waits for the host. "Shared" is 14 CPUs of a busy machine, with data on tmpfs.

## Where the time went

| Wait | Cause |
|---|---|
| Reads: 56 ms for a turn, then refusals and retries | Handshakes had 75% of each loop before light calls, and each new client added a backlog of calls that counted as light |
| Mutations: over 2 s for an answer | The invalidation of a client that had no connection. Eight caching clients share each volume |
| The generator | Its lag was 1 ms for connected users on the quiet machine, and 7 ms for the new ones. On the shared one it was 5 ms and 40 to 60 ms |

**The limit.** A profile gave about 0.6 ms for each connection: 0.35 in OpenSSL and its allocations and locks, 0.07 for the token, and the rest in the kernel.
So 8,000 need 4.8 CPU-seconds, or 1.2 s of four CPUs that do nothing else. The workload's ordinary calls take about half of the server, which makes it 2.4 s, before any backlog.

## Options

| Quiet machine | Connected users | Their reads' worst second | New clients' worst second, s |
|---|---|--:|--:|
| 0.5.0 (first series) | 2,196 / 2,425 | 2,687 | 3.8 |
| A fixed share of 25% (first series) * | 1,442 / 4,391 | 1,982 | 6.2 |
| 50%, or 10% while light calls wait 1 ms | 58 / 3,998 | 352 | 4.9 |
| The same, and awaited clients go first: two runs | 565 / 4,588; 500 / 4,719 * | 1,032; 1,163 | 5.8; 7.9 |
| **The same, and new clients' calls stay in the handshakes' flow** | **8.3** / 4,588 | **16** | 6.6 |
| That with 75% | 500 / 3,998 | 1,917 | 6.6 |

The share alone fails at the end of a storm, when the last clients bring seconds of backlog. On the shared machine, keeping those calls apart showed no gain: 12 ms against 10.

In the chosen row the heavy user still completed up to 70,000 calls a second during the storm, because handshakes and that user divided the rest equally. The flow now counts as eight users.
**That last step ran only on the shared machine:** 7.7 / 1,458 and 10.9 / 541, against 696 / 1,294 for 0.5.0 directly afterwards. The reconnect took 2.1 and 2.3 s, against 1.6.
The median mutation in its first second took 174 and 13 ms, against 614.

**Awaited clients.** A notification to a session without a connection expedites its next handshake, which the ClientHello's digest identifies. In the two seconds after the reconnect, connected users'
median mutation took 1,769 and 303 ms, or 1,180 and 154 *, against 2,081 and 1,376 without it. It did not lower the p99: each client that returns writes too, so soon nearly all are awaited.
The first version did nothing, because sessions held their connections weakly. Expediting the newest first, and a cache of sessions that could lose entries, were replaced on reasoning; neither change was measured alone.

| Rejected | Why |
|---|---|
| Light flows ordered by their recent cost | No gain on the shared machine (29 ms; 58 with the handshake charged to the user), and a simulation of fair shares failed. `alternatives/light-flow-order.patch` |
| An OpenSSL library context for each loop | 200 instead of 240 µs for the key exchange, which is 7% of a connection |
| Resumption | 70 µs less with a key exchange (`handshake-cost.md`) |
| Handshakes on other threads | Not built. They need the same four CPUs, and one blocks a loop for only 0.3 ms |

**Releases.** In `release_storm`, 8,000 caching clients see two releases. Connected users had 1.9 / 3.9, and 3 / 7 in the worst second, on the quiet machine.

## The gigabit link is not idle

We expected the heavy user's 39,000 calls a second, against 57,000 on 5ce6782, to mean an idle link. The server sent 109 to 118 MB/s in the overload, of the 119.6 that the link can carry.
Light users alone send 45 MB/s. If dumps take 25, then 50 remain, which is about 44,000 calls, or 78%. So 85% needs fewer bytes for each call, or a night that the check alone keeps at its rate.

| `campus_night`, quiet machine | Others | Heavy user, 1000/s | Maintenance's worst window, MB/s |
|---|---|--:|--:|
| `gigabit`, 0.5.0, with tracing | 7.7 / 15.6 | 40.7 | 16.5 |
| 20 s; maintenance yields down to 15% of the link | 4.2 / 10.6 | 41.1 | |
| The same with twice the target delay and minimum window * | 6.8 / 17.2 | 43.9 | |
| `gigabit`, now * | 8.6 / 17.9 | 37.9 | 13.7 |
| `packet_limited`, 0.5.0, 20 s * | 5.6 / 16.4 | 13.2 | |
| The same with half the target and window, and maintenance at 10% * | 6.4 / 18.9 | 11.8 | |
| `packet_limited`, now | 6.6 / 19.5 | 13.7 | 29.1 |

None of those parameters was changed (`alternatives/link-parameters.patch`). Small files need more than maintenance's 8% of the CPUs, so that share now doubles below 30 MB/s. On `gigabit`,
seconds 31 to 38 rose from 9 to 22 MB/s to 27 to 36. Seconds 16 to 26 stayed at 9 to 18, in a noisy run, and we have not found why.

## What stands in the way

- A mutation waits for the handshakes of the clients that cache its file, and on the slower machine that is now longer than on 0.5.0. Only a connected writer's notifications should expedite,
  but the notifier does not know the writer. A client could also surrender its lease in the ClientHello, under a key of its previous connection.
- On `packet_limited`, a mutation at the p99 spends 3.5 ms on its grant, 4.0 on the commit, 3.4 on invalidations and 4.2 on the link. The link's target does not control most of that.
- `morning_peak_small`, compressed to 45 s on the shared machine, had no failure, and a slowest busy reply of 177 ms against 4,349 on 5ce6782. Its reads' p99 was 1.8 s against 1.2, in one run each.
