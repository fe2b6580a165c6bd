# Stricter checks and new faults

**Problem.** The first campaign (`fault-campaign.md`) ended with 25,000 faults and no wrong answer, but with seven relaxed
checks (`fault-test-changes.md`) and two unexplained misses. More rounds of the same faults had stopped finding anything.

## What was added

I listed what the manual promises and no scenario exercised, and which code runs only after a fault.

| Scenario or check | New in it | Bugs |
|---|---|---|
| `crash_points` | Disks that fail one call in N, also during a start; power loss at the Nth directory change; enough overwrites to run the cleaner | 13, 14 |
| `restores` | A restore or an accepted loss under faults, watched by a mount | 17 |
| No `ESTALE` from a release; every other error must be a timeout, or match a disk fault's server and time | | 15, 16, 18, 19 |
| `restarts` | Planned stops, killed supervisors, slow links, failing cache disks, ACL changes, named snapshots | None |
| `administration` | Drains, balancing, changing copies, two partitions a server, enough users for snapshots of the location database | None |
| `bit_rot`, `long_outages`, `storm_with_crashes` | Inverted bytes; outages longer than a lock; crashes during floods | 19 |
| Random system calls through two mounts; disk errors on backup hosts | | None |

## Bugs found

All come from code that version 0.1.0 had.

| # | Effect | Cause | Found by | Test |
|---|---|---|---|---|
| 13 | **Data loss.** Intermittent read errors at a start took intact volumes offline for good. | One failed read counted as damage, and any failed restore led to a salvage. Bug 8's fix assumed that errors end for good. | `crash_points` seed 2, its first round | `IntermittentErrorsLoseNothing` |
| 14 | **Data loss and wrong data.** One read error during a checkpoint brought old metadata back, without any message. The cleaner then deleted live data. | RocksDB 7.8 does not check its iterator's status while it finds an ingested table's key range. It records an empty range, or aborts. | `crash_points` seed 3 | `NoSingleErrorChangesAnAnswer` |
| 15 | A read of a release failed with `EIO` if one disk failed and the other copies took over 150 ms. | That wait was the hedging delay. It is now P5's 10 s. | Reading, for the stricter check | `SlowCopyServesAReadThatAnotherDiskFailed` |
| 16 | `ESTALE` for a listing or an open file of a release, although the client could have switched or waited. | "No such release" and "no such inode" have one error code, and the client guessed. | Reading; probably the `ESTALE` that the old check excused | `SwitchesReleaseWhenOnlyASilentCopyRetainsTheCurrentOne`, `OpenFileWaitsForTheOnlyCopyThatRetainsItsRelease` |
| 17 | **Stale read.** A mount showed the replaced contents after a restore had returned. | A server without a disk and a runtime directory took itself for new, and waited for no lease. By reading: the job's end also did not wait for invalidations. | `restores` seeds 310 and 313 | `restores` |
| 18 | Bug 16 again, about once in several rounds. | My fix trusted a callback as proof that its server has the release. A copy was emptied and refilled within one lease. | `lost_disks` seeds 1 and 502 | `InodeIsStaleOnlyAfterItsServerHasReportedTheRelease` |
| 19 | **Wrong answer.** "No such volume" for a volume that had only moved. Mounts got it only after their timeout. | The old server had restarted and forgotten its redirect. After 3 s the client took its word, without the location database's. | `storm_with_crashes` seed 1 on two CPUs | `ServerWithoutTheVolumeDoesNotProveItsRemoval` |
| 20 | A volume went offline, with its data intact, after a failed sync during its move. | The source aborted the move, but the next start found the handoff on the disk. | `mixed` seed 1, once, in CI | `test_failed_handoff.py`, which fails without the fix |
| 21 | **Stale read.** A client's cache served a file 11 to 15 ms after another's write was acknowledged, during a move. | By reading: a read that is preempted across the handoff gets a callback from the old server. **Not reproduced:** three rounds with a 5 ms delay at that point and without the fix passed. | `racing_tools` seed 21716 | Only `racing_tools`, and a unit test of `is_still_served` |

A disk that fails *every* call is easy, because nothing can be overwritten. The first campaign had only that kind.

**Bug 14.** The log showed an outdated mirror, so I suspected the mirror, then a compaction that swallows an error. I read
RocksDB's iterators and found nothing. A unit test that fails the Nth `pread`, for every N, and prints that call's stack,
found it at N = 8 in half a second. The same sweep over `write` and `fsync` found nothing, and was not kept: it takes 40 s.

| Option | Result |
|---|---|
| Remember the failed read, and fail the `link` that follows | Built. It stops the loss, but an error at the last key still aborts in RocksDB |
| Treat any failed read as a reason to restore the mirror | Reasoned. The bad table stays if that restore fails too |
| Give RocksDB the table from memory | Chosen. It costs one copy of a checkpoint's table |

**Bug 17.** My first guess was the job's early end. I fixed that, and the rounds still failed: the cause was the lost lease record.

