# Full and locked repositories

## Full

Pruning wrote the merged dumps of all volumes before it removed any, so on a full disk it freed nothing.

| Option | Result |
|---|---|
| Remove first | A crash, or a merge that fails, loses the only base of a retained dump |
| Merge into a temporary directory | The only copy would be outside the repository for a while |
| Backups stop above a minimum of free space | Another program can take that space |
| A preallocated file; merge and remove in batches of half the free space | Chosen |

The file has the size of the largest volume plus two shared packs. It exists only once the disk is short of space,
so that it does not double a small repository on a large disk. A disk that filled up without it can still forget a
volume, because a volume's own packs can be unlinked newest first without a tombstone.

### Without a reserve, or with a volume over a third of the disk

| Option | Result |
|---|---|
| Punch holes in the inputs as the merge consumes them | Needs no other disk, but a crash leaves neither dump whole without a resumable merge |
| Write the merged packs elsewhere | The tombstones and the catalog still need space in the repository |
| Move existing packs to another disk, behind symbolic links, and back afterwards | Chosen. Pruning itself is unchanged, and each step is one rename |

The operator names the directory, since a default such as `/tmp` could lose the only copy in a reboot. A 30 MiB volume on a full 48 MiB disk is
pruned this way. On a disk without one free block, the link must fit in its inode: on ext4 that limits the directory's path to 34 bytes.

## Locked

An idle `backup export` held the shared lock, and the nightly run waited behind it without a timeout. Exports now
open their packs and unlock, since an open file outlives its removal. Every other wait polls until a deadline and
names the holders from `/proc`.

With calls and locks bounded, only a frozen process or a stuck disk can stop a nightly run. Counting finished volumes
or bytes as progress was rejected, because the scrub of one large volume shows neither for hours. A thread syncs
the repository's directory and writes a heartbeat instead.
