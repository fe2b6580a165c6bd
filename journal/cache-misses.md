# Cache misses, and a measurement that resolves 1%

`night_capacity.toml` had half the goodput of `peer_mix.toml`, with nearly the same mix. Its 5,000 connections and 200,000
files are never in a CPU's cache, and maintenance, checkpoints and handshakes come on top (`saturation.md`). RocksDB had
under 1% of the samples, there were no invalidations, and the generator's CPUs were half idle.

Samples by instruction showed that 70 instructions, nearly all loads, had half of our program's own time. By our count, a
cached read waited for about fifteen misses in sequence: route, volume, state, lock, hash group, hash entry, node,
attributes, extents, ACL path, and three more for the data.

## Measuring

A shared machine's speed varies by 15% from one second to the next, which had hidden every smaller gain. So one running
server now switches between variants every 40 ms, in random order, and counts the calls of the last 32 ms. The generator
keeps at most 600 calls outstanding, so the count is the saturated rate. Twenty seconds give 50 paired samples of each
variant. `alternatives/interleaved-variants.patch` has the switches and the rejected designs. The method cannot see
effects that last longer than 40 ms, such as heap growth.

| Variant | `night_capacity`, % of 99,000 | `peer_mix`, % of 158,000 or 179,000 | Kept |
|---|--:|--:|---|
| No prefetching at all, including that of `tail-latency.md` | -9.7 ± 1.5 | | No |
| Syncs up to 4 ms apart instead of 2 | +0.8 ± 1.8 | +1.2 ± 0.9 | 3 ms, only when saturated |
| Slices of 1.8 ms instead of 0.6 | -5.0 ± 1.6 | -1.1 ± 1.0 | No |
| Slices of 0.2 ms | -0.7 ± 1.7 | +0.5 ± 1.0 | No |
| Receiving from 12 connections before handling any | -2.6 ± 1.7 | | No |
| Prefetching the next turn's connection | -1.3 ± 1.3 | | No |
| The log's thread changes CPU a quarter as often | -1.2 ± 1.8 | | No |
| No thread cache of nodes | -0.8 ± 1.7 | +2.2 ± 1.0 | No: it is for one hot directory |
| That cache with 256 slots instead of 4,096 | | +1.6 ± 0.9 | 512 |

The ranges are standard errors, each from one run on a shared machine.

## What changed

- A handler first prefetches everything whose address follows from the volume and the inode. The thread's copy of the route
  holds the inputs of those addresses.
- `boost::unordered_flat_map` finds an entry through a group of metadata, and exposes the address of neither. The caches
  now use linear probing (`store/probing_map.h`), so an entry is prefetched without the lock.
- A cached node carries the addresses of its attributes and contents, and its parent's ID for the ACL path.
- The completion of a mutation, and its publication on the log's thread, prefetch their objects together.
- A replaced blob is evicted once. The transaction lists those that the store will not evict.

These were not measured apart. Two half-size servers that ran at the same time had a user time of 1.33 and 1.53 times
their kernel TCP time, with and without them. The cost is 128 more accounted bytes for each cached node, and 64 for each blob.

## Tried with separate builds or settings

Each row is one pair of simultaneous runs.

| Change | Result | Kept |
|---|---|---|
| jemalloc trims a thread's cache every 4 MiB instead of 64 KiB | Its share of samples went from 3.3 to 2.5% | Yes |
| Static protobuf and jemalloc, and the program's code in huge pages | User time 1.34 against 1.29: no gain | No |
| Reno on half of the sockets, BBR on the others | 24,176 and 24,294 cycles for each transfer | No |
| A profile-guided build with ThinLTO, before the prefetching | User time 1.30 against 1.54, or about 6% of all time | No |

The last is a real gain, but needs either a committed binary profile that goes stale or a load test within the build.
The row on Reno contradicts the single run in `roofline.md`, which was probably noise.

## What is left

The kernel has 56% of the samples of a saturated `peer_mix.toml`. `send` alone has 35%. On loopback, it runs the client's
whole TCP receive path, and 11% of all samples are the interrupt that wakes the client. With 5,000 connections, `recv` and
`send` with their encryption take 18.6 µs for one request and its reply, of the 26.7 that 150,000 calls a second allow.

- io_uring runs the same TCP code and gained nothing (`rpc-transport.md`). Entering system calls and finding their
  descriptors are 2% of the samples, so it was not built again.
- Compound calls cannot help these workloads, whose operations are independent and already one call each.
- `recv` sends a bare ACK in 5% of the samples. We believe that the kernel does so after two small segments, and found no option against it.
- Datagrams for small calls would save an estimated 9 of 40 µs. They need their own retransmission, congestion control and
  ordering against invalidations, and a shared socket cannot leave one user's calls unread. Not built.
