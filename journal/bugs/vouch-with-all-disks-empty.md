# `location vouch` succeeded without effect when all members' disks were empty

Seen once by the independent test of the operator's tools, and reproduced with three emptied members.

**Symptom.** `status` recommended the vouch, which exited with 0 and gave no quorum.

**Cause.** No member had a log, and so none had a configuration. Neither command considered that case.

**Fix.** Members report their last log index. `location vouch` fails if it is 0 on all of them, and both commands name `restore-cell`.
The vouch itself still takes place, since a member that the configuration file lacks may have the data.

**Cost.** One metric. A vouch waits up to 2 s longer for a silent member.

**Test.** `test_empty_location_disks.py`.
