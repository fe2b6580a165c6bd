# The independent test of write-behind

A tester who wrote none of [write-behind](write-behind.md) listed its promises, read the code for unlucky orders of events, forced those on the real programs, and checked
recorded histories under random faults. All seven findings came from reading. The random faults found nothing, before or after the fixes.

## The promises

1. `fsync` and unlock return only when every earlier change is durable.
2. Another client's call sees every change that has returned.
3. After the machine crashes, or is cut off beyond its lease, the volume holds a prefix of its changes. If the machine survives, the rest is reported and saved.
4. A server's crash, move or failover loses nothing.
5. Rights and quota are checked before a call returns.
6. The backlog is bounded, and shared use falls back to synchronous changes.
7. Clones, dumps, checks and moves never wait for the mount.

## Findings

The forced tests are in `test_write_behind_orders.py`, and each failed before its fix.

| Promise | Finding | Result |
|---|---|---|
| 1, 3 | [Only one flush learned of a lost backlog](bugs/lost-backlog-reported-once.md), and it could be the unlock at a close | Fixed |
| 1 | [`fsync` and unlock ignored other volumes](bugs/fsync-ignored-other-backlogs.md) | Fixed |
| 4 | [A batch of small changes made a commit of 9 to 15 MB](bugs/batch-exceeds-standby-frame.md), which put the standby out of sync | Fixed |
| 6 | A mount wrote 7 MiB over 1 Mbit/s, and another client's `file ls` failed after 30 s. A client that only renewed its lease blocked the volume without limit | The backlog starts at 512 KiB, and renewals end 40 s after a recall. Others can still wait for 60 s: see the [known issues](../docs/known-issues.md#delays) |
| 6 | The holder could restart those 40 s, with an unlock of inode 0. A second `AcquireVolumeLease` would have done so too, if the waiting calls paused for 1 s | Fixed: `volume_lease_test.cc` |
| 6 | Each restart revived a dead holder's lease, because reads did not end it. Readers waited another 20.1 s | Fixed: the server stores the expiry |
| 2, 4 | After a move or a failover to a 0.6 server, others read without a recall, and the backlog is refused. It is reported and saved | An upgrade step: no mount uses the option before all file servers are upgraded. No test, because it needs 0.6's programs |

## The record

In `test_write_behind_history.py`, two processes make random changes through one mount with the option. Each records the return time of every system call, and a digest of its
directory after it. The observers are a mount without the option, a second mount with it, and snapshots. The two mounts also write, and observers also start while the writers' mount
is frozen or cut off. A view must equal a state between the last call that had returned at its start and the call in progress at its end. After a kill of the mount, the lower bound is the last `fsync`.

| | Before the fixes | After them |
|---|---|---|
| Rounds | 4 | 8 |
| Recorded changes and syncs | 214,293 | 220,271 |
| Views | 104 | 416 |
| Power losses of the server, with unsynced sectors reverted | 6 | 28 |
| Failovers, handovers, moves | 15, 7, 7 | 20, 27, 20 |
| Frozen servers, frozen mounts, cut-off mounts, for up to 6 s | 3, 3, 7 | 25, 20, 20 |
| Killed mounts | 2 | 4 |
| Violations | 0 | 0 |

The mount does not hold the lease at every fault, because the observers make it back off. The test does not count how often it did. The first four rounds observed only between the faults.

**The checker can fail.** A server whose reads skip the recall gave `stale` in 4 of 4 rounds. A mount whose `fsync` skips the backlog gave `lost_sync` in 2 of 2.

The [fault campaign](fault-campaign.md) now honors `CELLFS_MOUNT_OPTIONS`. Before the fixes, with the option on its mounts and a tenth of its usual rate, one round each of `healthy_mounts`,
`mount_outages`, `standby_mixed`, `planned_stops`, `lost_callbacks` and `restarts` had 352 faults, 667,069 checked operations and no violation. Most of those operations are the load
generator's, and most of its volumes are shared, so this mainly tests the fallback.

## Tried without a finding

- 8,000 random creations, links, renames, removals and mode changes by a user who does not own the volume, across a share, a drop box and another user's files: the server refused no batch.
- A backlog that meets a failed sync, a failed write, `ENOSPC` from a write or a stuck disk, with and without a standby: nothing was lost.
- A server that is down for 70 s, with another client's change directly after its start: nothing was lost.
- A restore in place during a backlog: the backlog is refused, reported and saved, and nobody waits for the old lease. Nor does anybody in a copy that is restored under another name.
- Six incremental backups between random local changes: the restored tree is equal, so reserved inode numbers and the client's versions do not hide changes.
- Listings, attributes and mapped pages after a loss: none shows a lost change.
- A file that another mount has open while the holder removes it: it was still readable after 25 s.
- `unmount`, `unmount --force` and `SIGTERM` while cut off: the backlog is saved after 40 s, and the commands exit with 3.
- `volume rename` during a backlog: it is stored.
- Batches that the server splits, during a crash and a failover.

By reading only: a modified client can exceed the quota by the quota itself and 64 MiB, as the manual says. The exemption after a change of settings cannot be repeated by a user, because
only operators change them. Not tried: hourly snapshots and the audit beyond their existing tests, a server that returns with an older disk, and a partition that fills during a backlog.
