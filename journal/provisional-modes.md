# The mode of a mount point that has not been entered

## Problem

Listing `/users` must not contact the homes' servers, so an unentered mount point showed 0755. `cp -a` and `rsync -a` read the mode before they enter, and copied a 0700 volume as 0755.
A mount point whose volume had become inaccessible kept its last mode too.

`ls -l` and `cp -a` send the same requests, so the mode has to be 0700. On a shared mount the kernel checks path walks against that mode, and it sends the same GETATTR for a walk as for `stat`.

## Options

| Option | Verdict, by reading `fs/fuse` of Linux 6.12 |
|---|---|
| Store the mode in the mount point | Wrong after a `chmod` of the volume's root |
| 0711 | Still more open than 0700 |
| Read the caller's system call | `stat` of the mount point and of a file below it look alike, and untraced callers would be refused |
| 0700 with a timeout in the LOOKUP, so that any GETATTR is a permission check | A concurrent LOOKUP raises `attr_version`. The kernel then drops the real mode, and refuses the walk |
| **Use that race on purpose** | Chosen |

`fuse_do_getattr` fills the caller's `stat` from the reply, but updates the inode only if `attr_version` has not risen meanwhile. So the mount invalidates the attributes, and then replies 0700.
`stat` sees that. The inode keeps the 0755 of the LOOKUP, the walk passes, and the daemon checks the real mode as before.

## Limits

The copy of an unentered 0755 volume now gets 0700. A root without write permission still shows its owner's bits. On a shared mount, `statx` with `AT_STATX_DONT_SYNC` sees 0755.
