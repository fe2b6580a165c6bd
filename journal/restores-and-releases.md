# A restore keeps what the release knows

**Problem.** `restore-server` took `root.cell` from last night's dump although its release, on other servers, had six more homes. The next release disconnected them, with no warning.
A restore in place and `accept-loss` did the same. And `restore-cell` [released drafts](bugs/restore-cell-releases-drafts.md) if it did not find the release.

| Option | Decision |
|---|---|
| Recovery continues from the release if that is newer than the dump | **Chosen** for `restore-server` and `restore-cell`. A release is a later snapshot of the same volume, so its files and ACLs are kept too, in one commit. `volume promote` shares the selection |
| Add the release's mount points after the restore | **Chosen** where the operator asks for old contents: a restore in place, `restore-files`, `--date`, `accept-loss` |
| Refuse a restore that lacks them | `accept-loss` cannot read the offline volume first, and the operator would have no way to restore `root.cell` at all |
| Refuse the first release after a restore | It covers every route in one place, but blocks `user import` until someone has recreated the mount points by hand |
| Merge them into the restored stream | Atomic, but it must invent inode numbers and link counts, and does not apply to `accept-loss` |

Mount points are added only if the release is newer than the restored state. Otherwise their absence is the newer fact. A release that a restore has renewed has a higher incarnation but
older contents, so across incarnations the choice of the source also compares the snapshots' times.

**Cost.** A restore in place of an older state lists the release's directories. The addition is a second step, so the restored contents have the label `restore/unfinished` until it has ended, and a release is refused meanwhile.
`restore-files` needs no label, because it adds them to its staged tree. It first did so after the exchange, and a kill in between left them only in the replaced directory.
A recovery waits while the only copies of a newer release are silent and not retired, as it does for a standby.
A directory that is added for a mount point has the release's ACL, less what the replaced volume had [revoked since](bugs/restore-adds-revoked-access.md).
`volume rollback` still publishes the older mount points, which is its purpose; the read-write volume keeps the newer ones.

## After the loss of the database

The file server used to ask the exported copies for the release of a rebuilt volume, and went on without an answer. Now the tool lists the copies on every registered server before the import,
and refuses if one is silent. The import keeps the release that it has found. This also covers a read-write disk that is lost together with the database, which the former code could not.

If no copy has the release, `restore-cell` renews it only if the volume has exactly the released version. Otherwise it reports the volume. It used to publish the drafts with exit status 0.

**Test.** `test_restored_mount_points.py`, `test_restored_releases.py`.
