# Finding intermittent test failures

A test that fails once in a hundred runs blocks a change as surely as a bug does. Whole runs of the suites on a loaded
machine found little, because each gives a test only one chance. Two cheaper methods did:

1. Many copies of one test program at once, for minutes, at a load average of 100 on 32 cores.
2. The same while a parent process stops each copy with `SIGSTOP` for 20 to 250 ms, on average after every 40 ms.

| Test | Failures | Wrong assumption | Replacement |
|---|---|---|---|
| `StuckHandlersHoldBoundedMemory` | 11 of 37 (method 1) | The server receives every call, although a reset drops unsent ones | Sends batches until 64 have arrived |
| `LookupPassesOverAnIsolatedMember` | 1 of 118 (1) | A second member answers within the client's 200 ms | A stale reply before 200 ms fails, and so does never getting a fresh one |
| `CreditsHoldCallsInTheClient...` | 1 of 36 (2) | The window stays at 256, although a stall of 10 ms halves it | Lease calls widen it again; the server must hold exactly 256 calls |
| `LightUserOvertakes...` | 8 of 395 (2) | Ten calls make a user heavy. Beside 50 handshakes it is still light, so its overdue calls are executed | The user first consumes 200 ms. No failure in 474 runs |
| `BadLogSectorTest` | 1 of 2 (2) | A blob and its commit share a frame, although the previous commit's confirmation can close the frame between them (inferred from the code) | Waits for that confirmation first. No failure in 16 runs |

No limit changed. My first guess for `LightUserOvertakes...` was wrong: its handler measured the CPU time of the process and
not of its thread. That was a defect too, and 120 runs passed after its fix, but then the test failed again. Printing the
time between handler calls showed that most failures followed a stall.

One of four runs of the integration tests on ten workers and a saturated disk failed: `cellfs-load` took 3.6 s to publish a start
time that was 3 s ahead, and rightly declared the run invalid. It synced a scratch file and its directory on that path, and no longer
does. That was not enough: under ASan, the two remaining commits then took 6.9 s. The delay now grows with the time of a trial
publication. A stall that begins after the trial would still invalidate the run.

One of three ASan runs, the one at the highest load, found a use after free in `cellfs-load`. The losing attempt of a hedged read was
still pending on a storm's extra connection at exit. Closing that connection retried it on the client's own, which was already
destroyed. The extra connections now close first, without a retry. A workload that freezes a copy just before its end
showed the bug in 1 of 4 runs before, and in 0 of 18 after.

One failure of `test_idle_connections_beyond_the_descriptor_limit_lock_nobody_out` was a violation of P5. The kernel holds silent connections
for a second and then hands them over together. Each evicted the connection with the oldest input, and after 64 that was the operator's, in the
middle of its handshake. I first suspected the budget for evictions; failures that all came 0.9 s after the flood pointed to the deferral.
A silent connection now counts as a second older. `server status` failed in 4 of 60 floods before, and in 0 of 210 after.

Stalls should not be injected into the tests that check a promised time limit: those assume that the server gets CPU time.

## Stalling single threads

One CI run failed on a [race](lost-database.md) that about 12 further whole runs showed once. `SIGSTOP` conflicts with tests that pause servers, and never reorders the
threads of one process. So a library of 20 lines, loaded with `LD_PRELOAD`, slept after `epoll_wait` and `fsync`: each thread lost windows of 50 to 300 ms, 6 to 33% of
its time, while six or eight tests shared two cores. The race then recurred in 3 of 4 runs, and about 10,000 test runs found these:

| Failure | Cause | Change |
|---|---|---|
| `restore-cell`: "no file server can take volume" | A store serves up to 100 ms before it is registered | The import waits 10 s for a new cell |
| `volume rename` blamed the location servers for a dead file server | The deadline ended the last attempt early | It reports the last complete attempt |
| `logout` exited with 3 | A commit took over 500 ms, and its retry was refused because the token was revoked | It asks again |
| `cellfs-load`: "file-1 does not answer after the run" | Its wait accepted a probe that its verdict ignored | One criterion |
| A move's target held 60 MiB of a 20 MiB volume | The last sample included writes after the handoff | [A stricter test](fault-test-changes.md#changes-for-intermittent-failures) |

