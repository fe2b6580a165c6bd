# What fallocate reserves

## Problem

`fallocate` only checked the quota. Two calls of 16 MiB succeeded in a volume of 24 MiB, and a write into the second range then failed. Programs call it so that this cannot happen, above all before they map a file.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Write zeros into the holes | Needs no format change, but doubles the writes of every program that preallocates, and cannot reserve beyond the end of the file |
| `EOPNOTSUPP` | glibc then writes one byte in each block. The quota counts bytes, so that reserves nothing |
| An extent kind for unwritten data | One node for each 256 KiB, and earlier servers would read it as lost data |
| One counter for each file | A write elsewhere in the file would use up the reservation |
| A list of the unwritten ranges | Random writes fragment it without a bound, and it is part of the inode |
| **The reserved ranges, written or not, and a count of their holes** | Chosen |

The ranges are in the extended attribute `cellfs.reservation`, and the count is `Attributes.reserved_bytes`, so moves, standbys and dumps carry both without a new record.
A write counts the reserved holes in its chunks before and after. A file without a reservation pays one comparison, and the attribute is removed with the last hole.

Disk space is checked but not reserved: storage is copy-on-write, so even an overwrite can find the disk full.

## What we missed at first

- A mapping's fill of a hole fails in a full volume. That gave `SIGBUS` to exactly the programs that had called `fallocate`. `SeekFile` can now count reserved holes as data.
- Zeroing a range as a punch followed by a reservation could erase the data and then fail. It is one call, which checks the quota first.
- A server of 0.4.1 stores the count without charging it. A local flag for "charged" was wrong too, because a standby copies its primary's total. So after such a mix the usage can be off
  until the next check corrects it, and a commit clamps it at 0.
