# The independent test of storage

A model that wrote none of the code read the changes since 0.5.0 to the store, reclamation, change streams, moves within a server and the
mount's listings, looking for an order of events that loses data or answers wrongly. It then ran the real programs against a model of the files.

## Found

One wrong answer, by reading: [a callback that was verified against the former copy](bugs/callback-verified-against-former-copy.md).
No run lost data or returned wrong data.

## Runs

Each run used tmpfs, busy CPUs and one to three mounted volumes with one writer each, for 15 to 110 s. A writer replaced, renamed and removed
files of up to 400 KB in one directory, truncated and punched sparse files of 1,100 to 2,600 pages, wrote into the hidden pages, and kept three snapshots.
At the end, a new mount compared the live volume and each snapshot with the model: all small files, and 120 random pages of each sparse file.
`check run` had to succeed. The script was not kept, because its faults are timed and it takes minutes.

| Faults | Count |
|---|---|
| `SIGKILL` on a 300 MB disk with 141 MiB of data | 13 |
| `SIGKILL` of the primary, and a failover | 12 |
| Rounds of three concurrent moves between two partitions, about half of them with `SIGKILL` | 31 |
| `SIGKILL` just after a checkpoint, with 12 more threads that changed directories. The previous checkpoint files and the segments were put back, so the tables were ahead, and one frame's header was damaged. Half of the choices took the first eligible frame | 13 |
| `SIGKILL` of the source within 1.2 s after a move of 30,000 files, to interrupt its purge | 44 |
| 0.5.0 killed directly after a purge request, two large truncations and a removal, then opened by the new programs and killed again | 1 and 5 |
| A 0.5.0 primary with a new standby, and the reverse, for 35 s; then `SIGKILL` of the primary | 1 each |
| A 600 MB disk filled until a write failed; `SIGKILL`; a purge of the filling volume, with another `SIGKILL` within 0.6 s | 3 |
| Both copies of the newest table damaged, with a log of changed directories to replay; then salvage and repair. All 24 directories kept their entries. This run had no file data | 3 |

## Suspected, and safe by reading

| Order of events | Why it is safe |
|---|---|
| A replayed patch matches a newer stored value by chance | An equal base gives the value of that moment, and the later patches follow from it |
| A node in memory serializes differently from its stored value | A patch needs the hash of the value that was last logged |
| Dropping tables brings back older keys, and the storage ID is reused | The drop follows a checkpoint, refreshes the mirror, and precedes a scan of the whole range, also after a restart |
| A write waits for an erasure, and the last snapshot of a move overtakes it | The transaction's body checks that the copy is writable |
| A light commit overtakes a heavy one of its volume | It counts as heavy while one is pending |
| The list of a recent segment's blobs is evicted in part | Only whole lists are evicted, and never the newest |
| A move within a server forgets the holds of open files without a name | The table keeps the sessions, and asks them again |

## Minor, and not changed

- If a replay needs a patch's base from a block that is damaged in both copies, that start fails, and the next one salvages. 0.5.0 read no node during a replay. The three runs with damaged tables did not hit this.
- A file that 0.5.0 has truncated and removed is listed for erasure once, not twice. By reading, its erasure after the upgrade then continues only with the search for orphans.
- A receiver that replaces an abandoned stream during its rollback causes a harmless warning, "reclaiming space will be retried".

## Not checked

Power loss and failed syncs, a disk that another program fills, sanitizers, and a purge that is known to have dropped tables.
The paging of directories beyond the mount's budget was only read.
