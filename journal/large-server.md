# One server with 100 million files

## Method

`bench/large_server.py` on a virtual machine and disk that several builds and test runs shared, with a load average of 70 to 200 on 32 CPUs. "Quiet" runs had 14 CPUs alone, but
not the disk. Every figure is one run, and the programs changed between the phases as the faults below were fixed. [Scaling](../docs/internals/scaling.md#one-large-server) has the phases of [the whole run](#the-whole-run), which came later.
The first fill stopped at 72 million for lack of time, not of space, and no run of creates beside the light user lasted the planned ten minutes.

## Ten million files, against 5ce6782

| | 5ce6782 | Now |
|---|--:|--:|
| Quiet fill from 4.5 to 10 million: creates a second | 70,400 | 60,100 |
| Its CPU for each create, µs | 57 | 71 |
| Its bytes written for each create | 4,363 | 2,040 |
| Its peak garbage, for 119 MiB of live data, MiB | 10,576 | 2,176 |
| Quiet creates beside a light user for two minutes, a second | 28,000 and 35,500 | 30,600 and 28,200 |
| Their bytes written for each create; peak garbage, MiB | 5,626; 5,471 | 2,018; 1,727 |
| The light user's writes: p99; slowest, ms | 13.2; 39 | 10.4; 39 |
| The same during a full backup | 21.6; 507 | 9.7; 26 |
| Restart, s | 3.2 | **9.4**, at a load average of 185 |

Creates are no faster. 5ce6782 leaves its garbage for later, and these runs were too short for it to fill the disk and stall.

## The cleaner

It fell behind three times, each for another reason.

| Observation | Cause | Change |
|---|---|---|
| 5.6 GB behind at 12 million files | An iterator for each blob, which reads a block of every uncompacted table | Nearby owners share one scan. The garbage fell to 1.7 GB at 29 million |
| 8.9 GB behind at 64 million | Half of its CPU time was in table reads, one at a time, and it ran for a quarter of the time | Eight threads for the reads while it is urgent, and a throttle on the log. Not measured apart |
| Throttled creates fell to 8,000 a second | Beside a light user, it waited 65% of the time for the paced read rate, as it read the whole log back | It remembers the blobs of the newest segments, and copies them from the cache. The cleaning lag was 0 in the next, quiet run |

It also did too much. The garbage of the open log counted as excess, so it cleaned nearly full segments, and each copy of 48 bytes logged more than it freed. It then took half a CPU
for minutes, and 72% of the time of the snapshot deletions that share its mutex. It now leaves a segment with less than a sixth of garbage unless space is short. All figures precede that change.

## A disk that is 85% full

An ext4 image of 8 GiB held 420,000 files of 16 KiB, a quarter of which 128 clients replaced for two minutes, three times. The reserve takes 12.5% of such a disk, so 97% of the usable space was live.
No call failed, and every file that was verified was intact. The light user's writes had a p99 of 24 to 46 ms and took at most 226 ms. The heavy user got 190 to 440 files a second, at about ten bytes written for each of its own.

The scripts of the earlier test pass on tmpfs. The light user's slowest append beside a rewriter on a nearly full disk took 0.01 s instead of 4.4 to 7.3 s. An overwrite during a purge took 0.7 s instead of 14 s, and 0.6 s without one.

## 100,000 segments

`cellfs-storage-bench segments`, with segments of 40 KiB:

| | First | After the changes, at twice the load average |
|---|--:|--:|
| Opening, with cached inodes, s | 0.73 | 0.94 |
| CPU for a checkpoint, ms | 124 | 29 |
| Slowest small commit beside checkpoints; beside cleaning, ms | 5; 154 | 8; 299 |
| Segments cleaned a second | 618 | 347 |

The checkpoint's map of live bytes became two packed arrays. The cleaner walked all emptied segments in each step, which had 27% of the profile; they are now a queue. The machine's load hid any gain from that.
By reading, each cleaning also listed all segments; one list now serves up to 1/256 of them.

## What stood in the way at 72 million

- **40,000 creates a second beside a light user.** The quiet run at 70 million had 28 to 219 calls in the disk's queue, no throttling, and a paced write rate at its floor of 64 MB/s, since the other users of the disk delay its syncs. Without a
  light user, the fill to 64 million had minutes from 7,600 to 58,800, which followed the machine's load. It needs a run on a disk of its own. Next would be the tables' 1 KB for each create.
- **Snapshot deletion is slow beside the cleaner and the check.** It looks up each changed key, shares the partition's history mutex with the cleaner, and shares the CPU budget with the check's threads. A mutex for each volume would remove the first wait.
  Deleting the snapshots that preceded 9 million changes took 15 minutes across two restarts, of which its thread ran for under two.
- **An incremental dump costs about 30 µs for each changed file,** against 4.5 µs for each file of a full one, because it looks each node up in both snapshots.

## The whole run

For 0.8.0, one cell grew to 100 million files, with file audit and, from 52 million on, a snapshot of each volume every ten minutes. No call of the light user took a second. The phases that Scaling omits, with 0.7.0,
on eight shared CPUs at a load average of 35 to 110:

| Phase | Files, millions | Result | Light user's p99 in ms: reads / writes | Slowest call, ms |
|---|--:|---|---|--:|
| Full backup | 10 | 38 s | 3.0 / 6.4 | 14 |
| Restart | 10 | 1.8 s | | |
| Move of the large volume; its purge | 10 | 8 s; 11 s | 2.7 / 8.4 | 16 |
| Creates by 256 clients for ten minutes, a tenth of them on the other server | 10 to 23 | 16,100 to 30,200 a second | 3.7 / 17.3 | 144 |
| Backup of those files | 23 | 92 s | 3.7 / 11.4 | 52 |
| Expiry of the nightly snapshots | 23 | 182 s | 2.8 / 8.3 | 71 |
| Fill without a light user | 23 to 52 | 27,400 to 49,000 a second | | |

### What grows with size

The first fill had suggested that creates slow down by half as the server grows. I looked for filters or indexes that leave the cache, and for deeper compactions.

| Files, millions | Machine | Mean creates a second | CPU for each, µs | Bytes written for each | Peak lag of compactions |
|---|---|--:|--:|--:|--:|
| 0 to 24 | Idle | 56,100 | 72 | 2,445 | 0.5 |
| 10 to 23 | Load average 66 to 83 | 22,000 | 65 | 2,599 | 1.9 |
| 23 to 52, without a light user | 34 to 55 | 41,500 | 76 | 2,599 | 0.7 |
| 52 to 74 | 29 to 54 | 36,400 | 76 | 2,467 | 1.9 |
| 74 to 95 | 28 to 57 | 35,400 | 78 | 2,440 | 1.9 |
| 95 to 100, for two minutes | 14 CPUs alone, on the shared disk | 41,300 | 94 | 3,650 | 2.0 |

The cost of a create hardly grows over the long runs, and the slowest run had few files and the busiest machine. The best minute at 65 million, 52,600, was the one with the lowest load. On the idle machine,
the three loops that served the three connections were 75 to 79% busy, and all compactions together used three quarters of a CPU. So I changed nothing in the tables.

That does not prove 40,000 a second at 100 million. Beside a light user on the shared machine, the uncompacted tables reached 250 MiB, which throttles the creating user. At 20 million, the files' dates showed one compaction that
ran for three minutes, and its thread got 9% of a CPU. The last run wrote half as much again for each create, probably because it inherited the previous one's backlog. It needs ten minutes at that size on an idle machine. If the lag remains
there, split the compaction of level 0 among threads.

The light user's slowest writes, of 445 to 476 ms, are unexplained. The benchmark has timed a bare sync since. In the two later runs, the slowest write took 178 and 39 ms, and the slowest bare sync 131 and 23.

Snapshot deletion spends 80% of its thread's time in one lookup for each change, also for new files, which have no old version. One scan for a run of adjacent inodes would avoid that. It was not built, since nobody waits for a deletion.
