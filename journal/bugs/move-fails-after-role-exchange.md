# A move directly after a role exchange failed

**Found by:** The independent check of a record of clients' requests.

**Symptom:** A move that waited for a move to the standby's server failed with "volume is offline",
in 8 of 300 runs without a fault.

**Cause:** The promotion ends the first job before the new primary has activated its copy. That
server took the missing read-write copy for a lost one, and failed the next job.

**Fix:** A move or release waits while the promoted copy awaits its activation. It can be cancelled.

**Test:** `test_move_waits_for_the_activation_of_a_promoted_standby` in `tests/fault/test_standby.py`.
