# What `chmod` protects, and from whom

## Problem

A 0600 file was private, but a 0700 directory was not. A file that had been made private reopened in snapshots at its
next save, because editors replace the inode and a deleted inode fell back to its mode in the snapshot. In the other
direction, privacy locked out the owner of a drop box, and users whose files an administrator had restored.
The options below were reasoned about, not measured.

## Directories

The cached path of ACLs now also carries each private ancestor's owner, so a call by inode number needs no further
walk. Becoming private invalidates the whole volume in clients, as an ACL change does. Becoming accessible does not:
`tar` and `cp -r` create each directory as 0700 and widen it later, and nobody else can have cached its contents.

## Deleted files in snapshots

| Option | Verdict |
|---|---|
| A deleted file is open only to its owner | No state, but after a colleague's save nobody else can recover the previous version of a shared file |
| Judge it by the live file of the same name | An inode does not know its name, and a moved file has no successor |
| A tombstone for every deletion | Exact, but costs each `unlink` a record and needs a collector |
| A marker on the directory | Vanishes with the directory, and closes unrelated files |
| Record a change of privacy, owner or parent, if a snapshot has the inode | Chosen |

Temporary files, which make up most renames, are in no snapshot and cost no record. Records are in 256 buckets of 32, so a
move's record set grows by at most about 200 KiB and no collector is needed. [Restores](kept-revocations.md) later added removed directories' ACLs, of up to 32 entries each.
An overflowing bucket fails closed. Changes made under version 0.1.0 are not recorded.

## Drop boxes

The first idea was that `a` overrides privacy. That opens every collaborator's keys to a volume's owner. Recognizing a drop
box by its ACL is no better, since the owner can add an `li` entry at any time. Widening a submission's mode would make
`chmod` lie. So the server marks an inode when its owner puts it where they have `i` without `r`, and only then does `a` count.

## Hard links

`git clone` and `uv` link files into a shared directory, where nobody else could read them. The union of all directories' rights would let
anyone keep access through a link after a revocation, let colleagues change the private original, and open existing links at the upgrade.
So only a new link by the file's owner counts, and only for `r` and `l`.

## Administrators

`file put` cannot keep owners, because local IDs are not the cell's. So the server gives an administrator's file to the user,
but only where the ACL would not have admitted the administrator: as an ordinary collaborator they keep their own.

`rm --one-file-system` cannot stop at a mount point, since a FUSE mount has one `st_dev`. Checking rights when a mount point
is created fails too: the student may read the lab volume, and the administrator would delete it. A file server does not know how
a client reached a volume, so the client refuses. The server withholds `l` from an administrator on others' mount points, and only
then does the client ask who the owner is. Ordinary users' paths thus need no further call.

## Limits found in review

A volume's owner cannot remove a collaborator's non-empty private directory, and once it is deleted only an administrator can read it
in a snapshot. `cp -a` and `tar` as root set the owner explicitly, so what an administrator restores with them keeps the source's ID.
