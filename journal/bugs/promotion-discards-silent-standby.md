# `volume promote` destroyed a newer standby whose server was down

Found by the independent test of the operator's tools.

**Symptom.** The volume continued from its release, and overwrote the standby when that returned. `accept-loss --empty` overwrote a running one too.

**Cause.** A standby that did not answer counted as empty.

**Fix.** Both commands use the check of restores, which requires that each standby's server answers or is retired.

**Cost.** They fail until then.

**Test.** `test_standby_retention.py`: `test_promotion_of_a_release_waits_for_a_standby_that_is_down` and `test_empty_volume_does_not_replace_a_surviving_standby`.
