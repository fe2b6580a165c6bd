# Hourly snapshots, and restores by users

## Problem

Nothing that was written since the nightly run could be recovered, and an owner could not take a snapshot.

## Who takes them, and when

| Option | Verdict |
|---|---|
| The backup host calls `CloneVolumes` each hour | Needs that host and its role, and commits 128 volumes at once |
| The sync site plans them | Needs a majority |
| Each file server, for its read-write volumes | Chosen |

The labels are the only durable state, so standbys, moves and restores carry them without new code. A volume's hour starts at an offset that is a hash of its ID. So the
commits are spread, and a promoted standby neither repeats nor skips an hour. Each commit takes the same short claim as a clone, and is put off while the volume is claimed,
or is erasing a large file, which a snapshot would have to finish while users wait.

A server takes none in its first quarter of an hour, when its disks serve returning clients. That also keeps every test independent of the time of day, with the default configuration.

The labels are `hourly-TIME`, outside `user/`. A site's own cron job may have named snapshots `hourly-1`, which the server must not delete. An owner's are `owner/NAME`,
so that an owner, or malware with the owner's token, can delete neither an operator's nor the automatic ones.

## Expiry

The first rule was "delete it after a day". It loses the commonest case: a file lies unchanged for a week, so its only snapshot has expired, or expires in the hour after the
file is deleted. A snapshot now expires a day after its successor was taken, and the newest never does. It holds the current contents, so it takes no space.
At most two expire in an hour, so a clock that jumps ahead does not delete the whole day.

## Space

Under a tenth of free space, the oldest go first, 128 at a time, each after the last has been reclaimed. Deleting the volume that retains most would be fairer, but measuring
that reads every volume's change index on a disk that is already in trouble. A disk counts as short only if the server's own data exceeds the free space, or else a
shared disk that others have filled would never keep a snapshot.

A standby retains the same data, and only its primary can delete a label. So the reply to each lease renewal names the disks that are short. The first version counted only standbys
that were in sync. In the test, one write filled the standby's disk between two scans and got it evicted, and it then never caught up. An evicted standby now counts too, and
drops the hourly labels that its primary no longer has before it receives anything.

## Restoring

`file restore` is a copy by the client, with the user's rights and quota. A copy on the server could share the blobs, but would be a new mutation of unbounded size.

- A name is created exclusively. With `--overwrite`, the rename names the inode and data version that it may replace, so the server refuses it if someone wrote meanwhile.
  Exchanging the two files and looking afterwards needs no new field, but shows the old contents for a moment, and loses a write that arrives then.
- A snapshot shows a file's old mode, so restoring one that was made private and then deleted would reopen it. `SelectPrivateInodes` asks the access history.
- `file versions` compares bytes only if the sizes are equal and the versions differ. For a directory it asks which inodes changed between two snapshots, and walks up from them.
  The first version also walked up from removed files that the server had not yet collected, and so listed a directory twice in 3 of 20 runs.

## Measurements

`campus_night` on loopback, on a quiet machine with 32 cores, alternating one build with and without snapshots. The interval was 15 s and the count 1, so the server with the
5,000 homes took 20,000 snapshots and expired 15,000 in each run, which is about 240 times the real rate. The option is `bench/testbed_table.py --server-setting`.

| | Others' p99 in ms, reads / mutations | Worst second | Maintenance, MB/s |
|---|---|---|---|
| Without | 7.7 / 14.7, 4.3 / 13.4, 4.2 / 13.1 | 16 / 32, 17 / 33, 12 / 29 | 38, 42, 41 |
| With | 4.1 / 12.0, 5.2 / 15.5, 4.1 / 12.4 | 26 / 46, 20 / 34, 19 / 35 | 39, 39, 41 |

The medians do not differ. The slower run in each row had a busy host. The worst second is somewhat higher at that rate. Each volume kept two snapshots there, not 25.

The rest are single runs on a busy machine, with 50,000 files in 2,000 directories.

| | Time |
|---|--:|
| A move without snapshots; with 25, each of 20 changed files | 0.5 s; 1.0 to 1.3 s |
| `file versions` of a file; of a directory, with those 25 snapshots | 0.07 s; 0.3 s |
| `file restore` of the whole tree, with 8 directories at a time; with 32 | 20 s; 10 s, under another load. `file put` takes 2 to 3 s |

So each snapshot adds a round of about 25 ms to a move. [Later runs](transfer-cost.md#a-second-round) on CPUs of their own found 2 to 7 ms, and measured a standby's fill too.

The fault tests of standbys, moves, repairs and imports were also run once with an interval of 1 s as the default. The only failures were comparisons of snapshot lists.
