# Offering the load

**Problem.** `campus_night.toml` offers up to 490,000 operations a second from 6,000 clients, and most cannot be
served. The generator must keep its schedule, keep its memory flat, and add nothing to the waits of the other groups.

**Design.** One single-threaded process for each share of one group. Processes also avoid the descriptor limit. Latency
runs from the scheduled time, so a slow generator makes results worse, never better, and `generator_lag` shows its part.

Figures are single runs on a shared machine (load average 16 to 67, 14 CPUs for everything but `file-0`). They explain
failures; they are not a controlled comparison.

| Step | Observation |
|---|---|
| First version, rate scale 1 | `batch` offered 17% of its schedule |
| `batch` alone on 12 workers | 100% offered, but each worker used 82 to 94% of a CPU for 37,000 arrivals a second. The profile was led by timer insertion (11%), `malloc` and `free` (29%) and the library's retry loop: each held-back call polled the channel's full queue on its own timer. |
| The library queues calls behind a busy reply | 100% offered with three `batch` workers. Lag p99: `interactive` 1.7 ms, `desktop` 0.9 ms, `batch` 266 ms. |
| `replica_stall.toml`, one worker for 1,000 clients | Lag p99 1.1 s at only 4,000 operations a second, and four calls for each operation |
| One worker for 1,000 *connections*, each in its own scheduler autogroup; the library bounds its rerouting | Lag p99 5 ms at 10,000 operations a second. The three changes were made together, so their separate gains are unknown. |

The wrong guess was that a worker's cost follows its rate. Waiting calls and handshakes cost more than arrivals do.

## Decided by reasoning

- **The backlog is bounded for each client**, not for the group. With a group's bound, the calls that wait for one dead
  server would make every client's calls to healthy servers fail. The bound (262,144 / `count`) carries `interactive`
  through an outage of about 17 s. An arrival beyond it counts as offered and failed; `server_call_count` shows what
  reached the server (71,000 of `batch`'s 339,000 a second in the run above).
- **A storm's extra connections have new sessions.** With the client's own session the server would refuse them as
  duplicates, which is the easy case. Mutations stay on the first connection, because request IDs belong to the session.
  The first run of `connection_storm.toml` reached 18,787 connections and found a real collapse: 650,000 calls a second
  were sent, nearly all refused, and most mutations of normal users were never admitted.
- **Workers do not busy-poll.** On loopback that would spare the server the cost of waking them, but the NFS generator
  that we compare with sleeps in `poll`, so the ratio would be flattered.
- **Clients of one worker share a location cache.** Otherwise most operations of `interactive` (each client makes about
  300 on 5,000 volumes) would begin with a lookup, and the run would measure the location servers. The cost is that a
  mass start loads them less than real clients would.
