# Inode numbers below 2^53

## Problem

`st_ino` was a 62-bit hash of the volume and view, plus the inode. Node.js stores it in a double, so 21 consecutive files had one value, and `npm pack` stored 20 of them
as hard links to the first. The key does not fit 53 bits: a volume ID has up to 44 after a recovery, inodes are never reused, and a release's file also has a version.

## Options

The probabilities are computed, not measured.

| Option | Verdict |
|---|---|
| The same sum, modulo 2^53 | No state, but not unique. Among 100 million files, about one colliding pair is expected, and two overlapping volumes collide in many files at once |
| Volume ID and inode in fixed fields | Exact until the first recovery. Snapshots and versions do not fit |
| A counter for each node | Changes when the kernel forgets the node, so git would read every file again |
| A hash for each file, checked against the live nodes | `tar` and `du` remember numbers of nodes that the kernel has forgotten |
| A table entry for each version of a release's file | Grows with every file that was ever looked up |
| **A table of ranges** | Chosen |

Each block of 2^24 inodes of a view gets one of 2^29 ranges: that of its hash, or the next free one. The table never forgets, so numbers are unique and constant for the life of a mount.
It has one entry for each volume or snapshot that was used. Two mounts disagree only on a block whose hash another block of the same mount has too: among 30,000 volumes, about one pair.

In a release, 12 of the 24 bits hold the file's version modulo 4,096, and a block has 4,096 inodes. If the kernel still has another version with that number, the new one takes the next.

## Cost

Every number changes once at the upgrade, so git and backup programs that compare inode numbers read their files once more.
