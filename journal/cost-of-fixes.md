# What the bug fixes cost

## The first fixes

Commit 660f271 is before most fixes in [bugs/](bugs), and a371dc2 is after about 160 of them.
The two alternated three times on a virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Each cell lists the runs in order. Nothing was tuned.

The host was shared, and delayed the runs unequally: the vCPUs waited 47, 114 and 44 s for 660f271, and 134, 170 and 108 s for a371dc2.
So the differences overstate the cost. The second run of 660f271 and the third of a371dc2 are the closest pair.

| Mount, by `bench/compare_mounts.sh` at scale 0.5 on loopback | 660f271 | a371dc2 |
|---|---|---|
| Unpack 5,000 files, s | 4.3, 5.4, 4.5 | 5.6, 6.1, 5.4 |
| Read them uncached, s | 0.76, 1.09, 0.76 | 0.76, 0.93, 0.84 |
| Read them cached, s | 0.20, 0.40, 0.22 | 0.28, 0.51, 0.29 |
| Remove them, s | 2.6, 3.4, 2.4 | 2.9, 3.7, 3.1 |
| `write` and `fsync` per second | 2,777, 1,897, 2,737 | 1,858, 1,684, 1,933 |
| Sequential write, MiB/s | 810, 584, 705 | 631, 428, 677 |
| Sequential read, MiB/s | 631, 580, 629 | 594, 586, 646 |
| Whole benchmark, s | 22.2, 26.1, 22.2 | 25.0, 27.6, 24.8 |

| `campus_night`, by `bench/testbed_table.py --max-duration 16` | Testbed | 660f271 | a371dc2 |
|---|---|---|---|
| Others' p99 for mutations, ms | `ten_gigabit` | 17, 24, 20 | 21, 31, 23 |
| | `gigabit` | 19, 23, 24 | 18, 19, 21 |
| | `packet_limited` | 20, 25, 24 | 31, 24, 23 |
| Slowest first response, ms | `ten_gigabit` | 95, 107, 86 | 97, 110, 89 |
| | `gigabit` | 111, 153, 97 | 99, 79, 101 |
| | `packet_limited` | 99, 110, 131 | 87, 72, 75 |
| Slowest control reply, ms | All three | 51, 27, 34 | 60, 22, 27 |
| Mean maintenance rate, MB/s | `ten_gigabit` | 39, 40, 39 | 39, 38, 36 |
| | `gigabit` | 50, 42, 39 | 38, 39, 39 |
| | `packet_limited` | 64, 78, 82 | 37, 55, 60 |

No operation failed in those runs. With setup and a loopback run, a round took 238 to 256 s before and 285 to 301 s after.
The cause of the slower maintenance behind the packet limit was not traced.

## Later fixes

On a busy machine, two mounts that used `mkdir` and `rmdir` of one name as a lock acquired it 86 and 171 times in 3 s with commit fccf016, against 577 and 1,225
with a371dc2. By reading, the cause is that a mount now also invalidates a directory's expired entry, and waits 100 ms if a local call holds the parent's lock.
Commit 50b41d4 removed that wait: about 600 rounds in 4 s instead of 140.

The testers of the fixes after 8f9444e saw these costs on a busy machine: with 60 file servers, reports of positions take 11 to 15% of a core on each location server,
and remote appends beside frequent truncations fell from about 5,100 to 450 in 20 s (one run, with twice as many truncations).

## All fixes up to 0.4.0

660f271 alternated with 3af123f, by the same method. The vCPUs waited 26, 77 and 187 s for 660f271, and 20, 39 and 120 s for 3af123f. The fixes of 0.4.1 were not benchmarked.

| Mount | 660f271 | 3af123f |
|---|---|---|
| Read 5,000 files uncached, s | 0.73, 0.81, 0.81 | 0.72, 0.74, 0.86 |
| Read them cached, s | 0.17, 0.30, 0.26 | 0.20, 0.21, 0.39 |
| Remove them, s | 2.5, 3.2, 3.1 | 3.1, 3.1, 3.1 |
| `write` and `fsync` per second | 2,279, 1,672, 1,776 | 2,127, 1,901, 1,794 |
| Sequential write, MiB/s | 742, 684, 561 | 748, 764, 760 |
| Sequential read, MiB/s | 870, 845, 952 | 1,011, 916, 1,030 |
| Whole benchmark, s | 22.4, 25.5, 24.7 | 23.5, 24.7, 25.5 |

| `campus_night` | Testbed | 660f271 | 3af123f |
|---|---|---|---|
| Others' p99 for reads, ms | `ten_gigabit` | 13, 9, 11 | 8, 9, 9 |
| | `gigabit` | 10, 10, 11 | 23, 35, 24 |
| | `packet_limited` | 10, 11, 11 | 19, 20, 18 |
| Others' p99 for mutations, ms | `ten_gigabit` | 24, 21, 26 | 47, 58, 46 |
| | `gigabit` | 21, 19, 23 | 65, 101, 68 |
| | `packet_limited` | 22, 24, 23 | 47, 54, 51 |
| Slowest first response, ms | `ten_gigabit` | 86, 100, 102 | 97, 112, 83 |
| | `gigabit` | 90, 172, 92 | 114, 150, **239** |
| | `packet_limited` | 87, 78, 99 | 102, 107, 85 |
| Slowest control reply, ms | `ten_gigabit` | 7, 3, 19 | 3, 5, 8 |
| | `gigabit` | 10, 10, 13 | 26, 34, 25 |
| | `packet_limited` | 38, 52, 31 | 20, 25, 24 |
| Mean maintenance rate, MB/s | `ten_gigabit` | 39, 39, 40 | 39, 36, 39 |
| | `gigabit` | 51, 49, 42 | 35, 34, 33 |
| | `packet_limited` | 81, 64, 66 | 57, 53, 48 |

No operation failed. The mount is about as fast as before, but under overload the others' p99 for mutations is two to five times as long.
That happened after a371dc2, and was not bisected. The 239 ms were a heavy user's.

| `morning_peak_small`, as in [Scaling](earlier-scaling-runs.md#a-small-cell) | 660f271 | 3af123f |
|---|---|---|
| Failed operations of ordinary users, of 590,600 | 0, 0, 0 | 0, 0, 0 |
| Slowest busy reply, ms | None, none, 220 | None, 67, 96 |
| Slowest first response, ms | 173, 159, 330 | 162, 143, 184 |
| Slowest control reply, ms | 4, 7, 34 | 12, 18, 8 |
| Slowest read of a read-only copy, s | 1.1, 1.3, 1.5 | 1.5, 1.3, 1.4 |
