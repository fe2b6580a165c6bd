# What the bug fixes cost

Commit 660f271 is before most fixes in [bugs/](bugs), and a371dc2 is after about 160 of them. Later fixes are not included.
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

The fixes after 8f9444e were not benchmarked. Their testers saw these costs on a busy machine: with 60 file servers, reports of positions take 11 to 15% of a core on each location server,
and remote appends beside frequent truncations fell from about 5,100 to 450 in 20 s (one run, with twice as many truncations).
