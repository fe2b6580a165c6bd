# Health decides on takeovers and rebuilds

The independent test of the standby found no violation in a million events, but ten ways in which protection or availability decayed after a failure.
An operator's evaluation added the zones. Each decision below is a pure rule (`protocol.cc`, `standby_health.cc`, `placement.cc`), so that it can outlast the present driver.
Figures are from one run of each reproduction, on a shared machine.

## Rebuilds

| Problem in 5ce6782 | Decision | Result |
|---|---|---|
| Two survivors that filled each other deadlocked: 47 to 60 of 90 volumes kept one copy for over 426 s. Their 24 parked calls were each charged a dump chunk, which left no memory for the pulls | Pulls have their own connection, so a parked call is charged a few KiB. That also covers moves and releases. (The RPC layer has since stopped charging parked calls for a reply.) `FillStandby` parks for at most 1 s and is repeated, so it never holds what its own completion needs | All 90 after 33 s, of which 30 s are the delay |
| A server that granted leases but answered busy held all 24 permits for up to 24 h | A busy `PrepareStandby` ends the attempt, and the retry waits without a permit | 30 of 30 rebuilt after 32 s |
| A standby with a slow disk, or one that could not pull, was never replaced | One record for each standby: 30 s without a lease, of failed fills, or of at least three evictions | Both replaced within the reproduction's 100 s |
| Replacements alternated between two unreachable servers | The proposal lists the servers that have failed, and placement tries those last | Unit test only |
| Rebuilds filled the survivors' disks, and 9 or 10 of 10 users got `ENOSPC` | The receiver applies the limit of temporary copies to full copies, when it reserves the space. The database's figures are up to 5 s old, so they only filter candidates | The disks stop at 90%, and no user fails |
| The base of the next catch-up kept deleted data on a full disk for 10 minutes, or for ever | On a nearly full disk the base advances every second. It is dropped once the standby has failed for 30 s | Space returns at once, or after 30 s |

Rejected by reading:

- Only bounding the parked time. The calls would hold the memory for 1 s of every 1.02 s.
- A permit limit for each target. It halves the concurrency of a cell with two servers, and two unready servers still take all permits.
- Dropping the base at every eviction on a full disk. A full copy then does not fit beside the old one, where a difference would have.
- Replacing a standby as soon as its failures have lasted 30 s. That was my first version: the volumes of a large server that opens its disks for 35 s would all have stayed due
  while they waited for permits. Now a replacement needs a failure under the same permit.

## Takeovers

| Problem in 5ce6782 | Decision |
|---|---|
| A standby whose disk had hung for 15 s took over during a 3 s restart | It does not while a write has waited 2 s. After 10 s the primary evicts it, also for an idle volume |
| A standby on a full disk took over and refused writes | It waits until the primary counts as lost (30 s). Never taking over would deny reads, and handing volumes back would move a whole disk's volumes whenever one fills |
| A 3 s stall without a majority made the primary resign for good | The primary confirms a majority, proposes, and serves until the promotion is committed. That was already the protocol of moves, so the other one is deleted |
| An unreachable standby won the race for 3 to 436 of 1,500 volumes, in 5 of 8 attempts | After a third of the lease without a renewal, it probes the primary, and waits while that reaches a majority and has working disks. The probes overlap the lease, so a real failover takes no longer. 0 of 1,500 in 5 attempts |
| A standby that paused for 2 s every 12 s kept a dead client's lock for over 75 s | A lapse extends the holds by its duration instead of restarting them. The lock was free after 20 s |

A standby that neither accepts connections nor reaches the primary, but reaches the database, still races. Only a probe from a third machine could tell it from a dead primary.
A hung disk is still noticed only after a write.

## Zones

After a zone's outage, 300 of 300 homes had both copies in the other zone, and a drain did that to 23 of 47. Now the database replaces the standby when a move ends in its zone,
which covers every command that moves volumes. A drain prefers targets that avoid this second copy.

Standbys that were rebuilt in the surviving zone are reported, and `balance` moves them. That is not automatic, because an entry has one standby:
replacing one that is in sync leaves the volume with one current copy during the fill. For the same reason `status --wait` prints them and does not fail.

## A deadlock that a record of clients found

In the first record on the new code, one volume never recovered. Its standby was promoted and rebooted, and an operator then replaced the former primary as the standby.
The promoted server asked the new standby for its position, which has no copy of that term. The same code is in 5ce6782. The record had no logs, so this cause is from reading;
a test that forces the order failed before the fix and passes after it.
The same seed then ran for 150 s with 126,590 events, 26 faults and 36 failovers, and had no violation.

## Open

A planned stop still starts rebuilds after 30 s, and a standby whose commits take just under 1.6 s stays in sync and delays every write.
Both need knowledge that one pair lacks: the operator's intent, and the speed of the other servers.
