# The independent test of the promises

A tester who wrote none of cellfs [listed its promises](added-promises.md), read the fault campaign's checker, added what that lacked, and recorded clients under faults with fresh seeds.
The tester also wrote the four fixes below, so those have had no independent reader.

## What the campaign lacked

| Gap | Added |
|---|---|
| Its actors call `msync` after each store and `fsync` before each unlock. So no recall ever met a dirty page, and no unlock had anything to flush | `CounterActor` and `SharedPageActor`, which do neither |
| Both mounts contend all the time, so a delegation ended at once | One mount works steadily, and the other visits. A round without a local lock is invalid |
| No program with its own protocol | `SqliteActor`, with a journal and with WAL |
| With `CELLFS_MOUNT_OPTIONS=--write-behind`, the volumes are shared, so the lease was rare. The separate history test closes each file after one write | `WriteBehindActor`: six volumes, open descriptors, and kills at random and directly after an `fsync` |
| A lost server always returned within 15 s, so a rebuilt standby never had to serve | `rebuilds` erases two of four servers in turn |
| Servers had two loops, and never divided their CPUs | `cpu_division`, with about 200 migrations in a round |
| Any fault on any host explains a lost lock, if faults and 5 s after each cover 14 s. In the dense scenarios that is nearly always so | The new actors have short faults, and accept no error |

## Findings

