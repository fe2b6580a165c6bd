# Fault tests that were relaxed after they failed

Several checks of the fault campaign were changed after a failure (see `fault-campaign.md`). A model that had not
written those changes read them against the promises. It found seven weaker than they should be.

| Change | What it could hide | Replacement | Verdict of a second model, which did not write it |
|---|---|---|---|
| The storm client left `hardest_case` for `retry_storm`, which ran only on request | A measured miss: busy replies of up to 1,046 ms | It runs by default, at the full rate, with the 200 ms limit. The generator resends 512 calls between reads of its sockets | Accepted. This changes the workload, but the generator never idles, and the round fails unless a server refuses calls. It needs 16 CPUs, and is skipped with fewer |
| `ESTALE` was accepted for listings of a release | A mount that always fails | No `ESTALE` is accepted | Accepted; stricter than P2 |
| `EIO` was accepted for a lock after 20 s without progress | A lock that never works again | Only if the mount's log names the lock, and the call overlaps 14 s in which that mount had no append acknowledged | Accepted. A lock lasts 20 s from a renewal that can be 6 s old. The manual had promised 20 s of outage, and was corrected |
| One disk fault excused I/O errors on every server for the whole round | Spurious `EIO`, such as the campaign's bug 4 | The error must name the faulted server, be of the fault's kind and overlap it | Accepted. A damaged dump is matched by time alone, because the report names no server |
| A backup that reported damage was not sampled for restores | A bad dump of its undamaged volumes | Only the reported volumes are skipped, and each report needs a fault | Accepted |
| TSan ignored any race with a RocksDB frame | Races on our buffers that RocksDB reads | Only a race in which RocksDB made both accesses is ignored | Accepted |
| No majority freeze started in a round's last 10 s | Half of a 20 s round's window | The load runs 10 s longer instead | Accepted |

The second model asked for three corrections, which were made: `hardest_case` had stopped checking its limits below 16 CPUs,
one actor measured an orphan's lifetime from before its unlink, and a search for "lock" also matched "block". One
relaxation remains. Below 8 CPUs, `hardest_case` does not assert the 200 ms busy reply: with 12 hosts on 2 CPUs it took 473 ms.
That is outside P5's stated assumption that server and client get CPU time, but it means that a small machine does not
check that limit. The control and failover limits are asserted everywhere.

The first model accepted the others: exit status 3 for deliberately damaged data, running the tests with time limits alone, the
libfuse and protobuf suppressions, and removing the network split that cut clients off while their reply times were checked.

