# A move to a lost server kept its volume without a second copy

Found by the campaign's scenario `rebuilds`, in its first round that erased a disk.

**Symptom.** Two volumes had one copy for over 45 s after the loss of a server, while the others had two again after 12 s. The manual promises that the rebuild starts within 15 s.

**Cause.** The planner assigns no standby to a volume that is moving. Both were moving to a dead server, and such a job gives up only after 60 s. That happens to the volumes of a `balance` or a `drain` whose target fails.

**Fix.** The planner cancels the move of an unprotected volume once it counts the target as lost, as it does for a planned stop.

**Still true.** A volume that loses its standby during a move to a healthy server gets a new one only when that move has ended.

**Test.** `PlanCommandTest.MoveToALostServerDoesNotDelayARebuild`.