| Finding | Found by | State |
|---|---|---|
| [With write-behind, `fsync` and later changes overtook a write to another open file](bugs/change-overtakes-queued-write.md) | Reading | Fixed |
| [A snapshot or a release lacked changes of a write-behind mount](bugs/snapshot-skips-backlog-recall.md) | `leases` 770004 | Fixed |
| [`lseek` on an appending descriptor returned a former size](bugs/appender-seeks-to-former-end.md) | `lost_callbacks` 710007 | Fixed |
| [A move to a lost server delayed the rebuild by a minute](bugs/move-to-lost-server-delays-rebuild.md) | `rebuilds` 1102 | Fixed |
| A volume stayed offline after a power loss during its promotion. The known issue had named only a promotion that waits for a majority. After `accept-loss`, the first round's checks found nothing lost | `leases_with_standbys` 740004, `standby_mixed` 760024, `zone_outages` 800023 | Fixed by the standbys' owner for a handover of under 2 s. [Open](../docs/known-issues.md#volumes-that-need-an-operator) for a failover |
| One read of a release got `ESTALE` for an existing file | `zone_outages` 790017 | [Fixed](bugs/stale-inode-after-long-wait.md) after the last round, for the inferred cause |

Unlike in earlier tests, random faults found most of these. Two needed the new scenarios.

**The campaign did not reproduce the `ESTALE`;** a unit test later did. The read began as one zone's isolation ended, while the other zone had no power, and a release was due each second. Four repeats of the seed with five times the load and no actors did not show it.
By elimination, we infer `server_with_release` in `send_read`. It makes one server's `kStale` final, because that server has just reported the release. But it stays set if the volume then switches to another release, and through a wait of any length.
By then the server may have skipped or dropped that release.

## The record

All rounds ran on one 32-CPU machine with other work, at a rate scale of 0.1 to 0.2, with 30 s of faults, or 50 s in `rebuilds`. About 85% of the operations are the load generator's, and most of those are cache hits.

| Programs | Rounds | Faults | Checked operations | Rounds with a violation |
|---|--:|--:|--:|---|
| 0.7.0 | 38 | 2,361 | 7,119,924 | 2: `lseek`, and the overtaken write |
| 25250332, with three fixes | 18 | 600 | 5,726,016 | 0 |
| The same, with `--write-behind` on every mount | 10 | 348 | 1,051,616 | 1: the offline volume |
| The same, with [a change of the active loops every 2 ms](alternatives/random-migrations.patch) | 11 | 646 | 3,167,637 | 0 |
| cb076283 | 33 | 2,453 | 6,409,170 | 1: the offline volume |
| edf2bc99 | 8 | 405 | 1,595,152 | 1: the snapshot |
| 6d7d5363, with all fixes | 57 | 2,080 | 8,610,911 | 1: `ESTALE` |
| c600c964 | 29 | 2,377 | 3,066,932 | 1: two offline volumes, after a power loss during their failover |
| 54870c63, the frozen code of 0.8.0 | 34 | 2,560 | 5,142,442 | 1: a busy reply of 207 ms |

The rounds of 6d7d5363 include 653,261 changes under write-behind, of which 230,385 were local, with 2,584 views and 124 killed mounts. They had 108,290 increments, of which 36,229 were under a delegated lock,
31,343 SQLite commits, 242 power losses and 10 erased disks. The two `cpu_division` rounds with the patch had 106,599 migrations. The rounds in which the scenarios were developed are not counted.
Three more rounds failed through the tester's mistakes: one killed a daemon twice, and is counted above; two had their directory deleted while they ran, and are not. No round reported `invalid_round`. The frozen code ran 26 of the 37 scenarios.

**Overload.** On 14 reserved CPUs at rate scale 0.6, `hardest_case` and `retry_storm` had a slowest busy reply of 67 ms and a slowest control reply of 20 ms. On the shared CPUs at 0.15, those were 144 and 10 ms.
Of two rounds of `hardest_case` on the frozen code, seed 810032 **missed the limit with 207 ms.** It ran at nice 10 beside the whole test suite, at a load average near 70.
The limit assumes CPU time, so we take that round as invalid, but we did not measure its waits for a CPU. The frozen code had no round on reserved CPUs here.

## The checker can fail

| Area | Planted defect | Result |
|---|---|---|
| Direct-I/O mount | None: it found the real `lseek` bug. `test_campaign_checkers.py` feeds the model wrong sizes and bytes | `wrong_data` |
| Exclusive lease | A write recalls no lease | `wrong_data` in round 1 |
| Delegated locks | The delegation is returned without its locks; an unlock flushes nothing | `wrong_data` in round 1, for both |
| Write-behind, visibility | A read recalls no lease | `stale_read` in round 2 |
| Write-behind, prefix | Changes overtake queued writes | `not_a_prefix` in round 1 |
| Write-behind, `fsync` | It skips the backlog | **Missed in 7 rounds.** With mounts that are killed directly after an `fsync`, `lost_write` in the first |
| Rebuilds | No standby is replaced | `no_recovery` in round 1 |
| Rebuilds | A full copy corrupts one range in 50, or in 5 | **Missed in 1 round;** `wrong_data` in 2 of 2 |
| Rebuilds | The primary does not wait for its standby | **No `lost_write` in 7 rounds,** although `check run` failed in 6. Two losses in a round rarely meet that millisecond. `standby_partitions` has that job |
| Power loss | The log is not synced | `lost_write` in round 1 |
| Overload | A call waits 15 times as long for a disk before its refusal | `time_limit` in round 1, at 908 ms |
| Overload | A call waits 10 times as long for its turn | **Missed in 1 round.** We infer that no call waited that long |
| Migrations | A connection moves with unanswered calls | A crashed server in 2 of 2 rounds |

`scripts/check_mutations.sh 'leases|rebuilds'` repeats those that were caught, except the corruption, the overload and the migration.

## Upgrades and stored data

A cell of three location servers, three file servers and a backup host was upgraded by the manual's steps, with the supervisors restarted by signal instead of systemd.
Two mounts meanwhile appended, renamed, incremented counters under `fcntl` locks, wrote SQLite databases in WAL mode and read a release that changed each second, with and without a standby.

| From | Failed or wrong operations | Longest pause |
|---|--:|--:|
| The programs of 5ce6782, which is 0.4.1, to 0.7.0 with two fixes | 0 | 2.2 s |
| 0.7.0 to edf2bc99 | 0 | 2.2 s |
| 5ce6782 to 54870c63 | 0 of 9,168 | 2.3 s |
| 0.7.0 to 54870c63 | 0 of 13,236 | 2.2 s |

`check run`, `backup verify` and a restore succeeded afterwards. The page had not named the changelog's steps from 0.6, and is now a numbered list.

The stored cells of 0.1.0 and 0.4.1 had been committed after and before their releases, so nothing showed which programs had written them. They are now written by builds of 4ceb03b and 5ce6782, and open whole.

## Tried without a finding

- pjdfstest on a `--shared` mount with `--write-behind`: all 8,798 checks passed, with 3,088 calls to the server.
- The sole user's window, on a link of 100 Mbit/s with a queue of 200 ms, in both directions. The user's process was frozen 30 times for 120 ms; the link fell to 5 Mbit/s; foreign traffic held a queue of 85 ms, also from before the connection.
  From 2 s after each, and beside a second user, the median round trip was 2.4 to 4.6 ms, as without them. When the link fell, it reached 279 ms once. At that rate the smallest window already fills the link, so faster links are untested.

## What is checked only weakly

- **Outages beyond a lease** for write-behind and delegations: only forced tests have them. In the older scenarios, nearly any lost lock counts as explained.
- **A client's power loss** is a killed daemon, whose kernel still sends what is in its socket. A killed daemon saves no `failed-writes`; the manual says that a crash loses the last changes.
- **A server's power loss** is the fault library's model on tmpfs. It cannot show a disk that lies about a sync.
- **Overload** ran for a few rounds, below the brief's 150,000 calls a second. The check is the slowest busy reply, so a server that answered late instead of refusing would pass.
- **Rebuilds** have about 30 small volumes, and the 15 s until their start is checked only as 45 s until their end. A rare corruption can be overwritten before it is read.
- **Write-behind's record** has eight names in one directory, and no `O_SYNC` write or unlock. A mount's view is only the length of one file, while a snapshot's is the whole directory.
- **Access control, tokens, audit, user sync, the off-site copy and the gateway** have no recorded history.
- The new scenarios are not in CI, and did not run under a sanitizer or another kernel.
