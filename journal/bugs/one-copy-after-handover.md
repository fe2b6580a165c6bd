# Writes after a planned change had one copy

- **Found by** a run between machines, which destroyed a server while volumes were handed to it. See [the loss of a room](../room-failure.md).
- **Symptom:** after a handover or the switch to a next standby, the primary acknowledged writes alone until the standby had caught up. If its disk was lost then, so were they.
- **Cause:** both changes end the standby's term, and a new term begins with a fill, as after an eviction. But no copy had failed.
- **Fix:** the database marks such a term as `planned_term`. Before its copy first serves alone in it, the controller holds the volume's acknowledgements. Mutations run and reach the standby
  with the fill, and are acknowledged when the mirror is in sync. A standby that needs over 3 s has failed, like one that delays a commit, and the primary goes on alone.
  The handover's last commit takes a snapshot, so the catch-up copies milliseconds of changes instead of up to ten minutes. The planner hands a server at most 256 volumes at once.
- **Options, by reasoning:**

  | Option | Why not |
  |---|---|
  | Swap the roles within one term, so that both copies stay in sync | It would also allow a failover during the change. But promotion, rollback detection and `restore-cell` all infer the roles from the term, and it does nothing for a switch |
  | Mirror to both standbys until the next one is in sync | Two mirrors and two pairings for each volume, and nothing for a handover |
  | Block mutations as a claim does | The commits that wait for the former standby complete when its mirror is detached, and retries get their stored results. Holding the replies covers both |
  | Use the hold for inherited leases, which already expires | Its last expiry also delays the releases of all other volumes |

- **Cost:** a `file put` just after each of ten handovers, with 64 MiB written just before, took 49 and 54 ms in the median of two runs, against 46 and 56 ms before. The slowest took 0.32 and 0.58 s, against 0.07 s. The machine was busy.
- **Still open:** the standby cannot take over during the catch-up. After the loss of the disk, `volume promote` is needed, and loses nothing that was acknowledged.
  A handover for a planned stop holds nothing, because that server is leaving.
- **Tests:** `PlannedCatchUpTest`, `test_write_after_a_handover_waits_for_the_former_primary`.