The second model also accepted three [later changes](fault-campaign-second-pass.md#mistakes-in-the-harness). `ENOSPC` is allowed
for 1 s after space returns, which relaxes the check but no promise. "No mount remains" checks the result instead of an exit status.
The wait for restarting servers is bounded, and every restore is still verified after it.

## A short read is an error report

`disk_errors` seed 100006 reported wrong data from a `pread` of 127,742 bytes, with the expected beginning. The mount had logged two
`EIO` replies for that thread, from a disk that was failing its reads. The same calls on a local cell return 94,523 correct bytes:
the kernel returns the cached pages before a failed one, and drops the error. The check was wrong. A correct prefix now counts as
`EIO`, so it passes only if the mount logged a failure for that thread, naming a server whose disk was failing at that time.

## Dumps are restored on a server that keeps its disk

In `restores` seed 210014, a fault outlasted the load and rolled back the disk on which the load had just restored a dump. The restore
reported its failure, correctly, and the load called that a lost write. If some servers are declared lost, the load now restores on
another. Every sampled dump must still be restored and read back.

## A mutation gets ten rounds instead of three

`no_minimum_release` passed seeds 1 to 3 of `partitions`, so the script reported it as not caught. It shows only if a client fails over to a
copy that lags at that moment. The same build failed seeds 4 to 6, three of four rounds of `mixed` and one of four of `lost_disks`. The
script now tries ten seeds. So one round, as in CI, would miss such a bug about half the time.

## Changes for conditional recovery and private modes

A model that wrote none of these compared each with its predecessor.

| Test | Change | Verdict |
|---|---|---|
| `test_backup.py` | Two dumps a day may remain, where two in all could | The same bound on one date. Two are now intended, where the second was slack for midnight |
| `empty_disk` fault | Formats the replaced disk | As strict: limits, timing and checks are unchanged. The campaign no longer starts a server on a bare directory; `test_missing_disks.py` does |
| `test_manual.py` | Substitutions for the new examples of `backup.md` | As strict: it skips only the new `partition add` line |
| `test_import_afs.py` | A user follows the imported mount points, not the administrator | The same assertion |
| `AHardLinkTakesOverWhenTheFirstNameIsRemoved` | An owner's link opens the file to that directory's readers | Intended. It adds that they cannot write, and lose access when the link moves |
| `account_file_test` | `a; b` for `a b` | Intended: spaces are refused |
| `test_mount_login.py` | Installs the PAM module; its cell has one server of each kind | No assertion changed |

That model then changed `test_lost_cell_is_restored_under_a_running_mount`, which no other has checked. It started the old nodes on empty
directories with an empty database, exactly the state of disks that are not mounted. It now formats them first; no assertion changed.

## Changes for the kernel's file state, outages and open files

A model that wrote none of these compared the mount's, the client's and the campaign's tests with those of 4ceb03b.
No existing scenario changed its limits, timing, workload or seeds.

| Test | Change | Verdict |
|---|---|---|
| `test_failed_background_write_is_reported_at_fsync_and_close` | Removed | Intended: a timeout no longer discards data. `test_mount_outages.py` checks the timeout at `fsync`, the data afterwards, and a refusal at unlock and `close`. A refusal at `fsync` was unchecked there; it now is checked |
| `LockKeepsItsRequestIdThroughALongOutage` | A deadline of 1 min for 1 h | Weaker as a unit test: attempts now last at most 1 min, and it no longer has a longer deadline. It still compares the request IDs |
| `ExpiredLeaseEndsCacheHitsOfOpenFiles` | Waits for the lease's end, not for the removed observer call | Stricter: the cache must miss at that moment |
| Two orphan tests in `coherence_test`, one in `lock_test` | Answer the server's query, or create an unnamed file | The same assertions |
| `AnOrphanLastsUntilItsLastHoldEnds` | Removed with its code | `OpenFileTableTest` covers it; an absent holder now keeps its file longer by design |
| `AContendedObjectIsCachedOnlyIfRequired` | Rewritten for the new policy | Both assertions remain, with a third |
| Two tests of held calls, one of the wait observer | Removed with their code, which credits replace | Not compared with the scheduler's tests |
| `page_expiries_test`, the campaign's helpers | New types and arguments | The same values. A round now also fails on an unexplained symptom |

## Changes for credits

A model that wrote none of these compared each with its predecessor.

| Test | Change | Verdict |
|---|---|---|
| `frame_queue_test`, `protocol_test`, `raw_client.h` | Rewritten for fragments | Stricter: every payload is compared |
| `ResetRefusesExactlyTheCallsThatWereNotExecuted` | Now `ClientThatIgnoresCredits...` | The same equality of executed and answered calls, but with small calls only, and a set hides a second execution. It is a multiset again |
| `StuckHandlersHoldBoundedMemory` | Obeys credits, and expects no `memory_share` refusal | **Weaker**: the bound is the same, but it is not checked against a client that ignores credits |
| `StallDoesNotShedLightUsers` | Removed | **Weaker**, as is the server: after a stall of 60 ms it refuses light users too. P5 allows that |
| `ShedsABacklogOfCallsThatAreLargerThanOneRead` | Removed | **Weaker**: no unit test sheds fragmented calls that wait for the loop |
| `HandshakesGetAQuarterOfAThreadThatLightUsersFill` | Removed, though the share remains | **Weaker**: only the fair queue's minimum share is checked, and against heavy flows |
| `LightFlowPrecedesHeavyFlowsAfterAnIdleMoment`, `SteadyFlowKeepsItsPrecedence...` | Removed; reduced to `is_light` | **Weaker**: the order at the start of an overload is not asserted |
| Three tests of order by age; `FixedShare...` with 20 users for 1 | Arrival order within the burst; a minimum share | Intended, with the same tolerance |
| `LightUserOvertakesAUserWithManyConnections` | The heavy user obeys credits | Intended, since it would be disconnected. The same assertion |
| `CreditsHoldCallsInTheClient...` | Rewritten | As strict, and adds another user and a reservation |
| Tests of link control, `WaitClock`, `CreditWindow`, `ConcurrencyLimit` and version 1 | Removed with their code | Accepted. The overload simulation has no counterpart for foreign traffic or a ten-minute run |
| The simulation's distant client | 59 MB/s for 90 | **Weaker**: the limit follows a loss of speed, which `scheduler.md` reports |
| `ASessionIsAwaitedOnlyWhileAnotherUserWaitsForIt` | Removed with the observer | Accepted: confirmations need no credit, which `CreditsHoldCallsInTheClient...` checks |
| Two tests of held calls in `calls_test` | Removed with `BusyQueue` | They had no replacement. `credit_reservation_test` and `UnusedCreditPassesToEveryLaterReservation` now check that refused calls wait, resume in order and all follow a moved volume |
| `test_lost_cell_is_restored_under_a_running_mount` | Formats the file servers' disks | As strict: only the setup changed |
| `test_release_does_not_go_back_across_a_restore_and_a_remount` | Deletes the lagging server's heartbeat | As strict. The server now always takes the start that waits for the database, which had depended on its downtime |

## Changes before 0.2.0

A model that wrote none of these compared each with its predecessor, by reading alone.

| Test | Change | Verdict |
|---|---|---|
| The campaign's `send_file` | Repeats `sendfile` until it returns 0 | **Weaker**, and changed after a failure. A short count is legal, but this one comes from a [stale size](append-flag.md). The campaign no longer detects a `sendfile` that stops at the old end of file, if the next call returns the rest. That covers every open mode, with or without a fault, although the known violation needs `O_APPEND` and no callback. Wrong bytes and a premature 0 still fail, and `test_mount_coherence.py` still checks single calls without faults. Repeating the call only while that mount has an `O_APPEND` descriptor of the file would be stricter |
| `UnusedCreditPassesToEveryLaterReservation` | Waits up to 60 s for all reservations, which had to complete together | Intended: 3986129 bounds the work of one loop iteration. A lost wakeup still fails, and it adds that no call is sent. Weaker on latency: one batch per timer expiry could pass |
| `check_versions_during_changes` (dd39257) | A reader ends with `os._exit(0)` | As strict: a failed assertion or an exception precedes that line, and still gives status 1 |
| `ManualBackupKeepsMoreNightlySnapshotsThanTheDefault` | All 20 snapshots remain, where the oldest was pruned | Intended by f7aeefe, and stricter on retention. **Weaker** on pruning: it passes if `backup run` never prunes, and does not check the limit of 100 |
| `test_sanitized.sh` | Omits `time_limit` tests and `test_load_placement.py` | **Weaker**. The speed assumptions justify it, `test.sh` still runs them, and none existed in 4ceb03b. But ASan and TSan lose the tests of logins in an outage, temporary copies, hot volumes and `balance --load`. The login tests needed only their 3 s assertion skipped |
| `test_upgrade_step_finds_no_conflict_with_imported_users` | Only the 0.1.0 archive | As strict: that was the only archive, and the upgrade step applies only to imports by 0.1.0 |

## Changes for the inode lock, switchovers and equal users

A model that wrote none of these compared each with its predecessor in a3617b3. No scenario of the campaign changed its limits, timing, workload or seeds.

| Test | Change | Verdict |
|---|---|---|
| `test_write_to_a_retired_server_fails_after_the_restore` | The first write after the restore must fail, where any within 40 s could. A timeout is accepted beside `ESTALE` | Stricter on the promise. The timeout is intended: the isolated server executed the write, so its outcome is unknown. But an error of `close` after a successful `fsync` also passed, and nothing showed that the mount leaves the old server. The reviewer added both assertions |
| The campaign's `send_file` | One call again, in every open mode | Stricter: it undoes the relaxation above |
| The campaign's `stop_node` and `kill_processes` | Signal the supervisor's children, not its process group | Stricter. Servers have their own groups, so `stop_node` had frozen only the supervisor |
| The campaign's `stop_server` | Waits for a server that is starting | As strict: an empty set of threads no longer counts as stopped |
| `test_volume_stays_online_if_the_server_first_starts_without_the_disk`, `start_frozen_nightly_run`, `test_lost_cell_is_restored_under_a_running_mount` | The setup waits for a registration or a process | As strict: no assertion changed |
| `test_load_placement.py`, `test_idle_cell_writes_nothing...`, `test_import_brings_back...` | A private tmpfs; shared helpers | The same assertions. The idle cell's logs are now searched for crashes too |
| `test_writable_mapping_passes_between_mounts_at_close` | Marked `time_limit` | **Weaker**: the sanitizers and Linux 6.1 omit it. It does depend on time, since an open waits only 170 ms for the other mount's release |
| `test_large_directory_is_read_correctly_in_any_order` | 5,100 names, but 850 under emulation, for 5,000 | As strict natively; **weaker** on Linux 6.1 |
| `test_kernel.sh` | Two CPUs, one location server and no periodic tick in each guest | **Weaker** on races between many CPUs. It shows an assumption: a kernel that loses ticks keeps FUSE's entries beyond their leases |
| `ThousandsOfEqualUsersDoNotCollapse` | 230 ms for 300; 90% of the CPU for 75% | Stricter. It had also been lengthened from 3 s to 6 s, which delayed its 200 ms limit; that was undone after this review |
| `GrantsToDistantClientsStaySmall`, which is new | The median p99 of five seeds under 20 ms, for one seed's under 32 | Accepted. Its author's 16 seeds gave 10 to 35 ms before and after the change, so one seed checked little. Stricter on the typical run and on first responses; the two worst seeds' p99 has no limit |
| `test_move_of_a_busy_volume_keeps_no_earlier_rounds` | Everything is rewritten in each round; sampling ends at the handoff | A harder workload under the same limit. Later samples measured no round, and an empty list still fails |
| `ReservationFailsWhenTheServerStaysSilent`, `UnreadRepliesBeyondTheBudget...` | The setup waits for the blocked handler, or for credit | The same assertions |
| `test_later_changes_carry_the_releases_of_mapping_locks`, which is new | Reads the live counter, and has a lower bound | Stricter: a stale counter had passed |
| `count_stored_copies` | A partition that does not answer counts 0 | As before, when the command printed 0 |
| `HeavyUsersShareTheCpuEqually`, the distant client | 2 ms for 10, over 3 s for 1.5; 70 MB/s for 59 | Stricter |
| The overload model | Runs the server's own credit exchange, charges for grants, and has no permanent timer | Stricter: a lost wakeup now shows |
| The standby simulation | Adds stalled disks, jobs' demands and a planted defect | Stricter. The same seeds give other schedules, with a seventh fewer of each old fault |
| The kernel file simulation | Threads are preempted for up to 450 ms | Stricter, with one more planted defect |
| `test_roles.py`, `disk_cache_test`, the fuzzer, `no_in_sync_check.patch` | New methods, arguments and context | The same checks |

## Changes for intermittent failures

The verdicts are their author's. [Causes](intermittent-tests.md#stalling-single-threads).

| Test | Change | Verdict |
|---|---|---|
| `test_move_of_a_busy_volume_keeps_no_earlier_rounds` | Ignores samples after the handoff, and stalls the target during each rewrite | The same limit over more rounds. A target that keeps its rounds fails 10 of 10 runs, at 164 MiB or more |
| `test_writable_mapping_passes_between_mounts_at_close` | Marked `time_limit` | The same assertions, but the sanitizers and other kernels no longer run it. The mount allows 100 ms for the other's release |
| `test_load_placement.py` | Runs on a tmpfs | As strict, but needs root |
| The campaign's `kill_node` and `stop_node` | Include the server | Stricter |
| `..._first_starts_without_the_disk`, `test_lost_cell_is_restored...`, `start_frozen_nightly_run` | Wait for a registration or a process | As strict: only the setup changed |
| `test_sendfile_and_appends_see_a_remote_append`, which is new | Freezes the daemon only once it has cached the watchdog's path | **Weaker**, and changed after a failure. If the daemon freezes between an open and that lookup, an append gets `EINTR`, which no test checks. It loses no data |
| `ClosesOnlyAWhollySilentConnection` | The setup repeats a call that was refused as busy | The same assertions |

## ESTALE from `close`

`long_outages` with seed 382237 failed once. A mount was cut off for 22.7 s, and then could not store a write to an open file that the other mount had removed.
The tree actor accepts that `ESTALE`, but not when `close` reported it. It now accepts it from `close` only directly after the accepted one.
Four reruns of the seed did not reach the case, so the new branch has not run.
| The campaign's `TreeActor` | After an accepted `ESTALE` of an expired orphan, `close` may repeat that error | Accepted: `close` must report a write that was not stored. The conditions for the first `ESTALE` are unchanged, and any other error still fails |
| The kernel file simulation's probes | Follow the daemon's new step | The same checks. Its kernel model does not zero the last page, so it [cannot find that bug](inode-lock.md#zeros-in-place-of-a-remote-append) |

## Unverified results

A round now fails if over 5% of its results are checked for staleness only, and `racing_tools` fails on any timeout. The first check then failed `retry_storm` in one of nine runs
on a busy machine, with 173,830 such results, so it omits the scenarios with an overload. Their count is reported, and their contents may go partly unchecked.

## Changes since 0.3.0

Each had a second reader.

| Test | Change | Verdict |
|---|---|---|
| `test_truncation_does_not_wait_for_a_remote_appender`, `test_descriptors_of_unrelated_processes_do_not_hide_a_path_descriptor` | Run alone, as `time_limit` | The same checks, but not under load or on Linux 6.1 |
| `UploadWaitsAmongThousandsOfReaders` | The admission counts as the first response | No longer an expected failure, but nothing bounds the completion |
| `test_user_outlasts_the_rollback_of_the_database` | Waits until a file server has saved the user | No longer an expected failure, but a rollback directly after the acknowledgement is untested |
| `LocationDatabaseStoresNoUnknownFields` | Omits the time that the database adds | As strict |

## Changes since 0.4.0

Each had a second reader.

| Test | Change | Verdict |
|---|---|---|
| `test_crossing_moves_do_not_wait_for_a_timeout` | 100 moves instead of 20, since the median failed by chance, and a limit on the 90th percentile | Stricter overall, but a slowdown in under about 5 of its 50 rounds passes |
| `test_refused_writes.py` | The quota and the writes are 16 times smaller, so that they fit into the mount's 1 s quota interval | As strict: all three cases still fail on 0.3.0 |
| `test_kill_ends_a_creation_that_waits_behind_another` | Waits for the shell to start | As strict |
| The symlink to a hard link in `test_release_visibility.py` | Holds one path walk instead of racing eight threads | Deterministic, but no longer concurrent |
| The copy that is added again in `test_cell_identity.py` | Requires `ETIMEDOUT`, and then recovery | Stricter |
| `undelete` after a loss of the database | Requires a request for an ID, instead of the newest volume | As strict against a wrong volume, but the promise is narrower |
| `ReservationFailsWhenTheServerStaysSilent`, `test_sendfile_reaches_the_size_from_fstat_*` | A shared fixture; a split by the kind of mount | The same assertions |
| Tests that damage a table, through `wait_for_checkpoint` | Wait for a checkpoint at the end of the log. A stop could interrupt one, whose redundant table was then damaged (1 of 12 runs) | The same damage and assertions |

`test_token_is_removed_at_a_logout_after_the_daemon_has_ended` waited only for the end of the mount, so it logged out while the daemon still ran: 4 of 4 runs failed under TSan.
It now waits for the daemon, and also requires the token to exist before the logout: 0 of 20 failed.
Its second reader found it stricter: the logout still meets no mount, which is the case of the bug, and `has_daemon` also matches the watchdog.
The test does not cover a logout between the end of the mount and that of the daemon. The token then stays until the next login, logout or cleanup timer.

### Races in tests of the mount

Each was found by reading, and shown with a temporary delay, with which the old test failed and the new one passed. A second reader found the same assertions in the changes to the outage and login tests.

| Test | Wrong assumption | Change |
|---|---|---|
| `test_abandoned_calls.py`, `test_fchmod_that_accompanies_a_queued_write_gets_no_eintr`, `test_data_outlasts_the_outage_timeout_and_is_appended_once` | An outage starts within 1 s of the mount's last quota check. Otherwise the next write waits for the server, and the test hangs | They renew the check directly before the outage, and repeat an outage that took 0.5 s to start. The same assertions |
| The two expected failures of interrupted synchronous appends | The same. An append that is interrupted in the quota check stores nothing, so they passed | The same, and a pass is no longer an error |
| `test_token_is_removed_at_a_logout_after_the_daemon_has_ended` | The login hook's background task has ended. It replaces a dead daemon | Waits for that task |
| `test_running_program_gets_sigbus_only_without_the_read_right` | The program waits for input when its pages are purged. If it faults earlier, its pipe is closed | Accepts `EPIPE`, and still requires no output and `SIGBUS` |

### Races in tests of the servers

Each was found by reading, and had a second reader. None was seen to fail.

| Test | Wrong assumption | Change |
|---|---|---|
| `test_offline_token_from_after_a_lost_enrolment_stays_valid` | All members have applied the revocation once one has. A member checks the token before it catches up, so the expected failure can pass | A pass is no longer an error |
| The `stuck_volume` fixture, `test_move_to_the_standby_keeps_the_lease_if_its_connections_are_cut` | The setup's writes evict no standby. A commit of over 1.6 s does | Wait for the standby before the fault. The same assertions |

### After failures in CI

| Test | Change | Verdict |
|---|---|---|
| Callers of `pause_node` | [Wait until the server has stopped](bugs/frozen-daemon-in-tests.md) | As strict |
| The `grow` cases and the rewritten file in `test_mount_coherence.py`, and readers of a growing log | Accept zeros in 15 long calls, which is [an open bug](bugs/descheduled-reader-gets-zeros.md) | Weaker. Without `may_zero_bytes_before`, the log's test fails in 6 of 17 runs instead of 13. Without `prepare_short_read`, the `shrink` cases, which accept none, fail in 4 of 4 |
| `test_balance_omits_a_server_until_its_stuck_partition_is_retired` | Also retires the partition | Stricter |

### In 0.5.0: access, input and the mount's names

The independent test of access control compared these with 0.4.1.

| Test | Change | Verdict |
|---|---|---|
| `test_maintainer_cannot_bring_back_an_earlier_acl`, `test_files_are_listed_and_restored_with_owners_and_acls` | The operator passes `--restore-access` | As strict. `test_kept_revocations.py` has the default. A maintainer is refused with the option too (tried once) |
| `test_stored_cells.py` | Expects the implied limit for a stored `quota_files` of 0; checks the caches for plaintext | As strict; stricter |
| `APrivateDirectoryClosesItsTreeInCachesAndSnapshots` | The volume's owner may call `SetAcl`. An outsider is checked for every call | Weaker only by the new rule. A new test requires that the call reveals nothing |
| `InvalidRequestsChangeNothing` | Invalid rights are 256, since 128 is `t` | As strict |
| `test_home`, `test_course_with_drop_box` | The new recipes, the course's through mounts | Stricter. Students may now withdraw files, by design |
| The reproduction of returning access | A refused rollback is a denial, and the read is still tried. A warning excuses only `acl set` | Stricter. It fails on 0.4.1 for three commands, and passes now |
| The reproduction of exposed later directories | Uses `--parents`, and also tries `/` and `/personal` | Stricter for the new recipe. It cannot run on 0.4.1 |
| The campaign's `locations.py`, `test_user_caps.py`, two reproductions | The same byte counts, with `B` | As strict |
| `account_file_test.cc` | Another message for a quota without a unit; more cases | As strict |
| The tests of the move to a trash | Deleted with the feature. The new test requires `EXDEV` and no change | An allowed withdrawal |
| `test_mount_open_file_rights.py` | No `sendfile` or `SIGBUS` in snapshots, nor `sendfile` in releases. `pread` stays. The unmount test waits 9 s, not 18 | An allowed withdrawal, and a limit that ext4 shares. The wait still outlasts the token and the cached rights |
| `test_failed_cache_disk.py` | Reads with a copy down, and no remount goes back | Stricter for the new rule. Weaker in two details: the first read may time out and be repeated, and no case has a busy copy |
| `test_damaged_disk_cache_costs_only_time`, `test_unused_default_caches_are_pruned`, `test_sparse_file_over_4_gib`, `ReadAheadRequiresACallbackIfItsReaderDoes` | Damage by offset; checksums and the reservation are counted; a second chunk | As strict |
| The signal test in `test_kernel_locks.py` | Also recognizes a direct read's wait | As strict: only its setup changed |
| Expected failures in `test_working_directories.py`, `test_stale_names.py`, `test_shared_mount_modes.py`, `test_release_visibility.py`, `test_kernel_locks.py`, `test_mount_locks.py` | Became tests of the documented remedy or result, or were deleted | Weaker, as allowed: each case is in `posix.md`, and no passing case lost an assertion. These limits now have no test: a path out of a volume after a missed move, an untraced lazy unmount, newer processes, an untraced idle descriptor, the three stalled walks, and the listing and `SIGKILL` behind a creation |

These verdicts are from reading the diffs, except where a run is named.

### In 0.5.0: standbys, recovery and overload

The independent test of recovery read the diffs of the first seven rows.

| Test | Change | Verdict |
|---|---|---|
| `test_rollback_without_evidence.py`, `test_standby_and_damage.py` | The cases without evidence, of deferred users and of former tokens follow the new rules | Accepted. The deleted known issue was wider than its fix, so three cases are expected failures again |
| `test_backup_history.py` | The interrupted import is forced instead of skipped. Another shard's manual dump is refused | Stricter. One test of an older manual dump has no successor, since such dumps cannot be made |
| `test_repository_rebuilds_the_cell` | `restore-cell` names three volumes with unreleased changes, and is repeated | As strict |
| `test_move_acknowledges_no_write_after_it_has_evicted_the_standby` | Instead of skipping, requires the writes from before the source's first warning | Stricter. Its race is still not forced, and an unrelated early warning makes it check nothing |
| `test_snapshot_follows_the_failover_that_it_causes` | No expected failure any more; a timeout of 40 s instead of 20 | No rule required that, but the bug waited 120 s |
| `test_standby.py`, `standby_simulation_test.cc` | Count `root.cell`; more rollbacks and planted defects | As strict or stricter |
| The reproduction of a standby that cannot pull | Writes once, since an unchanged volume needs no pull | Justified |
| `test_flood_is_refused_in_time_and_spares_other_users` | For clients that obey credits, refusals inside the client also prove the overload | Weaker, by a second reader: with small writes, the server then sends no busy reply whose time could be checked. Clients that ignore credits must still get one |
| `turn_scheduler_test.cc`, `call_limit_test.cc` | Shedding gets half of the time, not of the turns. Refusals may be 10% instead of 2% | They follow the new mechanisms. No second reader |
| `test_open_file_survives_its_removal_if_the_majority_starts_last` | A shell holds the file, because starting a command would wait for the frozen mount | The same steps and check. No second reader |

### In 0.5.0: the mount's data path and lease

The independent test of the mount read the diffs.

| Test | Change | Verdict |
|---|---|---|
| `test_write_back_order.py`, `test_mount_late_write_backs.py`, `test_locks_during_moves.py`, `test_mount_outages.py`, `test_mount_posix.py`, `test_mount_locks.py` | A remote write waits for the lease, and a second machine can map the file | As strict, apart from the withdrawn merge of a frozen daemon's stores |
| The withheld write-backs in `test_write_back_order.py` | Before Linux 6.16, accept a store that is refused and saved | Weaker: 0.4.1 kept it. The loss is reported |
| `test_mount_growing_files.py` | Six tests were overwritten by mistake | Restored. They found a bug, which is fixed |
| `test_mount_blocked_writes.py`, `test_mount_split_writes.py`, `test_mount_untraced_callers.py`, `test_mount_faults.py`, `test_truncation_races.py` | At most 255 buffers; they wait for results instead of the fake size | As strict, apart from the withdrawal of larger calls |
| `test_mount_append_outages.py`, `test_lost_callbacks.py`, `test_mount_exit.py`, the reader of growing files | `read` may return no zeros at all. Where the kernel caches `sendfile`, its padding and former size are accepted | Stricter for `read`, weaker for cached `sendfile` |
| The campaign's symptom `former_size` | Accepted after a fault of 1 s, and throughout `lost_callbacks`; the call is then repeated strictly | Weaker. It hides the known issue after a move, which has its own test |
| `write_with_aio` | Repeats once after `EINTR` | Weaker. The changelog names that `EINTR` |
| The campaign's `descriptors.py` | Each file with `fcntl` locks has its own process, because a lost lock now fails all changes of its process | The same seeds and checks. No second reader |

## Changes in 0.6.0

A model that wrote none of these changes read every difference in `tests/` from 0.5.0, and ran nothing. No test of a limit or a promise was relaxed to hide a failure.

| Test | Change | Verdict |
|---|---|---|
| The expected failures in `test_abandoned_calls.py`, `test_mount_kernel_copies.py`, `test_mount_sqlite_outages.py`, `test_locks_during_moves.py`, `test_standby_during_moves.py`, `overload_test.cc` and `first_response_test.cc` | Became ordinary tests, several with more cases. The two for traffic without grants remain | Stricter |
| `test_rollback_without_evidence.py` | Three expected failures became ordinary tests. The read after a lost eviction waits 10 s instead of 30, must return nothing, and then `new`. The standby is killed before its supervisor stops. A later change follows the one that must return | Stricter. The later change narrows the promise to changes that the member has recorded as committed, as `guarantees.md` says |
| `test_sharing.py` | A hard link across a drop box's edge must give `EXDEV`, and `--parents` must refuse | Stricter for the new rules. A link from an earlier release, which still changes a submission, has no test |
| `test_read_leaves_a_copy_whose_link_is_slow` | Stops at the first command that takes over 3 s, instead of running 20 | The same limit of 10 s, on one slow read instead of about ten. A stall of the machine can end it before it meets the slow copy |
| `test_unhealthy_standbys.py` | Two expected failures were replaced by `test_slow_disk_loses_its_copy` and `test_planned_stops.py` | Stricter for a slow disk, if a third server exists. Only the simulation now waits long enough to show that a planned stop rebuilds nothing |
| `test_standby_zones.py` | The standby leaves its volume's zone without `balance`. The report is checked while the other zone is down | As strict, except that the remedy's text is no longer checked |
| `test_commit_conditions.py`, `test_client_connects_to_the_standby_before_its_promotion`, `test_volume_jobs.py`, `test_alerts.py`, `test_roles.py` | Wait for `moves_to`; also kill the server whose probes are connections; new names and methods | As strict |
| `test_upgrade.py`, `test_missing_disks.py`, `test_top.py`, `crash_test.cc`, `main_job_test.cc` | Standbys and a held lock; a temporary file; `limited_by`; purges; lower limits | Stricter |
| `standby_simulation_test.cc` | Runs the real controller, whose actions end in random order. One more planted defect | Stricter. Its check of coverage no longer requires an eviction or a primary's own proposal of a promotion, only the actions that follow them. The rare rollback case moved to `volume_controller_test.cc` |
| `standby_health_test.cc` | Deleted with its class. `fill_history_test.cc`, `volume_controller_test.cc` and the planner's simulation have its cases | As strict, except for the order in which failed servers are remembered, which the planner's delays replace |
| `standby_placement_test.cc` | Runs under rule version 5 | Weaker: it now checks only the replay of older logs. `plan_command_test.cc` and the simulation cover version 6 |
| `log_throttle_test.cc` | Both tests were replaced | They follow the allowance. Weaker in one respect: no lag refuses everyone, and the bound of 3.5 is checked for up to 20,000 users. The lag of compactions is no longer computed from a number of tables |
| `OnlyTheHeavyUserWaitsForACheckpoint` | 165 files instead of 110, after it failed | A change of the workload that follows the new threshold. The same checks |
| `hedged_read_test.cc` | Two tests disable the trial of another copy | Justified: their transfers are what a trial is for, and three new tests cover it |
| `first_response_test.cc` | Two tests replace five | Stricter: they have every former case, and require half of the link instead of a quarter |
| `credit_ledger_test.cc`, `cpu_gate_test.cc` | One test was deleted with `admit_speculative_calls`. Shares count usage instead of waiting loops | They follow the new mechanisms |
| `MirrorTest` | Applies runs of commits of random length | Stricter, since a third of the runs or more still have one commit |
| The campaign's symptom `former_size` | No longer accepted throughout `lost_callbacks` | Stricter |
| The campaign's testbed | Declines the protection policy | The same cells as in 0.5.0. The new scenarios `planned_stops` and `zone_outages` do not run in CI, because a known issue can fail them |
| `no_in_sync_check.patch` | Rewritten for the controller | It applies. Whether the campaign still detects it was not run |
| The planner's simulation | Its limit of 15 s exempts a restarted primary that awaits its comparison | Justified: `standby.md` documents that wait |

The remaining changes only follow renamed types and functions.

After that reading, three tests with tight limits were marked `time_limit`, one check that could not fail was deleted, and a command with a timeout of 1 s is repeated until it has committed.
`DetectsEachMissingWait` now tries up to 5,000 seeds, since 200 missed a planted defect once. `CpuAffinityTest` reads the thread's own mask, because `get_cpu_count` now reads the process's.
Also after that reading, `test_local_change_causes_no_zeros_and_no_wait_for_a_lease` became **weaker** after a failure: where `sendfile` is cached, a leading zero that is gone at the end is an expected failure, for an [open bug](bugs/preempted-chmod-restores-former-size.md). An empty result still fails.

The flood of bulk writes in `test_overload.py` offers 400 writes a second instead of 150, with the same limits. At 150 the server once refused none, so the test's precondition failed. It then passed 12 of 12 runs, four at a time. No second reader.
