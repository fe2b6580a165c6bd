# Damage broke retention

**Found by:** The independent test of backup and restore.

**Symptom:** A second prune removed the last dump before damage. Lasting damage, or one damaged
monthly dump, stopped all pruning of a volume.

**Cause:** The rule needed the damaged dump, which the first prune removed. It also kept every
damaged dump before another. One incomplete chain exempted the whole volume.

**Fix:** Both dumps between which damage grew are kept. An incomplete chain protects only the dumps
up to its own. Cost: up to two more dumps for each damage.

**Test:** `tests/fault/test_backup_history.py::test_dump_before_damage_outlasts_repeated_pruning`.
Also the test after it.
