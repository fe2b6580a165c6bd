# The morning peak, isolation and faults on separate machines

Every run of the new scheduler and temporary copies on these clusters. `docs/internals/scaling.md` describes the machines. The figures
that it had before, which `scale-out.md` and `link-congestion.md` cite, are in `docs/scaling.md` of commit 4ceb03b.

## The whole cell

`morning_peak.toml` at its written rates, once for each commit, on different sets of 108 machines.

| | ce8afa8 | 7e9d264 |
|---|---|---|
| Two location servers frozen from | 103 s, by a scheduling error, which was after the backups | 0 s |
| Failed ordinary operations, of 98.6 million | 29.7 million | 345,260 |
| Violations; checked results | 0; 71 million | 0; 96 million |
| Failed reads of copies; the slowest | 10.4 million | 0; 6.1 s |
| Of 2,099 server windows: p99 over twice the median server's; over 20 ms plus the round trip's | 197; 353 | 125; 269 |
| Uncached software readers' calls for each operation, worst window | 109 for each that made a call | 1.09 |
| Caching software readers' calls for each miss | 4.72 | 1.68 |
| Releases; 150 moves | Failed; failed after 120 s | 1.0 s; 3.8 s |
| Backup and check | 64 s | 48 s |
| Heavy user, 1000/s | 52 to 67 | 18 to 36 |
| Steal at the peak, median and maximum, %: file servers; clients | 3, 27; 5, 36 | 6, 46; 6, 27 |
| Bare round trip's p99, ms | 35 | 30 |

The window counts omit the seven windows that overlap the 10 s after a fault, release or reconnect.

**The first run collapsed from 150 s, before any release or frozen file server.** It had two causes.

- No temporary copy was made. The disks reported 23 GB available of 270 GB, and a server that is 90% full takes no copy, even one of 13 MB.
- Eight servers refused up to 99% of their calls until the end. On the two inspected, waiting replies filled the RPC memory. `scheduler.md` has that livelock and its fix.

The second run had both the fix and emptier disks, so **it does not show that the fix alone suffices**.

**The second run still failed on one server.** The reconnects at 204 s raised the p99 of `file-0`, `file-4` and `file-23` to 10 s or more. The first two
recovered within 50 s. `file-23`, whose steal was 46% and whose p99 had been 230 ms before, never did. It was not established whether its demand
exceeded its capacity or the backlog sustained itself. The slowest read of a copy stayed near 2.4 s meanwhile.

## One overloaded server

In the order run, on the same ten machines. No ordinary operation failed, and there was no violation. From the fifth row on, both commits' cells were running, one of them idle.

| Workload | Commit | Others' p99 | Worst second | Slowest first response, ms: others / heavy | Heavy users: 1000/s / MB/s | Maintenance MB/s: mean / worst 10 s | Bare round trip's p99 | Steal, %: server / clients |
|---|---|---|---|---|---|---|---|---|
| `campus_night`, no heavy users | b58497d | 43.5 / 97.3 | 270 / 324 | 393 |  | 20.8 / 12.7 | 82 | 3 / 0 to 15 |
| `campus_night` | b58497d | 549 / 926 | 1,212 / 1,704 | 2,346 / 2,480 | 51.3 / 57.3 | 11.7 / 4.2 | 243 | 5 / 0 to 17 |
| `mixed_overload` | b58497d | 87.0 / 4,653 | 252 / 4,981 | 4,816 / 17,414 | 18.4 / 44.0 | 28.6 / 16.5 | 43 | 2 / 0 to 11 |
| `mixed_overload`, no heavy users | b58497d | 8.2 / 14.3 | 37.4 / 47.1 | 57.3 |  | 248 / 114 | 9 | 2 / 0 to 8 |
| `campus_night` | 7e9d264 | 44.0 / 78.8 | 93.2 / 158 | 219 / 144 | 22.1 / 24.0 | 37.6 / 32.0 | 53 | 5 / 1 to 24 |
| `campus_night`, no heavy users | 7e9d264 | 42.5 / 108 | 201 / 315 | 395 |  | 51.6 / 25.6 | 32 | 1 / 0 to 16 |
| `mixed_overload` | 7e9d264 | 15.7 / 102 | 31.7 / 696 | 886 / 868 | 19.6 / 60.8 | 45.2 / 38.8 | 15 | 1 / 0 to 13 |
| `mixed_overload`, no heavy users | 7e9d264 | 8.8 / 14.8 | 16.6 / 26.1 | 46.0 |  | 55.4 / 38.0 | 9 | 2 / 0 to 7 |
| `campus_night` | b58497d | 229 / 483 | 598 / 934 | 2,340 / 2,361 | 27.6 / 30.4 | 10.2 / 5.1 | 239 | 4 / 0 to 16 |
| `campus_night` | 7e9d264 | 47.1 / 84.0 | 130 / 188 | 366 / 213 | 22.6 / 24.5 | 28.2 / 16.5 | 42 | 3 / 0 to 10 |
| `mixed_overload` | b58497d | 51.7 / 4,653 | 260 / 4,981 | 4,957 / 16,874 | 15.9 / 29.1 | 16.0 / 10.7 | 44 | 2 / 0 to 3 |
| `mixed_overload` | 7e9d264 | 18.2 / 87.0 | 47.1 / 631 | 733 / 783 | 17.1 / 58.3 | 42.5 / 32.8 | 18 | 1 / 0 to 11 |

