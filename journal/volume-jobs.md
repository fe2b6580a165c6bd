# Jobs as a function of durable state

## Problem

A release or move must resume after any process dies at any step, with no manual unlock and no leaked
space. Three parties hold state (the database, the source and the target), each can lag, and a disk
can come back empty or old.

## Options (reasoned, only the last was built)

| Option | Why not |
|---|---|
| A step number in the job record | Each step needs a majority, and a move's last steps would need one under a claim |
| A job log on the source | A second durable state that can disagree with the volume after a rollback |
| A pure function from (location entry, local volumes) to the next step | Chosen: `jobs/plan.cc`. Recovery and cleanup have no code of their own |

Receivers pull with the backup tool's calls. A push protocol would have needed a second path for
copies that catch up by themselves. The cost is one more round trip under the move's claim.

Promotion and accepting a loss are restore jobs. A separate database operation was drafted and
dropped, because a restore already raises the incarnation and excludes other jobs.

A copy on the source's own server is a full second copy. Sharing the source's snapshots would save
the space, but a restore or move would then remove a read-only copy.

An aborted handoff writes nothing. The target publishes only for the fencing number that the source
committed, and numbers are never reused, so the absence of that commit is the durable abort.

## What the simulations found

The simulations run the production decisions against modelled disks, messages and database. The
coroutines that execute the steps are tested only on real cells.

- Seed 272 of the move simulation: a volume moved from A to B and back before A had seen the first
  job end. A ran the old job on the returned volume, and in the end no server served it. My first
  guess, a duplicated decision message, was wrong. The change made for it stayed, because it is
  simpler: the sealing call, not the decision, says that a resent copy must stay offline.
- Writing the release model's invariant (two servers hold the committed release) exposed two gaps
  before it ran. Staging release N+1 discarded a sealed N whose commit the copy had not yet seen, and
  catching up to N discarded a sealed N+1.

Each of the three simulations passes 20,000 seeds. Four rules were removed from the planner in turn,
and each removal failed: keeping a handoff (seed 0), confirming an entry before deleting (0), asking
the target after a rollback (665) and keeping a later sealed release (6).

No simulation could find the first bug that a real cell
showed: snapshot views resolved to the live volume.

At first a move carried unreadable ranges along, so that a failing disk could be drained. That was
wrong: the ranges lost their checksums and the source deleted its bytes, which made repairable damage
permanent. Moves and releases now fail instead.

## Measurements

`bench/volume_jobs.py`, idle 32-core machine, six samples (three for the first release). Times are
of whole commands. A command that only reads takes 20 to 22 ms.

| | Range |
|---|---|
| First release of 50,000 files to four copies | 1.24 to 1.31 s |
| Release of one changed file | 34 to 46 ms |
| Move of 50,000 files under writes | 1.03 to 1.31 s |
| Longest write and fsync during it | 10 to 15 ms |
| Volumes created per second | 12,400 to 14,800 |
| Clone of 5,000 empty volumes (the tool's own timing) | 72 to 123 ms |
| Dump of 512 MiB to a file on the same disk | 404 to 439 MB/s |
| Restore of that file | 493 to 552 MB/s |
