# Goodput on four cores

## The roofline

150,000 calls a second on 4 cores allow 26.7 µs a call. On the test machine (`docs/internals/performance.md`), a bare TLS echo
server takes 16.5 µs (242,000 a second), and our RPC layer about a fifth less (`rpc-transport.md`), so about 13. The
storage layer alone takes 8 µs for each operation of the mix (`storage-log.md`), and maintenance is entitled to 1.9.
That is 23 µs, or 174,000 calls a second, before access checks, before the layers evict each other from the CPU's
caches, and with all four cores full.

**The targets of 150,000 and of twice Ganesha are missed** (`docs/internals/performance.md` at 7e9d264 has the figures). The profile of
`night_capacity.toml` at about 95,000 calls a second, which is 42 µs a call, shows why:

| Part | Share of samples |
|---|--:|
| Kernel: `send`, which on loopback also runs the client's TCP receive path | 19% |
| Kernel: waking the client, which is an interprocessor interrupt through the hypervisor | 12% |
| Kernel: `recv`, `epoll` and other system calls | 10% |
| Read handlers | 13% |
| Mutation handlers | 10% |
| RPC, scheduling and AES-GCM | 10% |
| Libraries: allocation, protobuf, copies | 6% |
| The log's thread | 7% |
| Maintenance (at a minimum share of 7%), checkpoints and reclaiming | 8% |

The kernel's 41% is 17 µs of the 26.7, with 5,000 connections whose state is never in a CPU's cache. Everything else would
have to shrink from 25 µs to under 10. The estimate above was wrong because it added up costs that were measured with
warm caches. Nearly all samples in our own code are on loads that miss.

This file has the first steps, to 110,000 on `peer_mix.toml`. `tail-latency.md`, `cache-misses.md` and `saturation.md` have the later ones.

## Each change alone

CPU use at a fixed rate shows little, because the server is 95% busy over a wide range of rates and only batches more.
So variants ran `peer_mix.toml` with a rate that rises from 96,000 to 195,000 in 10 s. The figure is the mean goodput, of
145,000 offered. It exaggerates differences in capacity. **These are single runs**, so differences under about 20% are
unproven: one configuration gave 92,000 on the first machine, and nearly the same one 75,000 on the second.

| Change | Relative to | Goodput, thousands | Kept |
|---|---|---|---|
| jemalloc | glibc | 6 to 16 | Yes |
| Huge pages for the heap | jemalloc | 16 to 54 | Yes |
| A: no readahead, 2,048 commit units | Huge pages | 54 to 45 | No |
| Loops pinned to CPUs | A | 45 to 50 | Yes |
| Replies sent after a slice, and slices of 600 µs instead of 200 | A | 45 to 76 | Yes |
| Prefetching cipher keys, fewer loads on a node cache miss | A | 45 to 43 | No |
| B: the last three together | A | 45 to 92 | |
| Reno instead of BBR | B | 92 to 106 | No: it is the host's choice |
| An eight times larger thread cache of nodes | B | 92 to 97 | No |
| A sync every 2 ms, and no yielding | B | 92 to 110 | No: both delay mutations |
| Clients that poll instead of sleeping | B | 92 to 138 | No: it changes the measurement, not the server |
| Second machine: the log's thread rotates over the CPUs | Neither | 75 to 116 | Yes |
| Similar users are served in arrival order | Neither | 75 to 110 | Yes |
| Both | Neither | 75 to 120 | |
| Both, without pinning | Both | 120 to 101 | |

The variants of the first machine are in `alternatives/roofline-variants.patch`. It also has a 100 µs sleep before each
poll. That, and eight loops on four cores, each lowered goodput in one overloaded run.

Everything kept, against its parent commit, in three alternating runs:

| Run | Goodput before | After | Worst p99 before, ms | After |
|---|---|---|---|---|
| `peer_mix.toml`, 110,000 offered | 41,012; 57,007; 31,989 | 109,744; 109,317; 109,306 | 877; 1,024; failures | 15; 20; 20 |
| `night_capacity.toml`, 75,000 offered | 46,573; 51,319; 39,031 | 66,489; 66,802; 60,826 | failures; failures; 438 | 223; 148; 106 |

The gain over the baseline is much smaller (`baseline.md`): on another machine, it had a goodput of 89,000 to 105,000
in the first of these runs. Either that machine was faster, or the commits in between had cost goodput. This was not resolved.

## The tail came long before saturation

With the allocator fixed, the median read took 0.5 ms while mutations' p99 was over 100 ms. Two causes were inferred,
and each fix helped alone.

**The log's thread takes 0.4 of a core from one loop.** Connections cannot move between loops, so that loop saturates
while the others have time left. The thread now moves to the next CPU every 2 ms while it is busy.

**Fair queueing among equals starves the unlucky.** Of 240 similar users, the one that was charged most is served only
when the queue is otherwise empty. Arrival order among similar users cut busy replies from 170,000 to 7,600.
Its first version gave light users a read p99 of 27 ms in `many_users`, probably because heavy users look light when
an overload starts. With a stricter similarity, and overtaking bounded to 6 ms, it is 5.7 ms, against 5.3 without the
rule. The single runs above used the first version.

## Wrong guesses, and what is left

- The guess was that mutations wait for the disk. A write and sync took 0.5 ms, with a p99 of 1 to 4 ms.
- Shared backup packs were synced 64 MiB at a time, and are now written back as they grow. Together with disabling
  readahead, that lowered the p99 of a sync from 2.0 to 1.2 ms; neither was measured alone. Readahead stayed, because its
  value for recovery and for backups of an idle server was not measured.
- jemalloc had halved bulk writes in the echo benchmark. With huge pages, the real server wrote 845 MiB/s.
- The two fixes for the tail did nothing for `night_capacity.toml`: on a rising rate, goodput went from 77,000 to 71,000.
  We suspected that one loop encrypts all dumps. The real causes are in `tail-latency.md`.
- Not tried: moving connections between loops, and nodes in one allocation. `cache-misses.md` covers profile-guided builds,
  io_uring and compound calls.
