# A restore discarded a replaced standby that was newer than the backup

Found by the independent test of the servers.

**Symptom.** The primary's disk was lost while it filled a new standby. `backup restore-server` and `backup restore` returned the older dump with exit status 0, although the former standby had the acknowledged writes.

**Cause.** Restores asked only the current standby's server and the volume's own.

**Fix.** They also ask the former standby's server, and select the copy with the highest incarnation and version.

**Cost.** Such a restore fails while either standby's server neither answers nor is retired.

**Test.** `test_restore_with_former_standby.py`.