For the move I guessed wrong twice. An aborted handoff did skip the garbage collection, and no longer does, but the test failed again. Rewriting in place, in case a
snapshot held two versions of each file, failed 2 of 12 runs. Printing every sample showed that the maximum was always the last one.

## Other causes

- Three placement tests failed on every two-core machine. I suspected the throttle. The cause was the disk, on which reserved blocks left under 10% available,
  so no server could take a copy. They now use a tmpfs. A test that passes also removes its files.
- A supervisor once hung at exit under ASan. `cluster down` sent `SIGTERM` and then `SIGCONT`, which discards the stop that LeakSanitizer's tracer waits for.
  A trivial program hung in 11 of 12 runs under repeated `SIGCONT`, and in 0 of 12 with the order reversed. The supervisor's own hang was not reproduced.
- The campaign killed and froze the supervisor's process group, but the server has its own. So `kill_node` did not wait for the server's exit, and `stop_node` never stopped it.
- On two cores, `hardest_case` exceeded the 2 s limit on control replies in 7 of 24 runs, with gaps on all servers at once: the probing thread waited for a CPU.
  It now has a high priority, and 14 of 14 runs passed.
- `absent_mounts` hung in 3 of about 10 rounds. The process that would renew a token was closing an inherited descriptor, which waits until the writes have made no
  progress for 1 s. The mount reconnected with its expired token every second, and each handshake counted as progress. I first blamed a credit bug of the same
  build, and lost an hour. With that actor alone, 2 of 3 rounds hung before the fix, and 0 of 7 after.
- After a switchover, the former primary was filled completely in 2 of 36 runs, because it labelled an older snapshot that it had already retired. 0 of 60 after.

Three campaign rounds at once on two cores miss their progress limits. `scripts/test.sh` runs one.

## Before 0.4.1

The tests that 0.4.0 added ran twice with stalled threads, in windows of up to 300 and 800 ms, without a failure. Forced orders and distributions found more:

| Test | Cause | Change |
|---|---|---|
| `test_crossing_moves_do_not_wait_for_a_timeout`, 1 of 9 runs | Between 3 and 9 of its 20 moves wait 1.1 s for cached entries, by chance, and 10 exceed the limit on the median | 100 moves, of which 4 to 25 waited in 60 runs. Nine in ten must also beat the timeout of 1.2 s |
| `test_releases_are_visible_after_the_cache_disk_has_failed` | Probably [a busy copy](bugs/busy-copy-fails-first-read.md) | The client asks again |
| `test_refused_writes.py` on an emulated CPU | Writing 1.6 MB took longer than the second after which a mount checks the quota, so the test never reached its case | The quota and the writes are 16 times smaller. All three cases still fail with 0.3.0 |
| `test_kill_ends_a_creation_that_waits_behind_another`, by reading | A page fault of the starting shell could pass for its wait, and an unexpected pass is a failure | It waits for the shell's start |
| The `O_PATH` tests, 6 of 18 with three cells and ten busy loops on one core | The scan of `/proc` takes 10 to 60 ms of CPU time, which took up to 2 s at a share of 4%. At a smaller share it probably outlasts the idle time | None: the tests are right, and the README lists the delay |
| `test_path_is_found_during_consecutive_releases` | Not reproduced in 21 runs, 6 of them with stalls. A stall of over 1 s is a known issue | None: it runs alone |
| `test_logins_in_an_outage...`, 3.08 s once | The hook waits 1.8 s, and the rest is CPU time. It took 2.4 s at a load average of 97 | None: it runs alone |
