# Promises that the manual has added since 0.1.0

The independent tests of the clients and of the operator's tools each read their part of the manual at commit 8f9444e, and listed what it promises beyond 0.1.0.
They wrote none of it. Later testers added the sections for 0.6.0 and after. [What checks them](#what-checks-them) names the tests of the earlier lists, and the last list names them in each row.

## Clients

| Promise | Page |
|---|---|
| Without `outage_timeout`, calls to an unreachable server's read-write volumes wait until it returns, and cached parts of a release stay readable. | mount.md |
| After `outage_timeout` a call gives `ETIMEDOUT`, but data that `write` accepted and unlocks are sent when the server returns. | mount.md |
| `EINTR` means that nothing changed; if the change was sent, a caller that handles the signal waits 6 s for the result and then gets `ETIMEDOUT`. | mount.md |
| Writes queued at a failed `close` or a kill are still sent; if another machine changed the file, all but appends go to `failed-writes`. | mount.md |
| Accepted data that the server refuses is saved in `failed-writes/TIME-NAME/` and never deleted; applying its files in name order reproduces the writes. | mount.md |
| After a refused background write, every later `write`, `fsync`, unlock and `close` fails on the descriptors that were open. | mount.md |
| After a reinstallation of the cell with the same keys, paths lead to the new cell and open files give `ESTALE`. | mount.md |
| SIGTERM and `unmount --force` store dirty mapped pages and queued writes, or save them in `failed-writes` after 40 s without progress. | mount.md |
| `unmount --force` aborts only a daemon that does not run for 5 s; `cellfs unmount` waits out the busy period after the last `close`. | mount.md |
| After the daemon ends, calls on open files give `ENOTCONN` and mappings raise `SIGBUS`. | mount.md |
| `--no-wait` mounts without contacting the cell. | mount.md |
| A file open in `OldFiles/backup` survives later snapshots until its volume moves or its server restarts. | mount.md |
| The daemon uses about 700 bytes for each file that the kernel knows, and listings add none above 150,000. | mount.md |
| `close` waits at most 1 s for the stalled writes of other running processes. | posix.md |
| `pwritev2` with `RWF_APPEND` is atomic like `O_APPEND`; an unrecognized append is refused with `EIO` instead of overwriting another machine's bytes. | posix.md |
| A store to a mapping is durable at `msync` or at the end of an exclusive lock, and keeps other machines' writes to the same page. | posix.md |
| An LMDB database can be open read-write on one machine, or read-only on any number. | posix.md |
| A move to the trash in another volume copies up to 1 GiB and 10,000 entries, and is refused if a file is open for writing on any machine or a machine does not answer. | posix.md |
| `..` and `getcwd` follow another machine's move of a working directory, an open directory or their ancestors. | consistency.md |
| `O_TMPFILE` works, and changes the directory's modification time. | posix.md |
| An `fcntl` lock on a read-only descriptor that a child inherited ends within 250 ms of the holder's `close`; a directory lock excludes processes of the same mount. | posix.md |
| Once a volume's rename, removal or first release has returned, paths mean the new volume or release on every mount, while open files and working directories below the root stay. | consistency.md |
| A server's pause does not count toward a lock's 20 s lifetime. | consistency.md |
| A removed file counts against the quota only while it is known to be open on a reachable mount. | consistency.md |
| After a server crash a writer waits only for the clients that cached the volume, until each reconnects or its lease ends. | consistency.md |
| Without a callback, `sendfile`, `splice`, `copy_file_range` and mappings wait instead of returning old data or sizes. | consistency.md |
| In a release, a changed file gets a new inode number; inode numbers have 63 bits. | posix.md |
| Through a gateway, each user acts as themselves and never with a role, remote changes are visible at once, and a write is confirmed only when the cell has stored it. | samba.md |
| After a logout or expiry, open files buffer up to 16 MiB each; further writes, `fsync` and `close` wait for the next login, and other calls give `EACCES`. | mount.md |
| A mount renews its token, and adopts a new one after `cellfs login` or a replacement of the file; waiting programs then continue. | mount.md, samba.md |
| `cellfs logout` revokes the token and its copies, renewed ones included. | user-guide.md |
| `login --keytab FILE --keep-alive` keeps a job's token valid; on a lab machine, keys, cron and batch jobs use the stored keytab or another session's token. | user-guide.md |
| While a home's servers are down, a login gets its shell within 3 s and `/cell` fills once they answer; `cron`, `at` and Slurm jobs wait. | lab-machines.md |
| The hook runs without the session's environment, and another principal's ticket never replaces the user's token. | lab-machines.md |
| The hook retries for an hour in an outage, or a day for a job; its failure does not prevent the login. | lab-machines.md |
| A user's mount and token are removed within a minute of the user's last process; without systemd, at the next login or logout. | lab-machines.md |
| A dead daemon is replaced within a minute or at the next login, and running sessions can enter `/cell` again. | lab-machines.md |
| Unlocking the screen renews the token; sshd accepts keys only from the user's own `authorized_keys`, which can stay private. | lab-machines.md, user-guide.md |
| `user revoke`, `disable` or `delete` of `admin` revokes `admin.token`; tokens of a later `cell init` are exempt from earlier revocations. | security.md |
| After `restore-cell` or `location vouch`, tokens of users whom the database lost are refused. | security.md |
| Running programs read a changed `ca.pem` at their next connection; `key retire` is refused while a location server signs with the key or does not answer. | security.md |
| A directory whose mode gives group and others nothing is private to its owner with everything below it, and only its owner can make it so. | access.md |
| A private file's name and attributes stay visible, `d` can remove it, and in a drop box `a` can read it. | access.md |
| An anonymous client gets no `r` from `i`, and changes only what the same mount or command created. | access.md |
| Each member of an owning group has the volume owner's rights. | access.md |
| What an administrator creates where the ACL would not admit them belongs to the replaced file's owner, or else the directory's. | access.md |
| Administrators enter only mount points that an administrator or operator created. | access.md |
| A hard-linked file follows the directory of its original name, then of its oldest one; its owner's links add `r` and `l` of up to 32 directories. | access.md |
| In a snapshot a deleted file keeps its last mode and follows its last directory's current ACL; a deleted private directory stays closed to the volume's owner. | access.md |
| An ACL or mode change reaches cached snapshots within 5 s. | access.md |
| A `--shared` mount enforces every mode bit; in a snapshot the current modes apply too, and only its owner opens a deleted file. | mount.md, posix.md |
| A maintainer can release a volume but not roll it back; an invitation works only on a node of its kind. | security.md |
| An administrative call is audited before it runs; on a full disk it is refused after a 256 KiB reserve, and on a stuck disk after 10 s. | security.md |
| `put` follows a symlink that its target names, but no symlink or mount point below the target. | file-commands.md |
| `mv` takes the new name itself, and refuses to move a file onto a directory, a path ending in `/` or a symlink that it cannot follow. | file-commands.md |
| A path inside a mount of another cell than the configured one is refused. | file-commands.md |
| No command replaces a mount point or creates `@sys`, or `OldFiles` or `.rw` in a volume's root. | file-commands.md |
| A killed `get` leaves only a local `.cellfs-partial-ID`, never a partial file under the final name; hard links become separate files. | file-commands.md |
| A running `get` keeps its backup snapshot after a newer one is taken, unless the volume moves or its server restarts. | file-commands.md |
| `rm` stops at an entry that another client replaced or moved out of the tree after it was listed. | file-commands.md |
| A command stops after 30 s without progress; `--timeout` replaces that for `put` and `get`, stalled pipes included, and limits the total of other commands. | file-commands.md |

## Servers and tools

| Promise | Page |
|---|---|
| With a standby, an acknowledged write is on both disks, or a majority has recorded that the standby is out of sync. | guarantees.md |
| Only an in-sync standby is promoted automatically, and two servers never both serve the volume, whatever is paused or cut off. | guarantees.md |
| If the primary is killed, frozen or cut off, reads resume after about 1.25 s and acknowledgements 5 s later, and programs get no error. | standby.md |
| Open files, locks, request IDs, quotas, snapshots and the backup chain survive a failover. | standby.md, guarantees.md |
| A primary whose disk stops, is rolled back, has damaged structure or leaves a write unanswered for 2 s hands the volume to the standby. | standby.md |
| A failure of the standby's server or disk pauses mutations for at most 1.6 s. | standby.md |
| With one of the two servers silent and no majority, calls wait; while both run they need no location server, except once after a restart. | standby.md |
| `add-standby` returns when the standby is in sync; automatic placement spreads standbys and prefers another zone. | standby.md |
| With `default-standby on`, each new volume has a standby, or its creation fails. | standby.md |
| A returning server becomes the standby and catches up; after 30 s without it, or without space, the standby is rebuilt elsewhere; `status` lists volumes with one copy. | standby.md |
| A rebooted machine neither serves nor takes over until both copies were compared or the other partition is retired. | standby.md |
| A job that a failover interrupts fails and can be repeated. | standby.md |
| `check run` verifies both copies, replaces damaged data from the standby (also an evicted one), and reports and refills a damaged standby. | standby.md |
| Damaged structure is restored from an evicted standby that lacks no change; any other standby becomes a removed volume after the repair. | standby.md |
| A move to the standby's server exchanges the roles and copies nothing if the standby is in sync; after another move the standby catches up. | standby.md |
| During a restore or `accept-loss` the standby keeps the old contents until they are replaced, and is then copied again. | standby.md |
| A replaced standby keeps its copy, for `promote`, until the new one is in sync. | standby.md |
| `remove-standby` deletes the copy only after the primary has shown that its own is intact. | standby.md |
| After the primary's disk is lost and retired, `volume promote` continues from an out-of-sync standby with its snapshots, if that is newer than the release. | standby.md, recovery.md |
| A standby keeps its contents while it catches up, and while its server receives a full copy or a move of the volume. | standby.md |
| Without `--discard-current`, `backup restore` refuses a lost volume whose standby is newer than the backup; `restore-server` continues from that standby, or skips the volume while its disk neither answers nor is retired. | backup.md, recovery.md |
| A standby gets the intact files of a snapshot that precedes a repaired loss of metadata; a move fails if that snapshot is the release or visible to users. | jobs.md |
| CPU, link and disks are shared equally among backlogged users, whatever their client counts; a light user goes first, and a lone user gets everything. | overload.md |
| Programs on a mount see overload as a delay, never as an error. | overload.md |
| A call that ends as busy was not executed. | scheduler.md |
| Consensus is never shed; leases and invalidations need no credit, are not capped, and overtake file data. | scheduler.md |
| Maintenance gets a minimum share of CPUs (8%), link and each disk, and about 45 MB/s on saturated event loops. | scheduler.md |
| `top` answers while the server's disk is stuck, and lists the costliest users, the refusal reasons and the caps. | overload.md |
| `user cap` limits calls and bytes per second on each server and survives a restart; `user uncap` takes effect at once. | overload.md, CHANGELOG.md |
| Buffers and calls in progress stay within 400 MiB (at least 32 MiB a thread), of which a user holds at most half of what is free. | scheduler.md |
| Busy replies take at most 200 ms on a full link of 20 Mbit/s or more, apart from the listed known violations. | README.md, guarantees.md |
| While three or more users saturate a release's copies, the cell doubles them on idle servers, up to `max_temporary_replica_count`; one heavy user gets none. | software.md, configuration.md |
| Idle temporary copies are removed after `temporary_replica_idle_timeout`, but none that has the current release while no configured copy serves it. | software.md, jobs.md |
| A release waits at most 0.5 s for temporary copies, and one that is behind serves nothing until it has caught up. | software.md, jobs.md |
| P2 holds and open files keep their release while temporary copies are added and removed. | guarantees.md, software.md |
| `volume show` lists temporary copies, and `add-replica` makes one permanent. | software.md |
| Without a majority no temporary copy is added or removed; a server that is 90% full takes only small ones, and from 98% none. | software.md |
| `status` names a hot read-write volume; `balance --load` moves volumes off servers above the tolerance and keeps a tenth of each disk free. | software.md, jobs.md |
| Programs of 0.1.0 and of this release refuse each other. | upgrade.md |
| After the documented procedure, volumes, tokens, configuration files, repositories and client caches of 0.1.0 work without a further step. | upgrade.md |
| Between releases with the same protocol, nodes upgrade one at a time and clients at any time. | upgrade.md |
| A replay of a logged location command has the same result after an upgrade. | location.md |
| Every command exits with 0 if done, 1 if it failed with no effect, 2 for wrong usage, and 3 if the outcome is unknown or partial. | operations.md |
| Recovery commands that run twice, late or concurrently lose no acknowledged write, unless its disk was destroyed or the operator named its volume. | guarantees.md |
| A file server that was off for over 5 s serves read-write volumes only after it reaches a location server that was in a majority, or after `server vouch`. | operations.md |
| An empty directory that has held a partition is never formatted automatically, serves once its disk is mounted, and is replaced by `partition add` without a restart. | recovery.md |
| `restore-server` restores a volume only if it is still lost, and skips with status 3 those of a disk that is neither replaced nor retired. | recovery.md |
| `backup restore-files` restores in place with owners and ACLs, keeps what it replaces as `NAME.replaced-ID`, and replaces a directory or mount point only with the same type. | backup.md |
| While a pack cannot be listed, every restore exits with 3; if the pack with the newest dump was deleted, the restore fails until `--date` selects an older one. | backup.md |
| A restore in place copies the intact snapshots or fails, and the release keeps its contents; if no copy of it is left, the restored contents are released. | backup.md |
| Retention keeps the two dumps between which damage appeared or changed or the structure was repaired, and each kept day's nightly dump unless `keep_daily` is 1. | backup.md |
| `backup verify` rebuilds damaged pack indexes, reports a deleted pack, and clears the mark of a dump that is readable again. | backup.md |
| A full repository can be pruned, with its `reserve` or a `--spill-directory`, also after an interruption. | backup.md |
| `backup abandon ID` deletes the snapshots that file servers keep for a discarded repository. | backup.md |
| `check run` also repairs data that only snapshots or earlier releases hold, and exits with 3 if a read-only copy is unreachable. | recovery.md, CHANGELOG.md |
| `volume promote` takes each range from a copy that can read it, and exits with 3 if none can. | recovery.md |
| After `location vouch`, volume changes that running file servers know are recovered, and no ID of a lost volume, user or group is reused. | recovery.md |
| `restore-cell` is safe to repeat, refuses a healthy cell, and names a later repository's conflicting entry `recovered.ID`. | recovery.md, jobs.md |
| After the loss of only the location disks, volumes keep their current names, contents and releases, also those created, moved or failed over since the backup. | recovery.md |
| A rename, a removal and a first release return when every mount follows the change, or with status 3 after 30 s. | volumes.md |
| Moves, releases and restores reserve their space first; a full partition still serves reads, removals and moves away, and restarts. | jobs.md, storage.md |
| A job on a stuck disk fails after 5 minutes without progress, or at once if it is cancelled before the handoff. | jobs.md |
| An OpenAFS import reserves every ID in the volume, and a repeated one keeps and reports an owner or quota that was set since. | openafs.md |
| `user import --sync-groups` leaves each named group with exactly the listed users, keeps member groups, and refuses system groups. | users.md |
| A stuck log disk stops only audited calls, and `status` reports it. | operations.md |
| A nightly run that is frozen or waits for its disk is killed after `hang_timeout`, and scrubbing makes up for missed nights. | configuration.md |
| A later backup of the same day keeps that night's snapshot and dump. | jobs.md |
| One damaged commit or sector in the log loses nothing, and both copies of each table are verified every 6 hours. | storage.md |
| `server drain` never drops a release's only copy, and `status` reports a release that no copy has. | CHANGELOG.md |

## Protection, added in 0.6.0

The independent test of protection listed these. They replace the rows above on rebuilds after 30 s and on `default-standby`.

| Promise | Page |
|---|---|
| A cell from `cell init` with two or more file servers gives every volume a standby, unless the inventory declines. `default-standby on` covers existing volumes, and `remove-standby` exempts one. | protection.md |
| `status --wait` succeeds only when every volume has its copies, in two zones if the file servers span several. | protection.md |
| The sync site changes only what loses nothing, and never restores from a backup. | protection.md |
| Rebuilds begin within 15 s of a server's silence, and at once if it returns with an empty disk. A returning server gets back the standbys that are not finished. | protection.md |
| With the policy on, read-only copies on a lost server are replaced. | protection.md |
| A standby leaves its volume's zone, a draining server, slow hardware, and a disk that stays over 90% full. It stays in sync until its successor has a copy, and the catch-up usually takes under a second. | protection.md |
| A rebuild fills a disk to at most 90%, or to 98% with very small volumes. | protection.md |
| A planned stop hands each volume to its in-sync standby, unless that is on a full disk, and starts no rebuild for 30 minutes. The server gets the volumes back. | protection.md |
| `status` names the volumes whose only current copy is on a server that is down. | monitoring.md |
| Open files and locks survive a handover, and a dead client's lock is not prolonged by one. | protection.md, standby.md |
| `server restart --all` restarts one node at a time, location servers first, and continues only while the cell is protected. Programs see only short pauses. | protection.md, upgrade.md |
| A cell upgrades from 0.5.0 one node at a time. | upgrade.md |
| A disk or link that is ten times slower than its peers loses its copies, gets no new ones, and is reported. An overloaded server is not slow. | protection.md |
| `cell init` and `status` warn if one zone holds half of the location servers or more. | protection.md |
| `zone retire` refuses while a node of the zone runs, and otherwise leaves a healthy cell or names the volumes that need a restore. No client keeps cached data that only the lost zone had. | recovery.md |
| A standby does not take over from a primary that has been down since a location server's machine rebooted. | standby.md |

## Added in 0.7.0 and 0.8.0

The [independent test of the promises](independent-test-of-promises.md) listed these. Names without `test_` are scenarios of the fault campaign, which check a recorded history under random faults.
The other tests check examples or forced orders of events. The mapping is by the tests' names and a sample of their code, not by a mutation for each row.

| Promise | Page | Checked by |
|---|---|---|
| With `--write-behind`, `fsync` of any file or directory, an `O_SYNC` write and an unlock return when all earlier changes of the mount are durable, also without the lease. | write-behind.md | `leases*`, for `fsync` of a directory; `test_write_behind_orders.py`, `test_write_behind_faults.py` |
| Another mount, a release and a snapshot see every change that has returned. Nightly backups and hourly snapshots do not wait. | write-behind.md | `leases*`, `test_write_behind_history.py`, `test_write_behind.py` |
| After a crash of the client, the volume has a prefix of its changes. | write-behind.md | `leases*`, `test_write_behind_history.py` |
| A server's crash, power loss, failover or move loses none of them. | write-behind.md | `leases*`, `rebuilds`, `test_write_behind_faults.py` |
| A change beyond the rights or the quota fails at once. | write-behind.md | `test_write_behind.py` |
| A client that was cut off sends its changes unless another has changed the volume. Refused ones are saved, and reported on every open descriptor. | write-behind.md | `test_write_behind_faults.py`, `test_write_behind_orders.py` |
| The backlog is bounded, and others wait at most 20 s for a dead holder and 60 s for a slow one. | write-behind.md | `test_write_behind_orders.py`, `volume_hold_test.cc` |
| Delegated locks exclude and are reported like the server's, survive a restart, a move and a failover, and their unlock makes the writes under them visible. | consistency.md | `leases*`, `rebuilds`, `test_mount_local_locks.py` |
| A frozen holder of a delegation loses its locks after 20 s, and grants no other. | consistency.md | `test_mount_local_locks.py`; `absent_mounts` by chance |
| Stores without `msync` are visible to the next machine that maps the file read-write, and undo none of its writes. | posix.md | `leases*`, `test_mount_mapping_lease.py` |
| SQLite works on several machines, also in WAL mode, and keeps each `COMMIT`. | posix.md | `leases*`, `test_mount_sqlite*.py` |
| After a handover, a write is acknowledged only when both copies have it, unless the catch-up takes over 3 s. | protection.md | `test_writes_after_handovers.py` |
| After the database shows a rebuild as finished, the loss of another server loses nothing. | protection.md | `rebuilds` |
| A connection that migrates between event loops loses and reorders no reply or notification. | scheduler.md | `cpu_division`, `connection_migration_test.cc` |
| A server's only user gets more of its link, and another user's first call ends that. | scheduler.md | `overload_test.cc`, a simulation; by hand on a real link |
| Every removal, rename and ACL change is recorded in its own commit, and one user's flood displaces no other's records. The owner sees no private names. | audit.md | `test_file_audit.py` |
| `user sync` follows the directory by entry ID, deletes nothing, grants no role, and changes nothing after an incomplete or drastic result. A reused name inherits nothing. | ldap.md | `test_user_sync.py`, with OpenLDAP only |
| The off-site copy is encrypted, never deletes or overwrites, survives an interruption, and restores a cell from the key alone. | offsite.md | `test_offsite.py` |
| A changed volume gets an hourly snapshot, which survives a failover and gives way on a full disk. | volumes.md | `test_hourly_snapshots.py` |
| A share opens one tree, follows renames, and shows no other name. | user-guide.md | `test_share.py`, `test_sharing.py` |
| `file restore` replaces newer work only on request, and reopens no file to others. | user-guide.md | `test_file_restore.py` |
| A job token outlives a logout, has no role, issues no token, and ends with the account. | batch-jobs.md | `test_delegated_tokens.py` |
| A gateway acts as each ordinary user, confirms only stored writes, and loses its tokens when it is revoked. | samba.md | `test_gateway.py`, with MIT Kerberos and `smbclient` only |
| A file server's token reads only the volumes that are assigned to it, and makes no file calls. | security.md | `test_server_token.py` |
| A login warns at 90% of the quota, and `group usage` counts each volume once. | volumes.md | `test_usage_reports.py` |
| A cell of 0.4.1 or later upgrades one node at a time, with pauses of a few seconds. | upgrade.md | `test_upgrade.py`, which needs the old programs; by hand from 0.4.1 and 0.7.0 |

## What checks them

The first release's list has about 330 promises. This table covers those and the first three sections above, by area. [Guarantees](../docs/internals/guarantees.md) has a row for each promise of the brief.

| Area | Recorded histories under faults | Examples and forced orders |
|---|---|---|
| Acknowledged writes, retries, callbacks | Every scenario | `coherence_test.cc`, `receipt_test.cc`, `test_server_restart.py` |
| The mount and POSIX behavior | `healthy_mounts`, `lost_callbacks`, `mount_outages`, `absent_mounts`, `mixed` | `test_mount_*.py`; pjdfstest by hand |
| Locks and removed open files | The same, and `long_outages`, `leases*` | `lock_test.cc`, `test_mount_locks.py`, `test_open_files.py` |
| Releases and read-only copies | Every scenario; `broken_minority` for the 10 s | `test_replica_failover.py`, `test_release_visibility.py` |
| Location changes, users and groups | `mixed`, `partitions`, `membership`, `no_majority`, `administration` | `test_location_faults.py`, `test_administration.py` |
| Claims, jobs, moves and snapshots | `racing_tools`, `repairs`, `administration`, `slow_reboot` | `test_job_faults.py`, `test_volume_jobs.py` |
| Storage, power loss, full disks and quotas | `power_loss`, `crash_points`, `disk_errors`, `bit_rot`, `full_disks`, `leases_and_blackouts` | `test_damaged_data.py`, `test_quota_accounting.py` |
| Standbys and protection | `standby_*`, `planned_stops`, `zone_outages`, `rebuilds` | `test_standby*.py`, `test_protection.py`, `test_zone_retirement.py` |
| Backups, restores and recovery commands | `repairs`, `restores`, `promotions`, `recovery_commands`, `lost_disks` | `test_backup*.py`, `test_restore*.py`, `test_lost_*.py` |
| Overload | `hardest_case`, `retry_storm`, `storm_with_crashes` | `test_overload.py`, `test_user_caps.py`, `test_top.py`. Equal shares and the p99 are only measured by benchmarks |
| Access control | `restarts`, only for the revocation of a cached right | `access_test.cc`, `test_access_defaults.py`, `test_kept_revocations.py` |
| Tokens, roles and logins | None | `test_roles.py`, `test_credentials.py`, `test_kerberos.py`, `test_mount_login.py`, `test_mount_homes.py` |
| Imports | None | `test_import_afs*.py`, `test_identity.py` |
| Commands, limits and monitoring | None | `test_command_line.py`, `test_bad_input.py`, `limits_test.cc`, `test_monitoring.py`, `test_alerts.py`, `test_manual.py` |
| Stored formats and packages | None | `test_stored_cells.py`; `tests/install` by hand |
| 25,000 clients, 60 servers and 300,000 volumes | None | [Benchmarks](../docs/internals/scaling.md) with scaled-down volumes. Nothing has stored 400 TB |
