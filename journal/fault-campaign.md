# Checking the promises under combined faults

**Problem.** Each layer had tests with one fault at a time, written by its author. Nothing combined faults,
nothing dropped unsynced writes in CI, and nothing showed that `cellfs-load` notices a wrong server.

## Design

| Question | Options | Choice |
|---|---|---|
| Power loss | A FUSE file system; a loop device that is shut down; a preloaded library with an undo journal | The library. It tears single sectors and also loses `O_DIRECT` writes, which the store uses and a loop device would keep. Its risk is a system call that it does not wrap; the `no_sync` mutation guards against that. The others were only reasoned about. |
| Clean-up | Track every process, mount and namespace; or make the round process 1 of its own namespaces | The latter. There is no clean-up code, and nothing leaks after SIGKILL. |
| Location history | Raw RPCs; the real commands | The commands, so that "exit status 1 means no effect" is checked too. The cost is a few hundred operations in a round. |
| Claim history | A C++ checker; a thin RPC bridge driven from Python | The bridge. Between calls it is as silent as a frozen tool. |

## Bugs found

| # | Effect | Cause | Found by | Test |
|---|---|---|---|---|
| 1 | **Data loss.** A move made damage permanent that a copy could have repaired. After a transient `EIO` it destroyed intact data. | The stream carried an unreadable range without its checksum, and the source then deleted its bytes. A move now refuses unreadable data. | `repairs`, every round; `disk_errors` seed 309 | `repairs`, `disk_errors`, `test_volume_jobs.py` |
| 2 | **Data loss.** Once a dump had met damage, all later backups lacked that range and reported success, even after a repair. | A repair is not a change, so no difference contains it. Such a dump is now never a base. | Looking for the rest of bug 1's kind | `test_backup_after_a_repair_is_complete` |
| 3 | P2: after a remount, a client could go back to an older release. | A failure to save the minimum release was only logged. The release is now not shown, and the number is in a file name, so a full disk can hold it. | Its author; not seen in a run | `ReportsAMinimumReleaseThatItCannotSave` |
| 4 | A 2 s outage during an unlock made the file return `EIO`. | The client repeated the unlock under a new request ID, and found the token ended. | `mixed` seed 302 | `LockKeepsItsRequestIdThroughALongOutage` |
| 5 | One disk that refused writes aborted the whole file server, at every start. | Debian's RocksDB asserts after a failed write to its own log file. | `disk_errors` seed 609 | `test_disk_that_refuses_every_write_gives_an_error_and_loses_nothing` |
| 6 | A backup never got a volume for which other tools queued, and failed after 25 s. | Clones did not join the claim queue. | `racing_tools` seed 104 | `racing_tools` |
| 7 | **Data loss.** A partition never opened again after one failed `fsync`. | RocksDB deletes its new manifest after that failure, although `CURRENT` names it. The mirror covers this, but there was none just after a restore or salvage, or before the first checkpoint. | `disk_errors` seed 1202, in a 90 s round | `SurvivesTheLossOfItsManifestAtEveryStart` |
| 8 | A read error that ended during a salvage could cost intact metadata. | The salvage was installed without trying the restore again. | The log of bug 7; no loss was seen | Only `disk_errors` |
| 9 | **Wrong data.** Appends and creates executed twice. | Request IDs expired by the wall clock, so a jump of over an hour erased them. | `repairs` seed 21102, one round in about 500 | The fault `jump_clock_between_restarts`, which shows it in 3 of 3 rounds |
| 10 | A backup failed a volume that a restore was creating. | The server listed it as offline. | `racing_tools` seed 17000 | `test_backup_skips_a_volume_that_a_restore_is_still_creating` |
| 11 | A backup failed a volume that another tool was repairing. | It did not retry that error. | `racing_tools` seed 36001 | Only `racing_tools` |

I expected the bugs in the distributed protocols: handoffs, leases, elections. Those have simulations, and the
campaign found nothing there. Six of the eleven were in what happens after a *disk error*.

## Mistakes in the harness

- It counted `EIO`, `ENOSPC` and the resulting "outcome unknown" as violations while it was itself failing or filling
  the disk. They are now accepted only in rounds that inject them, and never in the final read-back.
