# One stuck disk failed the backup of its whole server

Found by the independent test of overload.

**Symptom.** With one of two disks stuck, 1,000 of 1,001 volumes had no backup, and no check.

**Cause.** Batches mixed partitions, and no dump began before all clones had ended.

**Fix.** The tools visit each partition on its own. A server refuses clones and checks on a partition that has completed no write for 60 s.

**Cost.** The partitions divide the server's concurrency, so one partition that holds most of the work gets fewer parallel dumps.

**Test.** `test_backup_stalls.py::test_stuck_disk_does_not_delay_the_backup_of_another`.
