# The mount's speed

**Problem.** A small file costs kernel upcalls, network round trips and disk syncs, all in series. A wake-up
between cores takes up to 70 µs on the test machine and a sync 200 to 550 µs, so the counts matter more
than the code between them. Counts are also the only figures that a busy machine does not distort.

## Counts

A source-tree benchmark with 2,000 files, written through one mount and read through another. Calls are
from the server's counter, and upcalls are the daemon's `read` system calls.

| Phase | Calls per file | Upcalls per file | What keeps it there |
|---|--:|--:|---|
| Untar | 2.1 | 7.1 | A new directory is a complete cached listing, so the lookup is free. `futimens` travels with the queued write, and `close` then has nothing to send. |
| `ls -lR`, cold / warm | 0.07 / 0 | 0.28 | One listing with attributes for each directory |
| Read all, cold | 0.16 | 3.0 | Small siblings are fetched in batches |
| Read all, warm / after 3 s | 0 | 2.0 / 3.1 | OPEN and the asynchronous RELEASE; no FLUSH. Entries expire after 1 s. |
| Failed lookups, first / repeated | 0 | 1 / 0 | The cached listing |
| `git add` and `commit` | 6.6 | 20 | Create, write, link, unlink, a share of mkdir, and one background unlock |

Two calls per untarred file is the floor while a create is durable and exclusive when it returns. Going lower
needs directory delegations with creates that a client crash can lose, which P1 rules out. Not built.

These were chosen by reasoning and not timed against their alternatives:

- The client's event loop reads the FUSE device and polls for 100 µs after each request. libfuse's worker
  threads would add two wake-ups to every cache hit. The price is that one mount uses one core.
- Write-only descriptors use direct I/O, which saves a copy. The next read on that mount is then an upcall.
- The daemon clears set-ID bits itself, so the kernel does not ask for `security.capability` before each write.
- Reads overlay the queued writes instead of waiting for them, so a read after a write costs no sync.

## `rm -rf` of a tree that another mount has cached

This phase made 3.4 calls per file where 1 was expected. The other two were confirmations by the idle
second mount: the directory's and the file's invalidations were confirmed one after the other, and each
confirmation renewed the lease, so it never lapsed.

1,000 files, 2 ms round trip, three simultaneous runs of each version on a heavily loaded shared machine:

| Version | Seconds |
|---|---|
| Before | 14.4, 13.5, 12.2 |
| Confirm at the end of the loop iteration, once for both | 11.9, 10.7, 11.1 |
| Also surrender the lease after 64 invalidations with no request for 1.1 s | 8.6, 9.0, 7.7 |

A mount with open files keeps its lease, because the server keeps a remotely unlinked file only for clients
that have a callback on it.

## Adding the round trip

The kernel here has no netem, so `bench/delay_loopback.py` routes packets through a TUN device. Its first
version delayed only packets to 127.0.0.1, and a local cell listens elsewhere in 127/8, so cellfs got half the
delay of the other systems. An `fsync` median of 1.98 ms with a 2 ms round trip exposed it. Those figures were
discarded.

## Side by side

`bench/compare_mounts.sh` on an otherwise idle 32-core virtual machine, servers on 4 cores and clients on 6.
Without delay: 2,000 files, three alternating runs, medians and the range of cellfs; the host was contended
in some runs. With 2 ms: 300 files, one run. cellfs is encrypted and syncs every change; MooseFS 3.0 (defaults)
syncs nothing, and neither it nor GlusterFS 10 (cache options on) encrypts.

| Phase | cellfs | MooseFS | GlusterFS | 2 ms: cellfs | MooseFS | GlusterFS |
|---|--:|--:|--:|--:|--:|--:|
| Untar, s | 2.71 (2.61–4.27) | 2.96 | 4.22 | 1.91 | 5.24 | 3.31 |
| `ls -lR` cold, s | 0.090 (0.067–0.104) | 0.58 | 0.30 | 0.094 | 0.22 | 0.27 |
| `ls -lR` warm, s | 0.027 (0.027–0.032) | 0.53 | 0.29 | 0.010 | 0.19 | 0.26 |
| Read all cold, s | 0.41 (0.39–0.54) | 1.34 | 2.03 | 0.23 | 1.46 | 2.25 |
| Read all warm, s | 0.077 (0.072–0.089) | 0.70 | 0.58 | 0.019 | 0.76 | 0.051 |
| Failed lookups/s, first | 26,000 (21,400–27,700) | 4,790 | 2,500 | 12,900 | 427 | 365 |
| git commit, s | 0.85 (0.80–1.07) | 1.06 | 1.31 | 0.78 | 2.79 | 1.55 |
| git status, s | 0.018 (0.016–0.034) | 0.080 | 0.054 | 0.018 | 0.33 | 0.076 |
| Append and fsync/s | 1,660 (1,290–1,730) | 1,370 | 893 | 327 | 107 | 182 |
| Sequential write, MiB/s | 519 (439–590) | 596 | 419 | 136 | 219 | 287 |
| Sequential cold read, MiB/s | 559 (451–591) | 665 | 469 | 247 | 288 | 89 |
| `rm -rf`, s | 1.87 (1.82–2.55) | 0.90 | 2.72 | 1.65 | 1.72 | 2.19 |
| Stale results, all runs | 0 | 0 | 4 | 0 | 0 | 0 |

With `busy_poll = 0`, warm reads took 0.20 to 0.72 s and first failed lookups ran at 4,800 to 11,700 a second.
Polling made no clear difference to the phases that wait for the server.

The aim of twice the better system was met for small reads and metadata, and missed for changes and large
transfers. `serial-mutations.md` and `mount-data-path.md` continue from here.

## Large directories

`bench/mount_name_space.py`, one run on a heavily loaded shared machine. 30,000 mount points whose server is
down list in 0.8 s, and in 1.4 s with `-l`. A million files list in 4.1 s cold and 1.3 s warm, but `ls -l` took
191 s: only the first 65,536 entries come with attributes, and each other one cost a call.

The mount now fetches attributes ahead of the READDIRPLUS position, once the reader has looked a name up
between two reads, so a plain `ls` pays nothing. `ls -l` of 130,000 files, three alternating runs on a loaded
machine: 64,784 calls and 11.0 to 11.3 s before; 883 calls and 2.4 to 2.7 s after.
