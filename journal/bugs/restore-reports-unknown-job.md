# A restore reported an unknown job while a promoted standby waited for its lost primary

Found by the independent test of [the wait for the activation](restore-precedes-activation.md), and reproduced on a cell.

**Symptom.** A standby is promoted and reboots before its activation, and the former primary is down or has an empty disk. `volume restore` failed after 5 s with "does not know restore job".
So did `volume promote` with the empty disk. Without the reboot, the volume serves.

**Cause.** The rebooted server cannot prove that its copy is current, so it waits for a comparison or for `partition retire`. The restore waits for the activation, and its timeout had only one message.

**Fix.** The message says that the copy is not active yet, and names `partition retire`.

**The refusal remains.** The copy holds the acknowledged writes, and [the manual](../../docs/operator/standby.md#when-a-volume-waits-for-its-other-copy) describes the wait. A restore that did not wait destroyed that copy.
After `partition retire`, the volume serves those writes, and the restore succeeds.

**Test.** `test_standby_during_moves.py::test_restore_of_a_promoted_standby_that_has_rebooted_names_the_remedy`.
