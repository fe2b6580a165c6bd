# What a move and a fill cost

## Problem

A move of 10 million files with 16 snapshots took 490 s, and a fill without snapshots 121 s. The move showed no progress for 91 s, because it first compared every snapshot with the next,
beginning with a scan of the whole volume.

## Limits

With `dd` on the shared virtual disk, synced direct writes of 4 MiB reach 870 to 1,100 MB/s, and 640 to 670 MB/s beside a reader. Both servers of a local cell use that disk,
so the second is the limit for data that is not cached. One stream's TLS and TCP take 0.7 ms of the source's thread for each MiB, so about 1,400 MB/s.
Empty files are limited by the receiver's one transaction at a time.

## Changes

From profiles of 1 million files on tmpfs, with 5,000 random files replaced between snapshots. The steps were measured together, so each has the share that it removed.

| Change | Evidence |
|---|---|
| A move reserves the contents' recorded size, plus what the change index says that snapshots retain, and reports that as progress | The scan of the whole volume is gone. Measuring took 2 s on one thread, and 0.5 s on four |
| A fill of an unchanged volume uses the recorded size too | Its scan took 1 s |
| One scan reads both versions of a changed node, past the node cache, and reads ahead while changes are dense | It replaces up to four lookups, and evicts nothing |
| Lookups run on four threads | They were 78% of the source's time, and 61% of the receiver's |
| A chunk for another server ends after 20 ms | A difference under 1 MiB was first read and then stored, so each end was idle half of the time |
| Received nodes are not cached | 38% of the target's log thread, which also commits for users. **Reverted:** see the end |
| Full batches put their data in the bulk stream | In the log, the cleaner has to copy every small file again. On an otherwise empty partition it still ran |
| The scan for a volume's record keys backs off | It passed all tombstones every 1,024 lookups: 29% of the receiver's time, and growing with each snapshot |
| A large new directory is read in name order | All its entries were sorted in memory, also for a backup |

## Results

`bench/transfer_rates.py` on 14 CPUs of their own. `add-standby` polls every 0.5 s, so fills are rounded up to that.

| Volume | Fill | Move | Longest time without progress |
|---|---|---|---|
| 1 million empty files on tmpfs, two runs | 2.2 and 2.2 s | 1.6 s (one run) | 0.8 s |
| With 16 snapshots, two runs | 8.2 and 13.7 s | 7.2 and 8.9 s | 1.1 s |
| Both with 0.5.0, one run | 3.2 s; 14.7 s | 2.9 s; 11.0 s | 1.7 s; 3.9 s |
| 2 GiB in files of 1 MiB on the shared disk, in the page cache | 2.2 s, 990 MB/s | | |
| The same, uncached, four runs | 4.2 to 5.2 s, 415 to 515 MB/s | | |
| 1 GiB in files of 16 KiB, uncached, three runs | 2.7 s, 400 MB/s | | |

So the gain is modest at this size, and a move never took much longer than a fill of the same snapshots: the factor of four came from the snapshots and the competing load.
The last three rows were not compared with 0.5.0, and no change above aims at them. They are 90%, 62 to 78% and 60% of their limits.

## Wrong guesses

- **Prefetching data on four threads, 4 MiB ahead** (`alternatives/parallel-data-prefetch.patch`). Uncached files of 1 MiB took 5.7, 4.2 and 4.2 s instead of 5.2, 4.2 and 4.7,
  and those of 16 KiB 4.2, 3.7 and 2.7 s instead of 2.7. The disk was already near its limit for reading and writing at once.
- **Using the recorded size for any snapshot under 5 s old**, as a dump's header does. A test that deletes the data right after the snapshot then had a restore fill its disk.

## What stands in the way

A replaced file costs about 55 µs in a difference, against 2 µs in a full stream, because it changes five scattered keys that the receiver must read first.
Lookups in its tables are 65% of the receiver's time. So snapshots that have changed 8% of the files multiply the time of a fill and of a move alike by four to six.
Sending all versions in one pass in key order would remove that, but needs a new stream format.