- Mounts died of SIGHUP, because the round's process group became orphaned while a member was stopped.
- The load's shards exchanged their histories through the cell under test. So with `no_sync`, the run that had
  lost data gave no verdict for 15 minutes. They now use a directory.
- A storm client's 50 million busy replies were counted as checked operations. They no longer are.
- `hardest_case` split the network at random, and then required busy and control replies in time across the split.
- Faults that had queued for a host, and the frozen majority, outlasted the round and hit the verification.
- The load took a backup that had reported damage, with exit status 3, for a complete one.
- The mount checks refused two errors that the design allows: `ESTALE` for a listing whose release no copy retains,
  and `EIO` for a lock after 20 s without progress. Each was seen once, and the logs could not prove that the
  condition held then.

## Open at the time

Both are settled in `fault-campaign-second-pass.md`.

- **Busy replies.** At `--rate-scale 0.3` on eight idle cores, the slowest took 153 ms in 20 rounds of `hardest_case`
  and 147 ms in 4 of `retry_storm`. At scale 1, where the cell and its clients saturate those cores, they took up to
  223 ms and 1,046 ms; on a busy 32-core machine the storm gave 206 and 690 ms. The times are the client's, and I did
  not separate its own backlog from the server's. `hardest_case` first used the storm client. I split the scenario after
  those misses, and `retry_storm` keeps the original workload and limit.
- **Progress.** `broken_minority` seed 28205 needed 15.8 s for one volume's life cycle, above the 15 s that the check
  allows. The machine stalled for over a second at a time. I did not find the cause; each command is now logged.

## Mutations

| Patch | Caught as | Scenario, seed |
|---|---|---|
| `no_sync` | `lost_write` | `power_loss`, 1 |
| `no_invalidation_wait` | `stale_read`, 4.6 ms after the acknowledgement | `partitions`, 1 |
| `no_fencing_check` | `double_claim` | `racing_tools`, 1 |
| `no_minimum_release` | `release_regression` | `partitions`, 1 |
| `no_majority_check` | `change_without_majority`; `not_linearizable` | `no_majority`, 1; `partitions`, 2 (seed 1 missed it) |

## Simulations and sanitizers

100,000 seeds each of claims, leases, moves and releases, and 20,000 of Raft, had no failure. ASan and UBSan
reported nothing in the integration tests. TSan's reports were all inside the uninstrumented RocksDB and
protobuf libraries, and are suppressed.

## Totals

After the last of these fixes: 144 rounds on 24 machines, 11,184 faults, 108 million checked operations, no violation.
Most operations are cache hits, which is where a stale answer would come from.

Real power cuts, on 11 servers on separate machines, before the fixes of bugs 7 to 11: 150 cuts and 6 partitions in
170 s, 4.4 million checked results, no violation.

## The check on version 0.1.0 (b0ffe0d)

| Run | Result |
|---|---|
| 320 rounds on 27 machines: 25,351 faults, 277 million checked operations | No lost write, stale read, wrong data, double claim or non-linearizable history. Five rounds failed other checks, below. |
| 150 real power cuts and 6 partitions, 11 servers on separate machines | 4,450,099 checked results, no violation |
| `hardest_case` at scale 0.3, 9 of those rounds | Slowest busy reply 167 ms, control reply 53 ms, replicated read 87 ms |
| `broken_minority` | Slowest replicated read 2.3 s |

- **Bug 12** (`repairs` seed 18412). Pruning removed expired dumps in the order of their packs' IDs. If it is
  interrupted, some remain without their base, and `backup verify` reports them until the next prune. Of 101 power losses
  aimed at that step, 45 gave the alarm. Each time, the newest backup's last file was readable and the next prune
  cleared the alarm. It now removes the newest packs first. With a prune of 12 dumps killed at ten successive `unlink`
  calls, the alarms fell from 10 to 0. A pack that mixes nights can still cause one.
- `retry_storm` missed the busy limit in 3 of 5 rounds, with up to 355 ms.
- `broken_minority` seed 16413 needed 15.2 s for one life cycle. Every command succeeded, and all slowed alike, to 1 to
  4 s, even those that touch no broken server. That suggests a lack of CPU, with three rounds on eight cores; I did not
  confirm it.
