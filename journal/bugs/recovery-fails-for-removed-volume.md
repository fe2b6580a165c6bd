# `restore-cell` exited with 3 for a volume that had been removed

Found by CI, once, in `test_retention_and_placement_settings_outlast_the_database`. It did not recur in 24 runs.

**Symptom.** "leaver: no such volume", although nothing needed a restore.

**Cause, by reading.** The volume's server returned its removal between the command's lookup of the volume and the start of its restore.

**Fix.** After a failure, the command looks the volume up again, and reports nothing for one that is gone.

**Cost.** One lookup for each failed volume.

**Test.** `test_recovery_with_history.py::test_recovery_reports_no_failure_for_a_volume_that_is_removed_meanwhile` holds the command after its lookup, and removes the volume.