## The storm's busy replies were mostly the generator's

A storm holds 262,144 calls, and its workers handled 1.4 million refusals a second. So one pass of their loops took 190 ms, and
no server could have met 200 ms.

| Option | Result |
|---|---|
| Kernel receive timestamps | Reasoned. TCP reports the last segment of a read, so early replies in a backlog still look late |
| Measure in the server | Reasoned. It misses the time in socket buffers, and the server would be judging itself |
| Queue the resends in the generator, and keep timing from send to reply | Chosen. The figure stays an upper bound of the server's time |

| Resends between reads | CPUs | Rate scale | Slowest busy reply, one round each, with the server of 0.1.0 |
|---|---|---|---|
| All | 8 | 1 | 982 ms |
| 4,096 | 8 | 1 | 939 and 583 ms; one pass still took 50 to 100 ms |
| 512 | 16 | 1 | 159 ms |
| 512 | 2 | 0.3 | 940 ms |

The third row changes two things at once. Twelve hosts and ten flooding processes do not fit into eight CPUs.

## The missed progress limit was a lack of CPU

`broken_minority` seed 16413 had taken 15.2 s as one of three rounds on eight CPUs. As one of three on four CPUs it took
30 to 44 s, and the kernel's `schedstat` showed why: `volume release` took 21.0 s, of which it ran 0.06 s and waited 20.4 s
for a CPU. The round had 75 runnable threads. Of those, 39 were `volume release` processes, which the load starts three times a
second whether or not the last have ended, and which need 30 ms each to start. Another 11 were threads that polled the stuck
disk every 2 ms in the fault library.

Polling every 50 ms did not cure it (41 s). The campaign now refuses more jobs than its CPUs allow. At rate scale 0.3 the same
seed takes 2.3 s. No server was changed.

## Mistakes in the harness

- A server measures its free space every 100 ms, so `ENOSPC` outlasted the fault by up to 140 ms. Asking the server did not help,
  because its status is up to 1 s old. The fault now ends 1 s after the space has returned.
- The load restored its dumps 3 s after the faults were due to end, and once met a server that was still starting. It now
  waits, for up to 30 s, until every server that is not lost answers.
- `cellfs unmount` failed once because the killed daemon's watchdog had already removed the mount, as designed. The check is
  now that no mount remains.
- The load cannot follow a restore of its own volumes, since names that it created vanish. `restores` uses another volume.

## The final check (8a8302f, before the fixes of bugs 20 and 21)

| Run | Result |
|---|---|
| 264 rounds of 16 scenarios on 14 machines: 22,733 faults, 214 million checked operations, mostly cache hits | **One round failed, with three stale reads: bug 21.** Slowest life cycle 4.2 s, slowest replicated read 0.8 s |
| 140 real power cuts and 5 partitions in 180 s, 11 servers on separate machines | 4,484,896 checked results, no violation, no failed operation. Those cuts keep `O_DIRECT` writes, so only the fault library tests the log's syncs |
| 100,000 seeds each of Raft, claims, leases, moves and releases | No failure |
| The five mutations | All caught. `no_majority_check` needed a third seed to show as a non-linearizable history |
| `hardest_case`, `storm_with_crashes` and `retry_storm`, seed 77, 30 s, 16 CPUs | The first two passed; `hardest_case` had a busy reply of 191 ms. **`retry_storm` missed the limit with 221 ms**, among 22 million busy replies |

A build was running on the same CPUs during those three rounds. A second run of that `retry_storm` seed, on f9876ad, gave 212 ms, and I
could not exclude other load then either. So the miss stands. Seed 1, with 1.1 million busy replies, had given 108 ms an hour earlier.

After the two fixes (f9876ad), only five rounds ran, without a violation. That is far too few to show that bug 21 is gone.

Afterwards, 226 rounds of `racing_tools` ran on f9876ad on 16 machines, seed 21716 among them. They checked 190 million
operations with no violation. That supports the fix, but the stale read had occurred only once, so it does not prove it.
It was reproduced later: see `fault-stale-read.md`.

## The last runs before 4ceb03b

| Run | Result |
|---|---|
| The campaign on 12 machines of 8 CPUs: 185 rounds, 15,503 faults, 152 million checked operations, mostly cache hits | No lost, stale or wrong data. One read got a spurious `EIO` from a race with the cleaner, which is now fixed. |
| 47 rounds with that fix: 4,049 faults, 36 million checked operations. The other runs precede it. | No violation |
| 151 power cuts and 5 partitions of 11 servers on separate machines, under load | No violation in 4.5 million results. These cuts keep `O_DIRECT` writes, so only the campaign tests the log's syncs. |
| 100,000 seeds of each of five simulations; five mutations | No failure; all caught |
| Four rounds of `hardest_case` on 8 CPUs at rate scale 0.3; one of `retry_storm` on 16 CPUs | Busy replies took at most 141 and 181 ms, and control replies 37 ms. |
