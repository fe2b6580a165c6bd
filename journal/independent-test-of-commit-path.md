# The independent test of the commit path and of migrating connections

A reader who wrote none of it looked for orders of events that break [completions on the loops and overlapping runs](mutation-cost.md), [the migration of connections](cpu-division.md)
and [the hold after a handover](bugs/one-copy-after-handover.md). All runs shared a busy machine, with release builds.

## Findings

Both were found by reading, forced by a test that failed, and fixed.

| Finding | Effect |
|---|---|
| [A commit overtook an earlier one when a mirror ended](bugs/published-out-of-order-after-a-mirror.md) | The older of two acknowledged writes was served |
| [A failure of the new primary's disk released the held acknowledgements](bugs/acknowledged-after-the-disk-failed.md) | Acknowledged changes were only on the failed disk |

## Runs without a finding

| Run | Result |
|---|---|
| The fault campaign, with a server patched to choose a random number of active loops every 15 ms. One round each of `standby_mixed`, `healthy_mounts`, `lost_callbacks` and `standby_partitions` with two loops, and of `planned_stops` and `mount_outages` with four | 191 faults, 1.56 million checked operations, no violation. Only the last two rounds kept their logs, which show over 15,000 migrations |
| Eight `O_DSYNC` appenders in one volume, some with large writes, while the connections to the standby were reset 111 times. Then the primary was killed. The standby was of 0.6.0 | The files equaled the acknowledged writes, about 11,500. No eviction |
| The same with a current standby whose connections migrated | The same, with about 13,300 writes and 117 resets |
| `fsync`, `close`, an unlock and an `O_DSYNC` append just after a handover whose catch-up is blocked. All but `close` also with `--write-behind` | Each waited for the catch-up's timeout. `test_mount_waits_for_the_former_primary` keeps this |

**The campaign itself never migrates a connection.** Its file servers have two loops, and such a server never divides its CPUs.
We did not run checking clients beside a real heavy user on four CPUs, so the rule that divides the CPUs was only read.

## Read without a finding

- **Overlapping runs.** Each starts at the oldest unconfirmed commit. One that the standby has applied already still waits there for the pending sync, so it confirms nothing early.
  The end of every run announces the remaining backlog, so a notification that finds two runs in flight is not lost.
- **Completions and shutdown.** A file server exits without stopping its loops, and calls hold no reference that could destroy a store on a loop. We found no blocking mutation on a loop that completes commits.
- **Spinning beside the real-time thread.** Each lock spins for at most 20 µs and then sleeps, and the log's thread gives up that priority before it polls.
- **A hold that never ends.** Every step of the controller reviews the deadline and asks to be woken at it, whatever the volume's role.

## Limits of the hold, by reading

- A lock's grant or release changes no inode, so it is not held. The data that an unlock flushes is.
- The hold is in memory. If the new primary restarts during the catch-up, it serves alone, as after any crash.
- If its disk hangs instead of failing, the hold ends after 3 s as for a slow standby, and the commits that were already synced are acknowledged.
