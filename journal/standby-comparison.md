# No standby is overwritten without a comparison

A [rolled-back primary overwrote its standby](bugs/rolled-back-primary-overwrites-standby.md). A restarted process has no local proof that its disk is current:
whatever it could consult can be restored together with the disk. So the proof has to come from another machine.

## The rule

A standby receives data in two ways, and each has its own evidence.

| The standby has received | Evidence | Cost |
|---|---|---|
| Snapshots of a fill | The primary registers its store's position with a majority first. Positions jump at each start, so the registration exposes any later rollback | One location commit for each round, shared by all concurrent fills |
| Mirrored commits | They flow only after the primary has stored its pairing and registered that position. A later process that finds the pairing asks the standby for its version | One more such commit; one call after a restart |

The pairing names the standby's server and store. So the comparison also happens if the entry has since replaced that standby, and a retirement ends the wait even if the standby was never in sync.
If the standby is ahead, it takes over; for one that was not yet in sync, the primary first proposes that it is. If the term has already ended, the volume goes offline.
A server that restarts also withholds an unpaired volume whose cached entry has a standby, until a majority has answered.

## Options

| Option | Verdict |
|---|---|
| Compare only with an in-sync standby | Fixes the reported case, and none of the five others |
| Compare versions when a fill starts | The primary has served by then, so its version can exceed the standby's with other contents |
| The standby stores the primary's position, and returns it before a fill | Works for fills, but moves and removals of a standby need the same call. The database already has this check |
| Register the position with each eviction, so that an ended term needs no comparison | Saves the wait only after a crash between the eviction and the next local commit. It changes a rule of the database |
| Wait less: a clean stop stores "this term has no further commits" | Safe, since an image with that mark has the whole term. It helps only if the standby is lost while the primary is stopped and could not be promoted. Not built |
| Wait less: serve reads, or give up after a timeout | Either can return old data |

## What the simulation found

It now rolls a primary back with its runtime directory, also while its standby is out of sync, and forgives only writes that neither disk has.
The first version of the rule failed twice:

1. Seeds 2,421 and 12,229 lost writes. The image was taken between the last registration and the pairing, so nothing was registered and nothing was compared.
   I had expected that gap to close by shipping only after the pairing. It needs the second registration.
2. Seeds 1,347, 1,846 and 6,960 waited for ever. The primary remembered that it was behind, and then the standby lost its disk. It now repeats the comparison.

After that, 30,000 seeds had no violation. Of 2,000 seeds, 17 caught a primary that trusts its runtime directory, 7 a fill without a registration, and 47 a primary that serves before its first entry.

## What a review found

A standby without a copy of the term answered that it had lost it, also if it had been promoted. If the location database was rolled back to before that failover,
the former primary took this as proof, and served old data. Now the standby says so only if its own entry still names the caller as the primary.

## What remains

Promoting an in-sync standby still relies on its runtime directory. That matters only if the standby is rolled back with it while the primary is down, and no member knew its position.
The alternative is to make every restarted standby wait for a dead primary. An image from before a volume had any standby is covered only once the server reaches a location member.
