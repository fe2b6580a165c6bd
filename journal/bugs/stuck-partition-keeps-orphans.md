# A stuck partition kept the quota of others

- **Found by:** the independent test of the storage engine.
- **Symptom:** On a healthy partition, closed files without a name were not deleted.
- **Cause:** One thread deleted those of all partitions.
- **Fix:** Each partition has its own.
- **Cost:** One thread for each partition.
- **Test:** `test_unnamed_file_is_deleted_on_the_healthy_partition`.
