# `restore-cell` shortened retentions and dropped placement settings

Found by the independent test of the operator's tools.

**Symptom.** After the loss of the location disks, a volume that was removed for 90 days was due for its purge in 7. `default-standby` was off, and no server was draining.

**Cause.** The export had neither setting. It omits removed volumes, whose servers report them, and their copies did not know the purge time.

**Fix.** The export has both settings. A removed copy stores its purge time, which also covers a removal after the backup. It is retained for at least 7 more days.

**Cost.** One commit for each removed volume after the upgrade. An earlier export has no settings.

**Test.** `test_recovery_with_history.py::test_retention_and_placement_settings_outlast_the_database`.
