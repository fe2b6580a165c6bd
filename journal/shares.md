# A share is one entry that applies to a tree

## Problem

The guide's recipe was `acl set --recursive --parents`, which copies an entry into every directory. In a trial as a professor, a directory that was moved into the
shared one stayed closed. The reverse was worse, and nobody had noticed it: a directory that was moved out kept the entry, and since the colleague has `t` on
the ancestors, it stayed open wherever it landed beside the share. The options were reasoned about; only the chosen one was built.

| Option | Verdict |
|---|---|
| `share` as a recursive `acl set`, to be repeated after a move | Does not meet the requirement, and leaves the hole on the way out |
| The mount rewrites the ACLs after a rename | Not atomic, and other clients and SMB would have to do it too |
| The server rewrites them in the rename | One commit of unbounded size. A background job leaves a window, and needs its own recovery |
| An entry that applies to its whole tree | Chosen |

Every access check already loads the ACLs of all ancestors, cached as an `AclPath`, and a change of an ACL already ends the volume's callbacks. So the shares are
added once, when that path is loaded, and a check costs what it did. Snapshots need nothing new: their rights are those of then and of now.

The entry is marked by a right, `s`, and not by a new field, so dumps, standbys and `acl copy` carry it as they are. A server of 0.6 refuses to store it. If one gets it
by a failover or a move, it applies the entry to that directory and to new ones below it, which is never more than was shared there. `unshare` removes those copies.

## What an inherited entry breaks

With copied entries, editing a subdirectory's ACL closed it. With an inherited one, `acl set sub ben none` would succeed and change nothing. A warning is no fix, so the
commands add a barrier, a negative `s`. "The nearest entry for that principal wins" needs no barrier, but fails twice: a leftover `t` would block a later and wider share, and
a drop box would open to a share with any other group that has the students.

- **Drop boxes.** A course that is shared with the class would show every submission. A directory with `i` and no `r` blocks all shares. That alone fails for returned work, which has `rl`,
  so `drop-box open` also adds a barrier.
- **Renames.** The check that a rename widens nobody's access, and the one that decides whether callbacks end, compared only passage. They now compare the shares too.
  The first then refused a colleague's move of a file into a directory that a third user could only pass through, so `t` no longer counts there.
- **Restores.** A directory that had been moved out of a share since the dump would return into it. The revocation filter gives it a barrier.
- **Denials** are passed down with a share. Otherwise a directory that is moved in would give a group's rights to the one member who was denied them.

With 50,000 files in 2,000 directories, `share` takes 0.2 s, nearly all of it to find what stays closed. `shares` and `unshare` take 0.1 s.

## Not built

`shares` walks the volume, and lists only what a user has given. Listing what one has received needs an index over all volumes.