## Caching received nodes again

Three tests of stuck disks failed without it (`alternatives/uncached-received-nodes.patch`). A standby's first commit after its fill then reads the disk, and a server detects a
stuck disk only by a waiting write. So the standby was evicted, but its disk was not reported or avoided. The figures above were measured before this revert.
Detecting reads that hang would allow the change again.

## A second round

Hourly snapshots gave every volume a history, so every move and rebuild now pays for it. The volume has 1 million files of 48 bytes on the shared disk, and 16 snapshots, between which 5,000 random files
were replaced. Both servers had 14 CPUs to themselves, at a load average of 17 to 55 on the others. Log lines in the source gave this timeline, with the first change below already made:

| Part of a move | Time, s |
|---|--:|
| Measuring what the snapshots retain | 1.6 |
| The oldest snapshot, which is 168 MB of stream | 6.7, against 5.7 for a volume without snapshots |
| 16 differences of 1.2 MB | 4.3 |

In a difference, the source's thread was busy for 110 ms and the target's for 95, and they hardly overlapped. A standby's fill also measured each difference before it pulled it, so it made every lookup twice.

| Change | Measured alone | Before | After |
|---|---|---|---|
| Each thread keeps its RocksDB iterator until the tables change | CPU time for reading the 16 differences in one thread, s, in two alternating pairs of runs with two passes each | 5.8, 4.6, 7.0, 6.3 | 3.9, 4.2, 4.5, 5.0 |
| A move measures every 17th change, if those average under 8 KiB | CPU time for measuring, s, likewise. The result changed by 0.05% | 3.3, 2.2, 3.6, 2.0 | 0.54, 0.48, 0.35, 0.29 |
| So does the measurement of a difference | A standby's fill, s, three pairs | 14.2, 10.2, 11.2 | 9.2, 9.2, 10.2 |
| Reading ahead at least 12 or 24 keys, not 4, so that one seek finds a directory and its leaves. **Rejected** | As in the first row | 3.9 to 5.0 | 4.9 to 5.8; 5.5 to 6.3 |

A change has at most a page of 256 KiB, so a sample misses little. Larger changes are counted exactly, since their lookups are cheap beside their data.

| Whole transfers, s | 0.7.0 | Now |
|---|---|---|
| Move with 16 snapshots, five alternating pairs | 10.9, 14.1, 14.7, 10.8, 11.0 | 9.8, 11.0, 11.0, 9.0, 9.6 |
| Its CPU time on the source | 15.5 to 20.9 | 8.0 to 11.3 |
| Move without snapshots, beside the last two pairs | 3.6, 5.0 | 5.1, 4.5 |
| Fill without snapshots; with them | | 4.7, 4.2; 9.7, 9.2 |
| Move of 100 files without snapshots; with 25 | 0.05, 0.06; 0.11, 0.11 | 0.06, 0.06; 0.11, 0.10 |
| The same with 50,000 files, and 20 changes for each snapshot | 0.23, 0.28; 0.38, 0.40 | 0.30, 0.26; 0.40, 0.44 |

**The target of 1.5 times the plain fill is missed:** the last two moves took 2.1 times as long. A move takes as long as a fill of the same snapshots.

I expected a fixed cost of 25 ms for each snapshot, and looked for a timer or a sync. There is none: a round costs 2 ms, and the earlier figure was from a busy machine. The rest follows the changes,
at about 50 µs for each replaced file, which is the time of 25 KB at 500 MB/s. So the factor is large only where files are tiny.

Not built:

- **All versions in one pass, in key order.** It removes the lookups at both ends. But the receiver would write old versions, shared extents and the change index itself, past the code that maintains
  them now, and both the move and the fill would need a second protocol for older servers. By a count of keys, the snapshots would still add about half.
- **Reading the next difference while the target stores this one.** By the timeline, that saves up to 2 s. The source would have to guess the next request, and keep its pins on a timer.
- **An estimate for a standby's oldest snapshot.** Usage is recorded only for the current contents, so the fill still scans that snapshot's nodes once to measure it.
