# What each mechanism of the scheduler gains

## Problem

The credit scheduler (`scheduler.md`) grew by one rule for each failure. Nobody had checked whether later rules made earlier ones
useless, or whether a test would notice the loss of one. A stall on an idle server had just been found by chance.

## Method

A scratch copy of the sources had a switch for each mechanism, and the tests ran once with each switch off. Sixteen of the first
53 switches failed no test. Each then got a scenario or a unit test, or was deleted. All figures are simulated unless a row says
otherwise, from one seed, with latencies in ms. The disk's mechanisms are in `disk-scheduler.md`.

## Mechanisms with a simulated gain

| Mechanism | Test that fails | Without it | The test's limit |
|---|---|--:|--:|
| Speculative credit | `DistantClientGetsMostOfTheLink` | 51 MB/s | 70 |
| A lone stream keeps it | The same | 63 MB/s | 70 |
| A user's connections share it | `UploadsGetTheSpareBytes` | p99 230 | 10 |
| It is bounded for the server | `ThousandsOfEqualUsersDoNotCollapse` | First response 450 | 230 |
| A user over the link's share loses it | `ConnectionsGainAUserNoBytes` | Unequal shares | 25% |
| Also when only the user's own connections wait | `StreamDoesNotStarveItsUsersOtherConnections` | Never served | 250 |
| A congested link withdraws it | `EqualUsersRecoverFromAPeakOfPackets` | p99 2,411 | 5 |
| So does waiting in the gate | `EqualUsersRecoverFromAPeakOfCpuTime` | p99 8.2 | 5 |
| So does waiting for the loop | `ThousandsOfEqualUsersDoNotCollapse` | 28,800 calls/s | 31,300 |
| A light user may wait longer | `BusyLoopRecoversFromAShortStall` | p99 250 | 10 |
| Demand enters the gate again after its report | `EveryCallCompletesAfterRandomLoadAndFaults` | A stall | None |
| The gate paces | `ExpensiveCallsDoNotDelayAnotherUsersGrant` | p99 85 | 10 |
| Grants are sized by CPU time | The same | p99 47 | 10 |
| The gate counts its backlog | `ThousandsOfEqualUsersDoNotCollapse` | 30,800 calls/s | 31,300 |
| Maintenance's share of the gate | `MaintenanceKeepsItsShareOfTheLoops` | 0.13 cores | 0.3 |
| Its share of the link | `MaintenanceKeepsItsShareBesideManyHeavyUsers` | 1 MB/s | 25 |
| Light users bypass the queue | `JitterLeavesAHeavyUserTheSpareBytes` | 131 MB/s | 150 |
| A window for each route | `QueueOnOneGroupsUplinkStaysShort` | First response 954 | 200 |
| It ignores the link's delay | `MachinesGainAUserNoBytes` | Shares of 2.3 to 1 | 1.5 |
| A silent route does not fill the link's window | `SlowAndFrozenClientsDoNotExhaustThePool` | p99 16 | 10 |
| Probes without a grant | The same | 72 MB/s | 75 |
| A lane finishes one transfer at a time | `QueueOnOneGroupsUplinkStaysShort` | No call completes | 38 MB/s |
| A user's transfers precede the user's calls | `UsersMachinesFinishTransfersBeforeTheyBeginCalls` | 5 MB/s | 80 |
| The largest grant | `GrantsToDistantClientsStaySmall` | p99 102 | 32 |
| Calls await replies, lose their allowance meanwhile, and are sized by the mean reply (three switches) | `ThousandsOfReadersDoNotFillTheServerWithReplies` | 3.7 to 4.6 GB unsent | 40 MiB |
| Only if many users wait | `RepliesThatWaitForOneUserHoldBackNoOtherReader` | p99 354 | 20 |
| Only if many bytes wait | `FewBytesThatWaitForManyUsersHoldBackNoOtherReader` | Refused at 40 | 30 |
| The target delay grows with the round trip | `DistantClientGetsMostOfTheLink` | 18 MB/s | 70 |
| And with the number of waiting users | `ThousandsOfReadersFillALinkWithJitter` | 78 MB/s | 91 |
| Jitter is no queue | `JitterLeavesAHeavyUserTheSpareBytes` | 43 MB/s | 150 |
| A full window drains to measure it | `JitterDoesNotStarveEqualUsers` | p99 9,875 | 120 |
| Every charge advances the virtual time | `EqualUsersRecoverFromAPeakOfPackets` | p99 195 | 5 |
| Overdrawn clients are disconnected | `ClientsThatIgnoreCreditsAreDisconnectedOnlyUnderOverload` | None is | |

