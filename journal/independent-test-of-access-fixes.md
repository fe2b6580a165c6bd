# The independent test of the access fixes

A tester who had written none of them read four commits, and ran the real programs as users of local
cells: 52161649 (a pull's host, and who decides a move), 0946d2b7 (overlapping user syncs), da1e2f94
(the cell of an off-site copy) and 7848d2fc ([what a share hides](what-a-share-hides.md)). All five
findings are in the last, and are fixed. Each has a test in `test_share.py` or
`test_file_restore.py` that failed before.

| Finding | Kind | Found by |
|---|---|---|
| After a repair of lost metadata, a colleague's listing of snapshots never ended, and so neither did `file versions` | Regression | Reading: `kStale` was retried as "the snapshot was just deleted", but it also means "precedes a loss of metadata" |
| On a mount of 0.7.0, a colleague's store into a mapping hung when the volume was full, where it had raised `SIGBUS` | Regression | Running the old mount against the new server |
| [A snapshot's name passed to another snapshot](bugs/snapshot-name-passes-to-another.md) | Regression | Reading |
| [Anybody got the remaining quota from an unlock](bugs/unlock-reveals-remaining-quota.md) | Remaining leak | Looking for a way to recognize a writer, for the second finding |
| [A merge into another volume opened an unshared directory's files](bugs/file-restore-into-recreated-directory.md) | Remaining leak | Reading |

## The choices

**Snapshots that cannot be compared** are all listed, with their day. That shows how many there are.
Omitting them would take the versions away just when a repair may have lost the files.

**The old mount** got "nothing is left" from each mutation and "no quota" from `GetVolumeInfo`, and
gave up its lease and tried again for as long as they disagreed. It was still doing so after ten
minutes. Its request names no file, so the server cannot tell a writer from a reader by the request.
Telling everybody a remainder under 256 MiB would have undone the hiding for every small quota. So
the session remembers an inode that the caller could change, and the server checks that right again.
The old mount then gets the remainder as a quota of 256 MiB and a matching total. The test makes the
two calls directly. The real mount of 0.7.0 was run once: `SIGBUS` at 28 MiB of a 20 MiB quota, as
with a server of 0.7.0.

## What held

Each of these ran once, on a machine that was busy with other tests.

- A colleague's `df`, `cp -a`, `tar`, `git` (commit, gc, clone, fsck), SQLite in WAL mode and a
  sparse mapping of 400 MiB worked, also with `--write-behind` and on a mount of 0.7.0.
- A mount showed the real attributes and quota 6 s after the colleague joined a group that lists
  the root, and hid them 6 s after they left it.
- Members of a project saw its quota in `df` and `quota`, and their restores kept the modes.
- With two file servers of 0.7.0 and two new ones, moves in both directions, standbys, a handover
  and releases each took under 0.13 s.
- An off-site series of 0.7.0 continued incrementally, and both releases fetched it.
- `audit list`, `volume diff`, `group usage`, `volume list --usage` and `acl show` told a colleague
  nothing of the rest of the home.

| Cost | Result |
|---|---|
| `may_inspect_volume` among the file server's `perf` samples, for 20,000 small files | 1 of 5,391 for the owner, 22 of 4,103 for a project's member, 66 of 9,018 for a colleague |
| The new check for a writer, in the colleague's run | 2 of 9,018 |
| A colleague's first listing of snapshots after 50,000 new files elsewhere in the home | 2.6 s, and then 0.05 s. The owner's takes 0.04 s |

## Read but not run

The order of events in `DecideMove` and in two syncs was only read, beyond their authors' tests, and
no fault was found. Neither was SMB tried beyond its existing tests. Two consequences are accepted:

- A sync that goes on to refuse still stops an earlier one, such as an operator's run with
  `--max-removals`. That run fails with a message, and the manual now says to repeat it.
- A file server's first start after the upgrade has no stored addresses, so it cannot pull until a
  location server answers.
