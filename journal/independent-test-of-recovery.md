# The independent test of recovery

A model that wrote none of it tested the standby's comparison, the detection of location rollbacks, rule version 5 and the restores that keep mount points.
It read the code for unlucky orders of events and forced each on the real programs, upgraded cells from 0.4.1 under load, and recorded clients under faults.

## Finds

| Find | How | Result |
|---|---|---|
| After a rollback of the database to before a failover, the former primary took the promoted standby's "no such term" as proof that it was current, and served old data | Read, then forced by cutting the promoted server from the members | Fixed |
| A proposal with the vouch generation 0 lacked that field, so a member of 0.4.1 could accept what a newer one rejected | Read only | Fixed |
| A primary that was behind a standby of 0.4.1 never repeated its comparison | Read only | Fixed |
| A restore [added directories with revoked access](bugs/restore-adds-revoked-access.md), and a killed one dropped mount points silently | Forced by pausing the location server, or the release's only server | Fixed; a killed `restore-files` [later](restores-and-releases.md) |
| Without `announces_promotions`, a primary of 0.4.1 used the older switchover. If the standby could not reach it, its other standbys were evicted | An existing test on mixed releases | No data is lost |
| A standby takes over although the rolled-back database has lost its eviction | Forced with the primary down | [Fixed later](rollback-evidence.md) |
| A rollback to before a server's registration reuses its volumes' IDs, and `status` is healthy | Forced with that server down | [Fixed later](rollback-evidence.md) |

## Which losses are assumptions

The test is whether any disk or machine holds evidence.

| Case | Judgment |
|---|---|
| A file server without a standby loses its last 20 ms, and the writer has exited | An assumption |
| A standby is rolled back with its runtime directory while its primary is down | An assumption. The primary's disk has the write, but does not record that it was acknowledged |
| A snapshot is deleted after the eviction and the last backup, and the disk is lost | An assumption |
| Two of five members are rolled back, two are outdated, and the intact one is down | **Not an assumption.** Its log has the change, and it refuses to start when it returns. With three members, the two wait for it and nothing is lost |
| The last two finds | **Not assumptions.** A stopped file server has the evidence |

These three first stayed open, because each remedy costs something after every power cut, when nothing is lost:

| Remedy | Cost |
|---|---|
| Treat a precaution as a vouch for takeovers | A primary that dies together with the location majority never fails over without an operator |
| Take the precaution also if no known file server is silent | User IDs skip 100,000 at each power cut, and at each reboot of a cell's only member |
| Wait for every member | One dead member stops the database |

Each member takes its own precaution: with four, user IDs skipped 400,000.

## Records

Clients of four volumes with standbys ran on three mounts and as commands, beside moves, role exchanges, restores and checks. A checker compared the record with P1, the locks and the request IDs.

| Run | Events | Faults | Promotions | Violations |
|---|---|---|---|---|
| This release, 200 s | 162,497 | 37 | 51 | 0 |
| From 0.4.1, 150 s | 108,241 | 33 | 41 | 0 |
| From 0.4.1, 150 s, also with lossy links and lost majorities | 112,421 | 39 | 42 | 0 |

The last two upgraded three location servers and then four file servers, one at a time between faults. Their mounts and about half of their commands stayed at 0.4.1.

The 43 tests of standbys, their disk failures and their moves also ran on two fixed mixes, with each file server old in one and new in the other, and members of both releases.
Besides the find above, only two kinds failed: restores, which a new command refuses on an old server without `--restore-access`, and the test of a bug that the old server has.

## Checked only weakly

- Backup coverage, the backup role's limits and `restore-cell` were read, and no hole was found. No new case was run.
- The members' databases were not compared after the mixed runs. Agreement rests on reading each changed rule for its version gate, and on the clients' results.
- The records had 2 old and 2 empty disks, no rollback with a runtime directory, no power loss and no vouch. The machine was busy, so they say nothing about time limits.
