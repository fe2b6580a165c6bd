# A write into an allocated range exceeded the quota

- **Found by** the independent test of users' programs.
- **Symptom:** `fallocate` succeeded, and a write into its range gave `EDQUOT`.
- **Cause:** the mount only compared the range with the remaining quota.
- **Fix:** [the server charges the range](../reserved-quota.md).
- **Tests:** `test_quota_accounting.py`, `reservation_test.cc`.
