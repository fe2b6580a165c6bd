# The backup repository

## Problem

300,000 volumes, most of them tiny and unchanged, and 400 TB in all. A nightly full dump would need
460 MB/s from every server for four hours. A file and a sync for each dump would cost 300,000 syncs.

## Options (reasoned about; only the chosen one was built)

| Option | Verdict |
|---|---|
| Dump levels, as in OpenAFS | Needs periodic full dumps from the servers |
| Content-addressed chunks | Deduplicates, but needs a chunk index for 400 TB and a global garbage collection |
| Reverse differences | The newest state is a full dump, but every night rewrites it |
| **Forward differences, merged inside the repository** | Chosen. Servers send each change once |

The choice rests on the change stream being sorted by inode, name and offset. Two streams then merge in
one pass with one record each in memory, and that one function serves restore, retention and chain
shortening. Its subtle case: if the older stream truncates a file and the newer one grows it, the merge
must emit a hole, or the base's old bytes return. A model test over 3,000 seeds covers it.

Dumps are edges between *states*, and a restore is a shortest path. A crash between syncing a dump and
telling the server, or two tools in one repository, only adds a branch. Pruning adds merged edges first and
removes unused ones last, so no moment exists at which a chain is broken.

## Measurements (`bench/nightly.py`, one run each, on a busy machine)

| Second night, 1% changed | 1,200 volumes | 5,000 volumes |
|---|---|---|
| Each volume planned on a worker thread, and relabelled | 0.145 s | 0.589 s |
| One catalog transaction for a server, cached statements, no relabelling if unchanged | 0.059 s | 0.217 s |
| For scale: the first night | 0.47 s | 1.93 s |

The three changes were made together. What remains is fixed cost: 19 ms to start the process, and about
40 µs a volume to list and clone it. With volumes of 160 KiB that is 11 to 13% of the first night, so the
5% target is missed there although the bytes are 1.0%.

## Wrong guesses

- `backup verify` first deleted a damaged dump's catalog row, so that the next backup would start a new
  chain. The next open saw a pack without rows and indexed it again. The row is now marked instead.
- Ordering dumps by the host's clock would let a clock that was set back hide the newest backup. A dump's
  time is now raised above those of older snapshots.

## Restoring over a live volume

Refusing is safe but surprises operators, and replacing destroys acknowledged writes by default. The
restore therefore first copies the readable volume to a removed one that can be undeleted. It doubles the
time of an in-place restore, and costs nothing for lost volumes.

## Later corrections

These options were reasoned about, not measured.

**An unmounted disk.** The nightly run took an empty mount point for a new repository, wrote full dumps to the root disk and
reported success. Testing for a mount point would refuse a repository in a subdirectory, and a marker outside the repository
would need a durable place on the host. So creation became an explicit step, as for a cell. `backup run` still creates one,
because an operator names its directory and the interface requires it.

**An interrupted prune.** Removing the newest packs first cannot work for a pack that mixes nights. Copying all survivors
before removing any pack needs unbounded space. Marking dumps in the catalog is not durable, and a rebuilt catalog forgets it.
A file of tombstones, replaced atomically, removes all expired dumps at once; packs then go one by one, in any order.

**Snapshots after a restore in place.** They stayed with the removed volume, and so vanished after 7 days. Applying the dump
to the existing volume would copy nothing, but would leave no separate copy to undelete, and would build on a volume that may
be damaged. Instead the server pulls its own snapshots into the new copy, as a move does, and applies the dump as one more
difference. That costs a second copy of their data. The dump's versions are raised above theirs, because clients take equal
versions for equal contents. We first also wrote a check of an incremental dump's base, then found that no command writes such
a dump, and deleted it.

**The nightly run of a rebuilt cell.** The manual has the operator start every node of a new cell, and then restore it. The
backup host catches up on its missed night first, and so stored the empty database as the newest backup, which the restore
then took. A database ID would detect that exactly, but members upgraded from 0.1.0 could not agree on one. Instead a backup
is refused if the cell has only its root volume, and has fewer principals or a lower generation than the stored export.

**Manual runs and nightly snapshots.** `backup run` applied the default of 14 snapshots, and so deleted those that a larger
`snapshot_count` retains. Never pruning would make a cell that runs it from cron reach the limit of 1,024. It now keeps as
many as the volumes already have. (Since f7aeefe it keeps up to 100 if a volume has over 14, or the repository has a nightly report.)
