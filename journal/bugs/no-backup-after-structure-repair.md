# Backups failed after a repair of structure

Found by the independent test of backup and restore.

**Symptom.** Every backup of a volume failed once `check run` had rebuilt its structure.

**Cause.** The server refuses a difference from a snapshot that precedes the repair, and the tool always asked for one.

**Fix.** The tool then takes a full dump.

**Cost.** One full dump.

**Test.** `test_backup_history.py::test_backup_after_a_structure_repair_is_complete`.
