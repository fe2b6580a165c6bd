# Which rollbacks leave evidence

The review of the known issues judged the rollback of whole machines impossible to fix, because "the inputs equal those after a power loss". A model that had not written that verdict
checked it against each case of `test_rollback_without_evidence.py`. **It holds for two of seven cases.**

| Case | Who holds evidence | Judgment |
|---|---|---|
| A file server loses its last 20 ms, and the writer has exited | Nobody. The disk and runtime directory are those of an earlier moment, and no report has left the machine | An assumption. Its expected failure is deleted |
| The same, with the writer's mount still running | The mount's receipts | It was detected already, and now has a test |
| The same, with an in-sync standby | The standby | A bug of the standby's protocol, and fixed there |
| All members are rolled back, and new changes precede the start of the file server that saw the lost ones | That server's disk | **A bug.** Fixed, below |
| The same, and the purge of a volume whose `undelete` was lost falls due first | That server's disk | **A bug.** Fixed with it |
| Members are rolled back together with their token files | The file servers' copies of the directory | **A bug,** in that nothing said so. The database records the lost epochs, and the cell is unhealthy until those members are enrolled again. Revoking at once [ends the majority](bugs/returned-epochs-end-majority.md) |
| A snapshot is deleted after the standby's eviction and the last backup, and the disk is lost | Nobody | The recovery point, and an assumption |

## The late file server

A rollback was detected by a server's generation being above the database's. New changes took the same generations and IDs, which hid it.

| Option | Why not |
|---|---|
| Refuse changes until every file server has reported | One dead server would block all failovers after each power cut |
| Proceed as after a vouch whenever one is silent | Every standby would start a new term after a power cut, with nothing lost |
| Compare Raft terms | A rolled-back member uses the same terms again, and IDs would still be reused |
| Let the votes carry the command, as for a vouch | Raft does not know which file servers are silent |

**Decision.** A member whose disk is unproven waits 3 s for the file servers, as before. If one is still silent, it commits a *precaution* before any change. So does a member that has seen two others recover without a sync site, since it may be outdated. The database skips IDs and generations,
and records the gap. Nothing else happens, unless some follower shows a generation inside the gap. That proves a loss, and starts the existing recovery. Until then the follower gets no reply, which
would overwrite its position. Automatic changes and due purges keep their former generation from the precaution on, and a command now precedes the purges that fall due with it.

**Cost.** IDs skip 100,000, and volume IDs get 13 digits, if a member reboots while a file server is down. A member does not know whether the others' disks are proven, so that includes harmless reboots.

**Wrong guess.** At first only the unproven members took the precaution. With two rolled back and two outdated, a change through an outdated one could still come first.

**What remains.** If no file server has seen the lost changes, the only evidence can be the log of an intact member that is down. Raft cannot merge that log with a later one, and waiting
for it would let one dead member stop the database after each power cut. It needs two rolled-back members, and every file server down while the changes are made.
The [independent test](independent-test-of-recovery.md) rejected this judgment, and found two more losses with evidence. All three are fixed, below.

**Test.** In `test_rollback_without_evidence.py`: `test_changes_outlast_a_rollback_while_their_file_server_is_down`, `test_undelete_outlasts_a_rollback_and_the_purge_time_while_its_server_is_down`,
`test_outdated_members_hide_no_change_of_two_rolled_back_ones`, `test_reboot_beside_a_stopped_file_server_does_not_count_as_a_loss` and `test_cell_is_unhealthy_until_members_with_former_tokens_are_enrolled_again`.

## The three losses whose evidence was on a stopped server

In each case, every running machine has the same inputs as after a power cut. So a design either pays after power cuts, or repairs the loss when the evidence returns.

**A lost eviction: pay.** The standby's disk cannot help. Being cut off while the primary evicts it looks the same as the primary and the database losing power together. And a takeover cannot be repaired, since clients have read old data.
So the precaution now lists the silent servers, and the database refuses a takeover from one of those until it reports or its store is retired. Treating the precaution as a vouch would have blocked every standby. This
costs a failover only if the standby's machine stayed up (a rebooted one waits anyway), and the primary had not been replaced when a member rebooted, and has not run since. A server counts as silent only if it has never
reported since the member's start. Otherwise a precaution that is taken late would list a primary that has just died. The first version logged each refused
takeover, 20 times a second, so a member now answers those from its copy.

**A lost registration: pay in IDs.** A member also takes the precaution if it is the only one, or has seen another recover while there was no sync site. One member's reboot among intact ones still costs nothing. After a real power cut,
some file server is usually more than 3 s behind the members, so most cells paid this already.

| Rejected | Why |
|---|---|
| Skip IDs when a new server registers, so that the lost ones lie far ahead | Every cell would have long IDs from its first day |
| The same, unless another file server stores that registration | Each registration would wait for a report, and a slow one would cause the skip by chance |

Each member takes the precaution when it first reaches a sync site. A change through an intact member can precede that by the time of one report; only a server that the database does not list is exposed then.

**A change that only a stopped member has: repair.** Raft cannot merge the logs, but it need not. The member knows from the contradiction that its state is a lost one, and the database already takes such states back from file servers.
So the member exposes the loss, returns its records and entries, and starts again with an empty disk. That costs nothing after a power cut, unlike waiting for every member. A change that the member has
logged, but not yet as committed, looks like any failed proposal, and is an assumption. Settings of servers, such as a drain, do not return, as after a vouch.
