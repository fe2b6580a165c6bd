# The independent test of shares, restores, job tokens and the gateway

A tester who wrote none of these followed the user guide on fresh cells, read the code for access that was not granted, and forced each suspicion on the real programs.
Most findings are in two features that are each right alone: a restore into a share, a share after another share, a token whose user changes.

## Findings

| Finding | State |
|---|---|
| [`file restore` returned withdrawn files, unshared directories and drop boxes into a share](bugs/file-restore-reopens-share.md) | Fixed |
| [`file restore --overwrite` of a symbolic link overwrote the files of its target](bugs/file-restore-follows-symlink.md) | Fixed |
| [A job token had, or later gained, the administrator's role](bugs/job-token-has-roles.md) | Fixed |
| [`unshare` of a public directory cut off the shares made after it](bugs/unshare-ends-later-shares.md) | Fixed |
| [After the clock stepped back, hourly snapshots replaced earlier ones](bugs/hourly-label-after-clock-step.md) | Fixed |
| Whoever had a share, even `system:anyuser`, could list the names that the owner had given to snapshots | Fixed. They see `snapshot@NUMBER`. Hiding these snapshots would have kept a colleague from restoring from them |
| A restore into a directory that was created in place of a private one opens the old files | [Fixed in 0.8.0](bugs/file-restore-into-recreated-directory.md) |
| A colleague sees the volume's totals and quota, and the attributes of the directories above the share | [Fixed in 0.8.0](what-a-share-hides.md) |

Three smaller things were left as they are. `token issue --output DIRECTORY` fails only after it has issued the token, which `token revoke` removes.
`file restore` of a directory takes the newest snapshot that has the directory, and so restores nothing if that is younger than the deletion.
Over SMB, a reader's refused `rmdir` ends the owner's change notification for that directory.

## Tried without a finding

- **What a colleague learns.** `stat`, `mkdir`, `rm`, `mv`, `ln`, `file versions` and `file restore` give the same answer for a hidden name as for a missing one.
  `acl show`, `shares`, `volume diff` and extended attributes are refused above the share.
- **Links.** A file that the owner links into a share is readable, and not writable. One that is moved in, linked out and moved out is closed again.
- **After `unshare`.** Reads and writes through open descriptors fail, in `OldFiles` too, as do the colleague's own 0600 files and 0700 directories. No entry stays on the root.
- **Restores.** A file that became a directory and the reverse, a file with two names, paths with `..` or a trailing slash, and paths in `OldFiles` lose nothing.
  The guess that a volume's restore reuses inode numbers, so that `file versions` would find another directory, was wrong.
- **A standby of 0.6** stays in sync while hourly snapshots are taken and expire. After its promotion they can be listed and restored from, and `unshare` works.
  A share then no longer reaches its existing subdirectories, and opens nothing else.
- **Job tokens.** Renewals stop at the limit, to the second, and the token then expires.
- **SMB.** A reader cannot write, rename or remove. A colleague gets Previous Versions of the share, and of nothing else. 600 MiB arrived intact while the token was replaced about 14 times.
  With a directory open for one user, another's `rmdir` takes effect exactly if the ACL allows it.

## Not tried

Delete-on-close of a regular file that a second SMB user keeps open, because `smbclient` cannot hold one with that share mode.
Failovers, moves, full disks and a write during a restore were covered only by running the authors' tests and reading the code.