Without heavy users, maintenance in `mixed_overload` is much slower than at b58497d. With them, its mutations still have a long tail.
The runs of `campus_night` without heavy users are noisy, so their ratio to the others says little.

## Power cuts and partitions

Commit 7e9d264. The workload is `campus_night.toml` without `batch` and `project`, with 400 spread homes that the caching clients share
(Zipf exponent 0.5), and five releases and eight moves every 15 s. The two-way partitions cut off one server machine with one client machine.

| Standbys | Operations a second | Power cuts: one machine / all five | Partitions | Checked results | Failed operations | Violations |
|---|--:|---|---|--:|--:|--:|
| No | 13,000 | 4 / 0 | 9 | 2,414,133 | 0 | 0 |
| Yes | 13,000 | 7 / 0 | 9 | 2,348,119 | 42,096 | 0 |
| No | 6,500 | 4 / 1 | 6, one-way | 1,236,969 | 0 | 0 |
| Yes | 6,500 | 3 / 4 | 6, one-way | 1,238,750 | 0 | 0 |

The second row was invalid, with 94.6% of `desktop`'s schedule offered. Its moves took up to 131 s, while servers logged
`cannot fill the standby of volume ...: the volume's entry has changed`. The moves of one volume overlapped. The cause of its failed operations was not isolated.

Two rehearsals on ce8afa8 gave no result. In one, a power cut hit the fill, which ends at a failover. In the other, the servers correctly
refused to format emptied directories that had held a partition.

## The second check of the promises

A model that had written none of the code read the changes since a3617b3 and found no fault in them. Runs on separate machines then found four.

The runs repeat the workload above, now with eight real mounts. Those have a volume each, so a further volume was mounted on three machines and moved
about every 15 s. Each machine appended synced records to one log and read it by `pread` and `sendfile`, incremented a counter under `flock`,
read the others' registers through open descriptors and mappings, and created volumes. The recorded calls were checked afterwards, allowing 0.2 s of clock skew.

| Commit | Standbys | Operations a second | Power cuts: one machine / all five | Partitions: two-way / one-way | Checked results | Calls on the shared volume | Failed operations | Violations |
|---|---|--:|---|---|--:|--:|--:|---|
| 168b252 | Yes | 13,000 | 10 / 0 | 7 / 0 | 2,499,758 | 33,736 | 0 | Zeros from one `sendfile` |
| 779504b | No | 13,000 | 9 / 0 | 8 / 0 | 2,514,001 | 34,425 | 0 | 0 |
| 779504b | Yes | 13,000 | 9 / 0 | 8 / 0 | 2,514,598 | 37,695 | 1 | That read's `EIO` |
| 779504b | No | 13,000 | 2 / 7 | 0 / 6 | 2,482,279 | 38,130 | 0 | 0 |
| 779504b | Yes | 13,000 | 2 / 7 | 0 / 6 | 2,514,181 | 35,329 | 51 | 0 |
| 779504b | Yes | 18,000 | 9 / 0 | 8 / 0 | 3,297,406 | 35,537 | 0 | 0 |
| 2f23e48 | Yes | 18,000 | 9 / 0 | 8 / 0 | 3,296,028 | 37,185 | 0 | 0 |
| 2f23e48 | No | 13,000 | 3 / 3 | 4 / 7 | 2,489,752 | 30,384 | 0 | 0 |
| 2f23e48 | Yes | 13,000 | 3 / 3 | 4 / 7 | 2,498,799 | 31,360 | 98 | 0 |

The runs with 18,000 operations a second have uncached readers of releases, and servers that log every read error. They logged none.
The fault campaign ran on nine more machines, without its three overload scenarios. At 779504b it had 148 rounds with seeds from 903600, 8,205 faults,
132 million checked operations and no violation. At 168b252, two of 39 rounds had failed.

