# A lone transfer

**Problem.** One user's streams got 90 to 110 MiB/s at a round trip of 20 ms, and writes half of the best peer's rate at 1 ms. When a connection's round trip rose from 1 to 20 ms, they got 27 MiB/s.

## TCP was the limit at 20 ms

We expected the credit window. But a bare socket with our options was no faster. MiB/s for 256 MiB through the same delay device, the better of two runs:

| Socket | 20 ms |
|---|--:|
| Default options | 128 |
| Ours, with `TCP_NOTSENT_LOWAT` at 32 KiB | 99 and 123, in two series |
| `SO_SNDBUF` of 8 MiB | 119 |
| That, and a limit of 256 KiB | 190 |

Autotuning stops at 4 MiB, of which two thirds are in flight. That is also CephFS's 135 MiB/s. So sockets now take the larger buffer if `net.core.wmem_max` allows it; a smaller limit would only turn autotuning off.
A full socket may hold a quarter as many unsent bytes as it has in flight, so an urgent frame waits at most a quarter of a round trip longer.

## The sole user

The target of 0.4 ms counts the endpoints' own pauses as a queue. While one user on one machine has made all calls of the last second, the target is 5 ms higher. Another user's first call shrinks the window at once.
The pool hears of few light calls, so the connections tell a detector that nearly always only reads. Simulated MB/s of 120, with the start, for a reader:

| Variant | 1 ms, jitter | 20 ms, jitter | 1 ms, then 40 |
|---|--:|--:|--:|
| A target of at least 5 ms | 96 | 74 | 84 |
| 3, 5 or 8 ms added to the target | 76, 102, 117 | 89, 90, 80 | 70, 63, 72 |
| 5 ms, which do not count as congestion | 102 | 92 | 68 |
| That, and half a round trip more | 100 | 84 | 97 |
| **Instead, 16 probes in a window** | 103 | 103 | 107 |

With four probes, a large window left in one burst, whose own delay kept it small. With 5 ms, a newcomer's slowest call took 6 ms, and the p99 was 0.9 ms from 20 ms after its start; with 8 ms, the slowest took 9.

**A longer path.** The kernel's minimum round trip is five minutes old. Eight late probes of a sole user on an empty link now replace it. The first version then also counted the difference as the path's jitter,
and allowed a queue of 59 ms; that is why the first row looks good. Beside other users, the old minimum stays, because a late probe may then have met a real queue.

## Results

MiB/s for 1 and 6 streams, alternating runs on a busy machine. The send buffer and the window were not timed separately.

| | 5ce6782 | Now | CephFS | MooseFS |
|---|---|---|---|---|
| Write, 20 ms, 256 MiB | 87, 87, 89; 87, 93, 94 | 153, 138, 156; 73, 137, 151 | 127, 123; 132, 130 | 193, 186; 245, 186 |
| Read, 20 ms | 113, 113, 100; 106, 106, 108 | 183, 208, 198; 205, 199, 205 | 105, 106; 95, 115 | 38, 41; 108, 111 |
| Write, 1 ms, 512 MiB | 402, 422; 267, 330 | 592, 475; 778, 685 | 556, 373; 592, 532 | 697, 655; 866, 858 |
| Read, 1 ms | 673, 863; 542, 701 | 576, 478; 584, 493 | 677, 621; 725, 623 | 450, 446; 1,061, 967 |

**Only the reads at 20 ms meet their target.** Writes there pay about 0.3 s for the window's growth, and one connection ends near 230 MiB/s; a run with 512 MiB got 191 and 215. MooseFS uses several connections, and neither encrypts nor syncs.
At 1 ms the window has room to spare. The disk wrote 807 MB/s, and the mount's loop and the delay device each used 63 to 77% of a CPU.
Reads at 1 ms were slower than 5ce6782's in these two runs, and got 784 and 853 MiB/s in two others. Three alternating runs on busier CPUs gave 282 to 320, against 117 to 192 for 0.6.0.
