# Pruning deleted the last dump before a loss of metadata

**Found by:** The independent test of the operator's tools.

**Symptom:** Both copies of a table were damaged, and `check run` repaired the volume without the lost files. After the next backup,
`backup prune --keep-daily 1` deleted the only dump that had them.

**Cause:** Retention recognized damage only by unreadable ranges. A repaired volume has none.

**Fix:** Each repair of the structure gives the volume a random `repair_id`, which change streams and dump entries carry. Retention keeps the two dumps
between which it changed.

**Rejected:** The label `repair`, which a move drops. A missing base snapshot as the sign, which overlapping backups cause too.

**Cost:** Up to two more dumps for each repair, and one optional field in each of three formats. A repair by 0.1.0 left no ID.

**Test:** `tests/fault/test_backup_history.py::test_last_dump_before_lost_metadata_outlasts_a_move_and_pruning`.
