# One log for commits and small data, with RocksDB only behind checkpoints

## Problem

`night_capacity.toml` needs 22,500 durable mutations a second from about one core. The earlier
roofline measurements put a synced RocksDB commit of an inode and 4 KiB at 37 to 51 µs of CPU with
Debian's build. A real mutation has more keys: the volume's counters, a request ID and the erasure of
an older one, and two more for the first change after a snapshot. RocksDB's recovery also drops
everything after a damaged log record without a word.

## Options

Only the last was built; the others were rejected on those earlier figures and by reasoning.

| Option | Why not |
|---|---|
| RocksDB's log, small data in BlobDB | At least 0.8 core before the extra keys; software CRC over every data byte |
| RocksDB's log, all data in segments | Two syncs in series for each small write |
| **Our own log, which is also the segment for small data** | Needs replay, an index in memory and a cleaner. The cleaner was needed anyway. |

Keys collect in sorted maps, and a checkpoint ingests them as one table, so RocksDB has no log and no
memtable. A key that is created and erased between two checkpoints, like most request IDs, never
reaches it. Bulk data has its own stream and thread, and only its own volume's commits wait for it.

## Measurements

`cellfs-storage-bench mix --seconds 4` on 4 CPUs of an otherwise idle 32-vCPU EPYC guest: 150,000
operations a second, 15% mutations, three runs each. CPU includes the generator.

| Change, alone | CPU µs per operation | Mutation p50, ms | p99, ms | Kept |
|---|---|---|---|---|
| None | 8.95, 8.97, 9.75 | 0.7-0.8 | 1.8-2.2 | |
| A busy log syncs once per 1 ms | 7.91, 8.43, 8.54 | 1.2 | 2.1-2.4 | Yes |
| Once per 2 ms | 7.60, 8.97, 9.29 | 1.9-2.0 | 3.4-4.2 | No |
| Catalog keys queued and sorted in bulk | 8.49, 8.76, 8.94 | 0.7 | 2.9-3.5 | No: `alternatives/deferred-catalog-keys.patch` |
| jemalloc | 9.23, 9.65, 9.78 | 0.6-0.7 | 1.2-1.4 | Not here; it concerns the whole server |
| jemalloc with huge pages | 8.02, 8.08, 9.57 | 0.6-0.7 | 1.4-6.3 | The same |

Reading large ranges with `O_DIRECT` (`alternatives/direct-blob-reads.patch`) gave 1,720 to 2,490
MiB/s on a first read against 1,390 to 2,690 through the page cache. It used less CPU (0.3 to 0.4
against 0.5 to 1.4 s per GiB), but a repeated read fell from 13,000 to about 2,000 MiB/s. Not kept.

A lone commit is bound by its sync, and a sync that extends the file writes file system metadata too.
A small frame now extends its segment by 512 KiB of zeros; a large one does not, so a busy log writes
nothing twice. `lone_commit_p50_ms` of the `stream` scenario, alternating on a shared machine: 0.34,
0.39 and 0.32 before; 0.23, 0.23 and 0.18 after.

## All calls on one volume

`mix --volumes 1 --files-per-volume 100000 --seconds 2`, alternating on a shared machine. One volume's
transactions are serial, so each has 44 µs, and at first they fell behind.

| Change, cumulative | Mutation p50, ms | p99, ms |
|---|---|---|
| `std::shared_mutex`: the transaction and the log's thread sleep whenever a reader holds it | 274-393 | 590-868 |
| Spin for 20 µs before sleeping (kept) | 7-25 | 41-103 |
| And glibc's fast bins off (not kept) | 5-86 | 40-147 |
| And jemalloc instead | 1.5-3.8 | 6-79 |

With spinning it is still at the edge: a run under the profiler had a p50 of 238 ms, with a third of
the serial thread's samples in glibc's `unlink_chunk`. jemalloc avoids that, but it slowed bulk
transfers in `rpc-transport.md`, so the choice needs a measurement of the whole server.

## In the whole server

In one profile each at rate scale 0.4 on a shared machine, storage had 31% of the file server's
samples in `peer_mix.toml` and about 40% in `night_capacity.toml`: 14 to 18 points on the event loops,
12 on the log's thread, 3 in reclamation and up to 8 in dumps and checks. The profile also showed disk
reads of data that fits in the cache, starting when the cleaner did: a relocated blob has a new
address, so it left the cache. It now stays; the gain was not measured.

## Wrong guesses

- I expected about 3 µs per operation, from counting instructions. The profile is flat, and its top
  entries are first touches of memory: the node cache's lookup has 7% of the samples, and a function
  that loads one pointer has 3%. Checkpoints and RocksDB together have 5%. What is left to try is
  fewer cache lines per inode (it is three or four allocations) and per lookup.
- The index's sorted map had 11% of the samples, so batching its hottest part looked certain to pay.
  Much of the work only moved to another thread, the gain was within the noise, and p99 rose.
