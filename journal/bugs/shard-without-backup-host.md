# Half of the volumes had no backup in a healthy cell

Found by the operator's evaluation.

**Symptom.** Two backup hosts had `shard_count = 2` and the default `shard_index`. 101 of 201 volumes got no dump, and neither `status` nor an alert said so.

**Cause.** Each host reported only on the volumes that it had selected.

**Fix.** [Coverage is judged by volume](../backup-coverage.md).

**Test.** `test_backup_coverage.py::test_shard_without_a_host_makes_the_cell_unhealthy`.
