# The file audit

**Problem.** The operator's evaluation could not find out who had deleted a file, which OpenAFS and ONTAP can tell. The record had to be on by default, follow a volume through moves and
failovers, be bounded, resist flushing by another user, and cost the main job under 2%.

## Where the records live

| Option | Verdict |
|---|---|
| The node's audit file | Rejected. It stays on the old server, has a writer process in the call's path, and one user's flood rotates everybody's records away |
| A hidden file in the volume | Rejected. Snapshots would retain every version, and dumps and releases would carry other users' names to anyone who reads them |
| One record of the volume for each change, folded in the background | Rejected without building. A commit would read nothing, but it needs a background task, and the backlog has no bound |
| **Records of the volume, in rings of chunks** | Chosen. Standbys, fills and moves already carry records as opaque values, also those of 0.6, and no format changes. They are outside quotas, snapshots and `check` |

The price is that a restore from a backup starts without them. A restore in place keeps them in the replaced volume.

Two things would have made the records slow for others. The orphan collector scans all of a volume's records after each `rmdir`, so the audit's tables come last and that scan stops before them.
And a volume knows its records' keys only up to 1,024, beyond which every removal reads the tables ([call-cost](call-cost.md)). So the tails have their own set of keys, and chunks have none.
Sealing a chunk therefore goes to a worker thread, once in about 20 records.

## Paths

A directory does not store its name, so a path needs a scan of each ancestor's parent. In a directory with a million subdirectories that takes too long for a transaction, and a cache only
helps the second time. So a record has the directory's inode and the name. A listing walks from the newest record to the oldest, starts from the live names, and undoes each rename and removal of a directory.

- A listing during `rm -rf` would find directories gone whose removal it has not read. If the volume has changed, it reads the log again and keeps the names that it has found.
- Our first design had one ring for each user. A build's temporary files would then have expired the same user's directory records, and with them the paths in other users' records.
  Hence three rings: directories and ACLs, old files, new files. Inodes have no birth time; the older of the access and change times stands in, because reading changes neither.
- We nearly showed the owner every name. An owner cannot list another user's private directory, so a record also has the owners of the private directories above it.

## Bounds

A bound for each user alone is no bound in a volume that 30,000 users can write, and a move sends all records while it blocks writers. So a volume also has a bound, at which the largest ring loses a chunk.
A user can still expire their own records with 10,000 changes of the same kind. The listing then says so, with the user and the time.

## Cost

One server on 4 CPUs of a quiet machine, four alternating pairs, in µs of CPU for each call:

| | Without | With | Medians |
|---|---|---|---|
| The main job's mix, 60,000 calls a second, 3% audited, no maintenance | 54.1, 56.6, 57.8, 57.7 | 59.1, 56.5, 57.6, 55.7 | 57.2, 57.0 |
| Creations, removals and renames, 20,000 a second, 75% audited | 113.3, 116.9, 121.6, 114.1 | 119.4, 123.4, 125.6, 119.2 | 115.5, 121.4 |

The first row cannot resolve the cost. The second gives 8 µs for each audited call, which is 0.4% of the mix. The mix's p99 for mutations was 5.4 to 6.7 ms without the audit. With it, three runs had 4.7 to 6.1 ms,
and the first had 33.8 ms, and 19.7 ms for reads, at 89% of the CPUs. We did not find that run's cause.

On a busy machine, the last 100 records of a full log take 0.1 s, and `--user` takes 4.9 s for a server with 30,000 volumes. Moving an empty volume takes 0.04 s, also with one full ring, and 0.34 s with a full log.

**Tests.** `test_file_audit.py`, `audit_log_test.cc`.
