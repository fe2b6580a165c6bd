# How a location member rejoins with an old or empty disk

## Problem

Raft assumes that a member never forgets a vote or a confirmed entry. Ours must survive emptied and
rolled-back disks, and after a reboot cannot prove that its disk is neither. The starting design: hear from
a majority of the others, adopt their best log and highest term, and never vote in that term.

That rule is unsafe, because messages from before the loss still count. Found by reasoning, then kept as
`Scenario.ConfirmationFromALostDiskCommitsNothing`:

1. Leader A sends an entry to C, which confirms it. C loses its disk.
2. C recovers from B, D and E, none of which has the entry.
3. B receives the entry. A counts A, B and C, and commits.
4. C, D and E elect a leader without it.

An old vote for a candidate that is not among those who reply does the same.

## Options

| Option | Status |
|---|---|
| The starting rule | Run as a mutation (`term + 2` to `term` in `recovery.cc`): two scenarios and random seed 13 fail |
| Also require the leader's reply, which resets its count | Reasoned: an old vote in the next term can still elect a second leader |
| Crash vectors: every vote and confirmation lists the restarts that its sender knows | Reasoned: safe and causes no election, but adds durable state and touches every message |
| Remove the member and add it under a new identity | Reasoned: needs a leader, so it cannot handle a power cut of the whole cell |
| **A fence term**: learn the highest term H, move a majority to H + 2, then read their logs | Chosen |

Pre-vote is what bounds the forgotten terms by H + 1. The price is one election for each reboot. The deposed
leader campaigns at once; a scenario requires a new leader within 50 ms of simulated time.

The member does not fetch the best log. It keeps its position as a floor for its votes, and ordinary
replication does the rest.

## What the simulation found

Both were failures of progress, and both were wrong guesses of mine.

| Failure | Seeds | Fix |
|---|---|---|
| Stale members did not count as replies. In a group of three or four, a power cut that also emptied one disk left the others waiting for ever. | 16 of the first 70 | If every member has replied and fewer than a majority are stale, proceed |
| The best log belonged to a joining or removed member, so no candidate could reach the floor | 4 of 4,000 | Only voters set the floor |

After them, 20,000 seeds passed: 2.05 million committed entries, 1.62 million linearizable reads, 115,000
installed snapshots and 50,000 lost disks (`CELLFS_SEED_COUNT=20000 CELLFS_FIRST_SEED=1`).

## Can the tests fail?

| Mutation | Scripted cases that fail | First random seed that fails |
|---|---|---|
| Confirm entries before the sync | 3 | 5 |
| No fence term | 2 | 13 |
| No floor for votes | 0 | 2 |
| Reads without a confirmed majority | 0 | 0 |
| Commit earlier terms by counting replicas | 1 | none within 70 s |
| No entry at the start of a term | 9 | none within 70 s |
| Send votes before the sync | 1 | none within 70 s |

Neither kind of test would have been enough alone.

The simulation loses one disk at a time. Several disks that are rolled back without any sign of it are
covered only if a member with the lost entries replies within the 500 ms that recovery waits for everyone.