| Found | Cause | Fix |
|---|---|---|
| `disk_errors`, seed 812002: both mounts waited in `flock` for over 200 s | A stopped partition refused an unlock. The mount expected the lock to lapse, but its mapping lock kept their common token renewed | ec44560 repeats the unlock |
| `absent_mounts`, seed 812204: delays of 90 s | Refused handshakes counted as progress | 3b01186 |
| `sendfile` returned zeros for a concurrent append | [A size probe](inode-lock.md#zeros-in-place-of-a-remote-append). My guess, a preempted reader, was wrong | 779504b, but for two cases |
| One read of a release got `EIO` from a server without a fault | A release of that volume had failed 20 s before. Discarding a stream makes old nodes live again, but left them cached under the snapshot, where they missed the cleaner's relocation. Other copies normally hide the error | 2f23e48. A unit test reproduces this bug. The run kept no message, so that it was the cause is an inference |

| Promise | Evidence | Result |
|---|---|---|
| P1, also through mounts and with standbys | Both histories; the campaign | No lost write and no stale read. Wrong data once, before 779504b |
| P2 | The load's history; the campaign | No mixed or older release |
| P3 | 3,111 creations under faults; the campaign's search for an order | None of the 125 refused ones took effect, none that succeeded was lost, and IDs rose |
| P4, F3 | The load's claim probes; the campaign | No double claim. Every job ended, and `status` showed no problem after the eight later runs |
| P5, F2: a healthy copy in 10 s | Readers of releases | 3.2 s without standbys, and up to 9.2 s with them. Up to 18.8 s where clients were cut off from all copies or all were down |
| P5, F1: control replies in 2 s, busy replies in 200 ms | The overload runs below | Control replies took at most 211 ms. **First responses miss the limit** |

**The run with 42,096 failures no longer collapses.** But with standbys, 51 and 98 operations still timed out after 60 s in the two runs with cuts of all five machines,
and none without. Batches of moves took up to 149 s, against 30 s. Neither cause was isolated; the servers' logs did not survive the power cuts.
None of those operations was attributed to a file server, and all but three began in seconds 4 to 8, which points to first location lookups rather than standbys.
The generator was over 1 s late for up to 3.9% of one group's arrivals, which it then omitted. At 168b252, 400 caching clients that share their homes sent
14,000 `RenewHolds` a second, probably in answer to the queries that precede removals.

## One overloaded server, at 779504b

In the order run, with a new cell for each run, and ten machines for each workload. b58497d's second `campus_night` was invalid, with 591 failed operations.
Each client machine made 20 bare round trips a second. A real-time thread on each CPU recorded stalls of over 20 ms.

| Workload | Commit | Others' p99 | Worst second | Slowest first response, ms: others / heavy | Heavy users: 1000/s / MB/s | Maintenance MB/s: mean / worst 10 s | Bare round trip: p99 / maximum | TCP retransmissions / timeouts | Longest CPU stall, ms: server / clients | Steal, %: server / clients |
|---|---|---|---|---|---|---|---|---|---|---|
| `mixed_overload` | 779504b | 23.3 / 74.8 | 52.2 / 213 | 97.3 / 472 | 92.4 / 189.5 | 48.3 / 39.9 | 24 / 245 | 5,232 / 36 | 0 / 0 | 0 / 0 to 1 |
| `mixed_overload` | b58497d | 16.6 / 3,637 | 90.1 / 4,915 | 4,887 / 9,738 | 31.3 / 80.7 | 29.2 / 23.6 | 16 / 159 | 5,168 / 1 | 0 / 0 | 1 / 0 to 1 |
| `mixed_overload`, no heavy users | 779504b | 4.4 / 9.0 | 6.3 / 13.8 | 45.6 |  | 59.1 / 36.9 | 5 / 9 | 5 / 0 | 0 / 0 | 1 / 0 to 0 |
| `mixed_overload`, no heavy users | b58497d | 6.1 / 12.5 | 9.3 / 19.2 | 51.3 |  | 240 / 53.4 | 7 / 33 | 10 / 0 | 0 / 0 | 1 / 0 to 4 |
| `mixed_overload` | 779504b | 18.9 / 68.6 | 25.1 / 623 | 50.5 / 960 | 81.4 / 154.2 | 48.0 / 31.7 | 21 / 38 | 1,673 / 4 | 0 / 0 | 0 / 0 to 12 |
| `mixed_overload` | b58497d | 45.1 / 4,456 | 311 / 4,981 | 4,941 / 15,133 | 22.4 / 56.7 | 33.5 / 22.5 | 18 / 371 | 7,595 / 1,001 | 0 / 0 | 1 / 0 to 5 |
| `mixed_overload` | 779504b | 28.2 / 77.8 | 59.4 / 426 | 252 / 698 | 74.8 / 147.1 | 52.5 / 28.9 | 28 / 77 | 3,260 / 8 | 0 / 0 | 1 / 0 to 7 |
| `mixed_overload` | b58497d | 18.2 / 4,522 | 125 / 5,041 | 4,973 / 16,146 | 21.5 / 53.3 | 27.2 / 20.4 | 20 / 222 | 4,680 / 456 | 0 / 0 | 1 / 0 to 15 |
| `mixed_overload`, no heavy users | 779504b | 6.0 / 10.5 | 26.6 / 36.9 | 51.7 |  | 86.2 / 61.5 | 6 / 23 | 20 / 0 | 0 / 0 | 2 / 0 to 7 |
| `mixed_overload`, no heavy users | b58497d | 6.2 / 12.7 | 8.8 / 26.4 | 45.2 |  | 236 / 65.6 | 7 / 29 | 17 / 0 | 0 / 0 | 2 / 0 to 4 |
| `campus_night` | 779504b | 45.1 / 94.2 | 162 / 246 | 207 / 213 | 102.6 / 115.5 | 33.6 / 20.1 | 47 / 153 | 6,987 / 0 | 0 / 0 | 0 / 0 to 3 |
| `campus_night` | b58497d | 639 / 1,081 | 1,212 / 1,933 | 2,306 / 2,037 | 36.9 / 40.9 | 13.4 / 8.9 | 334 / 1,071 | 61,235 / 14,821 | 0 / 0 | 0 / 0 to 6 |
| `campus_night`, no heavy users | 779504b | 14.5 / 24.8 | 21.2 / 41.0 | 182 |  | 58.9 / 48.2 | 14 / 26 | 279 / 0 | 0 / 0 | 0 / 0 to 15 |
| `campus_night`, no heavy users | b58497d | 34.8 / 94.2 | 168 / 274 | 377 |  | 36.4 / 23.9 | 33 / 179 | 3,893 / 0 | 0 / 0 | 0 / 1 to 10 |
| `campus_night` | 779504b | 133 / 258 | 426 / 672 | 482 / 498 | 73.6 / 82.2 | 27.7 / 12.4 | 110 / 474 | 22,383 / 1,805 | 0 / 0 | 3 / 0 to 16 |
| `campus_night` | b58497d | 11,272 / 15,073 | 16,515 / 60,000 | 19,303 / 18,377 | 45.6 / 51.1 | 10.1 / 6.5 | 3,488 / 7,720 | 151,500 / 39,727 | 0 / 0 | 15 / 0 to 3 |
| `campus_night` | 779504b | 101 / 176 | 250 / 332 | 522 / 490 | 78.8 / 88.2 | 26.0 / 11.2 | 102 / 252 | 15,031 / 146 | 0 / 24 | 9 / 0 to 31 |
| `campus_night` | b58497d | 4,260 / 7,209 | 5,964 / 9,961 | 11,591 / 18,707 | 55.6 / 62.2 | 10.4 / 8.5 | 2,728 / 5,228 | 113,210 / 36,433 | 0 / 0 | 6 / 0 to 19 |
| `campus_night`, no heavy users | 779504b | 227 / 532 | 688 / 1,065 | 844 |  | 51.2 / 39.7 | 77 / 587 | 17,849 / 3,209 | 0 / 0 | 3 / 1 to 5 |
| `campus_night`, no heavy users | b58497d | 471 / 754 | 827 / 1,311 | 1,550 |  | 47.7 / 33.8 | 181 / 850 | 12,826 / 1,428 | 0 / 0 | 0 / 0 to 3 |

**The target of 1.5 times the run without heavy users is missed.** In `mixed_overload` the factor is 3 to 6 for reads, and 7 to 9 for mutations. In `campus_night`,
the first two runs of 779504b give 3.1 and 3.8. Its machines then slowed so much that the last runs without heavy users were worse than any of 779504b with them.
Without heavy users, 779504b was faster than b58497d in all four pairs. Maintenance's worst 10 s fell below 25 MB/s in all three of its overloaded runs of `campus_night`.

Why first responses are late:

| Guess | Evidence |
|---|---|
| Stalls of the host | No. In the runs of 779504b the server had none, and a client's longest was 24 ms |
| Lost packets | Rarely. Receivers reported duplicates for 83% of the retransmissions, so those follow delay. Many late seconds have no retransmission timeout |
| A queue in the tunnels | Yes, in `campus_night`. In the 34 seconds with a late response to an ordinary user, the slowest bare round trip had a median of 136 ms, against 64 in the other 86. With heavy users, the reads' p99 is 0.9 to 1.2 times the bare round trip's. So the server admits more than the tunnels carry without a queue |
| Reconnects | For the heavy users of `mixed_overload`: the responses of 676 to 960 ms all fall in seconds in which `sharer` reconnects, while the bare round trip stayed under 50 ms. Their other late responses, of up to 472 ms, are unexplained, as is one second with 252 ms for ordinary users |
| The measurement | Probably, for 7e9d264's 733 and 886 ms in `mixed_overload`. Only mutations were late there, and reads took at most 79 ms. Waits for other clients' confirmations no longer count |
