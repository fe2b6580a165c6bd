# An idle mount never found the new location members

Found by the independent test of the location database.

**Symptom.** After all members were replaced, lookups gave `ETIMEDOUT`, although the mount's configuration file was current.

**Cause.** A client learned the member set only from a member that it knew.

**Fix.** After a failed lookup, a mount reads the file again.

**Cost.** None.

**Test.** `test_location_faults.py::test_idle_mount_finds_replaced_members_in_its_configuration`.
