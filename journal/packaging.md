# From an inventory to a running cell

## Problem

The first deployment procedure had four obstacles: a new cell had no root volume, so the
first mount failed; a typing error in a node's section appeared only when that server started, on another machine;
keys and data directories had to be given to a service account by hand; and `--new-cell` had no place in a systemd
unit. The options below were reasoned about, not measured.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who creates `root.cell`? | One more command: it can be forgotten, and another volume then takes ID 1, which restoring a cell relies on. The supervisor: its token may not create volumes | The sync site, while no volume ID has ever been allocated. Local cells use the same code |
| Where are sections checked? | Running each server with a check option: the administrator's machine has only the client, and the line would be that of a generated file | The readers moved to `src/base`, and read the inventory's own tables |
| How does a unit know that the cell is new? | A marker in the node's directory: installing that directory again on a wiped machine would create an empty database that votes | `cellfs node install --new-cell`, once, by a person |
| Does a package upgrade restart nodes? | Debian's default: unattended upgrades could restart a majority at once | No. The operator restarts one node at a time |
| How does Samba enter a mount? | A private mount of the share's account: Samba is expected to examine a share as root, whom the kernel refuses (not tried) | A shared mount below a directory of mode 0700 |

## Testing

A chroot proves the package lists, but has no systemd, udev or PAM login. So the packages are tested in an emulated
machine, which runs the manual's own code blocks in about four minutes. Two of its first runs lost minutes to work
that has nothing to do with cellfs: rebuilding the initramfs for `fuse3`, and `nmbd` waiting 90 s for a network.

The stored cell holds data directories only. The test makes new keys for it, so no certificate or token can expire.
