# Old data, today's access

## Problem

The independent trial as an operator removed a user from an ACL. The user read the files again after `volume rollback` and after `backup restore-files`, and no command said so.
Restores of whole volumes did the same. The options below were reasoned about, not built.

## Restores

| Option | Verdict |
|---|---|
| Keep the present ACL | A restore could not undo a careless grant, and would show deleted files to those who were admitted later |
| Close everything that was deleted, as snapshots do | The most common restore would lock a project's members out, and operators would pass the option by habit |
| Give what both the backup and the present allow | Chosen |

Memberships are unknown to the comparison, so it errs toward less: if a user's entry was replaced by their group's, the restored directory admits neither, and the command reports it.
The volume's owner keeps their rights.

Comparing inodes is not enough. `restore-files` and editors create new inodes for the same path, so whatever has the path now limits too. A move into a
closed directory is a revocation, and so is `chmod 600`. Such a file can only come back private. The first version left it with its owner, who may be the very
user it was taken from; it now passes to the volume's owner in that case.

A deleted directory was the hard case, because its last ACL was gone. The [access history](private-modes.md) now records it, but only if it differs from what a new directory would
inherit. So `rm -r` of an ordinary tree writes nothing, and the absence of a record means "as the parent". The history no longer drops records that precede the oldest snapshot, since
dumps are older. It is bounded as before, and an overflow or an unreadable inode closes the file.

One filter on the file server serves all commands. A restore in place passes through it under the claim that blocks writes, so no revocation can slip by. `restore-files` asks
before the copy and again before it publishes, and stops if the answers differ.
In a local cell on two shared CPUs, a restore of 51,000 inodes took 1.2 to 2.0 s with the filter and 1.2 to 2.5 s without, so its cost is below the noise.

What remains: a volume that is lost knows nothing. A replacement that was restricted and then deleted too leaves no evidence for the inode in the backup.

## Rollbacks

A release is a snapshot of the read-write volume, which copies hold under the same ID.

| Option | Verdict |
|---|---|
| Publish a new snapshot with the old data and restricted ACLs | History is linear, so the live volume would pass through the old contents, and a crash would leave it there |
| Judge the old release by a newer snapshot too | A copy that is added later lacks that snapshot, and a copy of 0.4.1 would silently serve the old access |
| Put the restrictions into the location entry | Unbounded after a recursive change, and old copies ignore them too |
| Refuse the rollback if it would let someone read what the volume has closed | Chosen. The check reads every inode: 91 to 102 ms for 51,000, against 19 to 21 ms without it |

The cost: an operator who needs both the old contents and a newer revocation restores or corrects the read-write volume, and releases that.
