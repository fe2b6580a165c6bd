# A reboot during a handover

## Problem

The fault campaign left a volume offline in one of about ten rounds of `leases_with_standbys`, after a single fault. A server lost power just as it got a volume back.
Its promotion was committed, but its copy was not yet active. After a reboot, a standby must compare its copy with the former primary's, which had served until the promotion,
and so had commits that were never acknowledged. The standby cannot tell those from commits that its own disk has lost, and went offline. Nothing was lost.

## Options

| Option | Verdict |
|---|---|
| [The former primary reports the position at which it stopped acknowledging](alternatives/final-position.patch) | Built first, and rejected by the simulation: see below |
| The same, and the new primary registers its position before its first acknowledgement | Rejected by reading. A restart between the activation and the registration loses that hold |
| Hand the volume back to the copy that is ahead | Rejected by reading. It needs a new rule of the database. It would also hide a real rollback of a promoted standby that has served alone |
| **Block writes from the handover's last commit until the promotion** | Chosen. The copies are then equal, and the comparison is unchanged |

I expected the first to be exact, since the reported position has every commit that the former primary acknowledged. Seed 1,117 lost a write.
The promoted standby had served alone, and its disk was then rolled back to before its activation. The former primary's surplus commits had been the only evidence of that.
With the simulation's check relaxed for just that case, 30,000 seeds passed. The same rollback goes unnoticed by the comparison whenever the former primary was idle, so one could argue that no promise changes.
But it trades a volume that waits for an operator against a wrong answer, so it is not merged.

The block ends after 2 s, like that of a move's eviction, because the majority can be lost while the proposal is under way.

## Result

`test_volume_stays_online_if_its_new_server_reboots_during_a_handover` failed in 3 of 3 runs before, and passes in 24 of 24. In 57 later rounds of the campaign, 11 of them of that scenario, no volume stayed offline.

The volume still goes offline if the standby reboots during a takeover that was not planned, or during a handover that has outlasted the block. The first option would close both only while the former primary's process lives.
