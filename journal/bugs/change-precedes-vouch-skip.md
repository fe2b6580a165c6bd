# A user that was created during `location vouch` got a lost user's ID

**Found by:** The independent test of the operator's tools, as a lead. The race is rare: 10 further runs of its script and 8 of a variant did not show it.

**Cause:** The member submitted `SkipLostNumbers` after the election, like any client, so another change could commit first. If the member restarted
before that, nothing was skipped.

**Fix:** The member stores the command in its `HardState` and sends it with its votes. A new leader appends its voters' commands before any other entry.
The member drops it once an entry of the current term is committed. Its request ID prevents a second execution.

**Rejected:** Refusing changes on that member until the skip, because they also arrive through other members.

**Cost:** One optional field each in `HardState` and `VoteGrant`.

**Test:** `Scenario.VouchCommandSurvivesARestartAndPrecedesEveryProposal` in `tests/simulation/raft/scenario_test.cc`.
