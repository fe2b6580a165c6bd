# A volume could not be restored after the loss of both copies

**Found by:** The independent test of recovery.

**Symptom:** With both disks replaced, `backup restore-server` failed and left a job that could not
be cancelled. With the primary's disk retired and the standby's rolled back, every recovery command
was refused.

**Cause:** The entry stayed in sync, because only a primary with a copy or an intact standby ended
a term. That blocks restores and their cancellation.

**Fix:** `restore-server` ends the term with its job if it has found neither copy, and otherwise
starts no job while the standby is in sync. A standby that cannot take over evicts itself once the
primary's store is retired. It must not do so earlier: a rolled-back primary would then serve
without a comparison. A blocked restore can be cancelled. Cost: one field in `StartJob`.

**Second fix:** `backup restore`, `volume restore` and `volume promote` still failed, and `accept-loss`
waited for ever. The check for both copies is now part of starting any restore job, and `accept-loss`
cancels a job that its server refuses. Cost: one more call before the restore of an in-sync pair.

**Test:** `tests/fault/test_lost_pair.py`.
