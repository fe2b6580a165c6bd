# The stale read during a move, and its kind

**Problem.** One round in 264 had three stale cached reads (bug 21 in `fault-campaign-second-pass.md`). Its cause was found by
reading: a read resolves the volume, its thread is preempted across the handoff, and it then gets a callback from the old server.
Nobody had reproduced that, so the fix was a guess.

## Reproduction

| Attempt | Without the fix | With it |
|---|---|---|
| `racing_tools`, with a sleep of 1 ms at that point and of 300 ms before the target learns the decision | 0 of 8 rounds fail | 0 of 8 |
| The same, and a client follows a read's redirect after 500 ms | **3 of 17 rounds fail** | 0 of 17 |
| `read_call_test.cc`, which holds the callback table's lock to stop a real read at that point | Fails, with `has_callback` in the old server's reply | Passes |

The first attempt failed because the lost callback is not enough. The client's first reply from the new server ends all its
callbacks on the volume, and that reply usually precedes the first acknowledged write.

The failures of the second match the original: cache hits of a few microseconds, by one client, 0.4 s after the start of a move
in the round that I compared, against 0.7 s. The original's logs cannot show a preemption. They do suggest what delayed the new
server's first reply: reads of that volume were held in a busy queue, which is bug 24. I read the client's and the server's
callback rules for another cause, and found none.

## The audit

For each call, I asked what can change between its check that the volume is served and its callback or reply.

| Call | Result |
|---|---|
| Reads | The fix compared only the copy's address, and only for successful reads with a callback. Bugs 22 and 23 |
| Mutations | Safe. The grant precedes `check_writable`, which runs inside the transaction, so any later withdrawal or restore breaks it. A duplicate gets no callback |
| The callback on a release | Safe. It resolves the view again after adding the callback |
| `RenewHolds`, `TestLock` | Safe. A new server starts every hold afresh |
| `AwaitAcknowledgement` | Safe. A handoff waits for every invalidation |

Every read now ends by comparing a counter that rises when the served copy, its incarnation or its owner changes. That covers
moves, restores, promotions, repairs and removals with one load. The route's own version would do too, but every blocking claim
raises it, which could starve a slow disk read (reasoned, not measured).

## Bugs found

Each test fails without its fix, except where the row says otherwise.

| # | Effect | Cause | Found by | Test |
|---|---|---|---|---|
| 22 | A preempted read could cache a former owner's rights, or answer across a restore under the old incarnation. | Those changes keep the copy's address. | The audit | `LosesTheRightsOfTheFormerOwner`, `IsStaleAfterARestoreIntoTheSameCopy` |
| 23 | A revoked right could stay cached. | The check that permits a session's first callback memoized the root's ACL before that callback existed. | The audit | `ReusesNoRightsThatItEvaluatedBeforeItsCallback` |
| 24 | After two moves in a row, a client's calls stalled. In the round of bug 21, 1,460 reads were unanswered at its end, 24 s later. | Calls in a server's busy queue leave it as that server answers. Once they went to another server, only the timer released them, 100 a second. | That round's logs. The campaign accepts timeouts; `racing_tools` now reports their count | `ReleasesAllHeldCallsAtOnceAfterTheirVolumeHasMoved` |
| 25 | An intact volume went offline after a failed handoff sync, if the move was cancelled or the source first started without that disk. | The source aborted a move whose handoff was on the disk. It now waits until the disk returns or is retired. So does a target; its test passes without the fix too. | Reading | `test_failed_handoff.py` |
| 26 | A move never ended if it was cancelled after the handoff and the target lost its disk, or if the source's failed disk was retired. | The cancellation also stopped the second transfer; the wait of bug 20 ignored a retirement. | The tests of bug 25 | `test_failed_handoff.py` |
| 27 | One bad sector in the log kept a partition closed for good, although damage should cost only what it covers. | Every read error in a replay counted as temporary. | Reading | `BadLogSectorTest`, not run without the fix |
| 28 | A file server crashed if a partition failed or was retired while one of its copies caught up. | The switch to the release found that copy no longer intact, and took the full stream's slot, which was empty. | The new scenario `promotions`, seed 210008 | `test_server_survives_the_retirement_of_a_store_that_is_catching_up` |
| 29 | One read of intact data failed with `EIO`. | A commit reaches the index before its callback shows it to readers. In between, the cleaner could remove the segment that it had released. Inferred from the error; the test reproduces that order in the store. | `crash_points` seed 601920 | `SegmentOutlivesTheCallbackOfTheCommitThatReleasesIt` |

**Bug 27.** My first fix repeated a failed read for 255 ms, and once more after the replay. A second model showed that the replay
can end at once, so a disk that was absent for half a second would have lost commits, as in bug 13. A sector must now fail for 30 s
while the disk serves an uncached read of the checkpoint.

**Bug 29.** An empty commit before the removal would also wait for the callbacks, but on a full disk it could wait for the space that
the removal frees (reasoned). The removal takes a mutex that the log's thread holds during the callbacks.

## The promise check

| Run | Commit | Result |
|---|---|---|
| 185 rounds of 19 scenarios: 15,503 faults, 152 million checked operations | b3262c4 | **One violation: bug 29** |
| 47 rounds, half of them `crash_points`: 4,049 faults, 36 million operations | With bug 29's fix | No violation. That bug showed once in about 600 rounds, so only its unit test supports the fix |
| 151 real power cuts and 5 partitions in 180 s, 11 servers | b3262c4 | 4,483,598 checked results, no violation, no failed file operation |
| 144 cuts and 5 partitions; about 100 rounds | 4063354 | No violation |
| 100,000 seeds each of Raft, claims, leases, moves and releases, from seed 1,000,000 | 4063354, which differs by one socket constant | No failure |
| The five mutations | b3262c4 | All caught; the non-linearizable history with the second seed |
| `retry_storm` seed 77, 30 s, 16 reserved CPUs, one run | 242cba2 | Slowest of 16 million busy replies 181 ms |
