# An overloading user who caches other users' files

**Problem.** In all our overload scenarios, the heavy user either had no cache or had volumes of its own. We tried ten workloads that
we had not tuned to. Seven kept the others' p99 under 20 ms (one of them offered only 84% of its schedule). In the three where the heavy user's 400 clients cached the files that the
others change, the others' mutation p99 was 324 to 1,212 ms. Real batch jobs run on mounts, so they do cache.

It is a priority inversion. A mutation is acknowledged when every caching client has confirmed, and the heavy user's confirmations
wait for the heavy user's turns.

**Options.** Single runs of 5 s on 16 or 22 reserved CPUs of a busy machine: `shared_files.toml` of `bench/overload`, with caches for
the others too. Without the heavy user's caches, their mutation p99 is 13 ms.

| | Others' mutation p99, ms | With storm clients |
|---|--:|--:|
| Before | 369 | 1,212 |
| A alone: an awaited connection is read at once, and its other calls are refused | 258 | |
| B alone: during an overload, heavy users get no callbacks on recently changed objects in volumes with another writer | 78 | |
| A and B | 44, 48 | 75, 101 |
| B begins at a tenth of a thread, and A at that user's first wait of 10 ms | 15 | 26 |
| Only lease calls count against the eight that are exempt from shedding | | 25, 18 |

We expected A to be the cure, since it removes the inversion. But a mutation waits for the slowest of hundreds of clients, and a
trace showed confirmations that were late although they had not waited in the server's socket: an overloading user's clients are
slow themselves. Only B avoids them. A remains for callbacks that precede the overload, and for a volume's first change.

With A and B, the steady state was already 8 to 14 ms, and the whole tail came from callbacks granted while the load was rising.
Hence the earlier start. The last row was a plain bug: eight ordinary calls in a read got the confirmation behind them refused.

Rejected by reasoning:
- No callbacks at all for a heavy user. A job whose cold caches overload the server could then never warm them.
- Taking confirmations out of the input ahead of the calls before them. It would spare the heavy user some refusals, but needs
  unbounded reading ahead in a storm.
- A second connection for lease calls. It doubles the descriptors, and does nothing for slow clients.

**Cost.** A heavy user who shares a volume with another writer reads the files that changed in the last minute from the server.
Storm clients still cause 24 to 34 ms in the first two seconds.
Three more workloads, tried afterwards, have the same shape. From the third second on, the others' p99 is 8 to 25 ms. Before, it is 51 ms beside
400 clients that only read at 900,000 operations a second, up to 63 ms beside 20 heavy users, and 170 ms beside 1,000.

A mount keeps the callbacks on what it changes itself, because its kernel caches a new file without asking again. Review found that.
