# Jobs on a stuck disk stopped those of healthy disks

Found by the independent test of overload.

**Symptom.** After 16 releases on a stuck disk, a release on a healthy disk of that server never ended.

**Cause.** The permits for releases, moves, catch-ups and standby fills belong to the server, and were held across commits.

**Fix.** A transfer returns its permit when its disk has been stalled for 4 s, and takes none until the stall ends.

**Cost.** After a stall, the transfers that returned their permits run in addition to the limit.

**Test.** `test_backup_stalls.py::test_stuck_disk_does_not_delay_a_release_on_another`.
