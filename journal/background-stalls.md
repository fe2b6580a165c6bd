# Background work that stalls nobody

## Problem

A test of 5ce6782 with 51 million files (on tmpfs, with contended CPUs, single runs) found a light user's writes blocked for up to 65 s while `status`
said healthy. Overwriting one file took 152 s during a snapshot's deletion, garbage reached 17 GB for 0.13 GB of live data, and truncating 200 GiB evicted two standbys.
It named three causes: the throttle admitted by *share*, one thread did all reclamation and ran each purge to its end, and the cleaner forced a checkpoint
for each segment, whose tiny tables counted as lag. [Log patches](log-patches.md) covers the bytes written, and [the large server](large-server.md) the measurements.

## The throttle

| Option | Result |
|---|---|
| A share of the bytes since the last checkpoint (0.5.0) | Once the heavy users are refused, the light one has the whole share. At the maximum lag, all are refused |
| That, plus 1 MiB for each account (the test's prototype) | Cut its script's slowest append from 7.3 s to 0.01 s. It keeps the cliff at the maximum lag, and 4,093 buckets give one light user in eight the bucket of one of 500 heavy ones |
| **One absolute allowance that halves with each 0.125 of lag** | No share, total or cliff. The lag ends where accounts × allowance equals the backlog: below 3.5 with 20,000 heavy accounts, in the unit test |

The same function serves four lags. The last two were not planned:

- **A nearly full disk.** When a heavy writer outran the cleaner, the free space reached 0 and everybody waited. Now the lag rises over the last reserve's worth of space, and counts bulk data too.
- **Garbage.** Throttling by the amount of garbage would make users wait for every purge and drain. The lag counts only how far the log has outrun the cleaner since the garbage passed its bound.

The lag of compactions is now in bytes. Their output was copied to the mirror under the checkpoint's lock, so a checkpoint could wait for a copy of a whole compaction.
Each compaction now copies its own output before it is installed. RocksDB can reuse the number of a table that was never installed, so those copies are deleted at each opening.
RocksDB's pool belongs to the process, so it has four threads for each partition, and one slow disk cannot occupy the others'.

## Reclamation

One thread with a time limit for each task would still let a purge's wait for the log, or for its CPU share, delay the cleaner. So there are four threads.
The history mutex is now first-in, first-out, because the thread that deletes snapshots would otherwise take it again at once. A move's target used to run a pass over
*all* volumes to free its own snapshots, purges included; it now runs only its own volume's steps.

A purge must read every node once, because nothing else says which segments have its data. For the keys:

| Option | Why, or why not |
|---|---|
| Erase each key through the log (0.5.0) | A tombstone for each key goes through the log, the index and every level |
| A range tombstone | Not built. As I recall its release notes, RocksDB after 7.8 fixed wrong results of iterators over range tombstones after read errors; I did not check that. The salvage would have to understand them too |
| A compaction filter | Not built. The volume's prefix cannot be reused until a compaction has rewritten the range |
| **Drop the tables inside the range, then erase what remains** | No new kind of record. Dropping can bring back older values, which the following scan erases too. The removal must be in a checkpoint first, and the mirror must follow before the scan |

## Truncation

A write into hidden pages waited for the reclaimer. The prototype let the writer erase them, as a snapshot did, and cut its script from 14 s to 0.8 s. But that loop
submits steps without waiting for them, and a standby that is any slower than its primary then falls behind without bound. Now one step is in flight, and the
mutations that need it are parked. They erase their own file's pages, not the volume's first.

The standby hides the same range, and takes the file's allocated bytes from the primary instead of counting them. The primary's steps are mirrored. Correctness does not depend on
them: a standby that has missed steps erases what a write or snapshot needs. A file is listed once for its hidden pages and once for its deletion, since a standby must never start the second.

## Wrong guesses

- I took the forced checkpoints for a matter of full disks. With little live data, the cleaner also closed the log's segments twice a second under load, which left hundreds of segments of 100 KB. It now closes only a quiet log.
- I expected the cleaner to keep up once it was urgent. At 60 million files it was 9 GB behind, for the reasons in [the large server](large-server.md#the-cleaner).

## Changed tests

`LogThrottleTest` asserted that all accounts are refused at the maximum lag; its replacements assert the bound and the light account's admission. `OnlyTheHeavyUserWaitsForACheckpoint`
now writes three times a checkpoint's backlog instead of twice, since 7 MB is within the allowance at a lag of 2. Its light user must now pass at a lag that refused everybody.
