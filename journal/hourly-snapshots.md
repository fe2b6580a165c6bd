# Hourly snapshots, and restores by users

## Problem

Nothing that was written since the nightly run could be recovered, and an owner could not take a snapshot.

## Who takes them, and when

| Option | Verdict |
|---|---|
| The backup host calls `CloneVolumes` each hour | Needs that host and its role, and commits 128 volumes at once |
| The sync site plans them | Needs a majority |
| Each file server, for its read-write volumes | Chosen |

The labels are the only durable state, so standbys, moves and restores carry them without new code. A volume's hour starts at an offset that is a hash of its ID. So the
commits are spread, and a promoted standby neither repeats nor skips an hour. Each commit takes the same short claim as a clone, and is put off while the volume is claimed,
or is erasing a large file, which a snapshot would have to finish while users wait.

A server takes none in its first quarter of an hour, when its disks serve returning clients. That also keeps every test independent of the time of day, with the default configuration.

The labels are `hourly-TIME`, outside `user/`. A site's own cron job may have named snapshots `hourly-1`, which the server must not delete. An owner's are `owner/NAME`,
so that an owner, or malware with the owner's token, can delete neither an operator's nor the automatic ones.

## Expiry

The first rule was "delete it after a day". It loses the commonest case: a file lies unchanged for a week, so its only snapshot has expired, or expires in the hour after the
file is deleted. A snapshot now expires a day after its successor was taken, and the newest never does. It holds the current contents, so it takes no space.
At most two expire in an hour, so a clock that jumps ahead does not delete the whole day.

## Space

Under a tenth of free space, the oldest go first, 128 at a time, each after the last has been reclaimed. Deleting the volume that retains most would be fairer, but measuring
that reads every volume's change index on a disk that is already in trouble. A disk counts as short only if the server's own data exceeds the free space, or else a
shared disk that others have filled would never keep a snapshot.

A standby retains the same data, and only its primary can delete a label. So the reply to each lease renewal names the disks that are short. The first version counted only standbys
that were in sync. In the test, one write filled the standby's disk between two scans and got it evicted, and it then never caught up. An evicted standby now counts too, and
drops the hourly labels that its primary no longer has before it receives anything.

## Restoring

`file restore` is a copy by the client, with the user's rights and quota. A copy on the server could share the blobs, but would be a new mutation of unbounded size.

- A name is created exclusively. With `--overwrite`, the rename names the inode and data version that it may replace, so the server refuses it if someone wrote meanwhile.
  Exchanging the two files and looking afterwards needs no new field, but shows the old contents for a moment, and loses a write that arrives then.
- A snapshot shows a file's old mode, so restoring one that was made private and then deleted would reopen it. `SelectPrivateInodes` asks the access history.
- `file versions` compares bytes only if the sizes are equal and the versions differ. For a directory it asks which inodes changed between two snapshots, and walks up from them.
