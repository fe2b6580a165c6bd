# fallocate ignored the quota

- **Found by:** the independent test of the mount.
- **Symptom:** Allocating beyond a file's data succeeded, and the write then gave `EDQUOT`.
- **Cause:** All data of the file counted as lying within the range.
- **Fix:** The mount finds the data within the range, if the quota does not cover all of it.
- **Cost:** Two calls for each run of data in that case.
- **Test:** `test_fallocate_counts_only_the_data_within_its_range` in
  `tests/fault/test_quota_accounting.py`.
