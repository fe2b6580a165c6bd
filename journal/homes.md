# Homes in the cell

## Problem

A login got its own mount, but nobody had logged in to a home inside it. sshd could not read `authorized_keys`, a key or a
cron job brought no token, a token outlived no screen lock, and a shell would hang in `chdir` during an outage. The old tests
called libpam directly, so they saw none of this. The new ones run Debian's `sshd`, `login`, `cron`, `pam_krb5` and
`pam-auth-update` on an overlay of the machine's root, in private mount and process namespaces.

Except where a figure is given, the rejected options below were reasoned about and not built.

## Who may enter a user's mount

Without `allow_other`, FUSE admits a process only if all three of its user IDs and group IDs are the mount's. sshd changes only
its effective ID; `crontab`, `sudo` and `newgrp` fail likewise. With `allow_other`, the daemon can refuse other users' requests, but
the kernel answers `stat` and `readlink` on cached paths without a request.

| Option | Verdict |
|---|---|
| `default_permissions` with a root of mode 0700 | The kernel would apply mode bits everywhere, in place of ACLs |
| Never cache the root's entries, so that each walk from outside names its caller | Costs a request for each absolute path. Used if others can reach the directory. |
| A closed parent directory | Free. The hook uses a POSIX ACL: root must own the directory in which it mounts, and primary groups can be shared. |

Two gaps remain for a mount that others can reach: inotify on its root needs no request, and a directory renamed into the root
keeps its cached entry for one lease. Also, an outage, or a user who stops their daemon, now stalls root's `df`.
Even a glob over the users' mounts hung in an outage, so a mount that has never reached the cell answers root's `stat` by itself.

## Keys and jobs

| Option | Verdict |
|---|---|
| The AFS custom: `system:anyuser l` on homes, and a public `.ssh` | Shows every user and their file names, and the login still has no token |
| A machine token that reads keys, or obtains users' tokens | Root on any lab machine would gain that for all users |
| A keytab that the user stores on the machine | Chosen. Keys, cron and batch jobs share it, and each user chooses which machines to trust. |

## Logins in an outage

A mount waits out an outage, so the login's `chdir` would too. Failing requests until the root first resolves would cover neither a
second login nor a dead home server in a live cell. Instead the hook looks up one name in the home with a timeout, and on a timeout
`/cell` is bound later, in the background. Three simultaneous ssh logins with the home's server dead took 2.6 s together.
Jobs wait instead, because they would otherwise run in the wrong directory.

Wrong guess: that `login --timeout 600` kept trying. With connections refused it failed after 1.4 s, and the user stayed anonymous
after the outage. The earlier test had read only a public file. Hence `login --wait`.

## The trash

GLib renames into the home's trash whatever has the home's `st_dev`, and gives up on `EXDEV`. Only virtiofs can give parts of a FUSE
mount their own `st_dev`, and a kernel mount for each volume would multiply connections. Copying on every rename between volumes
would break `rename`'s atomicity for all programs. So the daemon copies only if the target has the `.trashinfo` file that the trash
specification requires beforehand. The size is bounded because the kernel holds the mount's rename lock meanwhile.
`backup restore-files` builds its tree with the same code.

This copy was [removed in 0.5.0](limits-of-linux.md#the-move-to-a-trash-in-another-volume).

## Last use of a volume

A call sets a flag, and writes it only if it is clear, so the read path gains no clock read and no contended store. The volume
manager turns flags into times every 30 s, and commits one at most every 12 hours. Attribute reads do not count, or listing `/users`
would make every home look used.
