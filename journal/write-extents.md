# Scattered writes, and the calls of everyday programs

**Problem.** Each 4 KiB random write was a call, and 32 were in flight: 550 a second at a round trip of 20 ms, against 10,000 on MooseFS, which syncs nothing.

**Decision.** A handle's writes share a call of up to 256 extents, as the pages of a purge did, and the queue has one mechanism for both. It holds 16 MiB or 4,096 extents.
The second limit exists because a failure saves each extent as a file. Writes through different handles still need separate calls, since one handle's writes can be abandoned alone.

fio with its final `fsync`, thousands of writes a second at depths 1 and 16, alternating runs on a busy machine:

| Round trip | 5ce6782 | Extents | MooseFS | CephFS |
|---|---|---|---|---|
| 1 ms | 6.2, 6.6; 5.7, 5.5 | 21.5, 21.7; 17.8, 17.3 | 22.4, 1.8; 35.4, 5.1 | 0.3 |
| 20 ms | 0.5, 0.5, 0.6; 0.6, 0.5, 0.6 | 15.0, 14.7, 14.6; 17.0, 12.9, 16.5 | 10.1, 10.2; 13.1, 9.6 | Under 0.1 |

**At 1 ms, MooseFS's better runs are up to twice as fast.** The limit is one worker, since a volume's transactions are serial. Half of its time went into sorting every blob of 256 pages,
so it now sorts only those that change. The row for 1 ms predates that, and the machine was too busy to time it alone.
A SQLite update of every third row of 36 MB, to which nothing was tuned, fell from 7.1 to 8.0 s to 0.6 to 0.8 s at 20 ms. CephFS took 4.1 to 5.2 s.

Such a call costs the server about 10 ms. So it runs on a worker even for a light user, is charged for each extent, and keeps 128 KiB or more out of the log.
Single runs before that precaution gave 24,000 to 30,000 writes a second at 1 ms, so it may cost a fifth.

## Calls that no promise needs

We traced each system call that waited for a round trip. Only one kind was avoidable: rsync gives each temporary file the mode that it has, and SQLite, as root, its journal the owner.
Skipping every such change would leave an old change time, which POSIX forbids. The mount skips it if that time is under 0.5 s old.

| Program, 167 files at 20 ms | Calls, 5ce6782 | Now | What remains for each file |
|---|--:|--:|---|
| `tar x` | 385 | 386 | The creation; the data with its times |
| `rsync -a` | 1,133 | 938 | The creation, the data, the times, the mode, the rename |
| `git clone` | 507 | 492 | The creation; the data, for `fstat` |
| `git checkout` | 160 | 155 | The same, after an unlink |

Each of these is durable when it returns, so CephFS stays 1.4 to 2 times as fast. Only write-behind can change that.

**`git checkout` is no longer [1.75 times as slow](cached-direct-reads.md) in our runs,** and we changed nothing for it. It makes 5,900 FUSE requests against 6,100 on 5ce6782.
Over loopback with the cell in tmpfs, the medians of four checkouts were 1,083, 727 and 682 ms against 1,298, 907 and 734. An idle machine needs a fifth of that, so this does not refute the earlier figure.
