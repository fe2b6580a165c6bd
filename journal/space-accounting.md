# Accounting for space

Figures are from single runs on a 32-core machine that other work kept at a load of 50 to 90.

## The problem

At 4ceb03b, one check guarded the disk: new data failed below the reserve. Everything else could use
the reserve, and the cleaner compared garbage with live data, never with free space. A seventh of a
full disk could be garbage that nothing cleaned, and a `touch` loop filled the reserve with log.

| Case | 4ceb03b | Now |
|---|---|---|
| `touch` loop on a full 4 GiB partition | `rm` hangs; no restart | Free space stays near 510 MiB; after 400 s, `rm` takes 0.1 s |
| Rewriting 32 MiB beside 3,150 MiB on 4 GiB | Permanent `ENOSPC` | 128 rewrites, no error |
| Moving 400 MiB into 209 MiB | Fills the target | Refused before the first byte |
| Moving 500 MiB that are rewritten at full speed | 3,360 MiB on the target, then `ENOSPC` | 916 MiB, and it completes |
| `chmod` of 8,000 inodes of 130 KB, 64 MiB cache | 4.9 GB resident | 432 MiB; another user's slowest write takes 90 ms |
| Removing a file of 400,000 pages | Others stall for 160 to 650 ms | Slowest write 22 ms, against 18 ms before the removal |

## Shares of the reserve

Refusing `touch` on a full disk would have been the smallest change. But its log is garbage after the
next checkpoint, so it needs only to wait for the cleaner. Hence one rule for every kind of change:
below its share of the reserve it gets a busy reply if cleaning can make room, and `ENOSPC` otherwise.
The cleaner publishes how much garbage it cannot free, and all of it after an error, so nobody waits
in vain. Waiting inside the volume's mutation queue was rejected unbuilt: relocations use that queue.

The first version refused every removal of a file that a snapshot holds once half the reserve was
gone, since it frees nothing. Two existing tests failed, rightly: when another program has filled the
disk, such a removal is harmless. They now have an allowance of an eighth of the ballast.

The cleaner used to skip segments with under a tenth of garbage, so removing every fourteenth file of
a full disk returned nothing. The limit is now 1/64. It matters only when space is short, because the
emptiest segment goes first.

## Reservations

The live usage is no measure of a transfer: it omits snapshots, and a release that rewrites every
file does not change it. The source therefore walks the metadata of each difference first. That reads
the metadata twice, and no file data. A restore has no source to ask, so a dump's header carries the
usage. Dumps of 0.1.0 lack it, and reserve batch by batch.

## Moves

The target labelled every round's snapshot, in case the source labelled it later. The source now
names its labelled snapshots in each call, and the target deletes the others before the next large
round. That alone held the 500 MiB volume at 1,000 MiB, but the move had not ended after 60 s: the full
disk had hidden that it never converges. Pausing the writers after each large round that fails to
halve the difference ends it in under 20 s.

## Checkpoint lag

Stalling all commits, as LevelDB does, would charge everybody for one user. The store counts logged
bytes by user since the last checkpoint. From 1.5 times the backlog that starts a checkpoint, a user
with over an eighth of them is refused; the share falls to 0 at 2.5 times. Starting at 1 would stop a
lone writer for the 100 ms until the checkpoint thread next looks.

Compaction is not part of the bound: in the `chmod` run, the tables and their mirror ended at 3,160 MiB
for 1,961 MiB of live keys. Only the shares of the reserve limit that.

## Large files

Truncating in several commits would break all-or-nothing after a crash. So the inode hides a range of
pages in one commit. Letting snapshots contain hidden pages would have changed the stream format, the
checker and the backup tools; instead a snapshot erases what remains, which is as slow as before but
needs a snapshot within seconds of the truncation. A partial truncation still reads each hidden page
once, to keep the quota and `st_blocks` exact. That delays only its own volume.
