# What a backup host's token may destroy

**Problem.** The operator's evaluation destroyed a volume and its snapshots within seconds, with `volume remove --retain 1s` and a backup host's token. That host also holds the
repository, so whoever controlled it could destroy both copies of everything. We then read every method that admits the role.

| Route | Rule now |
|---|---|
| `RemoveVolume`, with any retention | Needs the operator role |
| A restore in place, with or without `--discard-current` | Needs the operator role too. The file server checks each call, so the role cannot write into an operator's restore either |
| A restore of a volume whose disk is absent | The same. The disk may return, and a standby may be the last copy |
| `StartJob` alone, which can end a standby's term, reassign a lost volume or end the adoption of a surviving copy | The database refuses it for such volumes, under rule version 5 |
| `SetSnapshotLabels` | Only labels of repositories. The role can remove `restore/unfinished`, but no longer set it, which blocked releases |
| `CloneVolumes`, which can move any label and prune any prefix | Only `backup`, nightly and repositories' labels, and new names. At least one nightly snapshot stays |
| Rename, purge, `accept-loss`, file calls | They were refused already |
| `RepairVolume` | Unchanged: it takes a snapshot first, and accepts only data with the stored checksum |

**Rejected.** A minimum retention of 7 days for the role. It only delays the loss, and a restore in place has that retention already. No part of a nightly run removes a volume.

**Wrong guess.** We first meant to refuse every restore of an existing volume in the database. But the nightly check restores a volume with damaged structure from its standby.
So the file server admits the role for a volume that it has itself marked as needing repair, and keeps the replaced copy for 7 days. The role cannot cause that mark.

**What remains.** The role can expire nightly snapshots, delete its own repository, fill disks with new volumes and delay writers with claims.

**Cost.** `restore-server` needs an administrator's token, or both roles. The commands before it in each procedure needed the operator role already.

**Test.** `test_backup_role.py`.
