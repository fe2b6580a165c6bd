# A repair warned "cannot restore" although it had restored the volume

Found by a review of the project's own records.

**Symptom.** `check run` with the backup role repaired a released volume from its standby. It warned that it could not, and reported a rebuilt structure instead.

**Cause.** That role may not renew the release, and the restore returned that failure as its own.

**Fix.** The repair renews the release as a separate step. Its failure is a warning that names the command to run.

**Cost.** None.

**Test.** `test_standby_and_damage.py::test_repair_reports_its_restore_although_it_cannot_release`.
