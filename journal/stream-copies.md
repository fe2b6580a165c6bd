# One stream: copies and waits

**Problem.** One stream should read at 1,500 MiB/s, through the library and through a mount. After the credit pool, a3617b3 read at 650
to 790 and wrote at 590, where 4ceb03b had 650 to 870 and 830. **The target is missed**: see [the results](#the-manuals-figures-until-060).

## Roofline

A connection has one loop on each side, and the server's is about 90% busy in a read. Plain TCP over loopback, with our socket options,
no encryption and one reused buffer, gives 1,300 to 3,300 MiB/s on the idle machine, with a median of 1,900. That is 0.53 ms for each MiB.
AES-GCM adds 0.18, so **one loop can send about 1,400 MiB/s**. Identical runs differ by up to 1.7 times, probably with the host's placement of the vCPUs.

Through a mount, the reading program itself spends 0.7 to 1.1 ms on each MiB, allocating, zeroing and copying pages of 4 KiB.
That bounds it at 900 to 1,450 MiB/s, whatever the daemon does.

Shares of the server's loop during `file get`, one profile each on a loaded machine:

| | a3617b3 | Now |
|---|--:|--:|
| Zeroing a reply, before the read missed the cache and moved to another thread | 16% | 0 |
| Copying into the TLS record | 9% | 0 |
| AES-GCM, which now takes the cache misses | 10% | 18% |
| The kernel zeroes the socket's pages | 12% | 25% |
| BBR's pacing timer | 10% | 13% |
| Waking the client (which polled in the second profile) | 8% | 2% |

Most of the rest is spread over the kernel's TCP code.

## Two waits

Both were found in a trace of `send` calls, after the loops had turned out to be only half busy.

| Wait | Cause | Before, MiB/s | After |
|---|---|---|---|
| `get` stalled for 30 to 78 ms, ten times in each GiB | A window began to drain while a grant was unprobed. Nothing confirmed it, so it left at 3 MB/s | 510 to 760 | 820 to 1,010 |
| Writes ran at 2.3 ms for each MiB | A write was charged 1.3 ms a MiB for other threads, which use about 0.4. The CPU gate paced the loop by that sum | 450 to 490 | 485 to 900 |

These pairs are from different runs. For the second, I first suspected the disk queue's 8 MiB and then the link window. With four times the
first, writes ran at 394 to 422 MiB/s, against 380 to 488; with four times the target delay as well, at 405 to 486.

## Copies

The server no longer zeroes a reply, and reads whole blobs straight into it. In one run each, the loop's time for a MiB through a mount
fell from 1.47 to 1.21 ms, and that of the read threads from 0.99 to 0.81. The other changes, and settings that were tried with all of them,
in three alternating runs of 1 GiB through a mount on an idle machine:

| Variant | MiB/s | Server's loop, µs a MiB | Kept |
|---|---|---|---|
| None of the next three changes | 940, 728, 652 | 923, 1,152, 1,054 | |
| All but encrypting from the source | 730, 668, 865 | 1,078, 1,147, 971 | |
| All but passing on partial fragments | 1,119, 938, 959 | 722, 810, 874 | |
| All but sharing the reply's buffer with the caches and the kernel reply | 934, 726, 948 | 826, 1,063, 890 | |
| All three | 765, 682, 1,007 | 980, 1,008, 759 | Yes |
| Kernel read-ahead of 8 MiB | 982, 859, 1,024 | 829, 889, 800 | No |
| 256 KiB unsent in the socket, not 32 | 1,115, 705, 1,205 | 695, 1,094, 626 | No: nothing can overtake those bytes |
| Loopback's own segment size, and a receive buffer of 1 MB | 1,173, 939, 1,137 | 605, 818, 610 | No: real links have smaller segments |
| Reno instead of BBR | 1,116, 935, 1,176 | 758, 796, 732 | No: it is the host's choice |

Only the encryption shows above the noise, in the loop's time. The two changes in the client remove copies that the profile put at 40 and
160 µs a MiB, but the client is not the bottleneck: **they gave no measurable speed**, and the runs without the first were faster.
A cached buffer is immutable, so a small write now copies its block of 64 KiB.

## What remains

- The peers' own CPU time counts as link delay, so a lone stream's window stays at 1 to 2 MB, and it starts at 128 KiB.
  With a 2 ms round trip, a target delay of 4 ms raised the write of 102 MiB from 259–283 to 341–381 MiB/s. Other users would pay for it in latency.
- Not built: sending from a second thread, which would let a heavy user use more than its loop's share; and filling the page cache with
  `FUSE_NOTIFY_STORE` from the reply threads, which would relieve the reader, but holds no page lock that an invalidation could wait for.

## The manual's figures until 0.6.0

These figures are of cd88634 with the change of c0335eb, from alternating runs on the idle machine, with servers on four CPUs and clients on six.
Cells show the median and the range.

Serial changes make at most one call and one sync for each system call that must be durable. Their bound is the time on the FUSE floor,
plus those syncs (0.2 ms each) and round trips. The target of 1.2 times the bound is missed without delay, except by git. Three runs:

| Program | For each file: durable system calls / calls / syncs | b58497d: calls / syncs | Time over the bound | b58497d | With 2 ms | b58497d |
|---|---|---|---|---|---|---|
| tar | 3.0 / 2.1 / 2.1 | 2.1 / 2.1 | 1.21 (1.12–1.49) | 1.15 (1.10–1.19) | 1.11 (1.11–1.12) | 1.14 (1.13–1.18) |
| git | 4.5 / 4.5 / 4.5 | 5.6 / 4.9 | 1.02 (1.00–1.08) | 1.13 (1.10–1.41) | 1.06 (1.03–1.73) | 1.08 (1.04–1.25) |
| rsync | 6.1 / 6.1 / 6.1 | 7.1 / 6.4 | 1.26 (1.25–1.38) | 1.34 (1.29–1.42) | 1.07 (1.07–1.07) | 1.19 (1.13–1.42) |
| `rm -rf` | 2.4 / 2.4 / 2.4 | 2.4 / 2.4 | 1.51 (1.18–1.53) | 1.42 (1.41–1.57) | 1.04 (0.99–1.05) | 1.14 (1.10–1.17) |

One stream, in MiB/s, from six runs, or three with delay:

| Transfer | Now | b58497d | 0.1.0 |
|---|---|---|---|
| `file get` of 1 GiB | 971 (729–1,217) | 800 (652–1,231) | 931 (721–1,353) |
| Reading 1 GiB through a mount | 939 (786–1,104) | 752 (662–1,032) | 733 (622–1,137) |
| Writing it | 630 (485–897) | 775 (581–917) | 699 (633–1,029) |
| Reading 102 MiB with a 2 ms round trip | 337 (248–348) | 479 (411–562) | 499 (480–505) |
| Writing it | 223 (217–272) | 396 (390–446) | 409 (396–432) |

In three further runs a mount read at 1.2, 1.5 and 2.0 times the speed of MooseFS. The targets, 1,500 MiB/s and twice MooseFS, are missed:
the server's loop is busy with the kernel's TCP code and encryption ([profile](stream-copies.md)). Credits slow short, distant transfers.

In the source-tree benchmark, without delay, one phase has a median over 15% slower than 0.1.0's: the sequential write, with
611 (451–727) against 735 (719–795) MiB/s. In the worst of three runs, `fsync` was also 39% slower, and `rm -rf` 69%.
