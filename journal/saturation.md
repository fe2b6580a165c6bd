# Near capacity: handshakes, background work and syncs

`night_capacity.toml` failed its latency limit at rates that the server could sustain on average. The results by second
showed two causes, and a profile of `campus_night.toml` two more.

## Handshakes starved

At 88,000 to 92,000 calls a second, some clients could not connect for up to 12 s, and their operations failed. A loop
near capacity never has an empty queue, and light users precede the handshakes' share. `restarts.md` kept that as admission
control. But the server refused almost nothing at those rates, and a longer queue is served more cheaply.

Handshakes now get a quarter of a loop out of turn, until a call has waited 25 ms. Shedding starts at 40 ms, so admission
still stops before answers turn into refusals. The attempt in `tail-latency.md` stopped at 10 ms, which is about the usual
wait at these rates. Rolling restarts were not measured for this decision.

## A checkpoint and a compaction coincided

Five of six runs at 92,000 lost goodput in the twelfth or thirteenth second. A profile showed RocksDB's first compaction
there, next to a checkpoint. Loops now report *saturation* when a connection has waited 2 ms, unless its user dominates the
loop: such a user would consume any time that is saved. Meanwhile:

- Checkpoints and compactions sleep 5 ms after each 0.5 ms. A budget limits that to half of their time in the long run.
- Maintenance's minimum share is 2% instead of 4%. **A backup takes up to twice as long on a saturated server.**
- The log spaces its syncs, which it used to do whenever it was busy.

## Light users waited for slices and syncs that only helped the heavy one

One run of `campus_night.toml` with one file server, on a shared machine, with the interleaving of `cache-misses.md`. Its
generator offered only 94% of the heavy user's load, and its p99 was too noisy to compare.

| Variant | Read median, ms | Mutation median | Mutation p90 | Calls a second | Kept |
|---|--:|--:|--:|--:|---|
| None | 1.05 | 4.9 | 8.8 | 270,000 | |
| No spacing of syncs | 1.04 | 3.9 | 8.0 | 253,000 | Unless saturated |
| Slices of 60 µs before a heavy user's turn | 0.53 | 3.7 | 6.9 | 266,000 | For a dominant user |
| All slices of 150 µs | 0.79 | 4.2 | 7.5 | 275,000 | No |
| Background threads yield every 120 µs | 1.08 | 4.8 | 8.3 | 274,000 | No |
| The first, second and last together | 0.53 | 2.5 | 5.8 | 259,000 | |

A second run found no gain from zero-filling the log always or never, or from merging the index every 8 KiB
(`alternatives/saturation-variants.patch`).

## The log's thread merged the index

In 1.5 s after the start of a backup, it stalled eight times for 3 to 10 ms, seven of them in huge page faults of merges.
It also waited for shard locks that low-priority readers held. Commits now only append, under a lock of their own. Another
thread merges, and it and the checkpoints allocate from ordinary pages. A later profile of 10 s listed no such stall among
its longest. Two kinds remain there: faults when a shard of the node cache grows, and, about once in 10 s, 6 to 10 ms
in `pthread_rwlock_wrlock`, probably spinning on a reader that the thread has preempted.

Nothing slows commits down when checkpoints fall behind, and the log's thread now outruns them more easily.

## Results

Three alternating runs on a quiet machine, in order. Each comparison had its own machine. Both include the changes of
`cache-misses.md`; the handshakes, the deferral and the merging thread have no runs of their own.

| Without the deferral and the merging thread | Before | After |
|---|---|---|
| `night_capacity.toml` at 92,000: goodput, thousands | 64, 86, 82 | 89, 84, 91 |
| Its failed operations | 83,673; 8,579; 0 | 19; 347; 31 |
| `peer_mix.toml` at 160,000: goodput, thousands | 121, 149, 104 | 159, 126, 152 |
| `campus_night.toml`, first 18 s: mutation median, ms | 3.8, 4.4, 3.7 | 2.3, 2.1, 2.0 |
| Its mutation p99 | 13.1, 10.9, 8.2 | 7.4, 6.2, 7.0 |

| With everything: `night_capacity.toml` at 96,000 | Before | After |
|---|---|---|
| Goodput, thousands | 95, 92, 70 | 96, 96, 93 |
| Mutation p99, ms | 24, 37, 389 | 10, 17, 60 |
| Seconds of 15 with a p99 over 20 ms | 9, 7, 15 | 0, 1, 2 |

The last run's two bad seconds were its first, in which 4,250 operations failed, so handshakes can still outlast the warm-up.

Capacity searches on a third machine gave 92,700 for `night_capacity.toml` and 144,700 for `peer_mix.toml`. Earlier ones, on
yet other machines, gave 77,900 and 149,400. So a gain in the capacity of `peer_mix.toml` is not shown.

## A false alarm

Twice, the benchmark with 10 million files aborted after its SIGKILL, and the second time we saw that 200 files were missing.
No data was lost. The fill had been killed at volume 9,450, presumably by its memory limit of 1 GiB, and the benchmark took that for its
own signal. It now reports this. It also used glibc's allocator; with the server's, the fill peaks at 771 MiB.
