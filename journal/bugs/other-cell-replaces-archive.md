# Another cell replaced the backups in an archive

**Found by** the independent test of the operator's tools.

**Symptom.** A repository had only `backup run --volume` dumps. Another cell, whose volumes had the same IDs, wrote to it. `extract` then returned the other cell's file, and pruning deleted the archived dump.

**Cause.** Only exports of the database recorded its ID.

**Fix.** Every dump records it, and a repository without an export refuses a cell with another ID.

**Cost.** 10 bytes for each dump.

**Limits.** Dumps of earlier releases have no ID. A cell that `restore-cell` has restored has a new one, and may write to any repository.

**Test.** `test_backup_history.py::test_archive_of_single_volumes_refuses_another_cell`.
