# Sharing one directory, and nothing else

## Problem

Access needs `l` on every ancestor, and a new directory copies its parent's ACL. So the guide's recipe (`l` on the home) let colleagues list every
directory that was created there later, and publishing `public_html` let anyone list the home. The independent trial as a professor also got `EACCES`
twice from that recipe. In the course recipe (`li` on one directory), two students' `cp -r homework1` merged without an error, and `zip`, which renames
a temporary file, left an empty archive that its author could not remove. The options below were reasoned about, not built.

## Passing through

| Option | Verdict |
|---|---|
| Stop inheriting entries that are exactly `l` | The home's top level stays listable, and stored ACLs change their meaning |
| Need no right on ancestors | Removing someone from the root would no longer close the volume, and inode numbers can be guessed |
| `t` like the POSIX search bit: any name can be looked up | Guessed names give sizes, times and symlink targets, and with inode numbers nothing needs guessing |
| `t` answers `EACCES` for other names | Programs that look upward for an optional file treat that as an error; Apache does for `.htaccess` |
| `t` shows only subdirectories that admit the caller, and the rest is `ENOENT` | Chosen |

`t` is bit 128, which AFS does not use, so no stored ACL has it. Servers of 0.4.1 ignore it, which denies.

A hidden name must not be cached as missing. Clients keep a directory's entries while its data version is unchanged, and an ACL change leaves that
version alone, so the name would stay missing after it was shared. The server therefore omits the directory's status from such a reply, which makes every
client, also an old one, cache nothing. The price is one call for each miss. Invalidations already withheld names from holders without `l`.

The check that a rename widens nobody's access compared `l` along both paths. It now compares passage. Otherwise a member could have moved another's
directory below one that others can only pass through.

## Coursework

| Option | Verdict |
|---|---|
| Let `i` also rename and remove one's own files | Changes stored drop boxes, and two students still cannot both submit `homework1` |
| A shell loop of `mkdir` and `acl set` | 600 commands, and each directory inherits `read` for the class unless the parent is closed first |
| Four commands to create, close, collect and return | Closing is one ACL change, and `file get` and `file put` do the others |
| `drop-box open`: one directory for each member, below one with `t` | Chosen. 37 to 43 ms for 300 students, in a local cell on two CPUs |

The first plan gave each student `write`. But a file counts as a submission, which the staff can read whatever its mode, only if its creator lacks `r`. With
`write`, one student's umask of 077 would have stopped `file get` for the class. So they get `lidwk`. Mode 0000 had the same effect, and no longer hides a submission.

An independent test found that a second run changed only each member's top directory, so after `--read-only` students could still write in their subdirectories.
It also took any directory with one member's name in it for a drop box, and replaced its ACL. The command now changes each member's tree, and recognizes a drop box by a member's ACL.

Two further finds of that test were fixed later: [a reopened sibling](bugs/passage-reopens-siblings.md), and [a hard link that changed a closed submission](bugs/hard-link-changes-submission.md).

Existing `li` drop boxes are fixed too: `i` alone no longer extends to a directory that another user submitted. Giving the creator an ACL entry of their own
instead would have outlived the removal of the class's `i` at the deadline.
