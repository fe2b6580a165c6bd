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
