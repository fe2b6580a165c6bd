# The location server and its client

Only the chosen designs were built. The alternatives were reasoned about.
Figures are from `bench/location_targets.py` on a shared machine (18 CPUs, load average 30 to 75).

## Failover and definite refusals

A write must resume within 1.5 s of losing the sync site, a frozen member may cost a command 0.3 s, and
without a majority a change must be plainly refused within 2 s. The last is the hard one: a write that was
sent to a frozen member has an unknown outcome.

| Option | Why not |
|---|---|
| Redirect clients to the sync site | A client that is cut off from only that member cannot write, and most commands pay a second handshake |
| Hedge writes, since request IDs make that safe | Every frozen member turns a refusal into an unknown outcome |
| **A hedged, empty linearizable read first; then write to the member that answered it, which forwards** | Chosen. Costs one round trip, which back-to-back writes skip. |

A frozen member looks exactly like a long poll without events, so no hedge delay can detect it. Long polls
go to two members at once.

| | Measured |
|---|---|
| Longest write, sync site killed; frozen (3 runs each) | 0.57 to 0.64 s; 0.54 to 0.58 s |
| Slowest of six commands, each follower frozen in turn | 0.09 to 0.10 s |
| Refusal with three members frozen | 1.44 s |

## Load must not cause elections

Consensus, the log writer, applying and the RPC loops are separate threads. Consensus takes no database lock.
A follower answers a heartbeat at once with what is durable so far, so a slow disk delays none. With 2,000
connections saturating the sync site there was no election, and the slowest concurrent write took 16 to
339 ms. With 18,000 connections of one user opened at once there was none either, and the slowest write took
36 ms; that load ended early, when one of its connections got no response for 5 s.

## State in memory

RocksDB would give a fast start and bounded memory, but a stuck disk would then stall lookups, and the state
machine would do I/O. The first version used only ordered maps, because a hash table stalls all readers when it
grows. Its figures:

| | 300,000 volumes | 3,000,000 |
|---|---|---|
| Creations per second, simulated file servers | 33,000 | 29,000 |
| Lookups per second on one member; pipelined; linearizable | 117,000; 213,000; 37,000 | not run |
| Idle sync site with 64 file servers polling | 3.4% of a core | not run |
| Memory | 224 MB | 1,755 MB |
| Changes wait while a snapshot is encoded | 185 ms | not recorded |
| Restart; with an empty disk | 2.6 s; 2.8 s | 20 s; 22 s |

With four real file servers, `volume create` made 30,000 to 32,000 volumes a second. The next limits are the
restart time and the pause for a snapshot, which both grow with the volume count.

A profile of a restart put half of the CPU time in the ordered index of names, where each comparison misses the
cache. It is now 256 hash tables, so that one growth step moves 1/256 of the names. CPU time of a restart with
300,000 volumes, alternating: 2.44, 2.33 and 2.24 s before; 1.27, 0.92 and 1.18 s after.

## A wrong guess about time

Request IDs first expired by the wall clock of whichever member received each command, with each step limited
to one minute as a guard against jumps. Two members whose clocks differ by a minute would have expired every ID
within about twenty commands, so that a retry could run twice. The sync site now stamps each command with the time
since its last one, on its monotonic clock.

## Placement and dead servers

The server with the fewest volumes is likely to be one that is down. Replicated heartbeats would make an idle
cell write, so members instead tell each other once a second which file servers poll them. The receiving member
puts the silent ones into the command, which keeps the state machine deterministic.

## Snapshots without a pause

| Option | Verdict |
|---|---|
| Encode in a forked process | Not built. Unsafe with threads, and it can double the memory. |
| A table of shared, immutable entries, copied for the encoder | Not built. Copying 3 million pointers is itself a pause, and callers rely on entries that change in place. |
| **Scan by ID in steps, and save an entry's old value if it changes before the scan reaches it** | Chosen. Generations tell old from new, and the format is unchanged. |

The other tables are still copied at once. They are bounded, except for principals and the records of volumes that left a
server. `recovery --volume-count 3000000`, both versions on each of three 8-core machines:

| | Before | After |
|---|---|---|
| Slowest write of 1,000 volumes | 3.07; 4.56; 3.34 s | 0.42; 0.60; 0.54 s |
| Creations per second | 47,000; 22,000; 34,000 | 40,000; 19,000; 28,000 |
| Memory at the end | 1,700 MB | 1,920 MB |
| Restart at the end | 9.6; 10.8; 9.8 s | 15.2; 22.7; 14.2 s |

While creations saturate the thread, a snapshot now takes 13 to 26 s. The last one was therefore unfinished when the member
was killed, which explains the longer replay and probably the memory. The lower creation rate was not investigated.

## The idle sync site

I had blamed the long polls. A count by thread, on one machine with 60 file servers, showed a log writer at work: the idle
cell committed 12 changes a second. A file server registered every change of its free space, and its own logs changed that.
It now ignores changes under 0.1% of the capacity. The sync site fell from 4.6 and 4.9% of a core to 2.6%. The earlier
benchmark had missed this because it simulated the file servers; it now starts real ones.

That did not carry over to separate machines, whose logs are on another disk: the sync site still used 5.0% and 4.4%, and a
follower 6.4%. There the polls were the cause after all. The database thread evaluated each waiting poll on every 50 ms tick, and now does so only after
a change. On the sync site that thread fell from 1.2 and 1.7% to 0.7%, and the process to 4.1%. The restart also moved the sync site and its pollers, so
the comparison is rough. Pollers stay with the members that answered first, which spreads them unevenly and leaves little margin.

## Reads without a majority

A member that refused a linearizable read moved to the end of the client's order, behind the silent ones, so the fallback read
tried those first. With the silent ones last, `volume show` with three of five members frozen takes 1.86 s in place of 2.20
(three runs each). Of that, 1.4 s is the wait for an election. In a partition that also cuts off the volume's server, whose
timeout is 2 s, it takes 3.85 s in place of 4.2.

`volume show` now runs its fallback beside the linearizable read: 1.44-1.49 s in place of 1.84-1.93, and 2.43-2.81 s in place of 3.84
with the volume's server frozen too (three runs each, loaded machine). It costs one more lookup and connection. A shorter wait for an
election was rejected by reasoning: it would refuse changes when one member is isolated and the majority is merely slow.
