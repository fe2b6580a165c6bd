# `restore-cell` refused a replaced root and a second shard

Found by the independent test of backup and restore.

**Symptom.** The import failed with "the name has another use" if `root.cell` did not have ID 1, or if two backup hosts' exports differed in a reused
name.

**Cause.** Any conflict of names refused the whole import.

**Fix.** The new cell's own root volume is renamed or removed. A conflicting record of a later import is called `recovered.ID`.

**Cost.** None.

**Test.** `test_recovery_with_history.py`, the tests of a replaced root and of shards.
