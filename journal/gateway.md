# SMB as oneself: a mount for each user of a gateway

Most users sit at Windows or macOS. The former recipe made a share one cell user: in a trial, a user read over SMB a directory whose ACL denied him,
and his upload belonged to the share's account.

| Option | Why not |
|---|---|
| A Samba VFS module on the client library | Debian ships no headers for it, and it would repeat the mount's coherence rules |
| One shared mount that selects a token by the caller's ID | The kernel shares a mount's caches among its users |
| The PAM hook of lab machines, with `obey pam restrictions` | smbd holds no ticket to forward, and one smbd process can serve several users, so a mount namespace does not fit |
| **`root preexec` starts a mount for each user** | Chosen. Only this one was built |

`gateway connect` and `gateway maintain` share only files in `/run`, so a restart of the service ends no connection. [The tokens](delegated-tokens.md) have their own entry.

## What `mount --samba` changes

- **Every write is synchronous.** Windows ignores an error of `close`, which is where a mount otherwise reports a full quota or its own death.
  Samba's `sync always` was the first plan, but it is a setting that a site can lose. With no confirmed data in the daemon, a mount can be aborted at any time,
  and needs no `failed-writes`. It has no disk cache either, so the gateway stores no file data.
- **Every file shows the local user as its owner, with the `x` bit.** Samba checks mode bits before the file system is asked. It would refuse a colleague's
  0644 file that the ACL makes writable. `vfs_acl_xattr` can skip the check, but then creates every file as 0666. Without `x`, Samba refuses an open for
  "full control": 17 of smbtorture's lock tests failed so. `acl allow execute always` does not help there.
- **`OldFiles` names snapshots by their creation time.** `vfs_shadow_copy2` parses one format, and users choose their snapshots' names freely.

## Wrong guesses about Samba 4.17

- `fileid:algorithm = hostname` looked like a constant device number. It hashes the real one, and a second user deleted a file that the first had open.
  `fsid` works, because FUSE reports 0. It calls `stat` on every mount, so a test checks that another user's frozen mount delays nobody.
- `root preexec` runs after the VFS modules connect. `vfs_shadow_copy2` failed on the absent path until it got `shadow:mountpoint`.
- `kerberos method = system keytab` refused tickets for a service name other than the machine's. `dedicated keytab` accepts them.

## smbtorture

20 groups of SMB2 tests (locks, renames, streams, share modes, directories, creation, compounds) ran on a home and, as a control, on a local directory
with the same configuration. The same 93 tests passed on both, and none on only one. Those that fail on both need Windows ACLs, oplocks or quota files, or
expect what Debian's Samba does not do. Times after 2262 are clamped. `test_gateway.py` runs a part of the 93.

## 200 users

`bench/gateway_logins.py`, with the cell, the KDC, the gateway and the clients on the same 14 CPUs. A login is a whole `smbclient` that connects and lists the home.

| | Median | Maximum |
|---|---|---|
| First login, one at a time | 163 ms | 196 ms |
| Login of a user who has a mount | 109 ms | 144 ms |
| 100 first logins at once | 692 ms | 1,621 ms |

| For each idle, connected user | Memory (PSS) | Threads | CPU |
|---|---|---|---|
| smbd | 0.95 MiB | 1 | 0.002% |
| The mount and its watchdog | 6.0 MiB | 33 | 0.11% |
| `gateway maintain` | 0.04 MiB | 0 | 0.008% |

One client wrote 198 MB/s and read 364 MB/s, encrypted twice. An earlier run on busy CPUs had 5.5 MiB for a mount, and first logins of 195 ms.

So 200 users take 1.4 GiB and a quarter of a CPU. The threads looked like the limit, but nearly all sleep, and they are started early on purpose
(a user can reach `RLIMIT_NPROC` later). They count only against systemd's default `TasksMax`, which the package lifts for smbd. The mount was left as it is.
