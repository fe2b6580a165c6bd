# Open side effects of three recovery fixes

Found by the independent test of the fixes of servers and tools. No fix has been attempted. The three fixes stay, because each of their bugs lost data. Each test is an expected failure.

| Symptom | Cause | Possible fix | Test |
|---|---|---|---|
| A deleted snapshot returns | The same fix takes a standby's snapshots even if the backup is newer. Ignoring that standby would lose them all | Record the snapshots' names in each dump | `test_recovery_omits_a_snapshot_that_was_deleted_before_the_backup` |
| `.backup` is older after a repair | [The repair](repair-ignores-evicted-standby.md) takes only the standby's snapshots | Create the newer ones again from the unchanged contents | `test_repair_from_a_standby_keeps_the_newer_backup_snapshot` |
| An operator's repair does not use the standby | That role may not read dumps, so the tool warns and rebuilds the structure | Let the server pull the contents | `test_operator_repairs_damaged_structure_from_an_evicted_standby` |
