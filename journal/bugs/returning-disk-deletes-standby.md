# A returning disk deleted the newer standby on its server

Found by the independent test of the standby.

**Symptom.** A primary's disk failed, and its server got the standby on another. When the first disk returned, the standby was replaced by the old
copy.

**Cause.** Demoting a primary always dropped the local standby, as did holding any read-write copy of an owned volume.

**Fix.** The newer copy stays. A standby beside a read-write copy is dropped only if that copy is the intact one that the entry names.

**Cost.** None.

**Test.** `test_standby_retention.py::test_returning_disk_of_the_former_primary_keeps_the_newer_standby`.