## Mechanisms with a unit test

These tests show that the rule holds, and not what it gains.

| Mechanism | Test that fails |
|---|---|
| Only small transfers bypass the queue | `ExtremeDemandDoesNotBypassTheQueue` |
| No call bypasses it on a congested link (6% more calls for 9,000 users on `packet_limited`) | `LightCallBypassesTheQueueOnlyWithoutCongestion` |
| A silent connection asks for nothing; a window drains without confirmations | `ConnectionLeavesTheQueueWhileItReturnsNoProbes` |
| The first call is reported | `OnlyTheFirstSmallCallAndTheirAccumulatedCostAreReported` |
| Packets and speculative bytes are charged | `ChargesPacketsAndSpeculativeBytes` |
| Replicated calls yield | `YieldingCallCostsAMultipleOfItsBytes` |
| Unused grants are withdrawn | `GrantBeyondTheDemandIsWithdrawn` |
| One grant of calls is admitted at a time | `AdmissionWaitsForTheCallsOfOneGrant` |
| Overtaken probes are ignored (p99 2.8 against 4.5 beside slow clients) | `IgnoresAProbeThatWasOvertaken` |
| Jitter is bounded | `QueueOfSpeculativeCallsIsNotAllJitter` |
| Flows with savings go first | `LightFlowPrecedesEveryBackloggedFlow` |
| Debt is bounded | `OneExpensiveCallDoesNotStarveItsFlow` |
| Idle time repays it | `IdleTimeRepaysDebt` |
| Shedding; local refusals | `ShedsFloodsOfEveryClassButConsensus` |
| Shedding alternates with service | `SheddingDisplacesAtMostEveryOtherTurn` |
| A backlogged user is suspended, unless the resource is stuck | `CreditsHoldCallsInTheClientExceptParkedAndLeaseCalls` |
| A queued handshake is announced | `CallIsBusyWhileItsHandshakeIsQueued` |
| Reservations outlast a connection | `ReservationOutlastsItsConnection` |
| A large request begins only on a fresh grant | `LargeRequestBeginsOnPartialCreditOnlyWithAFreshGrant` |
| A medium request overtakes it | `MediumRequestTakesTheCreditOfALargeOne` |

**No C++ test fails without these five,** which are in `Shard` and `ServerConnection`, outside the simulation: suspension for lack
of CPU time, suspension for lack of memory, the growing share of handshakes, finishing one handshake before the next, and
large output in its user's turn.

## Deleted

| Mechanism | Evidence |
|---|---|
| A connection that had waited for the link kept only one speculative call | No gain beyond the seeds' spread in four scenarios with three seeds each. With 9,000 readers, the slowest first response fell from 26 to 39 ms to 16 to 19 without it. |
| A waiting user with over two connections counted as contended | Identical results once any other waiting connection counts |

## Bugs that the review found

- **A stream starved its user's second connection forever.** It kept its speculative credit, so its transfer never ended and stayed
  first in the lane. With three connections another rule hid this.
- **One call could close a loop's gate for everybody.** The expected CPU time of a call included all of its connection's lease
  renewals and notifications. After 20,000 renewals it was 800 ms. Now each call and reply accounts for at most 2 ms.
- **A loop at 90% load never recovered from a stall of 25 ms.** Light users lost their allowance, and their demands and grants then
  kept the loop saturated. My first model had 5,000 clients and recovered, because their calls soon shared grants. With 19,000, p99
  stayed at 238 to 271 ms, against 1 ms now. A threshold of 60 ms also recovers at once from a stall of 50 ms (p99 1.1 against 9.4),
  but sheds calls in a sustained peak. On a real server, three ramps with a threshold of 50 ms showed no clear gain.
- A request that had begun on speculative credit could lose it before its bytes were sent, without any report to the pool.
- The allowance was read twice, so another thread could withdraw it after it had kept demand out of the gate.
- Reservations that had outlasted a silent connection were never checked for silence again.

The last three came from reading. The random test found none of the six in 6,000 seeds; its one stall was in the model's TCP window.
It does find the earlier stall when that fix is switched off.

## Still wrong

- An upload that has begun waits for its remaining bytes among 3,000 readers. Its first response took 766 ms, which breaks P5,
  and 2,223 ms without the higher target delay for many users. `equal-users.md` has the fix for the small reads of that scenario.
- When 9,000 users step from idle to three times `packet_limited`, the slowest first response is 360 ms.
- Four heavy users 20 ms away on `ten_gigabit` raise the others' p99 to 11 to 22 ms.
